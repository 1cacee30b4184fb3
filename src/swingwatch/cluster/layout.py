"""Names, ports and defaults that every cluster shares."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from swingwatch.config import Node, Role, Stream
from swingwatch.errors import UserError

# Both are below the range that Linux lends to outgoing connections.
FIRST_PORT, API_PORT = 7410, 8640
LAST_PORT = 65535
BUNDLES, MACHINE_FILE = "bundles", "machine"  # in the folder that `init` writes, and in a bundle
TOKEN_FILE = "token"  # in the operator's bundle
_OFFSETS = {"coordinator": 0, "store": 1, "ledger": 2, "sensors": 5}


def own_machine(root: Path) -> str:
    try:
        return (root / MACHINE_FILE).read_text().strip()
    except FileNotFoundError:
        raise UserError(f"{root} is not one machine's bundle: name a node or a machine") from None


@dataclass(frozen=True)
class Ports:
    first: int = FIRST_PORT
    api: int = API_PORT

    @property
    def internal(self) -> range:
        return range(self.first, self.first + max(_OFFSETS.values()) + 1)

    def node(self, role: Role, number: int, machine: str, host: str) -> Node:
        node = Node(name=f"{role}-{number}", role=role, number=number, machine=machine, host=host)
        if role not in ("area", "splitter"):
            node.port = self.api if role == "gateway" else self.first + _OFFSETS[role]
        if role == "ledger":
            node.peer_port, node.keeper_port = node.port + 1, node.port + 2
        return node

    def give_to_areas(self, areas: Sequence[Node], before: Sequence[Node] = ()) -> None:
        """Areas and splitters listen past the other ports. One that stays keeps its port."""
        had = {(node.name, node.machine): node.port for node in before}
        taken: dict[str, set[int]] = defaultdict(lambda: {self.api, *self.internal})
        for area in areas:
            port = had.get((area.name, area.machine), 0)
            area.port = 0 if port in taken[area.machine] else port
            taken[area.machine].add(area.port)
        for area in (area for area in areas if not area.port):
            area.port = next(p for p in count(self.first) if p not in taken[area.machine])
            taken[area.machine].add(area.port)
            if area.port > LAST_PORT:
                raise UserError(f"first_port {self.first} leaves no port for {area.name}")


def simulated_areas(
    number: int, machines: Sequence[tuple[str, str]], sensors: Sequence[Node]
) -> list[Node]:
    """Dealt out over the (name, host) of `machines`, and over the nodes that stand in for PMUs."""
    areas = [Ports().node("area", n, *machines[n % len(machines)]) for n in range(number)]
    for area in areas:
        source = sensors[area.number % len(sensors)]
        area.streams = [Stream(host=source.host, port=source.port, idcode=area.number + 1)]
    return areas


def is_one_server(root: Path) -> bool:
    """Whether it is the folder of `up`, and neither a bundle nor what `init` wrote."""
    return not any((root / name).exists() for name in (BUNDLES, MACHINE_FILE))

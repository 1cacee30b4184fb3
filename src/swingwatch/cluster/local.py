"""Lays a whole cluster out on this machine, as if it were spread over many."""

import math
import random
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict

from swingwatch.archive.limits import UPGRADED_FILE
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import (
    Description,
    Machine,
    MachineRole,
    OneServer,
    PlacedArea,
    Simulated,
    configure,
)
from swingwatch.cluster.layout import (
    API_PORT,
    BUNDLES,
    FIRST_PORT,
    MACHINE_FILE,
    Ports,
)
from swingwatch.cluster.placement import check_hostile_budget
from swingwatch.config import (
    CONFIG_FILE,
    ClusterConfig,
    Node,
    Stream,
    default_hostile_budget,
    load_config,
    save_config,
)
from swingwatch.errors import UserError
from swingwatch.net.addresses import reserve
from swingwatch.system.files import OWNER_ONLY

SERVICE_COUNTS: dict[MachineRole, int] = {"coordinator": 3, "ledger": 3, "store": 4, "gateway": 2}
ONE_SERVER_ROLES: list[list[MachineRole]] = [  # the fewest that outlast any one node's crash
    ["coordinator", "ledger", "store", "gateway"],
    ["coordinator", "ledger", "store", "gateway"],
    ["ledger", "store"],
]
AREAS_PER_SENSORS_NODE = 250


def create_local(root: Path, areas: int, port: int, standbys: bool = False) -> ClusterConfig:
    """Writes the configuration and certificates. The first gateway is at 127.0.0.1:`port`."""
    return install_local(root, lay_out(areas, private_loopback_subnet(), port, standbys))


def install_local(root: Path, config: ClusterConfig) -> ClusterConfig:
    config.with_role("gateway")[0].host = "127.0.0.1"
    if (root / CONFIG_FILE).exists() and not load_config(root).version:
        for store in config.with_role("store"):
            # This fails if the store has no folder yet, or a bad disk, which it reports itself.
            with suppress(OSError):
                (root / "data" / store.name / UPGRADED_FILE).touch(OWNER_ONLY)
    config.version = config.version or 1  # all its nodes are of this release
    certify_all(root, config, lasting=True)
    save_config(root, config)
    return config


def load_local(root: Path) -> ClusterConfig | None:
    if (root / BUNDLES).exists() or (root / MACHINE_FILE).exists():
        raise UserError(f"{root} was written by `init`: start its nodes with `node`")
    return load_config(root) if (root / CONFIG_FILE).exists() else None


def resume_local(root: Path, config: ClusterConfig, port: int | None) -> ClusterConfig:
    gateways, areas = config.with_role("gateway"), config.with_role("area", "standby")
    for gateway in gateways:
        gateway.port = port or gateway.port
    Ports(config.with_role("coordinator")[0].port, gateways[0].port).give_to_areas(areas, areas)
    return install_local(root, config)


def lay_out_server(
    server: OneServer, before: ClusterConfig | None, port: int | None
) -> ClusterConfig:
    """The services keep the addresses that they had `before`, which etcd's members know."""
    if before and before.with_role("sensors"):
        raise UserError("that folder holds a simulated grid: use another --dir")
    if server.gateway.tls_certificate:
        raise UserError("`up` serves only this machine: for tls_certificate, use `init`")
    subnet, first_port, api_port = private_loopback_subnet(), _first_port(port), API_PORT
    if before:
        coordinator = before.with_role("coordinator")[0]
        subnet, first_port = coordinator.host.rpartition(".")[0], coordinator.port
        api_port = before.with_role("gateway")[0].port
    fields = asdict(server)
    fields["areas"] = [PlacedArea(**asdict(area), machine="machine-0") for area in server.areas]
    description = Description(
        **fields,
        api_port=port or api_port,
        first_port=first_port,
        machines=_machines(subnet, ONE_SERVER_ROLES),
    )
    config = configure(description, before)
    config.version = before.version + 1 if before else 1
    check_hostile_budget(config)
    return config


def move_aside(root: Path, config: ClusterConfig) -> ClusterConfig:
    """Gives a folder that has no ledger yet addresses of its own."""
    old, new = config.with_role("coordinator")[0].host.rpartition(".")[0], private_loopback_subnet()
    is_simulated = bool(config.with_role("sensors"))
    streams = [stream for node in config.nodes for stream in node.streams if is_simulated]
    placed: list[Node | Stream] = [*config.nodes, *streams]
    for each in placed:
        if each.host.startswith(f"{old}."):
            each.host = new + each.host.removeprefix(old)
    if streams:  # the stored ones have other names
        config.streams_noted_from = int(time.time())
    return install_local(root, config)


def private_loopback_subnet() -> str:
    """With addresses of their own, clusters that run side by side never share a port."""
    chance = random.SystemRandom()
    for _ in range(100):
        if reserve(subnet := f"127.{chance.randint(2, 254)}.{chance.randint(0, 255)}"):
            return subnet
    raise UserError("no loopback addresses could be reserved")


def lay_out(areas: int, subnet: str, gateway_port: int, standbys: bool = False) -> ClusterConfig:
    simulation = Simulated(areas=areas, standbys=standbys)
    return configure(describe_local(simulation, subnet, gateway_port), before=None)


def describe_local(simulation: Simulated, subnet: str, api_port: int) -> Description:
    """Machine M is at `subnet`.(M + 1), and holds at most half the hostile budget in areas."""
    areas_each = max(1, default_hostile_budget(simulation.areas) // 2)
    count = max(math.ceil(simulation.areas / areas_each), *SERVICE_COUNTS.values())
    roles: list[list[MachineRole]] = [
        ["simulated-areas", *(role for role, wanted in SERVICE_COUNTS.items() if number < wanted)]
        for number in range(count)
    ]
    roles += [["sensors"]] * math.ceil(simulation.areas / AREAS_PER_SENSORS_NODE)
    return Description(
        api_port=api_port,
        first_port=_first_port(api_port),
        simulation=simulation,
        machines=_machines(subnet, roles),
    )


def _first_port(api_port: int | None) -> int:
    return FIRST_PORT + 10 * (api_port in Ports().internal)


def _machines(subnet: str, roles: list[list[MachineRole]]) -> dict[str, Machine]:
    return {
        f"machine-{number}": Machine(host=f"{subnet}.{number + 1}", roles=held)
        for number, held in enumerate(roles)
    }

"""Two control centres and a witness, with every area's standby in the other centre."""

from collections.abc import Sequence
from itertools import cycle

from swingwatch.cluster.description import Description, Machine, MachineRole, Simulated
from swingwatch.config import ArchiveSettings
from swingwatch.errors import UserError

KEPT_DAYS = 20
CENTRES = ("main", "backup")
SERVICES: dict[str, tuple[str | None, list[MachineRole]]] = {
    "main-1": ("main", ["coordinator", "ledger", "store", "gateway"]),
    "main-2": ("main", ["ledger", "store"]),
    "backup-1": ("backup", ["coordinator", "ledger", "store", "gateway"]),
    "backup-2": ("backup", ["ledger", "store"]),
    "witness": ("elsewhere", ["ledger"]),
}


def describe(hosts: Sequence[str], sensors: Sequence[str], simulation: Simulated) -> Description:
    """The hosts after those of `SERVICES` run the areas, in each centre by turns."""
    own, others = hosts[: len(SERVICES)], hosts[len(SERVICES) :]
    if not others or len(others) % len(CENTRES):
        raise UserError(f"give a host for each of {', '.join(SERVICES)}, and pairs for the areas")
    machines = {
        name: Machine(host=host, site=site, roles=roles)
        for (name, (site, roles)), host in zip(SERVICES.items(), own, strict=True)
    }
    for number, host in enumerate(sensors, 1):
        machines[f"grid-{number}"] = Machine(host=host, roles=["sensors"])
    for number, (host, site) in enumerate(zip(others, cycle(CENTRES)), 1):
        machines[f"areas-{number}"] = Machine(host=host, site=site, roles=["simulated-areas"])
    archive = ArchiveSettings(retention_s=KEPT_DAYS * 86_400)
    return Description(machines=machines, simulation=simulation, archive=archive)

"""The faults of two control centres, with a witness and with none."""

import asyncio
from contextlib import AbstractAsyncContextManager
from functools import partial

from drill import SWINGWATCH, sandbox
from drill.cluster import DrillCluster
from drill.faults import FaultKind, Harm
from swingwatch.cluster.description import Description
from swingwatch.config import Node

SITES = ["main", "backup", "main", "backup", "witness"]
ALONE_S = 14.0  # the survivor's stores go on alone after 5 s


def place(description: Description, kind: str) -> None:
    """Gives the machines the sites that this kind of fault needs, if any."""
    sites = SITES if kind in LAYOUTS["witness"] else []
    if kind in LAYOUTS["no-witness"]:
        sites, description.first_centre = SITES[:-1], "main"
    for machine, site in zip(description.machines.values(), sites, strict=False):
        machine.site, machine.roles = site, sorted({*machine.roles, "ledger"})


async def _centre(site: str, cluster: DrillCluster) -> list[Node]:
    machines = {node.machine for node in cluster.config.nodes if node.site == site}
    return [node for node in cluster.config.nodes if node.machine in machines]


def _cut_off(
    cluster: DrillCluster, centre: list[Node], spared: str = ""
) -> AbstractAsyncContextManager[None]:
    """From the other sites. The areas elsewhere reach both centres, and so tempt each to go on."""
    near = {node.machine for node in centre}
    far = {node.machine for node in cluster.config.nodes if node.site not in ("", spared)} - near
    return cluster.cut([route for a in near for b in far for route in ((a, b), (b, a))])


async def _promote(cluster: DrillCluster, site: str, *options: str, works: bool = True) -> None:
    """As an operator in that centre, who reaches only what it reaches."""
    machine = (await _centre(site, cluster))[0].machine
    process = await asyncio.create_subprocess_exec(
        *(*SWINGWATCH, "ledger", "promote", site, f"--dir={cluster.context.root}", *options),
        stdout=asyncio.subprocess.DEVNULL,
        preexec_fn=partial(sandbox.move_to, machine),
    )
    if (await process.wait() == 0) != works:
        raise TimeoutError(f"the promotion of {site} {'failed' if works else 'was allowed'}")


async def _lose(cluster: DrillCluster, centre: list[Node]) -> None:
    async with cluster.down(centre):
        await asyncio.sleep(ALONE_S)


async def _cut(cluster: DrillCluster, centre: list[Node], spared: str = "") -> None:
    async with _cut_off(cluster, centre, spared):
        await asyncio.sleep(ALONE_S)


async def _promote_after_a_loss(cluster: DrillCluster, backup: list[Node]) -> None:
    async with cluster.down(backup):
        await _promote(cluster, "main")
        await asyncio.sleep(ALONE_S)


async def _promote_in_a_cut(cluster: DrillCluster, backup: list[Node]) -> None:
    async with _cut_off(cluster, backup):
        await asyncio.gather(_promote(cluster, "main"), _promote(cluster, "backup", works=False))
        await asyncio.sleep(ALONE_S)


async def _promote_the_backup(cluster: DrillCluster, main: list[Node]) -> None:
    """The first centre then starts again behind the cut, and its operator tries to promote it."""
    async with _cut_off(cluster, main):
        async with cluster.down(main):
            await _promote(cluster, "backup", "--fenced")
        await asyncio.sleep(ALONE_S)
        await _promote(cluster, "main", works=False)


def _kind(site: str, harm: Harm, *, stops_records: bool = False) -> FaultKind:
    return FaultKind(partial(_centre, site), harm, True, several_machines=stops_records)


LAYOUTS = {
    "witness": {
        "lose-main": _kind("main", _lose),
        "lose-backup": _kind("backup", _lose),
        "cut-off-main": _kind("main", _cut),
        "cut-between-centres": _kind("backup", partial(_cut, spared="witness")),
    },
    "no-witness": {
        "cut-and-wait": _kind("backup", _cut, stops_records=True),
        "promote-after-a-loss": _kind("backup", _promote_after_a_loss, stops_records=True),
        "promote-in-a-cut": _kind("backup", _promote_in_a_cut, stops_records=True),
        "promote-the-backup": _kind("main", _promote_the_backup, stops_records=True),
    },
}

"""The faults of areas that have standbys."""

import asyncio
from functools import partial

from drill.cluster import DrillCluster
from drill.faults import KINDS, OUTAGE_S, FaultKind, any_of, machine_of
from drill.tapped_area import forgery_flag
from swingwatch.archive.client import Archive
from swingwatch.archive.shipper import RESTING_S
from swingwatch.config import Node
from swingwatch.config.halves import half_of, name_of

FLAPS = 4


async def _cut_apart(cluster: DrillCluster, nodes: list[Node]) -> None:
    near, far = nodes[0].machine, cluster.config.named(name_of(~half_of(nodes[0]))).machine
    async with cluster.cut([(near, far), (far, near)]):
        await asyncio.sleep(3 * OUTAGE_S)


async def _flap(cluster: DrillCluster, nodes: list[Node]) -> None:
    for _ in range(FLAPS):
        async with cluster.down(nodes):
            await asyncio.sleep(cluster.chance.uniform(0, OUTAGE_S / 2))
        await asyncio.sleep(cluster.chance.uniform(1, 1.5 * OUTAGE_S))


async def _lean_on_an_empty_standby(cluster: DrillCluster, nodes: list[Node]) -> None:
    """It returns with an empty disk, and its area dies as soon as `status --wait` would pass."""
    await KINDS["wipe-machine"].harm(cluster, nodes)
    if problems := await cluster.recover():
        raise TimeoutError(problems)
    async with cluster.down([cluster.config.named(name_of(nodes[0].number))]):
        await asyncio.sleep(OUTAGE_S)


async def _forge(cluster: DrillCluster, nodes: list[Node]) -> None:
    """It stores false frames, and the stores must say so."""
    [liar] = nodes
    cluster.honest_sides[liar.number] = "first" if liar.role == "standby" else "standby"
    (flag := forgery_flag(cluster.root, liar.name)).touch()
    await asyncio.sleep(OUTAGE_S)
    flag.unlink()
    await asyncio.sleep(RESTING_S + 2 * OUTAGE_S)
    async with Archive(cluster.context) as archive:
        if not any(liar.number in s.differing_areas for s in (await archive.health()).stores):
            raise TimeoutError(f"no store noticed the false frames of {liar.name}")


async def _forger(parity: int, cluster: DrillCluster) -> list[Node]:
    """The first half of an even area or the standby of an odd one, so that no pair has two."""
    nodes = cluster.config.with_role("standby" if parity else "area")
    own = [n for n in nodes if n.number % 2 == parity and n.number not in cluster.hostile]
    return [cluster.chance.choice(own)]


_first, _standby = partial(any_of, "area"), partial(any_of, "standby")
_machine = partial(machine_of, _first)

PAIR_KINDS = {
    "kill-half": KINDS["kill-area-machine"],
    "pause-half": FaultKind(_machine, KINDS["pause-store"].harm),
    "isolate-half": FaultKind(_machine, KINDS["long-partition"].harm, needs_sandbox=True),
    "cut-between-halves": FaultKind(_first, _cut_apart, needs_sandbox=True),
    "flap-first": FaultKind(_first, _flap),
    "flap-standby": FaultKind(_standby, _flap),
    "empty-standby": FaultKind(_standby, _lean_on_an_empty_standby),
    "lying-first": FaultKind(partial(_forger, 0), _forge),
    "lying-standby": FaultKind(partial(_forger, 1), _forge),
}

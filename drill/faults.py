"""Each kind of fault. A fault is undone before it returns."""

import asyncio
import os
import shutil
import signal
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from drill.cluster import SMALL_DISK_MACHINE, DrillCluster, Moment
from swingwatch.arrays import WINDOW_S
from swingwatch.cluster.scripted_faults import signal_all
from swingwatch.cluster.survey import leading_coordinator
from swingwatch.config import Node, Role
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.members import leading_member, status_of, transfer_lead
from swingwatch.nodes.area import niceness
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.system import linux

OUTAGE_S = 4.0  # two windows, and longer than it takes a link to be given up
CLOCK_STEPS_S = [-3600.0, -3.0, 3.0, 90_000.0]  # the last is past the retention of samples
BUSY_PROCESSES = 160  # on one core, the areas included: over twice as many as it can carry
OVERLOAD_S = 40.0  # at least one whole ringdown of the usual scenarios
SPIN = "while kill -0 $PPID; do :; done & "  # it ends with the drill, however that ends

Pick = Callable[[DrillCluster], Awaitable[list[Node]]]
Harm = Callable[[DrillCluster, list[Node]], Awaitable[None]]


@dataclass(frozen=True)
class FaultKind:
    pick: Pick
    harm: Harm
    needs_sandbox: bool = False
    several_machines: bool = False  # delays are then expected, and replays are not promised

    async def inflict(self, cluster: DrillCluster) -> None:
        nodes = await self.pick(cluster)
        machines = {node.machine for node in nodes}
        whole = machines.pop() if len(machines) == 1 else f"{len(nodes)} nodes"
        cluster.note_target(nodes[0].name if len(nodes) == 1 else whole)
        await self.harm(cluster, nodes)


async def _leader(cluster: DrillCluster, moment: Moment = "round") -> list[Node]:
    return [await cluster.freeze_leader(moment)]


async def _ledger_leader(cluster: DrillCluster) -> list[Node]:
    while not (name := await leading_member(cluster.context)):
        await asyncio.sleep(0.1)
    return [cluster.config.named(name)]


async def _both_leaders(cluster: DrillCluster) -> list[Node]:
    """The worst machine to lose: etcd's lead is first moved to the leading coordinator's."""
    while not (name := await leading_coordinator(cluster.context)):
        await asyncio.sleep(0.1)
    [heir] = [
        n for n in cluster.on_machine(cluster.config.named(name).machine) if n.role == "ledger"
    ]
    async with Etcd(cluster.context) as etcd:
        while (leader := (await _ledger_leader(cluster))[0]) != heir:
            if status := await status_of(etcd, heir):
                with suppress(Unavailable):
                    await transfer_lead(etcd, leader, status.header.member_id)
    return await machine_of(_leader, cluster)


async def any_of(role: Role, cluster: DrillCluster) -> list[Node]:
    return [cluster.chance.choice(cluster.config.with_role(role))]


async def machine_of(pick: Pick, cluster: DrillCluster) -> list[Node]:
    return cluster.on_machine((await pick(cluster))[0].machine)


async def _small_disk_machine(cluster: DrillCluster) -> list[Node]:
    return cluster.on_machine(SMALL_DISK_MACHINE)


async def _two_members(cluster: DrillCluster) -> list[Node]:
    return cluster.chance.sample(cluster.config.with_role("ledger"), 2)


async def _ledger_followers(cluster: DrillCluster) -> list[Node]:
    leader = await _ledger_leader(cluster)
    return [node for node in cluster.config.with_role("ledger") if node not in leader]


async def _coordinators(cluster: DrillCluster) -> list[Node]:
    return cluster.config.with_role("coordinator")


async def _all_but_gateways(cluster: DrillCluster) -> list[Node]:
    """With no gateway at all, only the client itself could say that a window is overdue."""
    return [node for node in cluster.config.nodes if node.role not in ("gateway", "sensors")]


async def _all_but_sensors(cluster: DrillCluster) -> list[Node]:
    return [node for node in cluster.config.nodes if node.role != "sensors"]


async def _overload(cluster: DrillCluster, nodes: list[Node]) -> None:
    """All share one core, with programs that stand for more areas than there are."""
    processors, pids = os.sched_getaffinity(0), cluster.pids(nodes)
    core = [cluster.chance.choice(sorted(processors))]
    count = BUSY_PROCESSES - len(cluster.config.area_ids())
    rivals = await asyncio.create_subprocess_exec(
        *(
            "nice",
            f"-n{niceness(len(cluster.config.area_ids()))}",
            "sh",
            "-c",
            SPIN * count + "wait",
        ),
        preexec_fn=partial(os.sched_setaffinity, 0, core),
        process_group=0,
    )
    try:
        linux.hold_to(pids, core)
        await asyncio.sleep(OVERLOAD_S)
    finally:
        linux.hold_to(pids, processors)
        with suppress(ProcessLookupError):
            os.killpg(rivals.pid, signal.SIGKILL)
        await rivals.wait()


async def _kill(
    cluster: DrillCluster, nodes: list[Node], how: signal.Signals = signal.SIGKILL
) -> None:
    async with cluster.down(nodes, how):
        await asyncio.sleep(OUTAGE_S)


async def _black_out(cluster: DrillCluster, nodes: list[Node]) -> None:
    await _kill(cluster, nodes)
    await asyncio.sleep(WINDOW_S)  # every area's samples have a hole, for as long as it is in view


async def _kill_for_long(cluster: DrillCluster, nodes: list[Node]) -> None:
    """Then every window of the outage has its last turn to be revised."""
    async with cluster.down(nodes, signal.SIGKILL):
        await asyncio.sleep(REVISABLE_S + 5 * OUTAGE_S)
    await asyncio.sleep(REVISABLE_S)


async def _step_clock(cluster: DrillCluster, nodes: list[Node]) -> None:
    with cluster.wrong_clock(nodes[0].machine, cluster.chance.choice(CLOCK_STEPS_S)):
        signal_all(cluster.pids(nodes), signal.SIGCONT)
        await asyncio.sleep(2 * OUTAGE_S)


async def _kill_etcd(cluster: DrillCluster, nodes: list[Node]) -> None:
    signal_all(cluster.pids(nodes)[1:], signal.SIGKILL)
    await asyncio.sleep(OUTAGE_S / 2)


async def _pause(cluster: DrillCluster, nodes: list[Node], for_s: float = OUTAGE_S) -> None:
    signal_all(pids := cluster.pids(nodes), signal.SIGSTOP)
    try:
        await asyncio.sleep(for_s)
    finally:
        signal_all(pids, signal.SIGCONT)


async def _stall_ledger(cluster: DrillCluster, members: list[Node]) -> None:
    """The leader's append goes out just as they stop, so that it can land once they resume."""
    leader = await cluster.freeze_leader("append")
    stalled = asyncio.create_task(_pause(cluster, members, 2 * OUTAGE_S))
    await asyncio.sleep(0)
    signal_all(cluster.pids([leader]), signal.SIGCONT)
    await stalled


async def _during_estimates(harm: Harm, cluster: DrillCluster, nodes: list[Node]) -> None:
    """Begins just as an estimate is to be written, since only an estimate can be late."""
    signal_all(cluster.pids([await cluster.freeze_leader("append")]), signal.SIGCONT)
    cluster.fault.mid_solve = False
    await harm(cluster, nodes)


async def _cut(
    cluster: DrillCluster,
    nodes: list[Node],
    *,
    inward: bool = True,
    outward: bool = True,
    ledger: bool = True,
    others: bool = True,
    for_s: float = OUTAGE_S + 2,
) -> None:
    """Cuts its machine from those with a ledger member, from the others, or from both."""
    routes = _routes(cluster, nodes[0].machine, ledger, others)
    async with cluster.cut(routes * outward + [(far, near) for near, far in routes] * inward):
        signal_all(cluster.pids(nodes), signal.SIGCONT)
        await asyncio.sleep(for_s)


def _routes(
    cluster: DrillCluster, machine: str, ledger: bool, others: bool
) -> list[tuple[str, str]]:
    with_ledger = {node.machine for node in cluster.config.with_role("ledger")}
    rest = {node.machine for node in cluster.config.with_role("area")} - with_ledger
    return [(machine, far) for far in [*with_ledger] * ledger + [*rest] * others if far != machine]


async def _wipe(cluster: DrillCluster, nodes: list[Node]) -> None:
    async with cluster.down(nodes):
        await asyncio.to_thread(_restore, cluster, nodes, None)


async def _roll_back(cluster: DrillCluster, nodes: list[Node]) -> None:
    """The copy is of a running machine, frozen for the moment, as a disk snapshot would be."""
    snapshot = await _snapshot(cluster, nodes)
    await asyncio.sleep(2 * OUTAGE_S)
    async with cluster.down(nodes):
        await asyncio.to_thread(_restore, cluster, nodes, snapshot)


async def _snapshot(cluster: DrillCluster, nodes: Sequence[Node]) -> Path:
    snapshot = cluster.root / "snapshot"
    signal_all(pids := cluster.pids(nodes), signal.SIGSTOP)
    try:
        for node in nodes:
            if (folder := cluster.context_of(node).data_dir).exists():
                await asyncio.to_thread(shutil.copytree, folder, snapshot / node.name)
    finally:
        signal_all(pids, signal.SIGCONT)
    return snapshot


def _restore(cluster: DrillCluster, nodes: Sequence[Node], snapshot: Path | None) -> None:
    for node in nodes:
        folder = cluster.context_of(node).data_dir
        if folder.exists():
            shutil.rmtree(folder)
        if snapshot and (snapshot / node.name).exists():
            shutil.move(snapshot / node.name, folder)


async def _fill_disk(cluster: DrillCluster, nodes: list[Node]) -> None:
    try:
        await asyncio.to_thread(cluster.small_disk.fill)
        await asyncio.sleep(OUTAGE_S + 2)
    finally:
        await asyncio.to_thread(cluster.small_disk.free)


async def _offer_an_old_vote(cluster: DrillCluster, members: list[Node]) -> None:
    """Two members take records alone. One dies, and the other forgets them and meets the third."""
    forgetful, dead = members
    [lagging] = [node for node in cluster.config.with_role("ledger") if node not in members]
    snapshot = await _snapshot(cluster, [forgetful])
    routes = [(lagging.machine, member.machine) for member in members]
    async with cluster.cut(routes + [(far, near) for near, far in routes]):
        await asyncio.sleep(2 * OUTAGE_S)
        async with cluster.down([forgetful, dead]):
            await asyncio.to_thread(_restore, cluster, [forgetful], snapshot)
        cluster.hold([dead])
    await asyncio.sleep(3 * OUTAGE_S)
    cluster.release([dead])


_leader_machine = partial(machine_of, _leader)
_service_machine = partial(machine_of, partial(any_of, "ledger"))
_gateway = partial(any_of, "gateway")
_long_pause = partial(_pause, for_s=3 * OUTAGE_S)
_long_cut = partial(_cut, for_s=3 * OUTAGE_S)

KINDS = {
    "kill-leader": FaultKind(_leader, _kill),
    "pause-leader": FaultKind(_leader, _pause),
    "pause-leader-at-append": FaultKind(partial(_leader, moment="append"), _pause),
    "kill-leader-machine": FaultKind(_leader_machine, _kill),
    "pause-leader-machine": FaultKind(_leader_machine, _pause),
    "kill-both-leaders": FaultKind(_both_leaders, _kill),
    "pause-both-leaders": FaultKind(_both_leaders, _pause),
    "step-leader-clock": FaultKind(_leader, _step_clock),
    "isolate-leader": FaultKind(_leader, _cut, needs_sandbox=True),
    "deafen-leader": FaultKind(_leader, partial(_cut, outward=False), needs_sandbox=True),
    "mute-leader": FaultKind(_leader, partial(_cut, inward=False), needs_sandbox=True),
    "cut-leader-from-areas": FaultKind(_leader, partial(_cut, ledger=False), needs_sandbox=True),
    "cut-leader-from-ledger": FaultKind(_leader, partial(_cut, others=False), needs_sandbox=True),
    "kill-etcd-leader": FaultKind(_ledger_leader, _kill_etcd),
    "pause-etcd-leader": FaultKind(_ledger_leader, _pause),
    "deafen-etcd-leader": FaultKind(_ledger_leader, partial(_cut, outward=False), True),
    "mute-etcd-leader": FaultKind(_ledger_leader, partial(_cut, inward=False), True),
    "kill-etcd-leader-machine": FaultKind(partial(machine_of, _ledger_leader), _kill),
    "kill-store": FaultKind(partial(any_of, "store"), _kill),
    "pause-store": FaultKind(partial(any_of, "store"), _pause),
    "kill-gateway": FaultKind(_gateway, _kill),
    "pause-gateway": FaultKind(_gateway, partial(_during_estimates, _long_pause)),
    "isolate-gateway": FaultKind(
        _gateway, partial(_during_estimates, _long_cut), needs_sandbox=True
    ),
    "kill-area-machine": FaultKind(partial(machine_of, partial(any_of, "area")), _kill),
    "restart-machine": FaultKind(_service_machine, partial(_kill, how=signal.SIGTERM)),
    "wipe-machine": FaultKind(_service_machine, _wipe),
    "roll-back-machine": FaultKind(_service_machine, _roll_back),
    "long-partition": FaultKind(_service_machine, partial(_cut, for_s=25), needs_sandbox=True),
    "full-disk": FaultKind(_small_disk_machine, _fill_disk, needs_sandbox=True),
    "no-coordinator": FaultKind(_coordinators, _kill_for_long, several_machines=True),
    "no-quorum": FaultKind(_two_members, _kill, several_machines=True),
    "stall-ledger": FaultKind(_ledger_followers, _stall_ledger, several_machines=True),
    "old-vote": FaultKind(_two_members, _offer_an_old_vote, True, several_machines=True),
    "overload": FaultKind(_all_but_sensors, _overload, several_machines=True),
    "blackout": FaultKind(_all_but_gateways, _black_out, several_machines=True),
}

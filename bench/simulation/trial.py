"""One run: the drill's recorder watches the plan's episodes, and the drill's judge has the word."""

import asyncio
import hashlib
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from itertools import chain

import msgspec

from bench.simulation.cluster import Cluster
from bench.simulation.console import Operator
from bench.simulation.draws import DRAIN_LOSSES
from bench.simulation.faults import Injector
from bench.simulation.kernel import kernel
from bench.simulation.plan import LOSES_A_DISK, Fault, Plan
from bench.simulation.runs import Breach, Outcome
from drill import observations as seen
from drill.cluster import recovery_problems
from drill.history import Span, merged, of_kind, window_ends
from drill.judge import judge
from drill.recorder import Recorder
from swingwatch.archive import spans
from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.cluster.readiness import PATIENCE_S
from swingwatch.config import Node
from swingwatch.gateway.follow import SILENCE_S, open_session

PROBE_S = 1.3  # it meets every part of a window in turn, at a fifth of a drill's cost
LOOK_EVERY_S = 2.0  # for whether the cluster has recovered
BACK_S = SILENCE_S + 2.0  # for a gateway to start, and its client to give up the old connection
ENDS_A_PROCESS = ("kill", "stop", "pause", "power-cut", "empty-disk", "old-disk")
SPOILS_A_SPOOL = ("power-cut", "empty-disk", "old-disk", "full-disk", "hung-disk")
COSTS_FRAMES = ("kill", "stop", "no-frames", "lose-stream")
UNREAD_S = 2 * STEP_S  # of frames that an area may lose when it ends, with no locker
LATENCY_S = 0.3  # by which a concentrator's frames may leave after their stamps
REDIAL_S = 20.0  # for TCP's back-off to end, and an area to dial its sensors again
BACKLOG_S = 20.0  # for the stores to take a backlog, once the cluster has recovered


class Trial:
    """A story gets this, once the plan's episodes are over. It runs as a client, in true time."""

    recorder: Recorder
    operator: Operator

    def __init__(self, cluster: Cluster, plan: Plan) -> None:
        self.cluster, self.plan, self.faults = cluster, plan, 0
        self._injector = Injector(cluster)
        self._harmed: set[str] = set()  # the machines whose stores this episode has harmed
        self._unfed: dict[int, list[spans.Span]] = {area: [] for area in cluster.config.area_ids()}
        self._episode_from_s = 0.0
        self._flaps: list[str] = []
        self._starved: dict[tuple[str, int], list[Span]] = defaultdict(list)  # of frames, by node
        self._paused: dict[str, list[Span]] = defaultdict(list)  # by the gateway's address
        self._silenced: dict[str, list[Span]] = {
            node.name: [] for node in cluster.config.with_role("gateway")
        }

    async def run(self, story: Callable[["Trial"], Awaitable[None]] | None) -> None:
        await self.cluster.receive_posts()
        async with (
            Recorder.open(self.cluster.context, self.cluster.history.append) as recorder,
            open_session(self.cluster.token) as session,
        ):
            self.recorder, recorder.probe_s = recorder, PROBE_S
            self.operator = Operator(self.cluster, session, self.plan.shelved_share)
            if problems := await self._recover():
                raise TimeoutError(f"the cluster did not start: {problems}")
            async with recorder.watching(), asyncio.TaskGroup() as tasks:
                looking = tasks.create_task(self.operator.run())
                for faults in self.plan.episodes:
                    if not await self.episode(*faults):
                        break
                if story:
                    await story(self)
                await asyncio.sleep(self.plan.calm_s)
                looking.cancel()
            self.cluster.history.append(seen.Receiving(time.time()))
            await recorder.read_everything_back()

    async def episode(self, *faults: Fault) -> bool:
        """Begins at the next window's end. Returns whether the cluster then recovered."""
        await asyncio.sleep(STEP_S - time.time() % STEP_S)
        note = seen.Fault(" + ".join(fault.kind for fault in faults), "", time.time(), 0)
        self._episode_from_s = note.from_s
        epoch = self.cluster.etcd.epoch
        await asyncio.gather(*map(self._inflict, faults))
        note.unrecovered = await self._recover()
        if _is_one_cut(faults) and (changes := self.cluster.etcd.epoch - epoch) > 1:
            self._flaps.append(f"the lead changed {changes} times for a cut of {faults[0].target}")
        note.target, note.to_s = " ".join(sorted(self._harmed)), time.time()
        note.several_machines = not self.recorder.one_failure_at_most
        self.cluster.history += [note] * bool(faults)
        self._harmed = set()
        self.recorder.one_failure_at_most = not note.unrecovered
        return not note.unrecovered

    async def _inflict(self, fault: Fault) -> None:
        await asyncio.sleep(fault.after_s)
        if fault.kind == "shelve":
            await self.operator.shelve(fault.for_s)
            return await asyncio.sleep(fault.for_s)
        nodes = await self._injector.reach(fault)
        # The stores of two centres need the ledger to go on without each other.
        needed = ("store",) if self.plan.sites == "one" else ("store", "ledger")
        self._harmed |= {node.machine for node in nodes if node.role in needed}
        self.recorder.one_failure_at_most = len(self._harmed) <= 1
        processes = [self.cluster.processes[node.name] for node in nodes]
        self.faults += not nodes or any(process.is_alive for process in processes)
        from_s = time.time() + fault.amount * (fault.kind == "old-disk")
        await self._injector.inflict(fault, nodes)
        for node in (n for n in nodes if n.role == "gateway" and fault.kind in ENDS_A_PROCESS):
            self._silenced[node.name].append((from_s - DEADLINE_S, time.time() + BACK_S))
            if fault.kind == "pause":
                self._paused[f"http://{node.host}:{node.port}"].append((from_s, time.time()))
        if fault.kind in (*COSTS_FRAMES, "power-cut", *LOSES_A_DISK):
            is_silence = fault.kind in ("lose-stream", "no-frames")
            stamps = from_s - (LATENCY_S if is_silence else UNREAD_S), time.time() + LATENCY_S
            for node in nodes:
                self._starved[node.role, node.number].append(stamps)
        # What the stores have not taken may be nowhere but on the area's own disk.
        if fault.kind in SPOILS_A_SPOOL:
            from_s = self._episode_from_s - BACKLOG_S
        for node, process in zip(nodes, processes, strict=True):
            if node.role not in ("area", "standby"):
                continue
            is_costly = fault.kind in (*SPOILS_A_SPOOL, *COSTS_FRAMES)
            if fault.kind == "pause":
                is_costly = not process.is_alive or self._could_not_redial(node, from_s)
            if is_costly:
                self._unfed[node.number].append(
                    (int(from_s - UNREAD_S), int(time.time() + REDIAL_S))
                )
        return None

    def _could_not_redial(self, area: Node, paused_s: float) -> bool:
        """True if an earlier fault had cost it a connection, which it lacked through its pause."""
        was_unfed = any(paused_s <= to_s for _, to_s in self._unfed[area.number])
        return was_unfed and not self.cluster.is_sent_all_streams(area)

    async def _recover(self) -> str | None:
        """As a drill does, and within the same time, but with fewer looks."""
        give_up_s = time.monotonic() + PATIENCE_S
        while problems := await recovery_problems(self.cluster.context, 0):
            if time.monotonic() > give_up_s:
                break
            await asyncio.sleep(LOOK_EVERY_S)
        return problems

    def history(self) -> list[seen.Observation]:
        history: list[seen.Observation] = [
            each
            for each in self.cluster.history
            if not isinstance(each, seen.Watched | seen.Listening)
        ]
        for heard in of_kind(self.cluster.history, seen.Listening):
            # A client does not notice a short pause, in which its gateway was not alive.
            pauses = merged(self._paused[heard.source])
            edges = [heard.from_s, *chain(*pauses), heard.to_s]
            for from_s, to_s in zip(edges[::2], edges[1::2], strict=True):
                if (from_s := max(from_s, heard.from_s)) < (to_s := min(to_s, heard.to_s)):
                    history.append(seen.Listening(heard.source, from_s, to_s))
        for area in self._unfed:
            own = self._starved["area", area]
            if self.plan.standbys:  # either half's frames will do
                others = self._starved["standby", area]
                own = [(max(a, c), min(b, d)) for a, b in own for c, d in others if a < d and c < b]
            history += [seen.Unfed(area, *span) for span in own]
        for watched in of_kind(self.cluster.history, seen.Watched):
            ends = window_ends(watched.from_s, watched.to_s)
            owed = merged((end, end + STEP_S) for end in ends if self._had_a_gateway(end))
            history += [seen.Watched(from_s, to_s - STEP_S) for from_s, to_s in owed]
            fed = [(int(watched.from_s + BACK_S), int(watched.to_s - BACKLOG_S))]
            for area, unfed in self._unfed.items():
                history += [
                    seen.Fed(area, *span) for span in spans.without(fed, spans.merged(unfed))
                ]
        return history

    def _had_a_gateway(self, end: int) -> bool:
        """No word is owed on a window while every gateway is down."""
        return not all(any(a <= end <= b for a, b in own) for own in self._silenced.values())

    def outcome(self) -> Outcome:
        history = self.history()
        judgement = judge(self.cluster.root, history, workers=1)
        breaches = [Breach(*each) for each in judgement.violations]
        breaches += [Breach("crash", each) for each in self.cluster.crashes]
        breaches += [Breach("lead", each) for each in self._flaps]
        breaches += [
            Breach("recovery", f"{PATIENCE_S:g} s after {each.kind}: {each.unrecovered}")
            for each in of_kind(history, seen.Fault)
            if each.unrecovered
        ]
        records = [body for each in of_kind(history, seen.ReadBack)[:1] for body in each.bodies]
        alarms = [each.body for each in of_kind(history, seen.AlarmsReadBack)]
        # The metrics have the real process's figures, and the certificates' real dates.
        repeatable = [each for each in history if getattr(each, "path", "") != "metrics"]
        return Outcome(
            self.plan,
            breaches,
            self.faults,
            kernel.now_s,
            counts={"records": len(records)}
            | Counter(type(each).__name__ for each in history)
            | (judgement.swings.counts if judgement.swings else {}),
            digests={
                "ledger": _digest(records),
                "alarms": _digest(alarms),
                "history": _digest(repeatable),
            },
        )


def _is_one_cut(faults: Sequence[Fault]) -> bool:
    """As `draws.cut_and_heal` makes it."""
    kinds, targets = [each.kind for each in faults], {(each.target, each.others) for each in faults}
    return (
        kinds == ["cut", "lossy-link"]
        and len(targets) == 1
        and faults[1].amount <= DRAIN_LOSSES[-1]
    )


def _digest(content: object) -> str:
    return hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:16]

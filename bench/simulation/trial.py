"""One run: the drill's recorder watches the plan's episodes, and the drill's judge has the word."""

import asyncio
import hashlib
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from math import inf

import msgspec

from bench.simulation.cluster import Cluster
from bench.simulation.console import Operator
from bench.simulation.faults import Injector
from bench.simulation.kernel import kernel
from bench.simulation.plan import Fault, Plan
from bench.simulation.runs import Breach, Outcome
from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.cluster.readiness import PATIENCE_S
from swingwatch.drill import observations as seen
from swingwatch.drill.cluster import recovery_problems
from swingwatch.drill.history import Span, of_kind
from swingwatch.drill.judge import judge
from swingwatch.drill.recorder import Recorder
from swingwatch.gateway.follow import open_session

PROBE_S = 1.3  # it meets every part of a window in turn, at a fifth of a drill's cost
LOOK_EVERY_S = 2.0  # for whether the cluster has recovered
ENDS_A_PROCESS = ("kill", "stop", "pause", "power-cut", "empty-disk", "old-disk")


class Trial:
    """A story gets this, once the plan's episodes are over. It runs as a client, in true time."""

    recorder: Recorder
    operator: Operator

    def __init__(self, cluster: Cluster, plan: Plan) -> None:
        self.cluster, self.plan, self.faults = cluster, plan, 0
        self._injector = Injector(cluster)
        self._blind: list[Span] = []  # when no gateway ran, so that none could owe a word
        self._harmed: set[str] = set()  # machines, in this episode
        self._silenced: set[str] = set()  # gateways, likewise
        self._blind_from_s = inf

    async def run(self, story: Callable[["Trial"], Awaitable[None]] | None) -> None:
        await self.cluster.receive_posts()
        async with (
            Recorder.open(self.cluster.context, self.cluster.history.append) as recorder,
            open_session(self.cluster.token) as session,
        ):
            self.recorder, recorder.probe_s = recorder, PROBE_S
            self.operator = Operator(self.cluster, session)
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
        await asyncio.gather(*map(self._inflict, faults))
        note.unrecovered = await self._recover()
        note.target, note.to_s = " ".join(sorted(self._harmed)), time.time()
        note.several_machines = not self.recorder.one_failure_at_most
        self.cluster.history += [note] * bool(faults)
        if self._blind_from_s < inf:
            self._blind.append((self._blind_from_s - DEADLINE_S, note.to_s))
        self._harmed, self._silenced, self._blind_from_s = set(), set(), inf
        self.recorder.one_failure_at_most = not note.unrecovered
        return not note.unrecovered

    async def _inflict(self, fault: Fault) -> None:
        await asyncio.sleep(fault.after_s)
        if fault.kind == "shelve":
            await self.operator.shelve(fault.for_s)
            return await asyncio.sleep(fault.for_s)
        nodes = await self._injector.reach(fault)
        self._harmed |= {node.machine for node in nodes}
        self.recorder.one_failure_at_most = len(self._harmed) <= 1
        if fault.kind in ENDS_A_PROCESS:
            self._silenced |= {node.name for node in nodes if node.role == "gateway"}
            if len(self._silenced) == len(self.cluster.config.with_role("gateway")):
                self._blind_from_s = min(self._blind_from_s, time.time())
        self.faults += 1
        return await self._injector.inflict(fault, nodes)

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
            each for each in self.cluster.history if not isinstance(each, seen.Watched)
        ]
        for watched in of_kind(self.cluster.history, seen.Watched):
            edges = [watched.from_s, *(edge for span in self._blind for edge in span), watched.to_s]
            history += [seen.Watched(*span) for span in zip(edges[::2], edges[1::2], strict=True)]
        return history

    def outcome(self) -> Outcome:
        history = self.history()
        judgement = judge(self.cluster.root, history, workers=1)
        breaches = [Breach(*each) for each in judgement.violations]
        breaches += [Breach("crash", each) for each in self.cluster.crashes]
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


def _digest(content: object) -> str:
    return hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:16]

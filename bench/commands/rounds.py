"""The leader's CPU for one window, over real links to areas that answer from memory."""

import argparse
import asyncio
import cProfile
import multiprocessing
import tempfile
import time
from collections import defaultdict
from functools import cache, partial
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.cluster.local import create_local
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.config import NodeContext
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.consensus.participant import Participant, answer
from swingwatch.ledger.chain import Head, plan_append
from swingwatch.ledger.client import Ledger
from swingwatch.net.links import Link, keep_linked
from swingwatch.nodes.area import COORDINATOR_LIMITS
from swingwatch.nodes.coordinator import CoordinatorNode
from swingwatch.protocol.messages import FromArea, Health, Reply, Target, ToArea, WindowClosed
from swingwatch.protocol.ready import AppendRecords, Claim, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.protocol.timing import latest_end
from swingwatch.simulator.scenario import Scenario, ShortCircuit
from swingwatch.simulator.world import World

LEADER = "coordinator-0"
FITTED_END_S = 46
AREA_PROCESSES = 2
WARM_UP_WINDOWS = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=1000)
    add("--windows", type=int, default=30)
    add("--quiet", action="store_true", help="a grid with no disturbance")
    add("--profile", type=Path, metavar="FILE", help="save the leader's cProfile here")


def run(options: argparse.Namespace) -> None:
    events = [] if options.quiet else [ShortCircuit(at_s=30, size_mhz=100)]
    world = World(Scenario(events=list(events)), options.areas, seed=1)
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as folder:
        config = create_local(Path(folder), options.areas, 1)
        allow_descriptors(config)
        context = NodeContext(Path(folder), config, LEADER)
        forks = multiprocessing.get_context("fork")
        shares = [range(first, options.areas, AREA_PROCESSES) for first in range(AREA_PROCESSES)]
        for share in shares:
            forks.Process(target=_be_areas, args=(context, world, share), daemon=True).start()
        leader = _Leader(context, options.windows)
        if options.profile:
            with cProfile.Profile() as profile:
                uvloop.run(leader.measure())
            profile.dump_stats(options.profile)
        else:
            uvloop.run(leader.measure())
        for process in multiprocessing.active_children():
            process.kill()
    print(f"{options.areas} areas, with no standby to relay. Median ms of CPU until:")
    for name, spent_s in leader.spent_s.items():
        print(f"{name:16} {1e3 * np.median(spent_s):6.1f}  ({len(spent_s)} windows)")


class _Area:
    def __init__(self, world: World, area: int) -> None:
        samples = world.samples(area, FITTED_END_S - WINDOW_S - LEAD_S, FITTED_END_S)
        fit = Monitor().observe(FITTED_END_S, samples, None)
        assert fit is not None
        self.link: Link | None = None
        self.report, self._respond = (each := Participant(fit)).report, cache(partial(answer, each))

    def link_up(self, link: Link) -> None:
        self.link = link

    def link_down(self, link: Link) -> None:
        self.link = None

    def received(self, link: Link, payload: bytes) -> None:
        said = msgspec.msgpack.decode(payload, type=ToArea)
        if isinstance(said, Target) and (
            reply := self._respond(said.plan, said.target, said.probe)
        ):
            link.send(msgspec.msgpack.encode(Reply(said.epoch, said.subject, said.round, reply)))


def _be_areas(context: NodeContext, world: World, numbers: range) -> None:
    areas = {number: _Area(world, number) for number in numbers}

    async def report_for_ever() -> None:
        async with asyncio.TaskGroup() as tasks:
            for number, area in areas.items():
                own = NodeContext(context.root, context.config, f"area-{number}")
                tasks.create_task(keep_linked(own, context.node, area, COORDINATOR_LIMITS))
            while True:
                end = latest_end(time.time() + 1) + STEP_S
                await asyncio.sleep(end - time.time())
                for area in areas.values():
                    closed = WindowClosed(end, area.report, time.time(), end, None, Health())
                    if area.link:
                        area.link.send(msgspec.msgpack.encode(closed))

    uvloop.run(report_for_ever())


class _Leader(CoordinatorNode):
    """Its ledger is in memory, and forgets reputations so that each window is the same."""

    def __init__(self, context: NodeContext, windows: int) -> None:
        super().__init__(context)
        self.spent_s: dict[str, list[float]] = defaultdict(list)
        self._windows, self._counted, self._done = windows, -WARM_UP_WINDOWS, asyncio.Event()
        self._marks: dict[str, float] = {}
        self._appended_s = 0.0

    async def measure(self) -> None:
        running = asyncio.create_task(self.run())
        await self._done.wait()
        running.cancel()

    def from_area(self, area: int, message: FromArea) -> None:
        if not self._marks and isinstance(message, WindowClosed):
            self._marks = {"": self._appended_s, "first report": time.thread_time()}
        super().from_area(area, message)

    def to_area(self, area: int, message: ToArea) -> None:
        if area < 10 and isinstance(message, Target):
            self._marks.setdefault(f"round {message.round} opens", time.thread_time())
        super().to_area(area, message)

    def to_ledger(self, request: LedgerRequest) -> None:
        if isinstance(request, AppendRecords):
            marks, self._marks, self._appended_s = self._marks, {}, time.thread_time()
            self._counted += len(request.records[0].silent) <= request.records[0].hostile_budget
            if self._counted > 0:
                steps = [*marks.items(), ("the append", self._appended_s)]
                for (_, before_s), (name, at_s) in pairwise(steps):
                    self.spent_s[name].append(at_s - before_s)
            if self._counted >= self._windows:
                self._done.set()
        super().to_ledger(request)

    async def _use_ledger(self, ledger: Ledger) -> None:
        head = Head(last_ambient_end=10**10)
        while True:
            request = await self._ledger_requests.get()
            if isinstance(request, Claim):
                head = msgspec.structs.replace(head, epoch=head.epoch + 1, leader=LEADER)
            elif isinstance(request, AppendRecords):
                head = plan_append(head, request.records, b"").after
            answer: LedgerAnswer = [] if isinstance(request, ReadRecent) else head
            self._coordinator.from_ledger(answer, time.monotonic())
            self._poller.wake()

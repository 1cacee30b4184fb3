"""Times three coordinators over real links, with areas that answer from memory."""

import argparse
import asyncio
import cProfile
import gc
import multiprocessing
import tempfile
import time
from collections import defaultdict
from functools import cache, partial
from itertools import cycle
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from bench.delay.timeline import target_in
from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S, Floats
from swingwatch.cluster.local import create_local
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.config import Node, NodeContext
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.consensus.participant import Participant, answer
from swingwatch.estimator.model import LocalFit
from swingwatch.ledger.chain import Head, plan_append
from swingwatch.ledger.client import Ledger
from swingwatch.net.links import Link, keep_linked
from swingwatch.nodes.area import COORDINATOR_LIMITS
from swingwatch.nodes.area_relay import Inbox, Relay
from swingwatch.nodes.coordinator import CoordinatorNode
from swingwatch.protocol.messages import (
    FromArea,
    Health,
    Reply,
    Table,
    Target,
    ToArea,
    WindowClosed,
)
from swingwatch.protocol.ready import AppendRecords, Claim, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.protocol.timing import latest_end
from swingwatch.simulator.scenario import Scenario, ShortCircuit
from swingwatch.simulator.world import World

LEADER = "coordinator-0"
FITTED_END_S = 46
DISTINCT_FITS = 400  # larger clusters repeat them
SITE_ROUND_TRIPS_S = (0.0, 0.012, 0.040)  # from the leader's
WARM_UP_WINDOWS = 5

_decode = msgspec.msgpack.Decoder(ToArea).decode


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=1000)
    add("--windows", type=int, default=30)
    add("--processes", type=int, default=4, help="that the areas share")
    # These two choose another case, and gain nothing. They are off for the usual figures. Use them
    # after a change to the rounds: journal/switches.md.
    add("--sites", action="store_true", help="spread the areas over sites 0, 12 and 40 ms away")
    add("--quiet", action="store_true", help="a grid with no disturbance")
    add("--profile", type=Path, metavar="FILE", help="save the leader's cProfile here")


def run(options: argparse.Namespace) -> None:
    events = [] if options.quiet else [ShortCircuit(at_s=30, size_mhz=100)]
    world = World(Scenario(events=list(events)), min(options.areas, DISTINCT_FITS), seed=1)
    fits = [_fitted(world, area) for area in range(world.areas)]
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as folder:
        config = create_local(Path(folder), options.areas, 1)
        allow_descriptors(config)
        context = NodeContext(Path(folder), config, LEADER)
        start = partial(multiprocessing.get_context("fork").Process, daemon=True)
        for first in range(options.processes):
            share = range(first, options.areas, options.processes)
            start(target=_be_areas, args=(context, fits, share, options.sites)).start()
        for node in config.with_role("coordinator")[1:]:
            (standby := start(target=_stand_by, args=(context, node))).start()
        leader = _Leader(context, options.windows, psutil.Process(standby.pid))
        if options.profile:
            with cProfile.Profile() as profile:
                uvloop.run(leader.measure())
            profile.dump_stats(options.profile)
        else:
            uvloop.run(leader.measure())
        for process in multiprocessing.active_children():
            process.kill()
    print(f"{options.areas} areas, {options.windows} windows. In ms:")
    print(f"{'until':16} {'leader CPU':>10} {'from the end':>13} {'worst':>6}")
    for name, spent_s in leader.spent_s.items():
        cpu_ms, at_ms = 1e3 * np.array(spent_s).T
        print(f"{name:16} {np.median(cpu_ms):10.1f} {np.median(at_ms):13.0f} {at_ms.max():6.0f}")
    print(f"A standby's CPU for a window: {1e3 * np.diff(leader.standby_cpu_s).mean():.0f}")


def _fitted(world: World, area: int) -> Participant:
    samples = world.samples(area, FITTED_END_S - WINDOW_S - LEAD_S, FITTED_END_S)
    fit = Monitor().observe(FITTED_END_S, samples, None)
    assert fit is not None
    return _Quick(fit)


class _Quick(Participant):
    """It keeps its first cost for plans that differ a little, so that thousands reply at once."""

    def __init__(self, fit: LocalFit) -> None:
        super().__init__(fit)
        self._costs: dict[int, tuple[Floats, Floats] | None] = {}

    def quadratic(self, plan: bytes) -> tuple[Floats, Floats] | None:
        if len(plan) not in self._costs:
            self._costs[len(plan)] = super().quadratic(plan)
        return self._costs[len(plan)]


class _Area:
    def __init__(self, fit: Participant, round_trip_s: float) -> None:
        self.links: dict[str, Link] = {}
        self.report, self._reply = fit.report, cache(partial(answer, fit))
        self.inbox, self._relay = Inbox(self._answer), Relay(self._send)
        self._round_trip_s = round_trip_s

    def link_up(self, link: Link) -> None:
        self.links[link.peer] = link
        self.inbox.link_up(link.peer)

    def link_down(self, link: Link) -> None:
        del self.links[link.peer]

    def close_window(self, end: int) -> None:
        closed = WindowClosed(end, self.report, time.time(), end, None, Health())
        for name in self.links:
            closed.mailbox = self.inbox.mailbox(name)
            self._send(name, closed, trips=0.5)

    def received(self, link: Link, payload: bytes) -> None:
        if isinstance(said := _decode(payload), Table):
            self._relay.hand_out(link.peer, said)
        elif reply := self._answer(link.peer, said):
            self._send(link.peer, reply)

    def _answer(self, coordinator: str, said: ToArea) -> Reply | None:
        if isinstance(said, Target) and (reply := self._reply(said.plan, said.target, said.probes)):
            return Reply(said.epoch, said.subject, said.round, reply)
        return None

    def _send(self, coordinator: str, message: FromArea, trips: float = 1) -> None:
        send, payload = self.links[coordinator].send, msgspec.msgpack.encode(message)
        asyncio.get_running_loop().call_later(trips * self._round_trip_s, send, payload)


def _be_areas(context: NodeContext, fits: list[Participant], numbers: range, sites: bool) -> None:
    trips_s = SITE_ROUND_TRIPS_S if sites else (0.0,)
    machines = {n.number: n.machine for n in context.config.with_role("area")}
    trip_s = dict(zip(sorted(set(machines.values())), cycle(trips_s)))
    areas = {n: _Area(fits[n % len(fits)], trip_s[machines[n]]) for n in numbers}
    gc.disable()  # a real area has only its own few objects to collect

    async def report_for_ever() -> None:
        async with asyncio.TaskGroup() as tasks:
            for number, area in areas.items():
                own = NodeContext(context.root, context.config, f"area-{number}")
                tasks.create_task(area.inbox.run())
                for node in context.config.with_role("coordinator"):
                    tasks.create_task(keep_linked(own, node, area, COORDINATOR_LIMITS))
                await asyncio.sleep(0.02)  # or thousands of handshakes would all time out
            while True:
                end = latest_end(time.time() + 1) + STEP_S
                await asyncio.sleep(end - time.time())
                for area in areas.values():
                    area.close_window(end)

    uvloop.run(report_for_ever())


def _stand_by(context: NodeContext, node: Node) -> None:
    uvloop.run(_Standby(NodeContext(context.root, context.config, node.name)).run())


class _Standby(CoordinatorNode):
    """Its ledger never lets it lead."""

    async def _use_ledger(self, ledger: Ledger) -> None:
        while True:
            is_claim = isinstance(await self._ledger_requests.get(), Claim)
            self._coordinator.from_ledger(None if is_claim else Head(), time.monotonic())
            await asyncio.sleep(0.1)


class _Leader(CoordinatorNode):
    """Its ledger is in memory, and forgets reputations so that each window is the same."""

    def __init__(self, context: NodeContext, windows: int, standby: psutil.Process) -> None:
        super().__init__(context)
        self.spent_s: dict[str, list[tuple[float, float]]] = defaultdict(list)  # CPU, and delay
        self.standby_cpu_s: list[float] = []
        self._windows, self._counted, self._done = windows, -WARM_UP_WINDOWS, asyncio.Event()
        self._standby = standby
        self._marks: dict[str, tuple[float, float]] = {}
        self._appended_s = 0.0
        # Or it would go on ordering refits of the windows in which the areas were still linking.
        self._coordinator._roster.with_data = lambda *_: set()  # type: ignore[method-assign]

    async def measure(self) -> None:
        running = asyncio.create_task(self.run())
        await self._done.wait()
        running.cancel()

    def from_area(self, area: int, message: FromArea) -> None:
        if isinstance(message, WindowClosed):
            self._mark("first report")
        super().from_area(area, message)

    def to_area(self, area: int, message: ToArea) -> None:
        if target := target_in(message):
            self._mark(f"round {target.round} opens")
        super().to_area(area, message)

    def to_ledger(self, request: LedgerRequest) -> None:
        if isinstance(request, AppendRecords) and (record := request.records[0]).version == 1:
            self._mark("the append")
            self._counted += len(record.silent) <= record.hostile_budget
            for name, (cpu_s, at_s) in self._marks.items():
                if self._counted > 0:
                    self.spent_s[name].append((cpu_s - self._appended_s, at_s - record.window.end))
                self._appended_s = cpu_s
            self._marks = {}
            if self._counted >= 0:
                self.standby_cpu_s.append(sum(self._standby.cpu_times()[:2]))
            if self._counted >= self._windows:
                self._done.set()
        super().to_ledger(request)

    def _mark(self, name: str) -> None:
        if name not in self._marks:
            self._marks[name] = time.thread_time(), time.time()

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

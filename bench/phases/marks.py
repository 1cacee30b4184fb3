"""Areas and coordinators that note when they reach each phase of a window, and what they used."""

import asyncio
import os
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.delay.timeline import target_in
from swingwatch.config import NodeContext
from swingwatch.config.halves import area_of
from swingwatch.nodes.coordinator import CoordinatorNode
from swingwatch.nodes.lying_area import LyingArea, Script
from swingwatch.protocol.area import FIRST_LOOK_S
from swingwatch.protocol.messages import ForArea, FromArea, Target, ToArea, WindowClosed
from swingwatch.protocol.ready import AppendRecords, LedgerAnswer, LedgerRequest
from swingwatch.protocol.timing import latest_end

WRITE_AFTER_S = 5.3  # when the window is over, and between two later ones


class Used(Struct, array_like=True):
    """Seconds. The rest of `wall` was spent asleep or blocked, or was taken by the host."""

    wall: float = 0
    computing: float = 0
    sending: float = 0  # encoding and encrypting, which `computing` includes
    queued: float = 0  # for a core

    def __sub__(self, other: "Used") -> "Used":
        pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return Used(*(own - others for own, others in pairs))

    def __add__(self, other: "Used") -> "Used":
        return self - (Used() - other)


class Meter:
    """Of the thread that makes it."""

    def __init__(self) -> None:
        self.sending_s = 0.0
        self._schedule = os.open("/proc/thread-self/schedstat", os.O_RDONLY)

    def read(self) -> Used:
        queued_s = int(os.pread(self._schedule, 64, 0).split()[1]) / 1e9
        return Used(time.time(), time.thread_time(), self.sending_s, queued_s)


class AreaMarks(Struct, array_like=True):
    """Times are by its machine's clock."""

    area: int = 0
    end: int = 0
    sensors: int = 0
    sent_s: float = 0
    closing: Used = msgspec.field(default_factory=Used)  # in all its looks, until the report left
    woken_late_s: float = 0
    asleep_s: float = 0  # between looks that found samples missing
    replies: list[tuple[int, float, float]] = []  # the round, when it was done, and its CPU time


class LeaderMarks(Struct, array_like=True):
    end: int = 0
    reports: list[tuple[int, float]] = []  # the area, and when it was read
    steps: dict[str, Used] = {}


def write_later(path: Path, marks: dict[int, AreaMarks] | dict[int, LeaderMarks], end: int) -> None:
    def write() -> None:
        with path.open("ab") as file:
            file.write(msgspec.json.encode(marks.pop(end)) + b"\n")

    asyncio.get_running_loop().call_later(max(1, end + WRITE_AFTER_S - time.time()), write)


class MarkedArea(LyingArea):
    def __init__(self, context: NodeContext, script: Script | None, folder: Path) -> None:
        super().__init__(context, script)
        self._path, self._meter = folder / "areas.jsonl", Meter()
        self._marks: dict[int, AreaMarks] = {}
        self._due_s = self._slept_at_s = time.monotonic()
        self._look_began = Used()

    def _of(self, end: int) -> AreaMarks:
        if end not in self._marks:
            self._marks[end] = AreaMarks(self.context.node.number, end)
            write_later(self._path, self._marks, end)
        return self._marks[end]

    def _poll(self, steady_s: float, wall_s: float) -> float:
        marks = self._of(latest_end(self.now_s() + FIRST_LOOK_S))
        if not marks.sent_s:
            marks.woken_late_s += max(0, steady_s - self._due_s)
            if marks.closing.wall:
                marks.asleep_s += max(0, min(steady_s, self._due_s) - self._slept_at_s)
        self._look_began = self._meter.read()
        self._due_s = super()._poll(steady_s, wall_s)
        if not marks.sent_s:
            marks.closing += self._meter.read() - self._look_began
        self._slept_at_s = time.monotonic()
        return self._due_s

    def send(self, coordinator: str, message: FromArea) -> None:
        began_s = time.thread_time()
        super().send(coordinator, message)
        self._meter.sending_s += time.thread_time() - began_s
        if isinstance(message, WindowClosed) and coordinator == self._coordinators[-1].name:
            marks, now = self._of(message.end), self._meter.read()
            if not marks.sent_s:
                marks.closing += now - self._look_began
                marks.sent_s, marks.sensors = now.wall, message.health.sensors

    def answer(self, coordinator: str, message: ForArea) -> FromArea | None:
        began_s, reply = time.thread_time(), super().answer(coordinator, message)
        if isinstance(message, Target) and message.subject.attempt is None:
            used = message.round, time.time(), time.thread_time() - began_s
            self._of(message.subject.end).replies.append(used)
        return reply


class MarkedCoordinator(CoordinatorNode):
    def __init__(self, context: NodeContext, folder: Path) -> None:
        super().__init__(context)
        self._path, self._meter = folder / f"{context.name}.jsonl", Meter()
        self._marks: dict[int, LeaderMarks] = {}
        self._appending = 0
        self._enough = len(context.config.area_ids()) - context.config.hostile_budget
        take_answer = self._coordinator.from_ledger

        def from_ledger(answer: LedgerAnswer, steady_s: float) -> None:
            if answer is not None:
                self._step(self._appending, "recorded")
            take_answer(answer, steady_s)

        self._coordinator.from_ledger = from_ledger  # type: ignore[method-assign]

    def _step(self, end: int, name: str) -> None:
        if end in self._marks and name not in self._marks[end].steps:
            self._marks[end].steps[name] = self._meter.read()

    def from_area(self, area: int, message: FromArea) -> None:
        if isinstance(message, WindowClosed):
            if (end := message.end) not in self._marks:
                self._marks[end] = LeaderMarks(end)
                self._step(end, "first report")
                write_later(self._path, self._marks, end)
            self._marks[end].reports.append((area_of(area), time.time()))
            if len(self._marks[end].reports) == self._enough:
                self._step(end, "enough reports")
        super().from_area(area, message)

    def to_area(self, area: int, message: ToArea) -> None:
        target = target_in(message)
        if target and target.subject.attempt is None:
            self._step(target.subject.end, f"round {target.round}")
        began_s = time.thread_time()
        super().to_area(area, message)
        self._meter.sending_s += time.thread_time() - began_s

    def to_ledger(self, request: LedgerRequest) -> None:
        self._appending = 0
        if isinstance(request, AppendRecords):
            first = request.records[0]
            if (first.series, first.version) == ("window", 1):
                self._appending = first.window.end
                self._step(first.window.end, "verdict")
        super().to_ledger(request)


async def run_area(script: Script | None, folder: Path, context: NodeContext) -> None:
    await MarkedArea(context, script, folder).run()


async def run_coordinator(folder: Path, context: NodeContext) -> None:
    await MarkedCoordinator(context, folder).run()

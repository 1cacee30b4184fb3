"""Where a window's delay goes, as its leader and the clients see it."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np

from bench.delay.audience import Delivery
from swingwatch.config import NodeContext
from swingwatch.nodes.coordinator import CoordinatorNode
from swingwatch.protocol.messages import FromArea, Table, Target, ToArea, WindowClosed
from swingwatch.protocol.ready import AppendRecords, LedgerRequest
from swingwatch.protocol.tables import NUMBER_BYTES, SIGNATURE_BYTES

WRITE_AFTER_S = 0.5  # clear of the delivery
SLOWEST_SHARE = 0.1

Marks = dict[str, float]  # seconds from the window's end


def target_in(message: ToArea) -> Target | None:
    if isinstance(message, Table) and message.wants_replies:
        row = message.rows[0][-1]
        return msgspec.msgpack.decode(row[SIGNATURE_BYTES + NUMBER_BYTES :], type=Target)
    return message if isinstance(message, Target) else None


class TimedCoordinator(CoordinatorNode):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        areas, hostile = len(context.config.area_ids()), context.config.hostile_budget
        self._milestones = {
            1: "first report",
            areas // 2: "half the reports",
            areas - hostile: "all but f reports",
            areas: "last report",
        }
        self._opened: Counter[int] = Counter()
        self._marks: defaultdict[int, Marks] = defaultdict(dict)
        self._round = (0, 0)

    def from_area(self, area: int, message: FromArea) -> None:
        if isinstance(message, WindowClosed):
            self._opened[message.end] += 1
            if name := self._milestones.get(self._opened[message.end]):
                self._mark(message.end, name)
        super().from_area(area, message)

    def to_area(self, area: int, message: ToArea) -> None:
        if (target := target_in(message)) and self._round != (target.subject.end, target.round):
            self._round = target.subject.end, target.round
            self._mark(target.subject.end, f"round {target.round} opens")
        super().to_area(area, message)

    def to_ledger(self, request: LedgerRequest) -> None:
        if (
            isinstance(request, AppendRecords)
            and request.records[0].version == 1
            and (end := request.records[0].window.end) in self._opened
        ):
            del self._opened[end]
            self._mark(end, "verdict")
            asyncio.get_running_loop().call_later(WRITE_AFTER_S, self._write, end)
        super().to_ledger(request)

    def _mark(self, end: int, name: str) -> None:
        self._marks[end].setdefault(name, time.time() - end)

    def _write(self, end: int) -> None:
        with _marks_file(self._context.root).open("ab") as file:
            file.write(msgspec.json.encode((end, self._marks.pop(end, {}))) + b"\n")


async def run(context: NodeContext) -> None:
    await TimedCoordinator(context).run()


def describe(root: Path, deliveries: Mapping[int, Delivery]) -> str:
    """`deliveries` are by the window's end."""
    lines = _marks_file(root).read_bytes().splitlines()
    marked = dict(msgspec.json.decode(line, type=tuple[int, Marks]) for line in lines)
    windows = [
        marked[end] | {"first client": got.first_at_s - end, "last client": got.last_at_s - end}
        for end, got in deliveries.items()
        if end in marked
    ]
    windows.sort(key=lambda marks: marks["last client"])
    slowest = windows[int(len(windows) * (1 - SLOWEST_SHARE)) :]
    names = sorted({name for marks in windows for name in marks}, key=lambda n: _median(windows, n))
    return "\n".join(
        [f"{'median ms from the end':<22} {'all':>5} {'slowest tenth':>14} {'windows':>8}"]
        + [
            f"{name:<22} {1e3 * _median(windows, name):5.0f} {1e3 * _median(slowest, name):14.0f}"
            f" {sum(name in marks for marks in windows):8}"
            for name in names
        ]
    )


def _median(windows: list[Marks], name: str) -> float:
    return float(np.median([marks[name] for marks in windows if name in marks] or [np.nan]))


def _marks_file(root: Path) -> Path:
    return root / "timeline.jsonl"

"""One run's marks, in seconds from each window's end.

That end is by the sensors' clock that is furthest behind, since its frames leave last."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from bench.phases.machine import Clock, Reading
from bench.phases.marks import AreaMarks, LeaderMarks
from drill.history import window_ends
from swingwatch.config import NodeContext
from swingwatch.gateway.overdue import has_deadline
from swingwatch.record import Record
from swingwatch.simulator.setup import load_simulation

T = TypeVar("T")


class Heard(Struct):
    times_s: list[float]
    bodies: list[bytes]


class Listener(Struct):
    clients: int
    from_s: float
    until_s: float
    clocks: dict[str, Clock]  # by machine
    heard: list[Heard]


@dataclass
class Window:
    record: Record | None = None
    versions: int = 1
    bodies: set[bytes] = field(default_factory=set)
    clients_s: list[float] = field(default_factory=list)
    areas: list[AreaMarks] = field(default_factory=list)
    leader: LeaderMarks | None = None


class Run:
    def __init__(self, context: NodeContext, folder: Path, span_s: list[float] | None) -> None:
        self.config, self.simulation = context.config, load_simulation(context.root)
        self.machine_of = {node.number: node.bundle for node in self.config.with_role("area")}
        paths = folder.rglob("listener.msgpack")
        listeners = [msgspec.msgpack.decode(path.read_bytes(), type=Listener) for path in paths]
        self.clients, self.clocks = sum(each.clients for each in listeners), listeners[0].clocks
        sensors = (node.bundle for node in self.config.with_role("sensors"))
        self._sensors = min(sensors, key=lambda name: self.clocks[name].ahead_s)
        self.from_s, self.until_s = span_s or (
            max(each.from_s for each in listeners),
            min(each.until_s for each in listeners),
        )
        windows: dict[int, Window] = defaultdict(Window)
        for listener in listeners:
            self._add_clients(windows, listener)
        self._add_areas(windows, folder)
        self._add_leaders(windows, folder)
        self.ends = window_ends(self.from_s, self.until_s)
        self.windows = [windows[end] for end in self.ends]
        self.readings = {
            path.parent.name: [
                each for each in _lines(path, Reading) if self.from_s <= each.at_s <= self.until_s
            ]
            for path in sorted(folder.rglob("machine.jsonl"))
        }

    def _ahead_s(self, machine: Path) -> float:
        return self.clocks[machine.name].ahead_s - self.clocks[self._sensors].ahead_s

    def _add_clients(self, windows: dict[int, Window], listener: Listener) -> None:
        behind_s = listener.clocks[self._sensors].ahead_s
        for heard in listener.heard:
            if has_deadline(record := msgspec.json.decode(heard.bodies[0], type=Record)):
                window = windows[end := record.window.end]
                window.record, window.bodies = record, window.bodies | set(heard.bodies)
                window.clients_s += [at_s + behind_s - end for at_s in heard.times_s]
            elif record.series == "window":
                window = windows[record.window.end]
                window.versions = max(window.versions, record.version)

    def _add_areas(self, windows: dict[int, Window], folder: Path) -> None:
        for path in folder.rglob("areas.jsonl"):
            for marks in (each for each in _lines(path, AreaMarks) if each.sent_s):
                zero_s = marks.end + self._ahead_s(path.parent)
                marks.sent_s -= zero_s
                marks.replies = [(n, at_s - zero_s, cpu_s) for n, at_s, cpu_s in marks.replies]
                windows[marks.end].areas.append(marks)

    def _add_leaders(self, windows: dict[int, Window], folder: Path) -> None:
        for path in folder.rglob("coordinator-*.jsonl"):
            for marks in (each for each in _lines(path, LeaderMarks) if "recorded" in each.steps):
                zero_s = marks.end + self._ahead_s(path.parent)
                marks.reports = [(area, at_s - zero_s) for area, at_s in marks.reports]
                for used in marks.steps.values():
                    used.wall -= zero_s
                windows[marks.end].leader = marks


def _lines(path: Path, kind: type[T]) -> list[T]:
    return msgspec.json.Decoder(kind).decode_lines(path.read_bytes())

"""Reads spans of a stored stream with the same Track as a live area, decoding each frame once."""

import logging
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import compress

import numpy as np

from swingwatch.arrays import Flags, Floats, Readings
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.liveness import DEAD_STATIONS
from swingwatch.phasor.names import some_of
from swingwatch.phasor.second_voltages import MOVES_MORE
from swingwatch.phasor.track import Track

SLACK_S = 0.1  # a stamp may be a little off its sample's time
RUNNING_TRACKS = 2  # the ambient series reads behind the windows

log = logging.getLogger(__name__)


@dataclass
class _Running:
    track: Track
    length_s: float
    from_s: float  # it holds the frames from here
    to_s: float


class SpanReader:
    """Its stations may be many areas, which ask for the same span in turn."""

    def __init__(
        self,
        name: str,
        frames_between: Callable[[float, float], bytes],
        layout: Layout,
        places: Sequence[int],
    ) -> None:
        """`places` are those of the layout's stations in the frames."""
        self._name, self._frames_between, self._layout = name, frames_between, layout
        self._rows = {place: row for row, place in enumerate(places)}
        self._terminals_of: dict[int, list[int]] = defaultdict(list)
        for terminal, row in enumerate(layout.terminal_stations.tolist()):
            self._terminals_of[row].append(terminal)
        self.highest_kv = 0.0  # in the whole file, so that a narrowed reader finds the same
        self._running: list[_Running] = []  # the last used is last
        self._problems: set[str] = set()
        self._named = np.zeros(len(layout.terminal_names), np.bool_)  # as unwatched
        self.samples = lru_cache(maxsize=4)(lambda *span: self._track(*span).samples(*span))
        self.readings = lru_cache(maxsize=1)(self._readings)
        self.terminals = lru_cache(maxsize=1)(self._terminals)

    def narrowed(self, layout: Layout, places: Sequence[int]) -> "SpanReader":
        """For some of its stations. What has been warned of is not warned of again."""
        part = SpanReader(self._name, self._frames_between, layout, places)
        part.highest_kv = self.highest_kv
        part._named = self._named[self.rows_of(places)[1]]
        part._problems = set(layout.problems(part._named))
        return part

    def rows_of(self, places: Sequence[int]) -> tuple[list[int], list[int]]:
        """Of these stations and of their terminals, in what it gives."""
        rows = [self._rows[place] for place in places]
        return rows, [terminal for row in rows for terminal in self._terminals_of[row]]

    def name_problems(self, unread: Flags) -> None:
        self._named |= unread
        for problem in self._layout.problems(unread):
            if problem not in self._problems:
                self._problems.add(problem)
                log.warning("%s: %s", self._name, problem)

    def _readings(self, start_s: float, end_s: float) -> Readings:
        found = (track := self._track(start_s, end_s)).readings(start_s, end_s)
        if dead := track.dead(start_s, end_s):
            lasts = dead.voltage.sum(1) > track.rate  # longer than a fault does
            if new := sorted({*compress(found.stations, lasts)} - self._problems):
                self._problems.update(new)
                log.warning("%s: %s: %s", self._name, DEAD_STATIONS, some_of(new))
        if new := sorted({*track.with_unwatched_voltages(start_s, end_s)} - self._problems):
            self._problems.update(new)
            log.warning("%s: %s: %s", self._name, MOVES_MORE, some_of(new))
        return found

    def _terminals(self, start_s: float, end_s: float) -> Floats:
        found = (track := self._track(start_s, end_s)).terminals(start_s, end_s)
        if (new := track.unread_since(-math.inf) & ~self._named).any():
            self.name_problems(new)
        return found

    def _track(self, start_s: float, end_s: float) -> Track:
        from_s, to_s, length_s = start_s - SLACK_S, end_s + SLACK_S, end_s - start_s
        fitting = (
            r for r in self._running if r.from_s <= from_s <= r.to_s and length_s <= r.length_s
        )
        own = max(fitting, key=lambda running: running.to_s, default=None)
        if not own:
            track = Track(self._layout, length_s + 1, lambda *_: self.highest_kv)
            own = _Running(track, length_s, from_s, from_s)
        self._running = [*(r for r in self._running if r is not own), own][-RUNNING_TRACKS:]
        if to_s > own.to_s:
            if frames := self._frames_between(own.to_s, to_s):
                own.track.add(frames)
            own.from_s, own.to_s = max(own.from_s, end_s - own.length_s - SLACK_S), to_s
        return own.track

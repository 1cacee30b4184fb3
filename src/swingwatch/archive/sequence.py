"""Checks that a replay gives each stream's frames in order and once, whatever was stored."""

import math
from bisect import bisect_left, bisect_right
from dataclasses import dataclass, field

from swingwatch.archive.echoes import gist
from swingwatch.archive.spans import Span, merged
from swingwatch.phasor.raw import RawRun

MOST_REMEMBERED = 1_000_000  # streams and frames. Only a liar's minute needs more


@dataclass
class _Newest:
    """The frames that a stream was given for its latest time. A stuck clock makes many."""

    time_s: float = -math.inf
    gists: set[int] = field(default_factory=set)
    sides: set[bool] = field(default_factory=set)


class SequenceCheck:
    """Each part of a page is in order by itself, so only the joins between parts need a check."""

    def __init__(self) -> None:
        self.disordered: list[Span] = []  # whole seconds, in which halves were not compared either
        self._newest: dict[str, _Newest] = {}
        self._remembered = 0

    def passed(self, runs: list[RawRun], ends_page: bool) -> list[RawRun]:
        """Without repeats of a stream's latest time. Frames from before it are noted and kept,
        so that a liar's later batches can hide nothing."""
        seconds = set[int]()
        if self._remembered > MOST_REMEMBERED:
            seconds.update(math.floor(time_s) for run in runs for time_s in run.times_s)
        elif self._newest:
            runs = [rest for run in runs if (rest := self._checked(run, seconds)).times_s]
        self.disordered = merged(self.disordered + [(1000 * s, 1000 * s + 1000) for s in seconds])
        if ends_page:
            self._newest, self._remembered = {}, 0
        elif self._remembered <= MOST_REMEMBERED:
            for run in reversed(runs):
                self._remember(run)
        return runs

    def _checked(self, run: RawRun, seconds: set[int]) -> RawRun:
        if not (newest := self._newest.get(run.stream)) or run.times_s[0] > newest.time_s:
            return run
        first, stop = (find(run.times_s, newest.time_s) for find in (bisect_left, bisect_right))
        new = [at for at in range(first, stop) if _gist_at(run, at) not in newest.gists]
        seconds.update(map(math.floor, run.times_s[:first]))
        if new and run.by_standby not in newest.sides:
            seconds.add(math.floor(newest.time_s))
        return run.only([*range(first), *new, *range(stop, len(run.times_s))])

    def _remember(self, run: RawRun) -> None:
        newest, last_s = self._newest.get(run.stream), run.times_s[-1]
        if not newest or last_s > newest.time_s:
            self._remembered -= len(newest.gists) if newest else 0
            newest = self._newest[run.stream] = _Newest(last_s)
        if last_s == newest.time_s:
            places = range(bisect_left(run.times_s, last_s), len(run.times_s))
            newest.gists.update(_gist_at(run, at) for at in places)
            newest.sides.add(run.by_standby)
            self._remembered += len(places)


def _gist_at(run: RawRun, place: int) -> int:
    size = len(run.frames) // len(run.times_s)
    return hash(gist(run.frames[place * size : (place + 1) * size]))

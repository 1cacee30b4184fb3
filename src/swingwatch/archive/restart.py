"""The times that an area with several streams must not acknowledge after it starts.

Its last process may have received frames and lost them. Another stream can bring the same times
later, and a range would then cover frames that no store has.
"""

import time
from collections.abc import Iterable

from swingwatch.archive.spans import Span
from swingwatch.phasor.clock import ABSURD_S, AGREEMENT_S
from swingwatch.phasor.raw import RawRun

APART_S = 2 * ABSURD_S  # streams that are further apart cannot both escape quarantine


class Restart:
    def __init__(self, streams: int) -> None:
        self._streams, self._over_s = streams, time.monotonic() + APART_S
        self._first_arrival_s: float | None = None
        self._reached_s: dict[str, float] = {}  # by each stream, when the first frame came
        self._punctual: set[str] = set()  # have agreed with the area's clock

    def note(self, runs: Iterable[RawRun]) -> None:
        heard, first_s = set(self._reached_s), dict[str, float]()
        for run in runs:
            self._first_arrival_s = self._first_arrival_s or run.arrival_s
            if run.stream not in heard:
                # Only a run's end is fresh: its start may have waited for a configuration.
                waited_s = max(0.0, run.arrival_s - self._first_arrival_s)
                start_s = first_s.setdefault(run.stream, min(run.times_s))
                reached_s = min(start_s, max(run.times_s) - waited_s)
                self._reached_s[run.stream] = max(reached_s, self._reached_s.get(run.stream, 0.0))
            if abs(run.times_s[-1] - run.arrival_s) <= AGREEMENT_S:
                self._punctual.add(run.stream)

    def doubted(self) -> list[Span]:
        """Up to where the foremost stream may have been. One that is not heard may be punctual."""
        if self._streams < 2 or self._first_arrival_s is None or time.monotonic() > self._over_s:
            return []
        until_s = max(self._reached_s.values())
        if len(self._reached_s) < self._streams:
            until_s = max(until_s, self._first_arrival_s + AGREEMENT_S)
        if self._punctual:  # frames that are further ahead are quarantined, and affect no range
            punctual_s = [self._reached_s[stream] for stream in self._punctual]
            until_s = min(until_s, max(self._first_arrival_s + AGREEMENT_S, *punctual_s))
        return [(round((until_s - APART_S) * 1000), round(until_s * 1000) - 1)]

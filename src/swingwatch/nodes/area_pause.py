"""Looks for swings in the frames that waited while an area had no processor time.

They come all at once, and the area's own buffer keeps only the newest.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable

from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import LocalFit
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.raw import RawRun
from swingwatch.protocol.timing import latest_end

log = logging.getLogger(__name__)

MAX_BYTES = 1 << 30  # over two minutes of the largest area, which no socket holds
SPAN_S = LEAD_S + WINDOW_S


class Pause:
    """It has a buffer and a monitor of its own, and takes its windows in order."""

    def __init__(self, from_s: float, to_s: float, monitor: Monitor) -> None:
        self.to_s = to_s
        self._end, self._monitor, self._buffer = latest_end(from_s), monitor, SampleBuffer(SPAN_S)
        self._runs: defaultdict[int, list[RawRun]] = defaultdict(list)  # by their first window
        self._revised: list[RawRun] = []
        self._bytes, self._came_at_s = 0, to_s

    def add(self, readable: Iterable[RawRun], revised: Iterable[RawRun], now_s: float) -> None:
        self._revised += (run for run in revised if min(run.times_s, default=now_s) < self.to_s)
        for run in readable:
            places = defaultdict(list)
            for at, time_s in enumerate(run.times_s):
                if self._end <= time_s < self.to_s and self._bytes < MAX_BYTES:
                    places[latest_end(time_s) + STEP_S].append(at)
            for end, own in places.items():
                self._runs[end].append(part := run.only(own))
                self._bytes, self._came_at_s = self._bytes + len(part.frames), now_s
            if places and self._bytes >= MAX_BYTES:
                log.warning("too many frames have waited, so the rest are not searched for swings")

    def is_over(self, now_s: float) -> bool:
        """A stream that has to connect again may bring its frames some time later."""
        return not self._runs and abs(now_s - self._came_at_s) > SPAN_S

    def look(self, now_s: float) -> tuple[int, LocalFit | None] | None:
        """At the next window. None if there is none, or its frames are still coming."""
        if not self._runs or abs(now_s - self._came_at_s) < STEP_S:
            return None
        self._end = end = min(self._runs)
        for run in self._runs.pop(end):
            self._buffer.add(run)
            self._bytes -= len(run.frames)
        for run in self._revised:
            self._buffer.forget_doubted(run)
        span, buffer = (end - SPAN_S, end), self._buffer
        given = buffer.samples(*span), buffer.terminals(*span)
        return end, self._monitor.observe(end, *given, readings=buffer.readings(*span))

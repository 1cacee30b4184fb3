"""Cluster time, carried on the monotonic clock so that one wrong wall clock does no harm."""

import math
import statistics
import time
from collections import deque
from dataclasses import dataclass, field

REMEMBERED_SECONDS = 4
SOURCE_LIFETIME_S = 10.0


@dataclass
class _Source:
    """A report that waited in a queue can only look too early, so the highest recent one counts."""

    heard_s: float = -math.inf
    best_of_each_second: deque[float] = field(
        default_factory=lambda: deque(maxlen=REMEMBERED_SECONDS)
    )

    def add(self, offset_s: float, heard_s: float) -> None:
        if heard_s - self.heard_s >= 1:
            self.heard_s = heard_s
            self.best_of_each_second.append(offset_s)
        else:
            self.best_of_each_second[-1] = max(self.best_of_each_second[-1], offset_s)


class ClusterClock:
    """The median of the sources. This machine's wall clock breaks ties, and serves until then."""

    def __init__(self) -> None:
        self._sources: dict[str, _Source] = {}
        self._least_offset_s = -math.inf

    def report(self, source: str, time_s: float) -> None:
        heard_s = time.monotonic()
        self._sources.setdefault(source, _Source()).add(time_s - heard_s, heard_s)

    def at_least(self, time_s: float) -> None:
        """A record of any age proves that its moment has passed."""
        self._least_offset_s = time_s - time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() + self.offset_s()

    def offset_s(self) -> float:
        """Cluster time less the monotonic clock. It changes only when the time is corrected."""
        monotonic_s = time.monotonic()
        newest_s = max((source.heard_s for source in self._sources.values()), default=0.0)
        offsets_s = [
            max(source.best_of_each_second)
            for source in self._sources.values()
            if newest_s - source.heard_s < SOURCE_LIFETIME_S
        ]
        if len(offsets_s) % 2 == 0:
            offsets_s.append(time.time() - monotonic_s)
        return max(statistics.median(offsets_s), self._least_offset_s)

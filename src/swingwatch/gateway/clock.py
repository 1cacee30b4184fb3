"""Cluster time, carried on the monotonic clock so that a wrong wall clock does no harm."""

import math
import statistics
import time
from collections import deque
from dataclasses import dataclass, field

from swingwatch.protocol.clock import MAX_LINK_DELAY_S, RoundTrips

REMEMBERED_SECONDS = 4
SOURCE_LIFETIME_S = 10.0
JUMP_S = 1.0
VERDICT_WITHIN_S = 1.0  # of a jump of the clocks, the coordinators say whether they share it
QUEUED_S = 0.25  # what is read this soon after a jump may have been sent before it
GUESS_ERROR_S = 3.0  # a guess may have waited this long to be read


@dataclass
class _Source:
    """A report that waited in a queue can only look too early, so the highest recent one counts."""

    heard_s: float = -math.inf
    second_from_s: float = -math.inf
    best_of_each_second: deque[float] = field(
        default_factory=lambda: deque(maxlen=REMEMBERED_SECONDS)
    )

    def add(self, offset_s: float, heard_s: float) -> None:
        self.heard_s = heard_s
        if heard_s - self.second_from_s >= 1:
            self.second_from_s = heard_s
            self.best_of_each_second.append(offset_s)
        else:
            self.best_of_each_second[-1] = max(self.best_of_each_second[-1], offset_s)


class ClusterClock:
    """The median of the sources. This machine's wall clock breaks ties, and serves until then."""

    def __init__(self) -> None:
        self.samples_ahead_s: float | None = None  # while the samples dispute this time
        self.said_behind = False  # the coordinators think that they may have been suspended
        self._own_s, self._jumped_at_s = math.inf, -math.inf
        self._sources: dict[str, _Source] = {}
        self._trips = RoundTrips(own_within_s=MAX_LINK_DELAY_S)
        self._guesses_s: dict[str, float] = {}
        self._least_offset_s = self._least_at_s = -math.inf

    @property
    def is_known(self) -> bool:
        """Whether a source or a new record has given the time. Until then it is only a guess."""
        return bool(self._sources) or self._least_at_s > -math.inf

    def may_be_behind(self) -> bool:
        """The monotonic clock stands still in a suspend, which looks like a jump of the wall's."""
        steady_s, before_s = time.monotonic(), self._own_s
        self._own_s = time.time() - time.monotonic()
        if self._own_s - before_s > JUMP_S:
            self._jumped_at_s = steady_s
        if self.said_behind or steady_s - self._jumped_at_s < VERDICT_WITHIN_S:
            return True
        return not self._heard_since_jump() and self._own_s - self.offset_s() > JUMP_S

    def _heard_since_jump(self) -> list[_Source]:
        since_s = self._jumped_at_s + QUEUED_S
        return [source for source in self._sources.values() if source.heard_s > since_s]

    def report(self, source: str, time_s: float, most_offset_s: float | None = None) -> None:
        heard_s = time.monotonic()
        offset_s = time_s - heard_s
        if most_offset_s is not None:
            offset_s = self._trips.offset_s(offset_s, most_offset_s, time.time() - heard_s)
        self._sources.setdefault(source, _Source()).add(offset_s, heard_s)

    def replace(self, source: str, time_s: float) -> None:
        """As `report`, for a source whose time has been corrected for the queue already."""
        self._sources.pop(source, None)
        self.report(source, time_s)

    def guess(self, node: str, time_s: float) -> None:
        """Another node's unconfirmed time. Most of these can outvote this machine's clock."""
        self._guesses_s[node] = time_s - time.monotonic()

    def at_least(self, time_s: float) -> None:
        """A record of any age proves that its moment has passed, unless the time steps back."""
        self._least_at_s = time.monotonic()
        self._least_offset_s = time_s - self._least_at_s

    def now_s(self) -> float:
        return time.monotonic() + self.offset_s()

    def offset_s(self) -> float:
        """Cluster time less the monotonic clock. It changes only when the time is corrected."""
        own_s = time.time() - time.monotonic()
        if not self._sources:
            guessed_s = statistics.median_low([own_s, *self._guesses_s.values()])
            is_outvoted = abs(guessed_s - own_s) > GUESS_ERROR_S
            return max(guessed_s if is_outvoted else own_s, self._least_offset_s)
        newest_s = max(source.heard_s for source in self._sources.values())
        offsets_s = [
            max(source.best_of_each_second)
            for source in self._heard_since_jump() or self._sources.values()
            if newest_s - source.heard_s < SOURCE_LIFETIME_S
        ]
        if len(offsets_s) % 2 == 0:
            offsets_s.append(own_s)
        if newest_s - self._least_at_s > REMEMBERED_SECONDS:
            return statistics.median(offsets_s)
        return max(statistics.median(offsets_s), self._least_offset_s)

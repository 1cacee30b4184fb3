"""What time a store may take it to be, when clocks can be wrong, and all in the same way.

No sample expires by this time: `expiry.py` counts samples. A wrong one can only keep them longer.
"""

import math
import time
from collections.abc import Callable

HEARD_FOR_S = 30.0
UNCHECKED_ERROR_S = 2 * 86_400  # by which the clocks may be ahead while no sample bears them out


def _uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)  # cannot be set, and counts through suspend


class StoreClock:
    def __init__(
        self,
        machine: str,
        wall: Callable[[], float] = time.time,
        uptime: Callable[[], float] = _uptime_s,
    ) -> None:
        self.wall, self._machine, self._uptime = wall, machine, uptime
        self._offset_s = self._highest_offset_s = wall() - uptime()
        self._sampled_s: float | None = None
        self._rose_at_s = -math.inf
        self._heard: dict[str, tuple[float, float]] = {}  # when, and its wall clock

    def hear(self, machine: str, wall_s: float) -> None:
        if machine != self._machine:
            self._heard[machine] = self._uptime(), wall_s

    def sampled(self, newest_s: float | None) -> None:
        """The samples of more than f areas have reached that time. A jump of the clocks ahead
        counts only as far as they have made it too."""
        uptime_s, reached_s = self._uptime(), newest_s or 0.0
        if self._sampled_s and reached_s > self._sampled_s:
            self._rose_at_s = uptime_s
        self._sampled_s = newest_s
        offset_s = max(self._offset_s, reached_s - uptime_s)
        self._offset_s = min(offset_s, self.consensus_s() - uptime_s)
        highest_s = max(reached_s, *self._walls_s())
        self._highest_offset_s = max(self._highest_offset_s, highest_s - uptime_s)

    @property
    def has_new_samples(self) -> bool:
        return self._uptime() - self._rose_at_s < HEARD_FOR_S

    def now_s(self) -> float:
        """By the clocks or by the samples, whichever is later."""
        sampled_s = self._sampled_s if self.has_new_samples else None
        return max(self._uptime() + self._offset_s, sampled_s or 0.0)

    def consensus_s(self) -> float:
        """The median wall clock, or its own if there are too few to outvote it."""
        times_s = sorted(self._walls_s())
        return times_s[len(times_s) // 2] if len(times_s) >= 3 else self.wall()

    def possible_s(self) -> tuple[float, float]:
        """The earliest and the latest time that it could be."""
        clock_s = self._uptime() + self._offset_s
        earliest_s = min(clock_s, self._sampled_s or clock_s - UNCHECKED_ERROR_S)
        return earliest_s, self._uptime() + self._highest_offset_s

    def _walls_s(self) -> list[float]:
        ages_s = ((self._uptime() - at_s, wall_s) for at_s, wall_s in self._heard.values())
        return [self.wall(), *(wall_s + age_s for age_s, wall_s in ages_s if age_s < HEARD_FOR_S)]

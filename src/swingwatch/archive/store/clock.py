"""What time a store may take it to be, when clocks can be wrong, and all in the same way.

No sample expires by this time: `expiry.py` counts samples. A wrong one can only keep them longer.
"""

import math
import time
from collections.abc import Callable, Collection, Iterable

from swingwatch.config.halves import area_of

HEARD_FOR_S = 30.0
TIMELY_S = 900.0  # samples this near to the areas' clocks are no backlog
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
        self._told_s: dict[int, float] = {}  # by half: the offset of its wall clock
        self._offered: dict[int, tuple[float, float]] = {}  # by half: when, and its newest sample
        self._least_offset_s, self._most_offset_s = -math.inf, math.inf  # by the areas' word
        self._ceiling_s = math.inf  # the latter, as of when new samples last came

    def hear(self, machine: str, wall_s: float) -> None:
        if machine != self._machine:
            self._heard[machine] = self._uptime(), wall_s

    def hear_area(self, half: int, sample_s: float, wall_s: float | None) -> None:
        """It offers samples up to that time, whether or not they are taken."""
        uptime_s = self._uptime()
        if wall_s is not None:
            self._told_s[half] = wall_s - uptime_s
        at_s, newest_s = self._offered.get(half, (-math.inf, 0.0))
        if sample_s >= newest_s or uptime_s - at_s > HEARD_FOR_S:
            self._offered[half] = uptime_s, sample_s

    def weigh_areas(self, areas: Collection[int], hostile_budget: int) -> None:
        """Each bound has more than f areas behind it, and so an honest one."""
        latest = _by_area(((half, self._word_s(half)) for half in self._offered), areas)
        told = _by_area(self._told_s.items(), areas)
        enough = hostile_budget + 1
        self._least_offset_s = latest[-enough] if len(latest) >= enough else -math.inf
        self._most_offset_s = math.inf
        if len(told) >= enough:
            self._most_offset_s = told[enough - 1]
            self._highest_offset_s = max(self._highest_offset_s, told[-enough])

    def _word_s(self, half: int) -> float:
        """The offset that its clock or its samples show, whichever is later."""
        at_s, newest_s = self._offered.get(half, (math.inf, 0.0))
        return max(self._told_s.get(half, -math.inf), newest_s - at_s)

    def sampled(self, newest_s: float | None) -> None:
        """The samples of more than f areas have reached that time. A jump of the clocks ahead
        counts only as far as they have made it too."""
        uptime_s, reached_s = self._uptime(), newest_s or 0.0
        if self._sampled_s and reached_s > self._sampled_s:
            self._rose_at_s = uptime_s
            # A backlog bears out no clock.
            are_timely = abs(reached_s - uptime_s - self._most_offset_s) < TIMELY_S
            ceiling_s = max(self._most_offset_s, reached_s - uptime_s)
            self._ceiling_s = ceiling_s if are_timely else math.inf
        self._sampled_s = newest_s
        offset_s = max(self._offset_s, reached_s - uptime_s)
        self._offset_s = min(offset_s, self.consensus_s() - uptime_s)
        highest_s = max(reached_s, *self._walls_s())
        self._highest_offset_s = max(self._highest_offset_s, highest_s - uptime_s)

    @property
    def has_new_samples(self) -> bool:
        return self._uptime() - self._rose_at_s < HEARD_FOR_S

    def now_s(self, half: int | None = None) -> float:
        """The latest that the stores' clocks, the areas or the samples show. A half's own word
        counts for its own samples. It takes new samples too to overrule clocks that are ahead."""
        offset_s = min(self._offset_s, self._ceiling_s)
        sampled_s = (self._sampled_s or 0.0) if self.has_new_samples else 0.0
        own_s = -math.inf if half is None else self._word_s(half)
        others_s = -math.inf if half in self._told_s else self._least_offset_s
        return max(self._uptime() + max(offset_s, others_s, own_s), sampled_s)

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


def _by_area(offsets_s: Iterable[tuple[int, float]], areas: Collection[int]) -> list[float]:
    """In rising order. A pair counts once, with the later of its two."""
    rising = sorted(offsets_s, key=lambda each: each[1])
    return sorted({area_of(h): offset_s for h, offset_s in rising if area_of(h) in areas}.values())

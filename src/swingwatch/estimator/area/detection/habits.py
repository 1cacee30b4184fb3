"""How large each swing has lately been, before it died away by itself.

The ambient level is never learnt near a swing, so it knows nothing of a loud, healthy mode.
"""

from dataclasses import dataclass

from swingwatch.arrays import STEP_S
from swingwatch.estimator.area.detection.envelope import SeenSwing
from swingwatch.estimator.model import OSCILLATING, Swings
from swingwatch.estimator.tuning.detection import AMBIENT_MEMORY_S
from swingwatch.estimator.tuning.warnings import HABIT_FACTOR, HABIT_HZ, HABIT_S, HABIT_SHARE

FIRST_WINDOWS = 4  # a loud mode is seldom faint for longer


@dataclass
class _Swell:
    """One rise and fall of a swing."""

    hz: float
    peak: float  # over the ambient level
    end: int  # of the last window that had it
    is_random: bool = True  # no disturbance rang it, and it was never a warning

    def is_at(self, hz: float) -> bool:
        may_be_mode = self.hz > 2 * HABIT_HZ
        return abs(hz - self.hz) < max(HABIT_SHARE * self.hz, may_be_mode * HABIT_HZ)


class Habits:
    def __init__(self) -> None:
        self._current: list[_Swell] = []
        self._past: list[_Swell] = []
        self._first: list[_Swell] = []  # of its first windows
        self._end = self._windows = 0

    def knows(self, swing: SeenSwing) -> bool:
        """One that was there when the area started has had no time yet to come and go."""
        is_young = self._windows * STEP_S < HABIT_S
        return self._windows > 0 and not (is_young and any(s.is_at(swing.hz) for s in self._first))

    def usual_share(self, swing: SeenSwing) -> float:
        """The largest size that load noise has lately given that swing, over its size now."""
        peak = max((own.peak for own in self._past if own.is_at(swing.hz)), default=0.0)
        return peak / max(swing.over_ambient, 1)

    def may_explain(self, swing: SeenSwing) -> bool:
        """Whether it may be a loud mode's chance swell."""
        return not self.knows(swing) or HABIT_FACTOR * self.usual_share(swing) > 1

    def learn(self, end: int, swings: Swings, is_rung: bool) -> None:
        if 0 <= self._end - end < AMBIENT_MEMORY_S:  # it is a revision
            return
        self._end, seen = end, swings[["hz", "over_ambient", "kind"]].tolist()
        self._windows += 1
        for hz, size, kind in seen:
            near = (own for own in self._current if own.is_at(hz) and size > own.peak / 2)
            if (swell := next(near, None)) is None:
                self._current.append(swell := _Swell(hz, size, end))
            swell.peak, swell.end = max(swell.peak, size), end
            swell.is_random &= kind == OSCILLATING and not is_rung
        if self._windows <= FIRST_WINDOWS:
            self._first += self._current
        over = [*self._past, *(own for own in self._current if own.is_random)]
        self._past = [own for own in over if 0 < end - own.end < AMBIENT_MEMORY_S]
        self._current = [own for own in self._current if own.end == end]

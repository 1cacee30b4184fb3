"""How old each late estimate was when it reached this gateway, for the pages that show history.

It decides nothing: whether an estimate is current follows from its age, in `overdue.Deadlines`.
"""

from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.overdue import OVERDUE_AFTER_S

KEPT_WINDOWS = 10_000


class LateWindows:
    """Arrivals are kept on the monotonic clock, so correcting cluster time corrects them too."""

    def __init__(self, clock: ClusterClock) -> None:
        self._clock = clock
        self._arrived_s: dict[int, float] = {}  # by the window's end

    def add(self, end: int) -> None:
        self._arrived_s[end] = self._clock.now_s() - self._clock.offset_s()
        if len(self._arrived_s) > KEPT_WINDOWS:
            del self._arrived_s[next(iter(self._arrived_s))]

    def age_of(self, end: int) -> float | None:
        if end not in self._arrived_s:
            return None
        age_s = round(self._arrived_s[end] + self._clock.offset_s() - end, 3)
        return age_s if age_s >= OVERDUE_AFTER_S else None

    @property
    def age_s(self) -> dict[int, float]:
        return {end: age_s for end in self._arrived_s if (age_s := self.age_of(end))}

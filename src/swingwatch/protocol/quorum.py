"""When to stop waiting for areas."""

from collections.abc import Iterable, Mapping
from math import inf

from swingwatch.protocol.timing import STANDBY_WAIT_S, Pace


class Quorum:
    """Never closes on a minority of `asked`: whoever hears so few should give way."""

    def __init__(
        self, asked: int, expected: Iterable[int], hostile_budget: int, pace: Pace
    ) -> None:
        self.missing = set(expected)
        self._closes_at_s = inf
        self._called, self._called_until_s = set[int](), -inf
        self.lacked_until_s = self._patient_until_s = -inf
        self._extras_s: dict[int, float] = {}
        self._until_majority = asked // 2 + 1
        self._hostile_budget, self._pace = hostile_budget, pace

    @property
    def closes_at_s(self) -> float:
        usual_s = max(self._closes_at_s, self._called_until_s if self._called else -inf)
        return usual_s + max(self._extras_s.values(), default=0.0)

    def allow_for(self, extras_s: Mapping[int, float], patient_until_s: float) -> None:
        """Those areas get so much longer, and more than f are waited for until that time."""
        self._extras_s = {area: each for area, each in extras_s.items() if area in self.missing}
        self._patient_until_s = patient_until_s

    def wait_for_standbys(self, areas: set[int], now_s: float) -> None:
        self._called = areas & self.missing
        self._called_until_s = now_s + STANDBY_WAIT_S[self.is_lacking]

    def heard(self, area: int, now_s: float) -> bool:
        """Call this once an area. Both return whether the wait has changed."""
        self._until_majority -= 1
        is_early = self._until_majority and len(self.missing) > self._hostile_budget + 1
        if is_early and not (self._called or self._extras_s):
            self.missing.discard(area)  # as most are, it is too early to end any wait
            return False
        return self.excuse(area, now_s)

    def excuse(self, area: int, now_s: float) -> bool:
        was_lacking, closed_at_s = self.is_lacking, self.closes_at_s
        if was_lacking and area in self.missing:
            self.lacked_until_s = now_s
        self.missing.discard(area)
        self._called.discard(area)
        self._extras_s.pop(area, None)
        if self._until_majority <= 0:
            self._closes_at_s = min(self._closes_at_s, self._wait_until_s(now_s))
        return self.closes_at_s < closed_at_s or was_lacking != self.is_lacking or not self.missing

    @property
    def is_lacking(self) -> bool:
        return len(self.missing) > self._hostile_budget

    def _wait_until_s(self, now_s: float) -> float:
        if self.is_lacking:
            return max(now_s + self._pace.patience_s, self._patient_until_s)
        return now_s + self._pace.grace_s if self.missing else now_s

"""When an area renews its votes, whether it is live or in a recording."""

import math

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.estimate import AmbientFit, fit_traces
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import PART_S, PARTS, piece_of
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning.ambient import CURRENT_S

WAIT_S = 2  # for late frames, and again for the partner's piece
# A model is costly. It is fitted again after so many parts, or at the next turn if it is stale.
PARTS_A_BASELINE, PARTS_A_TURN = 40, 5


class Follower:
    def __init__(self, area: int, span_s: int, own: History, partner: History) -> None:
        self.own, self.partner, self._span_s = own, partner, span_s
        self._turn = 17 * area  # so that areas on one machine do not fit their models all at once
        self.fit: AmbientFit | None = None
        self.part = 0  # the newest that it has fitted

    def traces(self) -> tuple[Floats, Floats]:
        return self.own.trace(*piece_of(self.part)), self.partner.trace(*piece_of(self.part))

    def refit(self, part: int) -> bool:
        """Returns whether the last baseline still served."""
        is_due, is_turn = (
            (part + self._turn) // parts != (self.part + self._turn) // parts
            for parts in (PARTS_A_BASELINE, PARTS_A_TURN)
        )
        baseline = self.fit.baseline if self.fit else None
        if self.fit and (is_due or (is_turn and self.fit.is_stale)):
            baseline = None
        elif self.fit and not baseline:
            return False  # there is no mode to track
        self.fit, self.part = None, part
        self.fit = fit_traces(*self.traces(), baseline, part)
        return bool(baseline and self.fit and self.fit.baseline is baseline)

    def votes(self, end: int) -> tuple[LocalFit, int] | None:
        """The newest fit and its span, unless it is too old to speak for `end`."""
        if self.fit is None or not 0 <= end - (self.part + 1) * PART_S <= CURRENT_S:
            return None
        since_s = end - (self.part // PARTS + 1) * PARTS * PART_S
        return self.fit.local, min(math.ceil(self.fit.span_s + since_s), self._span_s)

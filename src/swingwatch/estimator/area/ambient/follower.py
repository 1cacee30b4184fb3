"""When an area renews its votes, whether it is live or in a recording."""

import math

from swingwatch.estimator.area.ambient.estimate import AmbientFit, fit_traces
from swingwatch.estimator.area.ambient.history import History, trace_sums
from swingwatch.estimator.area.ambient.trace import PART_S, PARTS, piece_of
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning.ambient import CURRENT_S

WAIT_S = 2  # for late frames, and again for the partner's piece
# A model is costly. It is fitted again after so many parts, or at the next turn if it is stale.
PARTS_A_BASELINE, PARTS_A_TURN = 80, 5


class Follower:
    def __init__(self, area: int, span_s: int, own: History, partner: History) -> None:
        self.own, self.partner, self._span_s = own, partner, span_s
        self._turn = 17 * area  # so that areas on one machine do not fit their models all at once
        self.fit: AmbientFit | None = None
        self.part = 0  # the newest that it has fitted
        self.sums: tuple[float, ...] = ()  # of the traces of that fit

    def refit(self, part: int) -> bool | None:
        """Returns whether the last baseline still served, or None if the last fit stands."""
        is_due, is_turn = (
            (part + self._turn) // parts != (self.part + self._turn) // parts
            for parts in (PARTS_A_BASELINE, PARTS_A_TURN)
        )
        has_new_piece = (part + 1) // PARTS != (self.part + 1) // PARTS
        baseline = self.fit.baseline if self.fit else None
        if self.fit and (is_due or (is_turn and self.fit.is_stale)):
            baseline = None
        elif self.fit and not (baseline and (has_new_piece or self.fit.may_fall)):
            return None
        traces = self.own.trace(*piece_of(part)), self.partner.trace(*piece_of(part))
        self.fit, self.part, self.sums = None, part, trace_sums(*traces)
        self.fit = fit_traces(*traces, baseline, part)
        return bool(baseline and self.fit and self.fit.baseline is baseline)

    def votes(self, end: int) -> tuple[LocalFit, int] | None:
        """The newest fit and its span, unless it is too old to speak for `end`."""
        if self.fit is None or not 0 <= end - (self.part + 1) * PART_S <= CURRENT_S:
            return None
        since_s = end - (self.part // PARTS + 1) * PARTS * PART_S
        return self.fit.local, min(math.ceil(self.fit.span_s + since_s), self._span_s)

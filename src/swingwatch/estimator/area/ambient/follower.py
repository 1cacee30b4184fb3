"""When an area renews its votes, whether it is live or in a recording."""

import math

from swingwatch.estimator.area.ambient.estimate import AmbientFit, fit_traces
from swingwatch.estimator.area.ambient.history import History, trace_sums
from swingwatch.estimator.area.ambient.trace import PIECE_S, newest_piece
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning.ambient import CURRENT_S

WAIT_S = 2  # for late frames, and again for the partner's piece
# A model is costly. It is fitted again after so long, or at the area's next turn if it is stale.
BASELINE_S, TURN_S = 480, 30


class Follower:
    def __init__(self, area: int, span_s: int, own: History, partner: History) -> None:
        self.own, self.partner, self._span_s = own, partner, span_s
        self._turn_s = 74 * area + 1  # so that a machine's areas fit their models in turn
        self._fitted_at_s = 0.0
        self.fit: AmbientFit | None = None
        self.piece = 0  # the newest of that fit
        self.sums: tuple[float, ...] = ()  # and of its traces

    def is_due(self, now_s: float) -> bool:
        can_track = self.fit is None or self.fit.baseline is not None
        has_piece = newest_piece(now_s - 2 * WAIT_S) != self.piece
        return (can_track and has_piece) or self._needs_model(now_s)

    def _needs_model(self, now_s: float) -> bool:
        every_s = TURN_S if self.fit and self.fit.is_stale else BASELINE_S
        return (now_s + self._turn_s) // every_s != (self._fitted_at_s + self._turn_s) // every_s

    def refit(self, now_s: float) -> bool:
        """Returns whether the last baseline still served."""
        baseline = self.fit.baseline if self.fit and not self._needs_model(now_s) else None
        self.fit, self.piece, self._fitted_at_s = None, newest_piece(now_s - 2 * WAIT_S), now_s
        traces = self.own.trace(self.piece), self.partner.trace(self.piece)
        self.fit, self.sums = fit_traces(*traces, baseline, self.piece), trace_sums(*traces)
        return bool(baseline and self.fit and self.fit.baseline is baseline)

    def votes(self, end: int) -> tuple[LocalFit, int] | None:
        """The newest fit and its span, unless it is too old to speak for `end`."""
        if self.fit is None or not 0 <= (age_s := end - (self.piece + 1) * PIECE_S) <= CURRENT_S:
            return None
        return self.fit.local, min(math.ceil(self.fit.span_s + age_s), self._span_s)

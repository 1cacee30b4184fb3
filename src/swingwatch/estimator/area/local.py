"""An area's own estimate for one window. docs/local-fit.md gives the method."""

from dataclasses import replace

import numpy as np

from swingwatch.arrays import WINDOW_S, Floats
from swingwatch.estimator.area.channels import BLOCK, STEP_HZ, to_steps
from swingwatch.estimator.area.conditioning import Conditioned, condition
from swingwatch.estimator.area.entries import alarming, sustained, worth_a_vote
from swingwatch.estimator.area.onsets import calm_from
from swingwatch.estimator.area.span import Span, SpanFit
from swingwatch.estimator.model import ERROR_PCT, HZ, MAX_LOCAL_MODES, LocalFit

SHORTEST = 8 * STEP_HZ  # known steps that a span needs
BEFORE_ONSET, AFTER_ONSET = 2 * STEP_HZ, 3  # steps that are left out around a disturbance
# Scores of a hidden onset: enough to try a fit after it, and enough to give up if it is too late.
SUSPECTED, CERTAIN = 3.5, 10.0
QUIETER = 2.5  # the fit after a suspected onset is taken if its noise is this much lower


def fit_window(samples: Floats) -> LocalFit | None:
    """`samples` is [sensor, sample] in Hz, the window with its lead. None: too little data."""
    conditioned = condition(samples)
    if conditioned is None:
        return None
    try:
        # Where a fit runs away its figures overflow, and no such entry passes the tests below.
        with np.errstate(all="ignore"):
            return _Window(conditioned).fit()
    except np.linalg.LinAlgError:
        return LocalFit("too_uncertain")


class _Window:
    def __init__(self, conditioned: Conditioned) -> None:
        self._steps, self._weights = to_steps(conditioned.deviations_hz), conditioned.weights
        self._holes = np.asarray(conditioned.holes.reshape(-1, BLOCK).any(1))
        self._start = max(len(self._holes) - WINDOW_S * STEP_HZ, 0)

    def fit(self) -> LocalFit:
        onset = calm_from(self._steps, self._holes)
        calm = max(self._start, onset)
        span = self._span(calm)
        if span is None:
            return self._in_progress(calm)
        fitted = span.fit_band(onset - AFTER_ONSET if onset else None)
        if fitted is None:
            return LocalFit("quiet", notices=span.notices(None))
        first = fitted.ringdown
        if first.second_blow_score > SUSPECTED:
            blow = span.first + round(first.second_blow_s * STEP_HZ)
            later = self._span(blow + AFTER_ONSET)
            if later is None and first.second_blow_score > CERTAIN:
                return self._in_progress(blow + AFTER_ONSET)
            again = later and later.fit_band(blow)
            if later and again and again.ringdown.noise_density * QUIETER < first.noise_density:
                span, fitted = later, again
        return _report(fitted, span.notices(fitted))

    def _span(self, first: int, beyond: int | None = None) -> Span | None:
        known = first + np.flatnonzero(~self._holes[first:beyond])
        if len(known) < SHORTEST:
            return None
        return Span(self._steps, self._weights, self._holes, slice(known[0], known[-1] + 1))

    def _in_progress(self, calm: int) -> LocalFit:
        """A tone from before the blow is still worth a notice: the ringdown will soon mask it."""
        span = self._span(self._start, max(calm - BEFORE_ONSET, 0))
        if span is None:
            return LocalFit("disturbance_in_progress")
        fitted = span.fit_band()
        if fitted is not None:
            entries = fitted.entries
            fitted = replace(fitted, notices=entries[sustained(entries) | alarming(entries)])
        return LocalFit("disturbance_in_progress", notices=span.notices(fitted))


def _report(fitted: SpanFit, notices: Floats) -> LocalFit:
    votes = fitted.entries[worth_a_vote(fitted.entries)]
    votes = votes[votes[:, ERROR_PCT].argsort()[:MAX_LOCAL_MODES]]
    return LocalFit(
        "ringdown" if len(votes) else "too_uncertain",
        modes=votes[votes[:, HZ].argsort()],
        notices=notices,
        problem=fitted.ringdown.problem,
    )

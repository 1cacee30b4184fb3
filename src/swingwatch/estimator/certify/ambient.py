"""Which of the ambient series' candidate modes may be published."""

import math

from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    Candidate,
    Survey,
    apply_witness_rule,
    may_be_poorly_damped,
    standard_error_pct,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import with_dissent
from swingwatch.estimator.certify.witness import Peak, Poll
from swingwatch.estimator.report import LocalEstimates

MAX_ERROR_SHARE = 0.35  # a peak's width is known only to some share of itself
SHARED_ERROR_FACTOR = 1.1


def survey_ambient(estimates: LocalEstimates, hostile: int) -> Survey:
    poll = Poll(estimates.entries)
    candidates = [_examine(poll, peak, estimates, hostile) for peak in poll.peaks(hostile)]
    return Survey(
        poll=poll,
        candidates=without_rivals(with_dissent(candidates, len(estimates.valid), hostile)),
        hostile=hostile,
        silent=estimates.unknown(hostile),
        judges_areas=False,
    )


def _examine(poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int) -> Candidate:
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    error_pct, pct = standard_error_pct(peak, hostile, SHARED_ERROR_FACTOR), abs(peak.median_pct)
    if objection != "too_few_witnesses" and error_pct > MAX_ERROR_SHARE * peak.median_pct:
        objection = "too_uncertain"
    # The error is in proportion, so a low estimate is no surer for being low.
    factor = math.exp(ERRORS_IN_95 * error_pct / max(pct, error_pct, 1e-9))
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(pct - pct / factor, pct * factor - pct),
        may_be_poorly_damped=may_be_poorly_damped(peak, hostile),
    )

"""Which of a window's candidate modes may be published."""

import numpy as np

from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    Candidate,
    Survey,
    apply_witness_rule,
    may_be_poorly_damped,
    quorum,
    standard_error_pct,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import in_islands, with_dissent, with_islands
from swingwatch.estimator.certify.kind import classify, interrupted, with_sustained
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Peak, Poll
from swingwatch.estimator.consensus.memory import Track
from swingwatch.estimator.model import MODEL_HOLDS
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.certify import (
    FAILED_SHARE,
    LEAST_HOLDING,
    MAX_ERROR_PCT,
    MAX_ERROR_SHARE,
    SHARED_ERROR_FACTOR,
)
from swingwatch.record import Notice


def survey_window(
    estimates: LocalEstimates, hostile: int, notices: list[Notice], earlier: list[Track]
) -> Survey:
    """Examines every peak that the hostile areas could not have made alone."""
    poll = Poll(estimates.entries)
    candidates = [_examine(poll, peak, estimates, hostile) for peak in poll.peaks(hostile)]
    islanded = in_islands(estimates)
    candidates = [with_islands(candidate, islanded, hostile) for candidate in candidates]
    candidates = without_rivals(with_dissent(candidates, len(estimates.valid), hostile))
    if estimates.in_state("disturbance_in_progress") >= quorum(len(estimates.valid), hostile):
        tracks = interrupted(earlier)
    else:
        candidates, tracks = classify(candidates, earlier, hostile)
        tracks = with_sustained(tracks, notices)
    return Survey(
        poll=poll,
        candidates=candidates,
        hostile=hostile,
        silent=estimates.unknown(hostile),
        tracks=tracks,
    )


def _examine(poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int) -> Candidate:
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    error_pct = standard_error_pct(peak, hostile, SHARED_ERROR_FACTOR)
    disturbed = estimates.in_state("disturbance_in_progress")
    disturbed_share = min(disturbed / quorum(len(estimates.valid), hostile), 1)
    if objection == "too_few_witnesses":
        pass
    elif disturbed_share == 1:
        objection = "disturbance_in_progress"
    elif _model_fails(peak, hostile):
        objection = "model_fails"
    elif error_pct > _useful_error_pct(peak):
        objection = "too_uncertain"
    # The areas that missed an onset fit across it, and do not know how wrong they are.
    error_pct *= 1 + disturbed_share
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(ERRORS_IN_95 * error_pct,) * 2,
        may_be_poorly_damped=may_be_poorly_damped(peak, hostile),
        has_damping=not _model_fails(peak, hostile),
    )


def _model_fails(peak: Peak, hostile: int) -> bool:
    """Liars alone cannot fail it."""
    failed = np.count_nonzero(peak.votes[:, MODEL_HOLDS] < LEAST_HOLDING)
    return bool(failed - hostile > FAILED_SHARE * (len(peak.areas) - hostile))


def _useful_error_pct(peak: Peak) -> float:
    """A pole is about as uncertain in frequency as in decay, and a frequency has no interval."""
    in_frequency_pct = 100 * TOLERANCE_HZ / 2 / peak.hz
    return min(max(MAX_ERROR_PCT, MAX_ERROR_SHARE * peak.median_pct), in_frequency_pct)

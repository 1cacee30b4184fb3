"""Which of a window's candidate modes may be published."""

from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    Candidate,
    Survey,
    apply_witness_rule,
    may_be_poorly_damped,
    quorum,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import in_islands, with_dissent, with_islands
from swingwatch.estimator.certify.errors import range_margins_pct, standard_error_pct
from swingwatch.estimator.certify.kind import classify
from swingwatch.estimator.certify.tracks import carried_on, interrupted
from swingwatch.estimator.certify.witness import Peak, Poll
from swingwatch.estimator.consensus.memory import SwingHistory
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.certify import MAX_ERROR_HZ, MAX_ERROR_PCT
from swingwatch.record import Notice


def survey_window(
    estimates: LocalEstimates, hostile: int, notices: list[Notice], history: SwingHistory
) -> Survey:
    """Examines every peak that the hostile areas could not have made alone."""
    poll = Poll(estimates.modes)
    candidates = [_examine(poll, peak, estimates, hostile) for peak in poll.peaks(hostile)]
    islanded = in_islands(estimates)
    candidates = [with_islands(candidate, islanded, hostile) for candidate in candidates]
    candidates = without_rivals(with_dissent(candidates, len(estimates.valid), hostile))
    if _disturbed(estimates, hostile) == 1:
        history = interrupted(history)
    else:
        examined, seen = list(candidates), []
        for place, candidate in enumerate(examined):
            if candidate.objection != "too_few_witnesses":
                candidates[place], track = classify(candidate, examined, history, hostile)
                seen.append(track)
        history = carried_on(history, seen, notices)
    return Survey(
        poll=poll,
        candidates=candidates,
        hostile=hostile,
        silent=estimates.unknown(hostile),
        history=history,
    )


def _examine(poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int) -> Candidate:
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    has_quorum = objection != "too_few_witnesses"
    error_pct = standard_error_pct(peak, len(estimates.valid), hostile)
    disturbed = _disturbed(estimates, hostile)
    if has_quorum and disturbed == 1:
        objection = "disturbance_in_progress"
    elif has_quorum and error_pct > _useful_error_pct(peak):
        objection = "too_uncertain"
    # The areas that missed an onset fit across it, and do not know how wrong they are.
    widened = 1 + disturbed
    below_pct, above_pct = range_margins_pct(peak, hostile)
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=widened * error_pct,
        margins_pct=(widened * ERRORS_IN_95 * error_pct,) * 2,
        range_margins_pct=(widened * below_pct, widened * above_pct),
        may_be_poorly_damped=may_be_poorly_damped(peak, hostile),
    )


def _useful_error_pct(peak: Peak) -> float:
    """A pole is about as uncertain in frequency as in decay, and a frequency has no interval."""
    return min(MAX_ERROR_PCT, 100 * MAX_ERROR_HZ / peak.hz)


def _disturbed(estimates: LocalEstimates, hostile: int) -> float:
    """The areas that saw a disturbance too recent to fit after, as a share of a quorum, up to 1."""
    disturbed = estimates.in_state("disturbance_in_progress")
    return min(disturbed / quorum(len(estimates.valid), hostile), 1)

"""Which of the ambient series' candidate modes may be published.

Each vote comes from two areas' traces, so a liar spoils two. docs/ambient.md has the proof.
"""

import math

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    ERRORS_IN_QUARTILES,
    Candidate,
    Survey,
    apply_witness_rule,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import with_dissent
from swingwatch.estimator.certify.witness import Peak, Poll
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, SPAN_H
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning import ambient as tuning

VOTES_A_LIAR = 2


def survey_ambient(estimates: LocalEstimates, hostile_areas: int) -> Survey:
    hostile, poll = VOTES_A_LIAR * hostile_areas, Poll(estimates.entries)
    candidates = [_examine(poll, peak, estimates, hostile) for peak in poll.peaks(hostile)]
    # Honest votes on a changing mode fall into two camps: those who have noticed, and the rest.
    steady = [c for c in candidates if c.objection != "changing"]
    judged = {c.peak.tick: c for c in with_dissent(steady, len(estimates.valid), hostile)}
    return Survey(
        poll=poll,
        candidates=without_rivals([judged.get(c.peak.tick, c) for c in candidates]),
        hostile=hostile,
        silent=estimates.unknown(hostile),
        judges_areas=False,
    )


def interval_pct(pct: Floats, error_pct: Floats) -> tuple[Floats, Floats]:
    """The error is in proportion, so a low estimate is no surer for being low."""
    size = np.maximum(abs(pct), error_pct) + 1e-9
    factor = np.exp(ERRORS_IN_95 * error_pct / size)
    return pct - size * (1 - 1 / factor), pct + size * (factor - 1)


def _examine(poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int) -> Candidate:
    """Beyond the witness rule, everything here can only withhold."""
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    pct, error_pct = peak.median_pct, _standard_error_pct(peak, hostile)
    low, high = map(float, interval_pct(np.asarray(pct), np.asarray(error_pct)))
    spans_h = peak.votes[:, SPAN_H]
    span_h = float(np.median(spans_h))
    lows, highs = interval_pct(peak.votes[:, DAMPING_PCT], peak.votes[:, ERROR_PCT])
    # More than liars can spoil, with room for honest votes that strayed.
    enough = hostile + round(tuning.STRAY_SHARE * len(estimates.valid))
    is_alarming = high < tuning.ALERT_PCT and np.sum(highs < tuning.ALERT_PCT) > enough
    # An area's own whole span is the longest that it gives for any mode.
    is_recent = spans_h < tuning.MOST_SHARE * estimates.entries[peak.areas, :, SPAN_H].max(1)
    is_recent |= spans_h < tuning.MOST_SHARE * np.median(estimates.entries[..., SPAN_H].max(1))
    if is_recent.sum() > enough:
        # These have shown a change already, so one standard error is enough.
        is_low = peak.votes[:, DAMPING_PCT] + peak.votes[:, ERROR_PCT] < tuning.ALERT_PCT
        is_alarming |= np.sum(is_recent & is_low) > enough
        low = min(low, float(np.median(lows[is_recent])))
        high = max(high, float(np.median(highs[is_recent])))
        recent_pct = float(np.median(peak.votes[is_recent, DAMPING_PCT]))
        is_young = 3600 * np.median(spans_h[is_recent]) < 2 * tuning.LEAST_SPAN_S
        if objection or is_young or abs(recent_pct - pct) > error_pct:
            objection, span_h = "changing", float(np.median(spans_h[is_recent]))
    is_rough = error_pct > tuning.MAX_ERROR_SHARE * pct or 3600 * span_h < tuning.LEAST_SPAN_S
    if is_rough and objection not in ("too_few_witnesses", "changing"):
        objection = "too_uncertain"
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(pct - low, high - pct),
        may_be_poorly_damped=bool(is_alarming),
        span_s=round(3600 * span_h),
    )


def _standard_error_pct(peak: Peak, hostile: int) -> float:
    """Load noise drives all areas alike, so their errors do not average out.

    The rank is raised by the spoiled votes, so that liars cannot narrow the interval.
    """
    errors = np.sort(peak.votes[:, ERROR_PCT])
    shared = errors[hostile + (len(errors) - hostile) // 10]
    scatter = 2 * np.median(abs(peak.votes[:, DAMPING_PCT] - peak.median_pct)) / ERRORS_IN_QUARTILES
    return math.hypot(tuning.ERROR_FACTOR * shared, tuning.SCATTER_SHARE * scatter)

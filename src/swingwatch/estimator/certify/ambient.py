"""Which of the ambient series' candidate modes may be published.

Each vote comes from two areas' traces, so a liar spoils two. docs/ambient.md has the proof.
"""

import math
from dataclasses import replace

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    ERRORS_IN_QUARTILES,
    Candidate,
    Survey,
    apply_witness_rule,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import with_dissent
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.certify.witness import Peak, Poll
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, OSCILLATING, POORLY_DAMPED, SPAN_H
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.record import Notice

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


def list_ambient_notices(
    estimates: LocalEstimates, roster: list[int], hostile_areas: int
) -> list[Notice]:
    """A tone that is only suspected counts against a mode, and is no news by itself."""
    swings = estimates.swings.copy()
    swings[swings["kind"] == OSCILLATING] = 0
    return list_notices(replace(estimates, swings=swings), roster, VOTES_A_LIAR * hostile_areas)


def _interval_pct(pct: Floats, error_pct: Floats) -> tuple[Floats, Floats]:
    """The error is in proportion, so a low estimate is no surer for being low."""
    size = np.maximum(abs(pct), error_pct) + 1e-9
    factor = np.exp(ERRORS_IN_95 * error_pct / size)
    return pct - size * (1 - 1 / factor), pct + size * (factor - 1)


def _examine(poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int) -> Candidate:
    """Beyond the witness rule, everything here can only withhold."""
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    pct, error_pct = peak.median_pct, _standard_error_pct(peak, hostile)
    low, high = map(float, _interval_pct(np.asarray(pct), np.asarray(error_pct)))
    pcts, errors_pct, spans_s = (peak.votes[:, [DAMPING_PCT, ERROR_PCT, SPAN_H]] * (1, 1, 3600)).T
    span_s, is_low = float(np.median(spans_s)), pcts + errors_pct < tuning.ALERT_PCT
    # More than liars can spoil, with room for honest votes that strayed.
    enough = hostile + round(tuning.STRAY_SHARE * len(estimates.valid))
    is_grave = pct < tuning.EMERGENCY_PCT and span_s > 2 * tuning.LEAST_SPAN_S
    is_rough = error_pct > tuning.MAX_ERROR_SHARE * pct or span_s < tuning.LEAST_SPAN_S
    if is_rough and objection != "too_few_witnesses":
        objection = "too_uncertain"
    if (recent := _since_a_change(peak, estimates)).sum() > enough:
        # The areas that see the mode best notice first, and the others still vote for the past.
        is_grave |= np.sum(recent & is_low & (pcts < tuning.EMERGENCY_PCT)) > enough
        lows, highs = _interval_pct(pcts[recent], errors_pct[recent])
        low, high = min(low, float(np.median(lows))), max(high, float(np.median(highs)))
        recent_s, differs = float(np.median(spans_s[recent])), abs(np.median(pcts[recent]) - pct)
        if objection or recent_s < 2 * tuning.LEAST_SPAN_S or differs > error_pct:
            objection, span_s = "changing", recent_s
    if pct < tuning.ALERT_PCT and _tone_witnesses(peak, estimates) > enough:
        # Those who are surest of a tone cast no vote, so the rest agree on a sharp mode.
        objection, low = "forced_or_undamped", min(low, 0)
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(pct - low, high - pct),
        may_be_poorly_damped=bool((high < tuning.ALERT_PCT or is_grave) and is_low.sum() > enough),
        is_listed=len(peak.areas) > enough,
        span_s=round(span_s),
    )


def _tone_witnesses(peak: Peak, estimates: LocalEstimates) -> int:
    """The areas that see or suspect a tone at the peak."""
    is_near = abs(estimates.swings["hz"] - peak.hz) < tuning.TONE_REACH_HZ
    return int((is_near & (estimates.swings["kind"] != POORLY_DAMPED)).any(1).sum())


def _since_a_change(peak: Peak, estimates: LocalEstimates) -> Flags:
    """The votes that cover much less than the longest of their area, or of most areas."""
    longest_h = estimates.entries[..., SPAN_H].max(1)
    whole_h = np.maximum(longest_h[peak.areas], np.median(longest_h))
    return np.asarray(peak.votes[:, SPAN_H] < tuning.MOST_SHARE * whole_h)


def _standard_error_pct(peak: Peak, hostile: int) -> float:
    """Load noise drives all areas alike, so their errors do not average out.

    The rank is raised by the spoiled votes, so that liars cannot narrow the interval.
    """
    errors = np.sort(peak.votes[:, ERROR_PCT])
    shared = errors[hostile + (len(errors) - hostile) // 10]
    scatter = 2 * np.median(abs(peak.votes[:, DAMPING_PCT] - peak.median_pct)) / ERRORS_IN_QUARTILES
    return math.hypot(tuning.ERROR_FACTOR * shared, tuning.SCATTER_SHARE * scatter)

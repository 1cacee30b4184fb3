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
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Peak, Poll
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    OSCILLATING,
    POORLY_DAMPED,
    SPAN_H,
)
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.record import Notice
from swingwatch.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT

VOTES_A_LIAR = 2


def survey_ambient(estimates: LocalEstimates, hostile_areas: int) -> Survey:
    hostile, poll = VOTES_A_LIAR * hostile_areas, Poll(estimates.modes)
    candidates = [_examine(poll, peak, estimates, hostile) for peak in poll.peaks(hostile)]
    # Honest votes on a changing mode fall into two groups: those who have noticed, and the rest.
    steady = [c for c in candidates if c.objection != "changing"]
    judged = {c.peak.tick: c for c in with_dissent(steady, len(estimates.valid), hostile)}
    candidates = without_rivals([judged.get(c.peak.tick, c) for c in candidates])
    return Survey(
        poll=poll,
        candidates=_with_listing(candidates, _enough(estimates, hostile)),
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


def _enough(estimates: LocalEstimates, hostile: int) -> int:
    """What liars can spoil, with room for honest votes that strayed. Evidence is more than this."""
    return hostile + round(tuning.STRAY_SHARE * len(estimates.valid))


def _with_listing(candidates: list[Candidate], enough: int) -> list[Candidate]:
    """A blunt vote reaches several peaks, and is evidence only of the best attended.

    Peaks that are not listed stay among the own estimates, with which P4 compares.
    """
    counted: set[tuple[int, float]] = set()
    marked = []
    for candidate in candidates:
        peak = candidate.peak
        votes = set(zip(peak.areas.tolist(), peak.votes[:, HZ].tolist(), strict=True))
        # What a few pairs read roughly, and as no danger, is a hump that their floor did not fit.
        is_hump = candidate.objection == "too_few_witnesses" and (
            candidate.error_pct / tuning.MAX_ERROR_SHARE > peak.median_pct > WELL_DAMPED_PCT
        )
        is_owed = candidate.certificate is not None or candidate.may_be_poorly_damped
        if is_listed := is_owed or (len(votes - counted) > enough and not is_hump):
            counted |= votes
        marked.append(replace(candidate, is_listed=is_listed))
    return marked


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
    span_s, is_low = float(np.median(spans_s)), pcts + errors_pct < WELL_DAMPED_PCT
    enough = _enough(estimates, hostile)
    is_grave = pct < POORLY_DAMPED_PCT and span_s > 2 * tuning.LEAST_SPAN_S
    is_rough = error_pct > tuning.MAX_ERROR_SHARE * pct or span_s < tuning.LEAST_SPAN_S
    is_rough |= peak.hz * error_pct / 100 > TOLERANCE_HZ  # the error of its frequency
    if is_rough and objection != "too_few_witnesses":
        objection = "too_uncertain"
    if (recent := _since_a_change(peak, estimates)).sum() > enough:
        # The areas that see the mode best notice first, and the others still vote for the past.
        is_grave |= np.sum(recent & is_low & (pcts < POORLY_DAMPED_PCT)) > enough
        lows, highs = _interval_pct(pcts[recent], errors_pct[recent])
        low, high = min(low, float(np.median(lows))), max(high, float(np.median(highs)))
        recent_s, differs = float(np.median(spans_s[recent])), abs(np.median(pcts[recent]) - pct)
        if objection or recent_s < 2 * tuning.LEAST_SPAN_S or differs > error_pct:
            objection, span_s = "changing", recent_s
    if _tone_witnesses(peak, estimates) > enough:
        # Those who are surest of a tone cast no vote, so the rest agree on a sharp mode.
        # Those who took its bursts out may have taken the mode's own swelling, and read too much.
        objection, low = "forced_or_undamped", min(low, 0)
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(pct - low, high - pct),
        may_be_poorly_damped=bool((high < WELL_DAMPED_PCT or is_grave) and is_low.sum() > enough),
        span_s=round(span_s),
    )


def _tone_witnesses(peak: Peak, estimates: LocalEstimates) -> int:
    """The areas that see or suspect a tone at the peak."""
    is_near = abs(estimates.swings["hz"] - peak.hz) < tuning.TONE_REACH_HZ
    if peak.median_pct >= WELL_DAMPED_PCT:  # no tone reads so, unless bursts were taken out
        is_near &= estimates.swings["damping_pct"] > 0
    return int((is_near & (estimates.swings["kind"] != POORLY_DAMPED)).any(1).sum())


def _since_a_change(peak: Peak, estimates: LocalEstimates) -> Flags:
    """The votes that cover much less than the longest of their area, or of most areas."""
    longest_h = estimates.modes[..., SPAN_H].max(1)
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

"""Which of the ambient series' candidate modes may be published.

Each vote comes from two areas' traces, so a liar spoils two. docs/ambient.md has the proof.
"""

import math
from dataclasses import replace
from typing import Any

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.estimator.certify.backing import backed, backed_median
from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    Candidate,
    Survey,
    apply_witness_rule,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import with_dissent
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.certify.shape import ambient_shape
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Peak, Poll
from swingwatch.estimator.model import (
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MAX_LOCAL_MODES,
    OSCILLATING,
    POORLY_DAMPED,
    SPAN_H,
)
from swingwatch.estimator.outlooks import Outlooks, decode_outlooks
from swingwatch.estimator.report import MAX_DAMPING_PCT, LocalEstimates
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.record import Notice
from swingwatch.swing import WELL_DAMPED_PCT

VOTES_A_LIAR = 2
SLOT = COLUMNS  # a further column, by which a vote finds its outlook
LEAST_PCT = 0.1


def survey_ambient(estimates: LocalEstimates, hostile_areas: int, tails: list[bytes]) -> Survey:
    """`tails` hold each area's outlooks."""
    slots = np.broadcast_to(np.arange(MAX_LOCAL_MODES), estimates.modes.shape[:2])
    hostile, poll = VOTES_A_LIAR * hostile_areas, Poll(np.dstack([estimates.modes, slots]))
    outlooks = decode_outlooks(tails, MAX_LOCAL_MODES)

    def outlooks_of(peak: Peak) -> Outlooks:
        return np.asarray(outlooks[peak.areas, peak.votes[:, SLOT].astype(int)])

    candidates = [
        _examine(poll, peak, outlooks_of(peak), estimates, hostile) for peak in poll.peaks(hostile)
    ]
    # Honest votes on a changing mode fall into two groups: those who have noticed, and the rest.
    steady = [c for c in candidates if c.objection != "changing"]
    judged = {c.peak.tick: c for c in with_dissent(steady, len(estimates.valid), hostile)}
    candidates = without_rivals([judged.get(c.peak.tick, c) for c in candidates])
    enough = _enough(estimates, hostile)
    candidates = [
        _allowing_for_change(c, outlooks_of(c.peak), hostile, enough)
        for c in _with_listing(candidates, enough)
    ]
    for peak, fields in ((c.peak, c.ambient_fields) for c in candidates if c.is_listed):
        fields |= ambient_shape(peak, outlooks_of(peak), len(estimates.valid), hostile)
    return Survey(
        poll=poll,
        candidates=candidates,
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
        # A slow peak that a few pairs read roughly, and as no danger, is the grid's common motion.
        is_hump = candidate.objection == "too_few_witnesses" and peak.hz < tuning.HUMP_HZ
        is_hump &= candidate.error_pct / tuning.MAX_ERROR_SHARE > peak.median_pct > WELL_DAMPED_PCT
        is_owed = candidate.certificate is not None or candidate.may_be_poorly_damped
        if is_listed := is_owed or (len(votes - counted) > enough and not is_hump):
            counted |= votes
        marked.append(replace(candidate, is_listed=is_listed))
    return marked


def _allowing_for_change(
    candidate: Candidate, outlooks: Outlooks, hostile: int, enough: int
) -> Candidate:
    """A vote is a long mean, so the interval widens towards any change that the samples hint at.

    A slide leaves no hint for minutes, so the low end always allows for one.
    """
    pct, pcts = candidate.peak.median_pct, candidate.peak.votes[:, DAMPING_PCT].clip(LEAST_PCT)
    below_pct, above_pct = candidate.margins_pct
    if not 0 < pct - below_pct < pct:
        return candidate
    wary_pcts = _sound(outlooks["wary_pcts"], MAX_DAMPING_PCT).T
    lows, middles, tops = np.log(np.where(wary_pcts > 0, wary_pcts, pcts) / pcts)
    rank = min(max(len(pcts) // 2, hostile), enough)
    drop, sunk, risen, rise = backed(np.c_[-lows, -middles, middles, tops].clip(0), rank).tolist()
    # Alarms go by the top, so a hint does not lift that of a poor or a falling mode.
    if pct * math.exp(risen) < WELL_DAMPED_PCT or candidate.objection == "changing":
        risen = 0
    below, above = np.minimum(np.multiply(tuning.HINT_FACTORS, (sunk, risen)), tuning.MOST_MARGIN)
    may_have_fallen = drop > tuning.MOST_DROP and pct >= WELL_DAMPED_PCT
    steady = math.log1p(-below_pct / pct)
    below_pct, risen_pct = max(below_pct, -pct * math.expm1(-below)), pct * math.expm1(above)
    farthest_pct = -pct * math.expm1(-3 * drop / ERRORS_IN_95)
    error_pct = max(candidate.error_pct, max(below_pct, risen_pct) / ERRORS_IN_95, farthest_pct / 3)
    is_rough = error_pct > tuning.MAX_ERROR_SHARE * pct
    objection = "changing" if may_have_fallen else "too_uncertain" if is_rough else None
    objection, share = candidate.objection or objection, tuning.DROP_SHARE
    # A figure that passes for safe claims more than a range, by whose middle alarms clear.
    if objection is None and pct >= WELL_DAMPED_PCT:
        share = tuning.SAFE_DROP_SHARE
        # Close modes blend into one that reads too low, so three errors reach the wary top too.
        error_pct = max(error_pct, pct * min(math.expm1(rise) / 3, tuning.MAX_ERROR_SHARE))
    slid = math.hypot(steady, share * drop)
    return replace(
        candidate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(max(below_pct, -pct * math.expm1(-slid)), max(above_pct, risen_pct)),
    )


def _examine(
    poll: Poll, peak: Peak, outlooks: Outlooks, estimates: LocalEstimates, hostile: int
) -> Candidate:
    """Beyond the witness rule, everything here can only withhold."""
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    pct, enough = peak.median_pct, _enough(estimates, hostile)
    lows, highs = _own_intervals_pct(peak, outlooks)
    low, high, error_pct = _interval_pct(peak, lows, highs, hostile)
    if certificate is None and low > 0:
        low, high = (pct * (end / pct) ** tuning.RANGE_FACTOR for end in (low, high))
    span_s = _span_s(peak)
    is_rough = error_pct > tuning.MAX_ERROR_SHARE * pct or span_s < tuning.LEAST_SPAN_S
    is_rough |= peak.hz * error_pct / 100 > TOLERANCE_HZ  # the error of its frequency
    if is_rough and objection != "too_few_witnesses":
        objection = "too_uncertain"
    # The pairs that see a mode best notice its fall first, and the others still vote for the past.
    margins, was_pct = (_sound(outlooks[name], 100) for name in ("fall_margin", "was_pct"))
    has_fallen = bool(backed(np.where(was_pct > 0, margins, -np.inf), enough) > 0)
    may_have_fallen = (margins > tuning.DOUBT_MARGIN) & (lows < tuning.DOUBT_SHARE * was_pct)
    if has_fallen or may_have_fallen.sum() > enough:
        low = min(low, -float(backed(-lows, enough)))
        if objection or high >= WELL_DAMPED_PCT:
            objection = "changing"
    if _tone_witnesses(peak, estimates) > enough:
        # Those who are surest of a tone cast no vote, so the rest agree on a sharp mode.
        # Those who took its bursts out may have taken the mode's own swelling, and read too much.
        objection, low = "forced_or_undamped", min(low, 0)
    if backed(was_pct, hostile) > 0 and not backed(margins, enough) > 0:
        high = max(high, WELL_DAMPED_PCT)  # one threshold says when a fall is sure
    is_poor = high < WELL_DAMPED_PCT and np.sum(highs < WELL_DAMPED_PCT) > enough
    fields: dict[str, Any] = {}
    if has_fallen:
        fields["fell_from_pct"] = round(float(np.median(was_pct[was_pct > 0])), 1)
    # A liar cannot postdate its reader's vote, so most of the dates are honest.
    if piece := -backed_median(-outlooks["piece"].astype(float), hostile // VOTES_A_LIAR):
        # A fall takes a piece to show, so only a warning can speak for the newest.
        fields["describes_until"] = (piece + bool(has_fallen or is_poor)) * PIECE_S
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=(pct - low, high - pct),
        may_be_poorly_damped=bool(has_fallen or is_poor),
        span_s=round(span_s),
        ambient_fields=fields,
    )


def _sound(values: np.ndarray, most: float) -> Floats:
    with np.errstate(invalid="ignore"):  # a signalling NaN warns
        return np.where(np.isnan(values), 0, values.astype(float).clip(-most, most))


def _own_intervals_pct(peak: Peak, outlooks: Outlooks) -> tuple[Floats, Floats]:
    """A vote of release 0.6.0 has only an error, which is in proportion to its damping."""
    pcts, errors_pct = peak.votes[:, DAMPING_PCT].clip(LEAST_PCT), peak.votes[:, ERROR_PCT]
    factors = np.exp(ERRORS_IN_95 * errors_pct / np.maximum(pcts, errors_pct))
    lows, highs = (_sound(outlooks[name], MAX_DAMPING_PCT) for name in ("low_pct", "high_pct"))
    is_given = (lows > 0) & (lows <= pcts) & (pcts <= highs)
    return np.where(is_given, lows, pcts / factors), np.where(is_given, highs, pcts * factors)


def _interval_pct(peak: Peak, lows: Floats, highs: Floats, hostile: int) -> tuple[float, ...]:
    """Its ends, and the standard error.

    Load noise drives all areas alike, so part of the error is common to all votes, and the best
    pairs' margins stand for the rest. Their rank is raised by the spoiled votes, so liars cannot
    narrow it. The best pairs also set its middle, as far as liars could move the median anyway.
    """
    pct, pcts = peak.median_pct, peak.votes[:, DAMPING_PCT].clip(LEAST_PCT)
    margins = np.log([pcts / lows, highs / pcts])
    best = np.nan_to_num(-backed(-margins.T, hostile, tuning.RANK_SHARE), nan=1)
    weights = np.maximum(margins.sum(0), best.sum() + 1e-3) ** -4
    middle, scatter = _middle(np.log(pcts), weights, best.sum() + 1e-3)
    ranked, rank = np.sort(pcts), min((len(pcts) + hostile) // 2, len(pcts) - 1)
    middle = min(max(math.exp(middle), ranked[-1 - rank]), ranked[rank])
    middle *= np.interp(best.sum(), *tuning.ROUGH_FACTORS)
    # Even without noise, a mode's damping is known only by so many of its times of decay.
    decays = 2 * np.pi * peak.hz * middle / 100 * max(_span_s(peak), PIECE_S)
    common = tuning.LEAST_MARGIN**2 + tuning.DECAY_MARGIN**2 / max(decays, 8)
    own = best**2 * max(tuning.MARGIN_SHARE**2, 1 / len(pcts))
    below, above = np.sqrt(common + own + (tuning.SCATTER_SHARE * scatter) ** 2)
    low = min(float(middle * np.exp(-below)), pct - LEAST_PCT)
    high = max(float(middle * np.exp(above)), pct + LEAST_PCT)
    # The figure is the plain median, which errs more than that middle where the pairs are unsure.
    unsure = tuning.FIGURE_SHARE * pct * float(np.exp(best[1]) - np.exp(-best[0]))
    return low, high, math.hypot(max(high - low, unsure) / (2 * ERRORS_IN_95), pct - middle)


def _middle(values: Floats, weights: Floats, width: float) -> tuple[float, float]:
    """Tukey's biweight about the weighted median, and the weighted median distance from that."""

    def median(own: Floats) -> float:
        sums = weights[order := own.argsort()].cumsum()
        return float(own[order[sums.searchsorted(sums[-1] / 2)]])

    apart = abs(values - median(values))
    near = weights * np.maximum(1 - (apart / (0.75 * width)) ** 2, 0) ** 2
    return float(near @ values / near.sum()), median(apart)


def _span_s(peak: Peak) -> float:
    return 3600 * float(np.median(peak.votes[:, SPAN_H]))


def _tone_witnesses(peak: Peak, estimates: LocalEstimates) -> int:
    """The areas that see or suspect a tone at the peak."""
    is_near = abs(estimates.swings["hz"] - peak.hz) < tuning.TONE_REACH_HZ
    if peak.median_pct >= WELL_DAMPED_PCT:  # no tone reads so, unless bursts were taken out
        is_near &= estimates.swings["damping_pct"] > 0
    return int((is_near & (estimates.swings["kind"] != POORLY_DAMPED)).any(1).sum())

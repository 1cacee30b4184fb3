"""From an area's trace, and its partner's, to its votes in the ambient series."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from itertools import compress

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.area.ambient.baseline import Baseline, make_baseline
from swingwatch.estimator.area.ambient.breaks import find_shift, is_white, since_move_s, turns_of
from swingwatch.estimator.area.ambient.bursts import without_strays
from swingwatch.estimator.area.ambient.calm import Calm, Tone, find_calm
from swingwatch.estimator.area.ambient.evidence import PCTS, struck_pieces, whitened
from swingwatch.estimator.area.ambient.readings import Reading
from swingwatch.estimator.area.ambient.rivals import RECENT_TICKS, Gains, weigh
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS, TICK_HZ, ticks
from swingwatch.estimator.area.ambient.tracker import (
    Belief,
    bells,
    poor_odds,
    poorer,
    quantiles_pct,
)
from swingwatch.estimator.area.ambient.votes import MeasuredPoles, as_swings, as_votes
from swingwatch.estimator.model import LocalFit, State
from swingwatch.estimator.outlooks import encode_outlooks
from swingwatch.estimator.report import in_range
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT

SHARES, WARY_SHARES = (0.025, 0.25, 0.5, 0.75, 0.975), (0.025, 0.5, 0.975)
LEAD_TICKS = 4 * PIECE_TICKS  # over which the level of the load noise is found
LEAST_TICKS = math.ceil(RECENT_TICKS / PIECE_TICKS) * PIECE_TICKS  # back to before a long forcing
LATE_PIECES = 3  # a jump may begin so far before the pieces that are tracked again
QUARTILES_APART = 1.35  # in standard errors


@dataclass(frozen=True)
class AmbientFit:
    local: LocalFit
    span_s: float = 0.0  # from the first known sample to the traces' end
    baseline: Baseline | None = None
    is_stale: bool = True  # the model should be fitted again soon


def fit_traces(
    own: Floats, partner: Floats | None = None, baseline: Baseline | None = None, newest: int = -1
) -> AmbientFit | None:
    """None if the area knows nothing. With a baseline, it only tracks its modes if it can.

    The traces end with the piece `newest`.
    """
    if not (known := np.isfinite(own)).any():
        return None
    pieces = min(len(own) // PIECE_TICKS, -((int(known.argmax()) - len(own)) // PIECE_TICKS))
    traces = np.array([own] if partner is None else [own, partner])[:, -pieces * PIECE_TICKS :]
    with np.errstate(all="ignore"):  # a step that overflows is not taken
        try:
            tracked = baseline and _tracked(baseline, traces, newest)
            return tracked or _fit_afresh(traces, newest)
        except np.linalg.LinAlgError:
            return AmbientFit(LocalFit("too_uncertain"), pieces * PIECE_S)


def _fit_afresh(traces: Floats, newest: int) -> AmbientFit:
    calms = [find_calm(trace) for trace in traces]
    stretch, tones = _chosen(*calms), calms[0].tones
    if stretch.known_s < tuning.LEAST_CALM_S or stretch.is_drowned:
        is_drowned = np.isfinite(traces[0]).sum() > 2 * tuning.LEAST_CALM_S * TICK_HZ
        state: State = "disturbance_in_progress" if is_drowned else "too_uncertain"
        return AmbientFit(LocalFit(state, swings=as_swings([], tones)), stretch.span_s)
    baseline, tones = make_baseline(stretch, traces[: len(stretch.signals)], tones, newest)
    tracked = baseline and _tracked(baseline, traces, newest)
    return tracked or AmbientFit(
        LocalFit("too_uncertain", swings=as_swings([], tones)), stretch.span_s
    )


def _chosen(own: Calm, partner: Calm | None = None) -> Stretch:
    """The area fits alone rather than lose much of its calm to a partner's gaps or noise."""
    alone = Stretch.of([own])
    if partner is None:
        return alone
    pair = Stretch.of([own, partner])
    is_current = pair.is_current or not alone.is_current
    return pair if is_current and pair.known_s > tuning.MOST_SHARE * alone.known_s else alone


def _tracked(baseline: Baseline, traces: Floats, newest: int) -> AmbientFit | None:
    """None if the traces do not reach back to the baseline, or say too little of the present."""
    age_s, predictor = (newest - baseline.newest) * PIECE_S, baseline.predictor
    count = (newest + 1 - baseline.first_open) * PIECE_TICKS
    if age_s < 0 or count > traces.shape[1] or len(traces) < predictor.areas:
        return None
    recent = traces[: predictor.areas, -max(count + LEAD_TICKS, LEAST_TICKS) :]
    errors, weights = whitened(recent, predictor.whitening)
    if 3 * np.mean((latest := weights[-ticks(tuning.CURRENT_S) :]) > 0) < 1:
        return None
    belief, wary, since_s, moved_s = _beliefs(baseline, recent, errors, weights, count)
    if belief.is_pulled:
        # To the tracker, any tone is the modes on each side of it, moving there and falling.
        modes_hz = np.array([each.hz for each in baseline.readings])
        recent = without_strays(recent, errors, weights, modes_hz)
        white = whitened(recent, predictor.whitening)
        belief, wary, since_s, moved_s = _beliefs(baseline, recent, *white, count)
    # The span has grown much, a disturbance may have begun, or a new grid has had time to show.
    is_stale = age_s > (1 - tuning.MOST_SHARE) * baseline.known_s or latest.max() < 1 / tuning.LOUD
    is_stale |= belief.has_switched and min(age_s, since_s) > tuning.LEAST_CALM_S + PIECE_S
    if age_s >= tuning.NEWS_AFTER_S:
        news = slice(-count - LEAD_TICKS, None)
        is_stale |= bool(baseline.tones) or not is_white(errors[:, news], weights[news])
    cleaned = cache(lambda: whitened(recent, predictor.whitening))
    heard = newest - _unheard_pieces(belief, wary, struck_pieces(recent, errors, weights), weights)
    local = _votes(
        baseline, belief, wary, lambda *of: weigh(recent[0], *cleaned(), *of), heard, moved_s
    )
    return AmbientFit(local, traces.shape[1] / TICK_HZ, baseline, bool(is_stale))


def _beliefs(
    baseline: Baseline, traces: Floats, errors: Floats, weights: Floats, count: int
) -> tuple[Belief, Belief, int, Floats]:
    """The usual and the wary one after the last so many ticks, their seconds since any jump, and
    each mode's seconds since a move that they may not have followed."""
    belief, predictor = baseline.belief, baseline.predictor
    pieces = predictor.evidence(traces, weights[-count:])
    is_struck = struck_pieces(traces, errors, weights)[-len(pieces) :]
    wary = baseline.wary.through(pieces, predictor.decays, is_struck)
    first, gain, moved = find_shift(turns := np.concatenate([baseline.turns, turns_of(pieces)]))
    if gain > tuning.SHIFT_GAINS[0] and first > len(baseline.turns) - LATE_PIECES:
        earlier, pieces = np.split(pieces, [max(first - len(baseline.turns), 0)])
        has_lasted = len(turns) - first >= tuning.SHIFT_PIECES
        belief = belief.after(earlier, predictor.decays).switched(moved, has_lasted)
    belief = belief.after(pieces, predictor.decays)
    return belief, wary, PIECE_S * len(pieces), since_move_s(turns, belief.shifts[:, 1])


def _unheard_pieces(belief: Belief, wary: Belief, is_struck: Flags, weights: Floats) -> Ints:
    """[mode]: how many of the newest pieces its vote does not speak for.

    A gap tells nothing new. A poor damping that a disturbance may have cured keeps its vote, which
    the alarms need, and its date from before.
    """
    in_gap = np.argmax(weights[::-1] > 0) // PIECE_TICKS
    latest = is_struck[::-1][: ticks(tuning.FRESH_S) // PIECE_TICKS]
    since_blow = (latest.argmax() + 1) * latest.any()
    was_poor = belief.is_poor & (belief.ages_s > PIECE_S * since_blow)
    may_be_cured = was_poor & (wary.chances_over(tuning.CURED_PCT) > tuning.CURED_CHANCE)
    return np.asarray(np.maximum(in_gap, since_blow * may_be_cured))


def _votes(
    baseline: Baseline,
    belief: Belief,
    wary: Belief,
    weighed: Callable[..., Gains],
    newest: Ints,
    moved_s: Floats,
) -> LocalFit:
    outlooks, tones, readings = baseline.outlooks.copy(), list(baseline.tones), {}
    outlooks["piece"], ages_s, shifts_hz = newest % (1 << 32), belief.ages_s, belief.shifts_hz
    warily = wary.blurred(np.full(len(outlooks), tuning.LEAST_SPREAD), baseline.offsets)
    outlooks["wary_pcts"] = [quantiles_pct(each, WARY_SHARES) for each in warily]
    for mode, chances in enumerate(belief.blurred(baseline.spreads, baseline.offsets)):
        if baseline.is_gone[mode]:
            continue
        whole, outlook = baseline.readings[mode], outlooks[mode]
        needed = float(np.interp(baseline.known_s, *tuning.POOR_ODDS))
        hz, margin = whole.hz + shifts_hz[mode], poor_odds(chances) - needed
        dropped_pct = tuning.DOUBT_SHARE * whole.pct / (1 + 2 * baseline.spreads[mode] ** 2)
        if whole.is_mended and (whole.pct < WELL_DAMPED_PCT or not belief.has_dropped[mode]):
            chances, ages_s[mode] = _bell(whole, 0), np.inf  # it wanders too far to track
            hz, margin = whole.hz, poor_odds(chances) - needed
            # The wary chain takes the wandering for damping, which is no hint of a cure.
            outlook["wary_pcts"] = np.minimum(outlook["wary_pcts"], whole.pct)
        elif chances[: PCTS.searchsorted(dropped_pct)].sum() > tuning.WEIGHED_CHANCE:
            usual = replace(whole, hz=hz) if belief.has_switched else whole
            gains = weighed(usual, baseline.predictor.shapes[mode])
            if belief.has_switched:  # under the old grid's model, the move itself adds a peak
                gains = gains._replace(drive=gains.drive + tuning.MOVED_ODDS, wandering=0)
            if whole.pct < WELL_DAMPED_PCT:
                gains = gains._replace(drive=0)
            elif margin > -1 and min(ages_s[mode], gains.fallen_s) > tuning.LEAST_SPAN_S:
                gains = gains._replace(drive=gains.drive - tuning.OLD_DRIVE_ODDS)
            if gains.is_tone and belief.is_poor[mode]:
                tones.append(Tone(gains.tone_hz, gains.tone_mhz))
                if abs(gains.tone_hz - whole.hz) < tuning.TONE_REACH_HZ:
                    continue
            margin, doubt = gains.fall_margin(margin), gains.doubt
            chances += doubt * (_bell(whole, tuning.RIVAL_SPREAD) - chances)
            chances = poorer(chances, margin + tuning.SHOWN_ODDS)
            hz += doubt * (gains.tone > gains.healthy) * (whole.hz - hz)
        low, under, pct, over, high = quantiles_pct(chances, SHARES).tolist()
        outlook["low_pct"], outlook["high_pct"], outlook["fall_margin"] = low, high, margin
        is_changed = ages_s[mode] < tuning.MOST_SHARE * whole.span_s
        span_s = ages_s[mode] if is_changed else whole.span_s
        if pct >= WELL_DAMPED_PCT:  # a hint is too little to take a poor figure from the alarms
            span_s = min(span_s, moved_s[mode])
        readings[mode] = replace(
            whole,
            hz=hz,
            pct=pct,
            error_pct=(over - under) / QUARTILES_APART,
            amplitude_mhz=whole.amplitude_mhz * (whole.pct / pct) ** 0.5,
            span_s=span_s,
        )
    is_kept = in_range(votes := as_votes(list(readings.values())))
    return LocalFit(
        "too_uncertain",
        modes=votes[is_kept],
        swings=as_swings(list(compress(readings.values(), is_kept)), tones),
        problem=MeasuredPoles(votes[is_kept]) if is_kept.any() else None,
        outlooks=encode_outlooks(outlooks[list(readings)][is_kept]),
    )


def _bell(reading: Reading, spread: float) -> Floats:
    spread = math.hypot(spread, reading.error_pct / reading.pct)
    return np.asarray(bells(np.log([reading.pct]), spread)[0])

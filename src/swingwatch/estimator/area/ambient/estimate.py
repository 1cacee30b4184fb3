"""From an area's trace, and its partner's, to its votes in the ambient series."""

from dataclasses import dataclass, replace
from itertools import compress

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.baseline import Baseline, make_baseline
from swingwatch.estimator.area.ambient.calm import Calm, find_calm
from swingwatch.estimator.area.ambient.evidence import LAGS, is_measured
from swingwatch.estimator.area.ambient.readings import Reading
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import PARTS, PIECE_S, PIECE_TICKS, TICK_HZ, ticks
from swingwatch.estimator.area.ambient.tracker import Belief, bells, fall_margins, quantiles_pct
from swingwatch.estimator.area.ambient.votes import MeasuredPoles, as_swings, as_votes
from swingwatch.estimator.model import LocalFit, State
from swingwatch.estimator.outlooks import encode_outlooks
from swingwatch.estimator.report import in_range
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT

SHARES = (0.025, 0.25, 0.5, 0.75, 0.975)
QUARTILES_APART = 1.35  # in standard errors


@dataclass(frozen=True)
class AmbientFit:
    local: LocalFit
    span_s: float = 0.0  # from the first known sample to the traces' end
    baseline: Baseline | None = None
    is_stale: bool = True  # the model should be fitted again soon


def fit_traces(
    own: Floats, partner: Floats | None = None, baseline: Baseline | None = None, part: int = -1
) -> AmbientFit | None:
    """None if the area knows nothing. With a baseline, it only tracks its modes if it can.

    The traces end with the piece that holds that part.
    """
    if not len(known := np.flatnonzero(np.isfinite(own))):
        return None
    pieces = min(len(own) // PIECE_TICKS, -((known[0] - len(own)) // PIECE_TICKS))
    traces = np.array([own] if partner is None else [own, partner])[:, -pieces * PIECE_TICKS :]
    with np.errstate(all="ignore"):  # a step that overflows is not taken
        try:
            tracked = baseline and _tracked(baseline, traces, part)
            return tracked or _fit_afresh(traces, part)
        except np.linalg.LinAlgError:
            return AmbientFit(LocalFit("too_uncertain"), pieces * PIECE_S)


def _fit_afresh(traces: Floats, part: int) -> AmbientFit:
    calms = [find_calm(trace) for trace in traces]
    stretch, tones = _chosen(*calms), calms[0].tones
    if stretch.known_s < tuning.LEAST_CALM_S or stretch.is_drowned:
        is_drowned = np.isfinite(traces[0]).sum() > 2 * tuning.LEAST_CALM_S * TICK_HZ
        state: State = "disturbance_in_progress" if is_drowned else "too_uncertain"
        return AmbientFit(LocalFit(state, swings=as_swings([], tones)), stretch.span_s)
    baseline, tones = make_baseline(stretch, traces[: len(stretch.signals)], tones, part // PARTS)
    tracked = baseline and _tracked(baseline, traces, part)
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


def _tracked(baseline: Baseline, traces: Floats, part: int) -> AmbientFit | None:
    """None if the traces do not reach back to the baseline, or say too little of the present."""
    age_s, predictor = (part // PARTS - baseline.newest) * PIECE_S, baseline.predictor
    count = ticks(age_s) + PIECE_TICKS + LAGS
    if age_s < 0 or count > traces.shape[1] or len(traces) < predictor.areas:
        return None
    traces = traces[: predictor.areas]
    if 3 * is_measured(traces[:, -ticks(tuning.CURRENT_S) - LAGS :]).mean() < 1:
        return None
    pieces, level = predictor.evidence(traces[:, -count:], baseline.level)
    belief = baseline.belief.after(pieces, predictor.decays)
    # The span has grown much, or a tone or a disturbance may have begun.
    is_stale = age_s > (1 - tuning.MOST_SHARE) * baseline.known_s
    is_stale |= bool((belief.has_dropped & (belief.ages_s < tuning.LEAST_SPAN_S)).any())
    is_stale |= not 1 / tuning.LOUD < level / baseline.level < tuning.LOUD
    return AmbientFit(_votes(baseline, belief, part), traces.shape[1] / TICK_HZ, baseline, is_stale)


def _bell(reading: Reading, factor: float) -> Floats:
    return np.asarray(bells(np.log([reading.pct]), factor * reading.error_pct / reading.pct)[0])


def _votes(baseline: Baseline, belief: Belief, part: int) -> LocalFit:
    chances = belief.blurred(baseline.spreads, baseline.offsets)
    ages_s = belief.ages_s
    for mode, whole in enumerate(baseline.readings):
        if rival := baseline.rivals.get(mode):
            chances[mode] += tuning.BURST_CHANCE * (
                _bell(rival, tuning.DOUBT_FACTOR) - chances[mode]
            )
        elif whole.is_mended and (whole.pct < WELL_DAMPED_PCT or not belief.has_dropped[mode]):
            chances[mode], ages_s[mode] = _bell(whole, 1), np.inf  # it wanders too far to track
    low, under, pcts, over, high = quantiles_pct(chances, SHARES).T
    outlooks = baseline.outlooks.copy()
    outlooks["low_pct"], outlooks["high_pct"], outlooks["part"] = low, high, part % (1 << 32)
    outlooks["fall_margin"] = fall_margins(chances)
    readings = [
        replace(
            whole,
            hz=whole.hz + shift_hz,
            pct=pct,
            error_pct=error_pct,
            amplitude_mhz=whole.amplitude_mhz * (whole.pct / pct) ** 0.5,
            span_s=age_s if age_s < tuning.MOST_SHARE * whole.span_s else whole.span_s,
        )
        for whole, shift_hz, pct, error_pct, age_s in zip(
            baseline.readings,
            belief.shifts_hz,
            pcts,
            (over - under) / QUARTILES_APART,
            ages_s,
            strict=True,
        )
    ]
    is_kept = in_range(votes := as_votes(readings)) & ~np.array(baseline.is_hidden)
    readings, votes = list(compress(readings, is_kept)), votes[is_kept]
    return LocalFit(
        "too_uncertain",
        modes=votes,
        swings=as_swings(readings, baseline.tones),
        problem=MeasuredPoles(votes) if len(votes) else None,
        outlooks=encode_outlooks(outlooks[is_kept]),
    )

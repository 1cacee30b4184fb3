"""The costly part of a fit, which ages slowly: a whole span's resonances, checked and tracked."""

from dataclasses import dataclass, replace

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.ambient.breaks import find_break, find_shift, turns_of
from swingwatch.estimator.area.ambient.bursts import find_bursts
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.checks import check_span
from swingwatch.estimator.area.ambient.envelope import Envelope
from swingwatch.estimator.area.ambient.evidence import (
    LOGS,
    Predictor,
    fit_whitening,
    struck_pieces,
    whitened,
)
from swingwatch.estimator.area.ambient.readings import Reading, read
from swingwatch.estimator.area.ambient.search import MODES, find_resonances
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS, ticks
from swingwatch.estimator.area.ambient.tracker import WARY, Belief
from swingwatch.estimator.area.ambient.votes import with_doubts
from swingwatch.estimator.area.ambient.whittle import LOG_RATIO, TILT, Model
from swingwatch.estimator.outlooks import OUTLOOK, PHASES, Outlooks
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.record import SAME_MODE_HZ
from swingwatch.swing import WELL_DAMPED_PCT


@dataclass(frozen=True)
class Baseline:
    """Each list and array has a place for each mode. It is kept small, as every area holds one."""

    newest: int  # the number of the span's last piece, which may not be whole
    first_open: int  # and of the first that the beliefs and `turns` leave out
    turns: Floats
    known_s: float
    readings: list[Reading]  # over the whole span
    tones: list[Tone]
    outlooks: Outlooks  # with all that the shapes need
    predictor: Predictor
    belief: Belief
    wary: Belief
    is_gone: Flags  # only the span's earlier part has its peak
    offsets: Floats  # from the logarithm of the model's damping to that of the reading
    spreads: Floats  # and what the tracker cannot know of it, as it takes the model as true


def make_baseline(
    stretch: Stretch,
    traces: Floats,
    own_tones: list[Tone],
    newest: int,
    before: Stretch | None = None,
) -> tuple[Baseline | None, list[Tone]]:
    """None if there is no mode. `traces` are the stretch's, with their tones, in whole pieces."""

    def since(first: int) -> tuple[Baseline | None, list[Tone]]:
        earlier, later = stretch.part(slice(first)), stretch.part(slice(first, None))
        return make_baseline(later, traces[:, first:], own_tones, newest, earlier)

    _, whitening = fit_whitening(traces, calm := stretch.weights > 0)
    errors, weights = whitened(traces, whitening)
    if stretch.can_split(first := find_break(errors, calm)):
        return since(first)
    bursts, sounding, unsure = np.zeros(traces.shape), [], []
    for burst in find_bursts(traces, calm, whitening):
        bursts += (tone := burst.fitted(stretch.signals - bursts, weights))
        if burst.ticks.stop >= len(weights) - ticks(tuning.CURRENT_S):
            sounding.append((burst, tone))
        elif not burst.is_sure:
            unsure.append(Tone(burst.hz, np.sqrt(2 * np.mean(tone[0] ** 2))))
    levelling = stretch.levelling(weights)
    cleaned = replace(stretch, signals=(stretch.signals - bursts) * levelling)
    rest = cleaned.settled()
    model = find_resonances(rest.spectrum(), rest.blur_per_s)
    readings, steady = check_span(rest, model, stretch)
    readings, tones = with_doubts(readings, [*stretch.tones, *steady]), [*own_tones, *steady]
    tones += _doubt_bursts(readings, unsure)
    if not (rows := list(readings)):
        return None, tones
    predictor = Predictor.of((traces - bursts) * levelling, rest.weights > 0, model, rows)
    # A burst that still sounds at a mode may be the start of its fall, so the tracker hears it.
    modes_hz = np.array([each.hz for each in readings.values()])
    heard = traces - bursts + sum(tone for its, tone in sounding if not its.is_stray(modes_hz))
    errors, weights = whitened(heard, predictor.whitening)
    pieces = predictor.evidence(heard, weights)[:-1]
    first, gain, _ = find_shift(turns := turns_of(pieces))
    if not before and gain > tuning.SHIFT_GAINS[1] and stretch.can_split(first * PIECE_TICKS):
        return since(first * PIECE_TICKS)
    # The pieces since a jump that is too new or unsure for that are tracked again each time.
    is_new = PIECE_S * (len(pieces) - first) < tuning.LEAST_SPAN_S
    settled = first if is_new and gain > tuning.SHIFT_GAINS[0] / 2 else len(pieces)
    belief = Belief.first(len(rows)).after(pieces[:settled], predictor.decays)
    is_struck = struck_pieces(heard, errors, weights)[:settled]
    wary = Belief.first(len(rows), WARY).through(pieces[:settled], predictor.decays, is_struck)
    whole, logs = list(readings.values()), np.log(100) + model.rows[rows, LOG_RATIO]
    outlooks = _with_shapes(cleaned, model, rows, newest)
    # A resonance that may not be there has no sure side, however well its shape is fitted.
    variances = np.square([each.error_pct / each.pct for each in whole])
    outlooks["side_errors"] = np.minimum(outlooks["side_errors"], variances**-0.5)
    latest = belief.after(pieces[settled:], predictor.decays)
    outlooks["was_pct"] = _earlier_pct(rest, whole, latest, before)
    places = LOGS[:-1].searchsorted(logs)
    slopes = np.gradient(predictor.decays, LOGS, axis=1)[range(len(rows)), places]
    own_variances = 1 / (np.diag(pieces.sum(0))[1::2] * slopes**2)
    baseline = Baseline(
        newest=newest,
        first_open=newest - len(pieces) + settled,
        turns=turns[:settled].astype(np.float32),
        known_s=stretch.known_s,
        readings=whole,
        tones=tones,
        outlooks=outlooks,
        predictor=predictor,
        belief=belief,
        wary=wary,
        is_gone=_left_behind(cleaned, whole, latest),
        offsets=np.log([each.pct for each in whole]) - logs,
        spreads=np.sqrt(np.maximum(variances - own_variances, 0) + tuning.LEAST_SPREAD**2),
    )
    return baseline, tones


def _doubt_bursts(readings: dict[int, Reading], unsure: list[Tone]) -> list[Tone]:
    """A poor mode's own swelling can pass for bursts. So one that is poor even without them gets
    their power back, and one that only they clear of being poor is reported with both readings."""
    cleared = []
    for row, own in readings.items():
        near = (each for each in unsure if abs(each.hz - own.hz) < tuning.NEAR_REACH_HZ)
        power = sum(each.amplitude_mhz**2 for each in near)
        louder = 1 + own.own_share * power / (own.amplitude_mhz**2 + 1e-12)
        if own.pct + 2 * own.error_pct < WELL_DAMPED_PCT:
            error_pct = np.hypot(own.error_pct / louder, (own.pct - own.pct / louder) / 2)
            readings[row] = replace(own, pct=own.pct / louder, error_pct=error_pct)
        elif own.pct / louder < WELL_DAMPED_PCT <= own.pct:
            cleared.append(Tone(own.hz, own.amplitude_mhz, 0, own.pct / louder))
    return cleared


def _earlier_pct(
    stretch: Stretch, readings: list[Reading], belief: Belief, before: Stretch | None
) -> list[float]:
    """Each mode's damping while it was surely well damped, or 0 if it was not, or was not there.

    To the tracker, a narrow peak that has newly come looks just like a mode that has fallen.
    """
    was_pct = [each.pct * each.is_healthy for each in readings]
    is_changed = belief.is_poor if before else belief.has_dropped
    unknown = np.flatnonzero(is_changed & (np.array(was_pct) == 0))
    earlier_s = max(stretch.span_s / 2, tuning.LEAST_SPAN_S + PIECE_S)
    earlier = before or stretch.part(slice(ticks(earlier_s)))
    if len(unknown) and earlier.known_s >= tuning.LEAST_SPAN_S:
        olds = _readings_of(earlier)
        for mode in unknown:
            hz, moved = readings[mode].hz, tuning.WAS_SHARE if before else 0
            near = [old for old in olds if abs(old.hz - hz) < max(moved * hz, SAME_MODE_HZ)]
            if near and not any(old.pct < WELL_DAMPED_PCT for old in near):
                was_pct[mode] = max(old.pct * old.is_healthy for old in near)
    return was_pct


def _left_behind(stretch: Stretch, readings: list[Reading], belief: Belief) -> Flags:
    """A mode that has moved as it fell has two peaks in the span, and the new one's skirts pass for
    the old. So a well damped peak beside a fall must show in the samples since."""
    hz, is_gone = np.array([each.hz for each in readings]), np.zeros(len(readings), bool)
    for mode in np.flatnonzero(belief.has_dropped):
        is_beside = ~belief.is_poor & (abs(hz - hz[mode]) < tuning.WAS_SHARE * hz)
        later = stretch.part(slice(-ticks(belief.ages_s[mode]), None))
        if is_beside.any() and later.known_s >= tuning.LEAST_CALM_S:
            is_beside[[abs(hz - each.hz).argmin() for each in _readings_of(later)]] = False
            is_gone |= is_beside
    return is_gone


def _readings_of(stretch: Stretch) -> list[Reading]:
    model = find_resonances(stretch.spectrum(), stretch.blur_per_s)
    return [read(model, row, stretch) for row in range(MODES.start, len(model.rows))]


def _with_shapes(stretch: Stretch, model: Model, rows: list[int], newest: int) -> Outlooks:
    """Noise gives a mode no phase of its own, so all areas read theirs at the same moments.

    The model parts each mode from its neighbours, and from the motion that the whole grid shares.
    """
    outlooks = np.zeros(len(rows), OUTLOOK)
    at_ticks = len(stretch.weights) - PIECE_TICKS * np.arange(PHASES, 0, -1)
    is_known = (at_ticks >= 0) & (stretch.weights[at_ticks.clip(0)] == 1)
    for outlook, row in zip(outlooks, rows, strict=True):
        swing = np.nan_to_num(Envelope(stretch, model, np.array([row])).own_swing(at_ticks))
        outlook["phases"] = is_known * (np.rint(255 * np.angle(swing) / (2 * np.pi)) % 255 + 1)
        # An area that fits alone cannot part a mode's size from its sign.
        error = tuning.SIDE_FACTOR * model.errors.rows[row, TILT] / 2 * (len(stretch.signals) - 1)
        outlook["side_errors"] = min(abs(np.cos(model.rows[row, TILT] / 2)) / (error + 0.01), 10)
    outlooks["last_piece"] = newest % 256
    return outlooks

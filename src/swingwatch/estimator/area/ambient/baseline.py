"""The costly part of a fit, which ages slowly: a whole span's resonances, checked and tracked."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.breaks import find_break, find_shift
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.checks import check_span, tone_since, without_bursts
from swingwatch.estimator.area.ambient.envelope import Envelope
from swingwatch.estimator.area.ambient.evidence import LAGS, LOGS, Predictor
from swingwatch.estimator.area.ambient.readings import Reading, read
from swingwatch.estimator.area.ambient.search import MODES, find_resonances
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS, ticks
from swingwatch.estimator.area.ambient.tracker import Belief
from swingwatch.estimator.area.ambient.votes import with_doubts
from swingwatch.estimator.area.ambient.whittle import LOG_RATIO, TILT, Model
from swingwatch.estimator.outlooks import OUTLOOK, PHASES, Outlooks
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.record import SAME_MODE_HZ
from swingwatch.swing import WELL_DAMPED_PCT

MAX_SUSPECTS = 2  # peaks that are searched for bursts, which is costly


@dataclass(frozen=True)
class Baseline:
    """Each list and array has a place for each mode. It is kept small, as every area holds one."""

    newest: int  # the number of the span's last piece, which may not be whole
    known_s: float
    readings: list[Reading]  # over the whole span
    tones: list[Tone]
    is_hidden: list[bool]  # by a tone that has lately begun on it
    rivals: dict[int, Reading]  # of those modes that bursts of a tone may have sharpened
    outlooks: Outlooks  # with all that the shapes need
    predictor: Predictor
    belief: Belief  # before that last piece
    level: float  # of the load noise then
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

    if stretch.can_split(first := find_break(stretch.signals, stretch.weights > 0)):
        return since(first)
    model = find_resonances(stretch.spectrum(), stretch.blur_per_s)
    findings = check_span(stretch, model)
    tones = [*own_tones, *findings.tones]
    readings = with_doubts(findings.readings, [*stretch.tones, *findings.tones])
    if not (rows := list(readings)):
        return None, tones
    predictor = Predictor.of(traces, stretch.weights > 0, model, rows)
    padded = np.c_[np.full((len(traces), LAGS), np.nan), traces[:, :-PIECE_TICKS]]
    pieces, level = predictor.evidence(padded, 1.0)
    if not before and stretch.can_split(first := find_shift(pieces)):
        return since(first)
    belief = Belief.first(len(rows)).after(pieces, predictor.decays)
    whole, logs = list(readings.values()), np.log(100) + model.rows[rows, LOG_RATIO]
    outlooks = _with_shapes(stretch, model, rows, newest)
    # A resonance that may not be there has no sure side, however well its shape is fitted.
    variances = np.square([each.error_pct / each.pct for each in whole])
    outlooks["side_errors"] = np.minimum(outlooks["side_errors"], variances**-0.5)
    outlooks["was_pct"] = was_pct = _earlier_pct(stretch, whole, belief, before)
    is_hidden, rivals = [False] * len(rows), dict[int, Reading]()
    for mode, (row, reading) in enumerate(readings.items()):
        hz, since_s = reading.hz + belief.shifts_hz[mode], belief.ages_s[mode]
        if belief.has_dropped[mode] and (tone := tone_since(stretch, model, row, hz, since_s)):
            is_hidden[mode], tones = tone.is_likely, tones + [tone] * tone.is_suspect
        # Bursts that are over never explain away a fall from a good damping.
        is_explained = (belief.has_dropped[mode] and was_pct[mode]) or reading.is_mended
        is_suspect = belief.is_poor[mode] and not is_explained and not is_hidden[mode]
        if (
            is_suspect
            and len(rivals) < MAX_SUSPECTS
            and (found := without_bursts(stretch, model, row))
        ):
            rivals[mode], tones = found[0], tones + [found[1]] * found[1].is_suspect
    slopes = np.gradient(predictor.decays, LOGS, axis=1)[
        range(len(rows)), LOGS[:-1].searchsorted(logs)
    ]
    own_variances = 1 / (np.diag(pieces.sum(0))[1::2] * slopes**2)
    baseline = Baseline(
        newest=newest,
        known_s=stretch.known_s,
        readings=whole,
        tones=tones,
        is_hidden=is_hidden,
        rivals=rivals,
        outlooks=outlooks,
        predictor=predictor,
        belief=belief,
        level=level,
        offsets=np.log([each.pct for each in whole]) - logs,
        spreads=np.sqrt(np.maximum(variances - own_variances, 0) + tuning.LEAST_SPREAD**2),
    )
    return baseline, tones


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
        model = find_resonances(earlier.spectrum(), earlier.blur_per_s)
        olds = [read(model, row, earlier) for row in range(MODES.start, len(model.rows))]
        for mode in unknown:
            hz, moved = readings[mode].hz, tuning.WAS_SHARE if before else 0
            near = [old for old in olds if abs(old.hz - hz) < max(moved * hz, SAME_MODE_HZ)]
            if near and not any(old.pct < WELL_DAMPED_PCT for old in near):
                was_pct[mode] = max(old.pct * old.is_healthy for old in near)
    return was_pct


def _with_shapes(stretch: Stretch, model: Model, rows: list[int], newest: int) -> Outlooks:
    """Noise gives a mode no phase of its own, so all areas read theirs at the same moments.

    The model parts each mode from its neighbours, and from the motion that the whole grid shares.
    """
    outlooks = np.zeros(len(rows), OUTLOOK)
    at_ticks = len(stretch.weights) - PIECE_TICKS * np.arange(PHASES, 0, -1)
    is_known = (at_ticks >= 0) & (stretch.weights[at_ticks.clip(0)] == 1)
    for outlook, row in zip(outlooks, rows, strict=True):
        turns = np.angle(Envelope(stretch, model, np.array([row])).own_swing(at_ticks)) / (
            2 * np.pi
        )
        outlook["phases"] = is_known * (np.rint(255 * np.nan_to_num(turns)) % 255 + 1)
        # An area that fits alone cannot part a mode's size from its sign.
        error = tuning.SIDE_FACTOR * model.errors.rows[row, TILT] / 2 * (len(stretch.signals) - 1)
        outlook["side_errors"] = min(abs(np.cos(model.rows[row, TILT] / 2)) / (error + 0.01), 10)
    outlooks["last_piece"] = newest % 256
    return outlooks

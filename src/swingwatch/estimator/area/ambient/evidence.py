"""What each piece of a pair's traces says of how far each mode's pole has moved.

A linear predictor of the whole span leaves errors that are white. If a pole has moved by d, those
errors hold d times a known filtering of the past. So each piece is a small regression, with two
unknowns a mode: the changes of its decay and of its frequency.
"""

from dataclasses import dataclass
from statistics import median

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.ambient.calm import runs
from swingwatch.estimator.area.ambient.spectrum import BINS_HZ
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS, TICK_HZ, gain
from swingwatch.estimator.area.ambient.whittle import DELAY, LOG_DRIVE, Model, detuning
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.native import ambient as native

LAGS = 30  # ticks that the predictor looks back
PART_TICKS = 20  # over which the load noise is measured
PCTS = np.geomspace(0.3, 45, 78)  # the dampings that are told apart
LOGS = np.log(PCTS)
_EDGES_HZ = np.linspace(tuning.LOWEST_HZ / 2, tuning.HIGHEST_HZ + 0.1, 137)
_HZ = (_EDGES_HZ[1:] + _EDGES_HZ[:-1]) / 2
_TURNS = np.exp(2j * np.pi * np.outer(_HZ, np.arange(LAGS + 1)) / TICK_HZ)
_DROWNED_SHARE = 1e-3  # of the usual say, since a part with none would be a gap
_NUDGE, _RIDGE = 1e-4, 1e-5


@dataclass(frozen=True)
class Predictor:
    filters: Floats  # [lag and area, output, area]: the errors, and then each unknown's regressor
    decays: Floats  # [mode, PCTS]: what the regression finds when the mode has that damping
    shapes: Complexes  # [mode, area]: in the errors, and of unit size

    @classmethod
    def of(cls, signals: Floats, calm: Flags, model: Model, rows: list[int]) -> "Predictor":
        areas = len(signals)
        covariance, errors = fit_whitening(signals, calm)
        steering, powers = _peaks(model, rows)
        heard = steering.conj() @ errors
        slopes = (powers[:, 1:3] - powers[:, :1]) / _NUDGE
        pulls = (steering.swapaxes(1, 2)[:, None] @ (slopes[..., None] * heard[:, None])).real
        regressors = np.zeros_like(pulls)  # [mode, unknown, lag and area, area]
        regressors[:, :, :-areas] = (
            np.linalg.inv(covariance[:-areas, :-areas]) @ pulls[:, :, :-areas]
        )
        # The regression is linear, and a large change is not. This is what it will make of one.
        by_decay, added = regressors[:, 0], powers[:, 3:] - powers[:, :1]
        felt = steering.conj() @ by_decay
        usual = np.vecdot(by_decay, covariance @ by_decay).sum(1, keepdims=True)
        information = usual + np.matvec(added, np.vecdot(felt, felt).real)
        decays = np.matvec(added, np.vecdot(felt, heard).real) / np.maximum(information, usual / 4)
        filters = np.concatenate([errors[None], *regressors]).swapaxes(0, 1).copy()
        shapes = heard[range(len(rows)), _EDGES_HZ.searchsorted(np.exp(model.rows[rows, 0])) - 1]
        shapes = shapes.conj() / np.linalg.norm(shapes, axis=1, keepdims=True)
        return cls(filters, np.maximum.accumulate(decays, axis=1), shapes)

    @property
    def areas(self) -> int:
        return int(self.filters.shape[2])

    @property
    def whitening(self) -> Floats:
        return self.filters[:, 0]

    def evidence(self, traces: Floats, weights: Floats) -> Floats:
        """The outputs' products, [piece, output, output], as far back as `weights` reach."""
        size, outputs, areas = self.filters.shape
        filtered = _filtered(traces, self.filters.reshape(size, -1), len(weights))
        filtered *= np.sqrt(weights)
        pieces = filtered.reshape(outputs, areas, -1, PIECE_TICKS).transpose(1, 2, 0, 3)
        return np.asarray((pieces @ pieces.mT).sum(0))


def whitened(traces: Floats, whitening: Floats) -> tuple[Floats, Floats]:
    """The errors of prediction, [area, tick], and each tick's weight: one over their variance.

    A part that is far louder than those before it was struck, and counts for next to nothing.
    However long a disturbance lasts, it does not become the level of the load noise.
    """
    is_measured = np.asarray(np.isfinite(traces).all(0))
    is_measured[1:] &= (traces[:, 1:] != traces[:, :-1]).all(0)
    usable = _throughout(is_measured)
    errors = _filtered(traces, whitening, len(usable)) * usable
    counts = usable.reshape(-1, PART_TICKS).sum(1)
    weights, (parts,) = np.zeros(len(counts)), counts.nonzero()
    by_part = errors.reshape(len(traces), -1, PART_TICKS)
    powers = (np.vecdot(by_part, by_part).sum(0) / (len(traces) * counts))[parts].tolist()
    level = median([*powers[:8], 1])
    for part, power in zip(parts.tolist(), powers, strict=True):
        if power > tuning.SUDDEN * max(level, 1):
            weights[part] = _DROWNED_SHARE / power
            continue
        level += tuning.LEVEL_PACE * (min(max(power, level / 3), 3 * level) - level)
        weights[part] = (level / max(power / tuning.STRUCK, level)) ** 3 / level
    return errors, weights.repeat(PART_TICKS) * usable


def struck_pieces(traces: Floats, errors: Floats, weights: Floats) -> Flags:
    """[piece]: whether a disturbance began in it. `whitened` gives the errors and weights."""
    powers = np.square(errors).reshape(len(errors), -1, PART_TICKS).mean((0, 2))
    by_part = weights.reshape(-1, PART_TICKS).max(1)
    is_struck, (known,) = np.zeros(len(powers), bool), by_part.nonzero()
    is_struck[known[1:]] = powers[known[1:]] * by_part[known[:-1]] > tuning.SUDDEN
    # Just after a gap there are no errors, so a blow within it shows only by its ringing.
    squares = np.nan_to_num(np.square(traces).sum(0))
    usual = squares @ weights / weights.sum()
    ringing = (squares * (weights == 0)).reshape(-1, 2, PART_TICKS // 2).mean(2).max(1)
    is_struck |= ringing > tuning.SUDDEN * usual
    return np.asarray(is_struck.reshape(-1, PIECE_TICKS // PART_TICKS).any(1))


def fit_whitening(traces: Floats, calm: Flags) -> tuple[Floats, Floats]:
    """The covariance of the lagged traces, and the filter that gives the errors of prediction."""
    areas, usable = len(traces), _throughout(calm)
    padded = _padded(traces * calm, len(calm) + 1)
    # A lag later, each sum has only gained the end of each run, and lost its start.
    edges = padded.T[runs(usable).T[..., None] + np.arange(LAGS + 1)]
    starts, ends = edges.reshape(2, -1, areas * (LAGS + 1))
    covariance = ends.T @ ends - starts.T @ starts
    for area, oldest in enumerate(padded[:, 1:-LAGS] * usable):
        sums = np.array([np.correlate(trace[1:], oldest) for trace in padded])
        covariance[area] = covariance[:, area] = sums.T.ravel()
    for row in range(areas, len(covariance)):
        covariance[row, areas:] += covariance[row - areas, :-areas]
    covariance = (covariance + _RIDGE * np.diag(np.diag(covariance))) / usable.sum()
    return covariance, np.linalg.inv(np.linalg.cholesky(covariance))[-areas:].T


def _filtered(traces: Floats, filters: Floats, count: int) -> Floats:
    """[output, tick], for the last so many. `filters` is [lag and area, output], oldest first."""
    outputs = np.empty((filters.shape[1], count))
    native.filtered(_padded(traces, count), np.ascontiguousarray(filters), outputs)
    return outputs


def _padded(traces: Floats, count: int) -> Floats:
    """The last so many ticks and the LAGS before them, with 0 for what is unknown."""
    padded, kept = np.zeros((len(traces), count + LAGS)), traces[:, -count - LAGS :]
    np.copyto(padded[:, -kept.shape[1] :], kept, where=np.isfinite(kept))
    return padded


def _throughout(flags: Flags) -> Flags:
    """[tick]: whether they hold for all that the predictor sees."""
    lacking = np.concatenate([np.ones(LAGS + 1, bool), ~flags]).cumsum()
    return np.asarray(lacking[LAGS + 1 :] == lacking[: -LAGS - 1])


def _peaks(model: Model, rows: list[int]) -> tuple[Complexes, Floats]:
    """How each mode appears in the lagged traces, [mode, frequency, lag and area], and its power.

    The power is [mode, case, frequency]: as fitted, with a nudge of its decay and then of its
    frequency, and with each of PCTS. Loads drive a mode as hard whatever its damping.
    """
    areas, (hz, ratio, drive) = model.spectrum.areas, np.exp(model.rows[rows, : LOG_DRIVE + 1].T)
    hzs, ratios = (np.repeat(each[:, None], 3 + len(PCTS), 1) for each in (hz, ratio))
    ratios[:, 1] += _NUDGE / (2 * np.pi * hz)
    hzs[:, 2] += _NUDGE / (2 * np.pi)
    ratios[:, 3:] = PCTS / 100
    x = detuning(hzs[..., None], ratios[..., None], _EDGES_HZ)
    peaks = np.diff(np.arctan(x)) / np.diff(x) * (drive[:, None] / ratios**2)[..., None]
    widths_hz = np.interp(_HZ, BINS_HZ, model.colour) * gain(_HZ) ** 2 * np.diff(_EDGES_HZ)
    shapes = np.repeat(model.shapes[np.array(rows) - 1, None], len(_HZ), 1)
    shapes[..., 1] *= np.exp(2j * np.pi * model.rows[0, DELAY] * _HZ)
    steering = _TURNS[:, :, None] * shapes[:, :, None, :areas]
    return steering.reshape(len(rows), len(_HZ), -1), peaks * widths_hz

"""Finds the moment at which the grid became another one, so that a model starts from there.

That is when a line is switched and frequencies move, or when other loads become the restless ones.
A mode's fall and a tone change only a narrow band, and are the tracker's business.
"""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.ambient.evidence import prediction_errors
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS
from swingwatch.estimator.tuning import ambient as tuning

_HZ = np.arange(PIECE_TICKS // 2 + 1) / PIECE_S
_BAND = (tuning.BAND_HZ[0] < _HZ) & (tuning.BAND_HZ[1] > _HZ)
LEAST_PIECES = 8  # on each side


def find_break(traces: Floats, calm: Flags) -> int:
    """The first tick after it, or 0, by a likelihood ratio of the spectra on each side."""
    errors = prediction_errors(traces, calm).reshape(-1, PIECE_TICKS, len(traces))
    pieces = np.flatnonzero(errors.all((1, 2)))
    swings = np.fft.rfft(errors[pieces], axis=1)[:, _BAND]
    # Loads that all grow alike change nothing.
    swings /= np.sqrt(np.median(np.vecdot(swings, swings).real, axis=1))[:, None, None]
    products = swings[..., None] * swings[..., None, :].conj()
    split = len(products) > 2 * LEAST_PIECES and _best_split(products)
    return int(pieces[split]) * PIECE_TICKS if split else 0


def find_shift(pieces: Floats) -> int:
    """The same, from a predictor's evidence, which shows a move of the frequencies far sooner."""
    pulls, owns = pieces[:, 0, 2::2].cumsum(0), np.diagonal(pieces, 0, 1, 2)[:, 2::2].cumsum(0) + 1
    known = np.cumsum(pieces[:, 0, 0] > 0)
    splits = np.flatnonzero((known >= LEAST_PIECES) & (known <= known[-1] - LEAST_PIECES))
    before, after = owns[splits], owns[-1] - owns[splits] + 1
    shifts = (pulls[-1] - pulls[splits]) / after - pulls[splits] / before
    gains = shifts**2 / (1 / before + 1 / after) / 2
    beyond = shifts**2 / (1 / before + 1 / after + tuning.SHIFT_BY_DRIFT**2) / 2
    # A tone pulls the mode beside it, so one mode alone is believed only after a long time.
    most = tuning.SHIFT_GAIN * (
        0.5 + (known[-1] - known[splits]) * PIECE_S / tuning.LONE_SHIFT_S / 2
    )
    is_sure = np.minimum(beyond - 0.5, most[:, None]).sum(1) > tuning.SHIFT_GAIN
    return int(splits[gains.sum(1).argmax()] + 1) * PIECE_TICKS if is_sure.any() else 0


def _best_split(products: np.ndarray) -> int:
    count, unknowns = len(products), products.shape[2] ** 2 * (products.shape[1] - 2)
    counts = np.arange(LEAST_PIECES, count - LEAST_PIECES + 1)
    before, whole = products.cumsum(0)[counts - 1], products.sum(0, keepdims=True)

    def misfits(sums: np.ndarray, pieces: np.ndarray) -> Floats:
        return np.asarray(
            pieces[:, None] * np.linalg.slogdet(sums / pieces[:, None, None, None])[1]
        )

    gains = misfits(whole, np.array([count])) - misfits(before, counts)
    gains -= misfits(whole - before, count - counts)
    broad = gains.sum(1) - (gains[:, 1:] + gains[:, :-1]).max(1)
    drift = tuning.BREAK_GAIN_S * PIECE_S * counts * (count - counts) / count
    margins = broad - unknowns / 2 - tuning.BREAK_GAIN - drift
    return int(counts[broad.argmax()]) if margins.max() > 0 else 0

"""One linear predictor of a group's traces.

A moment counts less when its prediction error is large, so the blow of a disturbance drops out, and
the ringdown after it stays in as data.
"""

import numpy as np
from scipy.linalg import lapack
from scipy.ndimage import uniform_filter1d

from swingwatch.arrays import Flags, Floats, Singles, medians

LAGS = {1: 24, 2: 22, 3: 18}  # by the number of traces
FIRST_LAGS = 6  # of the rough predictor, which only finds the size of the errors
RIDGE = 3e-6  # of the traces' power, so that two equal traces are no singularity
LEVEL_TICKS, BLOW_TICKS, BLOW = 201, 7, 3.0  # errors are levelled over the first, or in a blow


def scaled(traces: Floats, known: Flags, scales: Floats) -> Singles:
    """[trace, tick], the newest first, with 0 wherever any trace is unknown."""
    signals = (traces[:, ::-1] * (1 / scales[:, None])).clip(-1e4, 1e4).astype(np.float32)
    signals[:, np.flatnonzero(~known[::-1])] = 0
    return signals


def lagged_rows(signals: Singles, known: Flags) -> tuple[Singles, Flags]:
    """Each row holds a moment's samples and then the earlier ones. The newest moment comes first.

    Also returns which rows lack no sample.
    """
    (count, ticks), lags = signals.shape, LAGS[len(signals)]
    flat = np.zeros((ticks + lags, count), np.float32)
    for place, signal in enumerate(signals):
        flat[:ticks, place] = signal
    lacking = np.append(np.flatnonzero(~known[::-1]), ticks)
    usable = np.ones(ticks, bool)
    usable[(lacking[:, None] - np.arange(lags + 1)).clip(0, ticks - 1)] = False
    return np.ndarray((ticks, (lags + 1) * count), np.float32, flat, 0, flat.strides), usable


def whitener_of(gram: Floats, count: int) -> Floats:
    """[error, column]: turns a row of lagged samples into prediction errors of unit size."""
    order = np.concatenate([np.arange(count, len(gram)), np.arange(count)])
    root = np.linalg.cholesky(gram[order][:, order])
    rows = lapack.dtrtrs(root, np.eye(len(gram), count, count - len(gram)), lower=1, trans=1)[0].T
    return np.concatenate([rows[:, -count:], rows[:, :-count]], 1)


def first_weights(lagged: Singles, usable: Flags, count: int) -> Singles:
    """From the errors of a rough predictor."""
    short = np.ascontiguousarray(lagged[:, : (FIRST_LAGS + 1) * count])
    power = uniform_filter1d(np.einsum("ij,ij->i", short, short), 21)
    first = usable[::2] / np.maximum(power[::2], medians(power[usable][::5]) + 1e-9)
    some = short[::2] * np.sqrt(first)[:, None]
    gram = (some.T @ some).astype(float) / len(some)
    gram += RIDGE * gram.diagonal().mean() * np.eye(len(gram))
    errors = whitener_of(gram, count).astype(np.float32) @ short.T
    return weights_of(np.square(errors).sum(0) * usable, usable, count)


def weights_of(power: Singles, usable: Flags, count: int) -> Singles:
    """One over the level of the errors' power at each moment, and 0 where a sample is missing."""
    quick, ones = uniform_filter1d(power, BLOW_TICKS), usable.astype(np.float32)
    usual = medians(quick[usable][::5]) + 1e-12
    share = uniform_filter1d(ones, LEVEL_TICKS) + 0.02
    level = 10 * usual
    for _ in range(2):
        capped = np.minimum(quick, 3 * level) * ones
        level = (uniform_filter1d(capped, LEVEL_TICKS) + 0.02 * usual) / share
    blows = quick * np.square(np.square(np.clip(quick / level / (BLOW + 3 / count), 0, 1)))
    return np.asarray(ones / np.maximum(np.maximum(level, usual / 9), blows))

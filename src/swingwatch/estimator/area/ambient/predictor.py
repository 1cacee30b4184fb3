"""One linear predictor of a group's traces.

A moment counts less when its prediction error is large, so the blow of a disturbance drops out, and
the ringdown after it stays in as data.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.ndimage import uniform_filter1d

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.ambient.trace import all_known

LAGS = {1: 24, 2: 22, 3: 18}  # by the number of traces
FIRST_LAGS = 6  # of the rough predictor, which only finds the size of the errors
RIDGE = 3e-6  # of the traces' power, so that two equal traces are no singularity
LEVEL_TICKS, BLOW_TICKS, BLOW = 201, 7, 3.0  # errors are levelled over the first, or in a blow


def scaled(traces: Floats, scales: Floats) -> Floats:
    """[trace, tick], with 0 wherever any trace is unknown."""
    return (np.where(all_known(traces), traces, 0) / scales[:, None]).clip(-1e4, 1e4)


def lagged_rows(signals: Floats, known: Flags) -> tuple[Floats, Flags]:
    """Each row holds a moment's samples and then the earlier ones. The newest moment comes first.

    Also returns which rows lack no sample.
    """
    count, lags = len(signals), LAGS[len(signals)]
    flat = np.r_[signals.T[::-1], np.zeros((lags, count))].astype(np.float32).ravel()
    shares = uniform_filter1d(known[::-1] * 1.0, lags + 1, mode="constant", origin=-(lags // 2))
    return sliding_window_view(flat, (lags + 1) * count)[::count], shares > 1 - 1e-6


def whitener_of(gram: Floats, count: int) -> Floats:
    """[error, column]: turns a row of lagged samples into prediction errors of unit size."""
    errors = np.c_[np.eye(count), -np.linalg.solve(gram[count:, count:], gram[count:, :count]).T]
    return np.asarray(np.linalg.solve(np.linalg.cholesky(errors @ gram @ errors.T), errors))


def first_weights(lagged: Floats, usable: Flags, count: int) -> Floats:
    """From the errors of a rough predictor."""
    short = np.ascontiguousarray(lagged[:, : (FIRST_LAGS + 1) * count])
    power = uniform_filter1d(np.einsum("ij,ij->i", short, short), 21)
    first = usable / np.maximum(power, np.median(power[usable][::5]) + 1e-9)
    some = short[::2] * np.sqrt(first[::2, None]).astype(np.float32)
    gram = (some.T @ some).astype(float) / len(some)
    gram += RIDGE * gram.diagonal().mean() * np.eye(len(gram))
    return weights_of(short @ whitener_of(gram, count).T.astype(np.float32), usable)


def weights_of(errors: Floats, usable: Flags) -> Floats:
    """One over the power of each moment's errors, and 0 where a sample is missing."""
    power = np.einsum("ij,ij->i", errors, errors) * usable
    quick = uniform_filter1d(power, BLOW_TICKS)
    usual = np.median(quick[usable][::5]) + 1e-12
    share = uniform_filter1d(usable * 1.0, LEVEL_TICKS) + 0.02
    level = 10 * usual
    for _ in range(2):
        capped = np.minimum(quick, 3 * level) * usable
        level = (uniform_filter1d(capped, LEVEL_TICKS) + 0.02 * usual) / share
    blows = quick * np.clip(quick / level / (BLOW + 3 / errors.shape[1]), 0, 1) ** 4
    return np.asarray(usable / np.maximum(np.maximum(level, usual / 9), blows))

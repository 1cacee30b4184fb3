"""Brings any whole-number rate to another, with no delay and no sample from beyond the span."""

from functools import lru_cache
from math import ceil

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints, bridged, low_pass_taps

ZERO_CROSSINGS = 4  # of the windowed sinc, on each side
KAISER_BETA = 8.0
BRIDGED_S = 0.07  # a gap this short spoils only the samples in it


def resample(values: Floats, rate: int, to: int = RATE_HZ) -> Floats:
    """[sensor, sample] over whole seconds. The filter is symmetric, so phases are kept.

    Past the ends of the data it sees the data's point reflection, which continues value and
    slope. That stands in for frames that have not come yet, so a window need not wait for them.
    """
    if rate == to:
        return values
    kernels = _kernels(rate, to)
    reach = (len(kernels) - rate) // 2
    missing = np.isnan(values)
    filled = bridged(values, ~missing) if missing.any() else values
    before, after = filled[:, reach:0:-1], filled[:, -2 : -reach - 2 : -1]
    padded = np.hstack([2 * filled[:, :1] - before, filled, 2 * filled[:, -1:] - after])
    seconds = sliding_window_view(padded, len(kernels), axis=1)[:, ::rate]
    result = (seconds.reshape(-1, len(kernels)) @ kernels.astype(padded.dtype)).reshape(
        len(values), seconds.shape[1] * to
    )
    if missing.any():
        result[_spoiled(missing, rate, to, reach, result.shape[1])] = np.nan
    return result


def reach_s(rate: int) -> float:
    """How far beyond a sample the frames that shape it lie."""
    return 0.0 if rate == RATE_HZ else ((len(_kernels(rate, RATE_HZ)) - rate) // 2 + 1) / rate


def in_long_runs(flags: Flags, shortest: int, margin: int = 0) -> Flags:
    """Marks each row's runs of at least `shortest` raised flags, widened by `margin`."""
    marked = np.zeros_like(flags)
    rows, columns = np.nonzero(np.diff(flags, axis=1, prepend=False, append=False))
    starts, ends = columns[::2], columns[1::2]
    long = ends - starts >= shortest
    for row, start, end in zip(rows[::2][long], starts[long], ends[long], strict=True):
        marked[row, max(start - margin, 0) : end + margin] = True
    return marked


@lru_cache(maxsize=16)
def _kernels(rate: int, to: int) -> Floats:
    """[input, output], for the outputs of one second."""
    slower = min(rate, to)
    reach = ceil(ZERO_CROSSINGS * rate / slower)
    offsets = np.arange(-reach, rate + reach) - np.arange(to)[:, None] * rate / to
    return low_pass_taps(offsets, slower / rate / 2, ZERO_CROSSINGS * rate / slower, KAISER_BETA).T


def _spoiled(missing: Flags, rate: int, to: int, reach: int, count: int) -> Flags:
    """The outputs in a gap wider than their own spacing, or within the main lobes of a long one."""
    spoiled = in_long_runs(missing, max(rate // to, 1))
    spoiled |= in_long_runs(missing, int(BRIDGED_S * rate) + 2, margin=reach // 2)
    places = np.arange(count) * rate
    before: Ints = places // to
    after = np.minimum(-(-places // to), missing.shape[1] - 1)
    return np.asarray(spoiled[:, before] | spoiled[:, after])

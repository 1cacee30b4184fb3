"""Brings any whole-number rate to RATE_HZ, with no delay and no sample from beyond the span."""

from functools import lru_cache
from math import ceil, floor, gcd

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints, bridged, low_pass_taps

ZERO_CROSSINGS = 4  # of the windowed sinc, on each side
KAISER_BETA = 8.0
BRIDGED_S = 0.07  # a gap this short spoils only the samples in it


def resample(values: Floats, rate: int) -> Floats:
    """[sensor, sample] over whole seconds. The filter is symmetric, so phases are kept.

    Past the ends of the data it sees the data's point reflection, which continues value and
    slope. That stands in for frames that have not come yet, so a window need not wait for them.
    """
    if rate == RATE_HZ:
        return values
    common = gcd(rate, RATE_HZ)
    up, down = RATE_HZ // common, rate // common
    kernels = _kernels(rate)
    reach = kernels.shape[1] // 2
    missing = np.isnan(values)
    filled = bridged(values, ~missing) if missing.any() else values
    padded = np.pad(filled, ((0, 0), (reach, reach)), "reflect", reflect_type="odd")
    spans = sliding_window_view(padded, 2 * reach + 1, axis=1)
    result = np.empty((len(values), values.shape[1] * up // down))
    for phase in range(up):
        result[:, phase::up] = np.einsum(
            "snt,t->sn", spans[:, phase * down // up :: down], kernels[phase]
        )
    if missing.any():
        result[_spoiled(missing, rate, reach, result.shape[1])] = np.nan
    return result


def reach_s(rate: int) -> float:
    """How far beyond a sample the frames that shape it lie."""
    return 0.0 if rate == RATE_HZ else (_kernels(rate).shape[1] // 2 + 1) / rate


def first_index(time_s: float, rate: int) -> int:
    """Of the samples at or after this time. The slack covers a float's error in Unix seconds."""
    return ceil(time_s * rate - 1e-3)


def columns_of(start_s: float, end_s: float) -> slice:
    """Where the span lies among the samples of the whole seconds that cover it."""
    origin = floor(start_s) * RATE_HZ
    return slice(first_index(start_s, RATE_HZ) - origin, first_index(end_s, RATE_HZ) - origin)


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
def _kernels(rate: int) -> Floats:
    """[phase, tap]: one kernel for each place between two inputs where an output can fall."""
    slower = min(rate, RATE_HZ)
    reach = ceil(ZERO_CROSSINGS * rate / slower)
    between = np.arange(RATE_HZ // gcd(rate, RATE_HZ)) * rate % RATE_HZ / RATE_HZ
    offsets = np.arange(-reach, reach + 1) - between[:, None]
    return low_pass_taps(offsets, slower / rate / 2, ZERO_CROSSINGS * rate / slower, KAISER_BETA)


def _spoiled(missing: Flags, rate: int, reach: int, count: int) -> Flags:
    """The outputs in a gap wider than their own spacing, or within the main lobes of a long one."""
    spoiled = in_long_runs(missing, max(rate // RATE_HZ, 1))
    spoiled |= in_long_runs(missing, int(BRIDGED_S * rate) + 2, margin=reach // 2)
    places = np.arange(count) * rate
    before: Ints = places // RATE_HZ
    after = np.minimum(-(-places // RATE_HZ), missing.shape[1] - 1)
    return np.asarray(spoiled[:, before] | spoiled[:, after])

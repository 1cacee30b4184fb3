"""Brings any whole-number rate to another, with no delay and no sample from beyond the span."""

from functools import lru_cache
from math import ceil, gcd

import numpy as np

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints, low_pass_taps
from swingwatch.native.samples import mark_runs, resample_doubles, resample_singles

ZERO_CROSSINGS = 4  # of the windowed sinc, on each side
KAISER_BETA = 8.0
BRIDGED_S = 0.07  # a gap this short spoils only the samples in it


def resample(
    values: Floats, rate: int, to: int = RATE_HZ, angles: int = 0, sharpness: int = 1
) -> Floats:
    """[sensor, sample] over whole seconds. The filter is symmetric, so phases are kept.

    Past the ends of the data it sees the data's point reflection, which continues value and
    slope. That stands in for frames that have not come yet, so a window need not wait for them.
    The last so many rows are wrapped `angles`. Single precision stays single. `sharpness` makes
    the filter so many times as long.
    """
    if rate == to:
        return values
    is_single = values.dtype == np.float32
    values = np.ascontiguousarray(values, None if is_single else np.float64)
    result = np.empty((len(values), values.shape[1] // rate * to), values.dtype)
    period, has_gaps = rate // gcd(rate, to), np.empty(len(values), np.bool_)
    kernel = resample_singles if is_single else resample_doubles
    kernel(values, _taps(rate, to, sharpness), period, len(values) - angles, result, has_gaps)
    if len(rows := has_gaps.nonzero()[0]):
        spoiled = _spoiled(np.isnan(values[rows]), rate, to, result.shape[1])
        result[rows] = np.where(spoiled, np.nan, result[rows])
    return result


def reach_s(rate: int) -> float:
    """How far beyond a sample the frames that shape it lie."""
    return 0.0 if rate == RATE_HZ else (_reach(rate, RATE_HZ) + 1) / rate


def kept_share(hz: float, rate: int) -> float:
    """What is left of a swing's size once a slower source has been brought up to RATE_HZ."""
    taps = _taps(rate, RATE_HZ)
    offsets_s = np.arange(taps.shape[1]) / rate - np.arange(len(taps))[:, None] / RATE_HZ
    return float(abs((taps * np.exp(2j * np.pi * hz * offsets_s)).sum()) / taps.sum())


def in_long_runs(flags: Flags, shortest: int, margin: int = 0) -> Flags:
    """Marks each row's runs of at least `shortest` raised flags, widened by `margin`."""
    marked = np.zeros(flags.shape, np.bool_)
    mark_runs(np.ascontiguousarray(flags), shortest, margin, marked)
    return marked


def _reach(rate: int, to: int) -> int:
    return ceil(ZERO_CROSSINGS * rate / min(rate, to))


@lru_cache(maxsize=16)
def _taps(rate: int, to: int, sharpness: int = 1) -> Floats:
    """[output, input], up to the next instant that both rates have."""
    slower, reach, shared = min(rate, to), sharpness * _reach(rate, to), gcd(rate, to)
    inputs, outputs = np.arange(-reach, rate // shared + reach), np.arange(to // shared)[:, None]
    offsets = inputs - outputs * rate / to
    width = sharpness * ZERO_CROSSINGS * rate / slower
    taps = low_pass_taps(offsets, slower / rate / 2, width, KAISER_BETA)
    return np.where(abs(taps) < 1e-15, 0, taps)  # the sinc's zeros, which the kernel skips


def _spoiled(missing: Flags, rate: int, to: int, count: int) -> Flags:
    """The outputs in a gap wider than their own spacing, or within the main lobes of a long one."""
    spoiled = in_long_runs(missing, max(rate // to, 1))
    spoiled |= in_long_runs(missing, int(BRIDGED_S * rate) + 2, margin=_reach(rate, to) // 2)
    places = np.arange(count) * rate
    before: Ints = places // to
    after = np.minimum(-(-places // to), missing.shape[1] - 1)
    return np.asarray(spoiled.take(before, axis=1) | spoiled.take(after, axis=1))

"""A bank of filters: the amplitude of the last three cycles, at five frequencies an octave."""

from bisect import bisect
from functools import lru_cache

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Flags, Floats, Ints, Singles, hann
from swingwatch.estimator.area.detection import sums
from swingwatch.estimator.tuning.detection import FLOOR_BINS, FLOOR_QUANTILE
from swingwatch.native import swings

CYCLES = 3
REACH = WINDOW_S * RATE_HZ
SHORTEST = 8  # fewer samples give a spectrum with no bins
TURNS = np.geomspace(CYCLES / REACH, 5 / RATE_HZ, 26)  # cycles a sample
_TURNS: list[float] = TURNS.tolist()
_BORDERS: list[float] = ((TURNS[1:] + TURNS[:-1]) / 2).tolist()
LENGTHS = np.rint(CYCLES / TURNS).astype(np.int64)
NOISE_FILTER = -4  # 3.3 Hz: above the modes, and below half of any stream's rate
MEAN_OVER_QUANTILE = -1 / np.log(1 - FLOOR_QUANTILE)  # of the power of noise


def gain(turns: Floats | float) -> Floats:
    """A swing's size in the changes from sample to sample, over its own size."""
    return np.asarray(2 * np.sin(np.pi * turns))


def between(turns: float, levels: Floats) -> float:
    """What each filter has, at a frequency among them. Beyond them, it is the nearest one's."""
    above = min(max(bisect(_TURNS, turns), 1), len(_TURNS) - 1)
    low, high = _TURNS[above - 1 : above + 1]
    first, second = levels.item(above - 1), levels.item(above)
    return float(first + (second - first) * min(max((turns - low) / (high - low), 0), 1))


def nearest(turns: float) -> int:
    """The filter."""
    return bisect(_BORDERS, turns)


def _filters() -> Floats:
    """[sample, cosine or sine, filter]: least squares beside a parabola, as weights on changes."""
    filters = np.zeros((REACH, 2, len(TURNS)))
    for place, (turns, length) in enumerate(zip(TURNS, LENGTHS, strict=True)):
        time, phase = np.linspace(-1, 1, length), 2 * np.pi * turns * np.arange(length)
        taper = np.sqrt(1.01 - time**2) ** 0.5
        terms = np.array([np.cos(phase), np.sin(phase), time**0, time, time**2]) * taper
        on_samples = np.linalg.pinv(terms)[:, :2] * taper[:, None]
        filters[-length:, :, place] = on_samples[::-1].cumsum(0)[::-1]
    return filters


FILTERS = _filters().astype(np.float32)
# The power that each filter reads from white noise of unit variance.
WHITE_POWERS = (np.diff(FILTERS, axis=0, append=0) ** 2).sum((0, 1))
_FLOOR_GAINS: Floats = WHITE_POWERS / TURNS * MEAN_OVER_QUANTILE
_TAPS = [FILTERS[-length:, :, at].T.copy() for at, length in enumerate(LENGTHS)]
_PADDED_LENGTHS = -(-LENGTHS // 8) * 8  # whole vectors
_ALL_TAPS = np.concatenate([FILTERS[-n:, :, at].T for at, n in enumerate(_PADDED_LENGTHS)], None)


def powers(changes: Singles) -> Singles:
    """[..., filter]: the square of the amplitude."""
    found = np.empty((*changes.shape[:-1], len(TURNS)), np.float32)
    swings.bank_powers(changes, _ALL_TAPS, _PADDED_LENGTHS, found)
    return found


def shares_left(changes: Singles, rows: Ints, at: int, turns: Floats) -> Floats:
    """[row]: the share of that filter's power which steady swings at these frequencies leave."""
    swings.shares_left(changes, rows, _TAPS[at], turns, shares := np.empty(len(rows)))
    return shares


def coverage(known: Flags, lengths: Ints) -> Singles:
    """[..., length]: the share of the last so many samples that are known."""
    shares = np.empty((*known.shape[:-1], len(lengths)), np.float32)
    swings.coverage(known, lengths, shares)
    return shares


def spectra(changes: Singles, rows: Ints) -> Singles:
    """[row, bin]: the square of the amplitude in the window, at (bin + 1) cycles in it."""
    taper, scales, *_ = _spectrum_plan(REACH)
    return sums.spectra(changes, rows, taper, REACH, 1, scales)


def floor_powers(changes: Singles, known: Flags, rows: Ints, sensors: int, first: int) -> Floats:
    """[channel, filter]: what each from the `first` would read if the spectrum had no peaks.

    `known` is for the last samples, which alone are read. Frequency goes by the mean of the rows
    of its `sensors`, which come first.
    """
    is_whole = np.count_nonzero(known := known[rows]) == known.size
    length = known.shape[1] - (0 if is_whole else int(known.any(0).argmax()))
    length = max(length, SHORTEST)
    taper, _, scales, spans = _spectrum_plan(length)
    density = sums.spectra(changes, rows, taper, length, 1, scales)
    if not is_whole:
        density /= (known[:, -length:] @ taper**2 / (taper @ taper) + 1e-10)[:, None]
    if sensors > 1:
        density[sensors - 1] = density[:sensors].sum(0) / sensors
    return sums.ranked(density[max(sensors - 1, 0) :], spans[first:]) * _FLOOR_GAINS[first:]


@lru_cache(maxsize=4)
def _spectrum_plan(length: int) -> tuple[Singles, Singles, Singles, Ints]:
    """The taper, each bin's scale for a power and for a density, and each filter's span of bins.

    Each octave of a grid's ambient holds about the same power, so densities are on that basis.
    """
    taper, turns = hann(length) * (2 / (length + 1)), np.arange(1, length // 4) / length
    scales, at = (2 / gain(turns)) ** 2, TURNS * length
    densities = scales * turns / (4 * taper @ taper)
    low = np.minimum(at / 2, at - FLOOR_BINS).clip(0) // 1
    high = np.maximum(1.5 * at, at + FLOOR_BINS).clip(max=len(turns)) // 1
    spans = np.column_stack([low, high, FLOOR_QUANTILE * (high - low)]).astype(np.int64)
    return taper.astype("f"), scales.astype("f"), densities.astype("f"), spans


def noise_powers(changes: Singles) -> Floats:
    """[filter]: what each would read from these sensors' noise alone, even in a disturbance.

    It is measured by a short filter, in the calmer of the stretches that it fits into the window.
    """
    length = LENGTHS[NOISE_FILTER]
    count = REACH // length
    stretches = changes[:, -count * length :].reshape(len(changes), count, length)
    readings = ((stretches @ FILTERS[-length:, :, NOISE_FILTER]) ** 2).sum(2).mean(0)
    readings = np.sort(readings[readings > 0])  # nothing changes before a recording begins
    usual = readings[int(FLOOR_QUANTILE * len(readings))] if len(readings) else 0.0
    return np.asarray(usual * MEAN_OVER_QUANTILE * WHITE_POWERS / WHITE_POWERS[NOISE_FILTER])

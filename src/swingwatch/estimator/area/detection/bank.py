"""A bank of filters: the amplitude of the last three cycles, at five frequencies an octave."""

from functools import lru_cache

import numpy as np
from scipy import fft

from swingwatch.arrays import RATE_HZ, WINDOW_S, Flags, Floats, Ints, hann
from swingwatch.estimator.area.detection.signals import Singles
from swingwatch.estimator.tuning.detection import FLOOR_BINS, FLOOR_QUANTILE

CYCLES = 3
REACH = WINDOW_S * RATE_HZ
TURNS = np.geomspace(CYCLES / REACH, 5 / RATE_HZ, 26)  # cycles a sample
LENGTHS = np.rint(CYCLES / TURNS).astype(np.int64)
NOISE_FILTER = -4  # 3.3 Hz: above the modes, and below half of any stream's rate
MEAN_OVER_QUANTILE = -1 / np.log(1 - FLOOR_QUANTILE)  # of the power of noise


def gain(turns: Floats | float) -> Floats:
    """A swing's size in the changes from sample to sample, over its own size."""
    return np.asarray(2 * np.sin(np.pi * turns))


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
_SHARES = ((np.arange(REACH, 0, -1)[:, None] <= LENGTHS) / LENGTHS).astype(np.float32)


def powers(changes: Singles) -> Singles:
    """[..., filter]: the square of the amplitude."""
    parts = (changes[..., -REACH:] @ FILTERS.reshape(REACH, -1)) ** 2
    return parts[..., : len(TURNS)] + parts[..., len(TURNS) :]


def shares_left(changes: Singles, at: int, turns: Floats) -> Floats:
    """[row]: the share of that filter's power which steady swings at these frequencies leave."""
    length = LENGTHS[at]
    recent, weights = changes[:, -length:], FILTERS[-length:, :, at]
    phases = 2 * np.pi * np.outer(np.arange(length), turns)
    waves = np.linalg.qr(np.c_[np.cos(phases), np.sin(phases)])[0]
    left = recent @ (weights - waves @ (waves.T @ weights))
    return np.asarray((left**2).sum(1) / ((recent @ weights) ** 2).sum(1))


def coverage(known: Flags) -> Singles:
    """[..., filter]: the share of its samples that are known."""
    if known.all():
        return np.ones((*known.shape[:-1], len(TURNS)), np.float32)
    return known[..., -REACH:].astype(np.float32) @ _SHARES


def spectra(changes: Singles, length: int) -> Singles:
    """[row, bin]: the square of the amplitude over the last `length` samples.

    Bin b is at (b + 1) / length cycles a sample.
    """
    taper, scale = _spectrum_weights(length)
    recent = changes[:, -length:]
    bins = fft.rfft((recent - (recent @ taper)[:, None]) * taper)[:, 1 : length // 4]
    return np.asarray((bins.real**2 + bins.imag**2) * scale)


@lru_cache(maxsize=4)
def _spectrum_weights(length: int) -> tuple[Singles, Singles]:
    taper, turns = hann(length), np.arange(1, length // 4) / length
    return (taper / taper.sum()).astype(np.float32), ((2 / gain(turns)) ** 2).astype(np.float32)


def floor_powers(changes: Singles, known: Flags, sensors: Ints, first_terminal: int) -> Floats:
    """[channel, filter]: what each would read if the spectrum had no peaks.

    Each octave of a grid's ambient holds about the same power, so bins are compared on that basis.
    Frequency goes by the mean of these `sensors`.
    """
    rows = np.r_[sensors, first_terminal : len(changes)]
    known = known[rows, -REACH:]
    length = REACH - int(known.any(0).argmax())
    squares = _spectrum_weights(length)[0] ** 2
    density = spectra(changes[rows], length) / (4 * known[:, -length:] @ squares + 1e-12)[:, None]
    density = np.vstack([density[: len(sensors)].mean(0), density[len(sensors) :]])
    density *= np.arange(1, length // 4) / length
    near, ranks = _neighbourhoods(length)
    ordered = np.sort(np.c_[density, np.full(len(density), np.inf, np.float32)][:, near])
    floors = ordered[:, np.arange(len(TURNS)), ranks] * (WHITE_POWERS / TURNS * MEAN_OVER_QUANTILE)
    return np.asarray(floors)


@lru_cache(maxsize=4)
def _neighbourhoods(length: int) -> tuple[Ints, Ints]:
    """The bins around each filter, padded with -1, and the floor's rank among them."""
    at, count = TURNS * length, length // 4 - 1
    low = np.minimum(at / 2, at - FLOOR_BINS).clip(0).astype(np.int64)
    high = np.maximum(1.5 * at, at + FLOOR_BINS).clip(max=count).astype(np.int64)
    near = low[:, None] + np.arange((high - low).max())
    return np.where(near < high[:, None], near, -1), (FLOOR_QUANTILE * (high - low)).astype(int)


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

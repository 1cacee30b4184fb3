"""A bank of filters: the amplitude of the last three cycles, at five frequencies an octave."""

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats, hann
from swingwatch.estimator.area.detection.signals import View
from swingwatch.estimator.tuning.detection import FLOOR_BINS, FLOOR_QUANTILE

CYCLES = 3
REACH = WINDOW_S * RATE_HZ
TURNS = np.geomspace(CYCLES / REACH, 5 / RATE_HZ, 26)  # cycles a sample
LENGTHS = np.rint(CYCLES / TURNS).astype(np.int64)
NOISE_FILTER = -4  # 3.3 Hz: above the modes, and below half of any stream's rate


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


FILTERS = _filters()
_TAPER = hann(REACH)
# The power that each filter would read from sensor noise, for each unit of it in one bin.
_ON_SAMPLES = np.diff(FILTERS, axis=0, append=0)
WHITE_POWERS = (_ON_SAMPLES**2).sum((0, 1))


def powers(view: View) -> Floats:
    """[row, filter]: the square of the amplitude."""
    parts = (view.changes[:, -REACH:] @ FILTERS.reshape(REACH, -1)) ** 2
    return np.asarray(parts[:, : len(TURNS)] + parts[:, len(TURNS) :])


def coverage(view: View) -> Floats:
    """[channel, filter]: the share of its samples that are known."""
    if view.known[:, -REACH:].all():
        return np.ones((len(view.known), len(TURNS)))
    return np.asarray(view.known[:, : -REACH - 1 : -1].cumsum(1)[:, LENGTHS - 1] / LENGTHS)


def floor_powers(view: View) -> Floats:
    """[channel, filter]: what each would read if the spectrum had no peaks.

    Each octave of a grid's ambient holds about the same power, so bins are compared on that basis.
    """
    known = view.known[:, -REACH:]
    length = REACH - int(known.any(0).argmax())
    taper = _TAPER if length == REACH else hann(length)
    changes = view.changes[:, -length:]
    changes = (changes - (changes @ taper / taper.sum())[:, None]) * taper
    turns = np.arange(1, length // 4) / length
    density = abs(np.fft.rfft(changes)[:, 1 : length // 4] / gain(turns)) ** 2 * turns
    density = np.concatenate([density[: view.sensors].mean(0)[None], density[view.sensors :]])
    density /= (known[:, -length:] @ taper**2 + 1e-9)[:, None]
    floors = np.empty((len(density), len(TURNS)))
    for place, at in enumerate(TURNS * length):
        low, high = max(int(min(at / 2, at - FLOOR_BINS)), 0), int(max(1.5 * at, at + FLOOR_BINS))
        near = density[:, low:high]
        rank = int(FLOOR_QUANTILE * near.shape[1])
        floors[:, place] = np.partition(near, rank)[:, rank]
    return np.asarray(floors * WHITE_POWERS / TURNS / -np.log(1 - FLOOR_QUANTILE))


def noise_powers(view: View) -> Floats:
    """[filter]: what each would read from the sensors' noise alone, even in a disturbance.

    It is measured by a short filter, in the calmer of the stretches that it fits into the window.
    """
    length = LENGTHS[NOISE_FILTER]
    count = REACH // length
    changes = view.changes[: view.sensors, -count * length :].reshape(view.sensors, count, length)
    whole = view.known[0, -count * length :].reshape(count, length).all(1)
    readings = ((changes @ FILTERS[-length:, :, NOISE_FILTER]) ** 2).sum(2).mean(0)[whole]
    usual = np.sort(readings)[int(FLOOR_QUANTILE * len(readings))] if len(readings) else 0.0
    return np.asarray(
        usual / -np.log(1 - FLOOR_QUANTILE) * WHITE_POWERS / WHITE_POWERS[NOISE_FILTER]
    )

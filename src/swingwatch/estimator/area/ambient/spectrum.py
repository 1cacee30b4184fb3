"""A pair's cross-spectrum, in bins.

A 2 x 2 Hermitian matrix is kept as four real rows: the area's power, its partner's, and the real
and imaginary parts of the partner's transform times the conjugate of the area's.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain
from swingwatch.estimator.tuning.ambient import BINS, HIGHEST_HZ, LOWEST_HZ

EDGES_HZ = np.linspace(LOWEST_HZ**0.5, HIGHEST_HZ**0.5, BINS + 1) ** 2  # finer for narrower peaks
BINS_HZ = (EDGES_HZ[1:] + EDGES_HZ[:-1]) / 2
WIDTHS_HZ = np.diff(EDGES_HZ)
OWN_NOISE = 1e-4  # added to each power, so that a copy of the area's own trace is no singularity


@dataclass(frozen=True)
class Spectrum:
    density: Floats  # [4, bin], in mHz²/Hz
    counts: Floats  # [bin]: the independent periodogram values that it averages
    areas: int  # 1 if there is no partner, whose rows are then zero


def transform(signals: Floats) -> Complexes:
    """Padded to a power of two, which leaves room for a filter's ringing."""
    return np.fft.rfft(signals, 1 << (signals.shape[-1] * 9 // 8).bit_length())


def frequencies_hz(transforms: np.ndarray) -> Floats:
    return np.linspace(0, TICK_HZ / 2, transforms.shape[-1])


def binned(transforms: Complexes, known_s: float, heeded: Flags) -> Spectrum:
    """`transforms` is [area, frequency]. Bins that are not `heeded` count for nothing."""
    hz, areas = frequencies_hz(transforms), len(transforms)
    rows = np.zeros((4, len(hz)))
    rows[:areas] = (transforms.real**2 + transforms.imag**2) * (1 + OWN_NOISE)
    if areas == 2:
        cross = transforms[1] * transforms[0].conj()
        rows[2], rows[3] = cross.real, cross.imag
    below = [np.interp(EDGES_HZ, hz + hz[1] / 2, row) for row in rows.cumsum(1)]
    scale = 2 * hz[1] / (known_s * TICK_HZ**2) / (WIDTHS_HZ * gain(BINS_HZ) ** 2)
    return Spectrum(np.diff(below) * scale, WIDTHS_HZ * known_s * heeded, areas)

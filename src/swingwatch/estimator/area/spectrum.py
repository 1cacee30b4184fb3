"""A span's Fourier bins, and the terms that a ringdown is made of there.

The transform of a free ringdown is exactly a sum of terms r / (s - pole), whatever the span, and
modes outside the band add only a smooth curve. So choosing bins is a perfect filter, which costs
no samples at the edges and lets nothing alias. Load noise is independent from bin to bin.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Flags
from swingwatch.estimator.area.channels import STEP_HZ

HOLE_RANK = 1e-3
SIDE_BINS = 6
SIDE_WEIGHTS = np.array([1, 1, 1, 1, 0, 0, 0, 0, 0, 1, 1, 1, 1]) / 8
TOWERING = 8.0


@dataclass(frozen=True)
class Spectrum:
    values: Complexes  # [bin, channel]
    s: Complexes  # [bin]: j times the angular frequency
    background: Complexes  # [term, bin]: the fixed terms, then whatever the holes might hold
    span_s: float


def spectrum_of(transform: Complexes, holes: Flags, low_hz: float, top_hz: float) -> Spectrum:
    """`transform` is the real FFT of [channel, step]. Time 0 is where the first step begins."""
    span_s = len(holes) / STEP_HZ
    bins = np.arange(int(low_hz * span_s) + 1, int(top_hz * span_s) + 1)
    s = np.asarray(2j * np.pi / span_s * bins, np.complex128)
    scaled = s / abs(s[-1])
    # A polynomial for the modes outside the band, and a ramp for a frequency that drifts.
    background = np.array([scaled**0, scaled, scaled * scaled, 1 / s])
    if holes.any():
        background = np.concatenate([background, _hole_terms(s, holes)])
    values = transform[:, bins] * (np.exp(-s / (2 * STEP_HZ)) / STEP_HZ)
    return Spectrum(values.T, s, background, span_s)


def sharpest_peak_hz(
    transform: Complexes, steps: int, low_hz: float, top_hz: float
) -> float | None:
    """Where one bin of a tapered transform towers over those a few bins to each side, if any."""
    span_s = steps / STEP_HZ
    first, last = int(low_hz * span_s), int(top_hz * span_s) + 1
    bins = transform[first - SIDE_BINS - 1 : last + SIDE_BINS + 2]
    sizes = np.abs(2 * bins[1:-1] - bins[:-2] - bins[2:])
    sides = np.convolve(sizes, SIDE_WEIGHTS, "valid")
    centres = sizes[SIDE_BINS:-SIDE_BINS]
    best = int(np.argmax(centres / (sides + 1e-30)))
    if centres[best] <= TOWERING * sides[best]:
        return None
    below, at, above = sizes[best + SIDE_BINS - 1 : best + SIDE_BINS + 2]
    return float((first + best + 2 * (above - below) / (below + 2 * at + above)) / span_s)


def _hole_terms(s: Complexes, holes: Flags) -> Complexes:
    """A basis for what unknown samples would add to these bins, which the fit then ignores."""
    impulses = np.exp(-(np.flatnonzero(holes)[:, None] + 0.5) / STEP_HZ * s)
    _, sizes, basis = np.linalg.svd(impulses.view(np.float64), full_matrices=False)
    return np.ascontiguousarray(basis[sizes > HOLE_RANK * sizes[0]]).view(np.complex128)

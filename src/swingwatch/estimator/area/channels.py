"""Reduces an area's samples to steps of a tenth of a second, and its sensors to a few channels."""

import numpy as np

from swingwatch.arrays import RATE_HZ, Flags, Floats, low_pass_taps
from swingwatch.estimator.area.algebra import lower_median, middle, principal_axes
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import steps as native

BLOCK = 3  # samples in a step
STEP_HZ = RATE_HZ // BLOCK
EMPTY = 1e-5  # a channel this much weaker than the first holds only rounding

# Nulls at the Chebyshev nodes of what would fold to under 2 Hz take 58 dB or more off all of it.
_NULLS_HZ = STEP_HZ + 2 * np.cos(np.pi * (np.arange(4) + 0.5) / 4)
_TAPS = np.poly(np.exp(2j * np.pi / RATE_HZ * np.r_[_NULLS_HZ, -_NULLS_HZ])).real
ANTI_ALIAS = _TAPS / np.sum(_TAPS)
BACKWARD = np.array([[3.0, 2], [-2, -1]])  # the first two steps are in line with the next two


def low_pass(length: int, cutoff_hz: float, beta: float) -> Floats:
    """Kaiser-windowed taps, for signals in steps."""
    reach = (length - 1) / 2
    return low_pass_taps(np.linspace(-reach, reach, length), cutoff_hz / STEP_HZ, reach, beta)


def frames(signals: Floats, length: int, stride: int = 1) -> Floats:
    """A view [row, frame, place in the frame] of every `stride`th stretch."""
    signals = np.ascontiguousarray(signals)
    row, item = signals.strides
    shape = (len(signals), (signals.shape[1] - length) // stride + 1, length)
    return np.ndarray(shape, signals.dtype, signals, 0, (row, stride * item, item))


def clear_of(holes: Flags, length: int) -> Flags:
    """For each stretch of that length."""
    if not np.count_nonzero(holes):
        return ~holes[length - 1 :]
    return np.asarray(np.convolve(holes, np.ones(length), "valid") == 0)


def filtered(signals: Floats, taps: Floats, stride: int = 1) -> Floats:
    """The product of the taps with every `stride`th stretch of the signals [..., sample]."""
    out = np.empty((*signals.shape[:-1], (signals.shape[-1] - len(taps)) // stride + 1))
    native.filtered(np.ascontiguousarray(signals, float), taps, stride, out)
    return out


def to_steps(signals: Floats) -> Floats:
    """A step is a weighted mean of its own samples and the two steps' before, so it lags by one."""
    steps = filtered(signals, ANTI_ALIAS, BLOCK)
    return np.concatenate([steps[:, :2].dot(BACKWARD), steps], 1)


SWING_TAPS = np.convolve(low_pass(15, 0.75, 3), [-1, 0, 0, 1])
SWING_STRIDE = 4


def blends_of(steps: Floats, weights: Floats, most: int) -> tuple[Floats, Floats]:
    """The blends [channel, sensor] of steps [sensor, step] that hold the most inter-area swing,
    and the blend of those channels that is most like a typical sensor."""
    swings = filtered(steps, SWING_TAPS, SWING_STRIDE)
    typical = middle(swings)
    apart = np.vecdot(off := swings - typical, off)
    stray = apart > max(tuning.STRAY_SENSOR**2 * lower_median(apart), typical @ typical)
    weights = weights * ~stray
    blends = principal_axes(swings * weights[:, None], most) * weights
    blended = blends @ swings
    energies = np.vecdot(blended, blended) + 1e-300
    real = energies >= EMPTY**2 * energies[0]
    return blends[real], (blended @ typical / energies)[real]

"""Reduces an area's samples to steps of a tenth of a second, and its sensors to a few channels."""

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, low_pass_taps
from swingwatch.estimator.area.algebra import lower_median, middle, principal_axes
from swingwatch.estimator.tuning import fit as tuning

BLOCK = 3  # samples in a step
STEP_HZ = RATE_HZ // BLOCK
EMPTY = 1e-5  # a channel this much weaker than the first holds only rounding

# Nulls at the Chebyshev nodes of what would fold to under 2 Hz take 58 dB or more off all of it.
_NULLS_HZ = STEP_HZ + 2 * np.cos(np.pi * (np.arange(4) + 0.5) / 4)
_TAPS = np.poly(np.exp(2j * np.pi / RATE_HZ * np.r_[_NULLS_HZ, -_NULLS_HZ])).real
ANTI_ALIAS = np.reshape(_TAPS, (-1, BLOCK)) / np.sum(_TAPS)  # [block, sample in it]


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


def to_steps(signals: Floats) -> Floats:
    """A step is a weighted mean of its own samples and the two steps' before, so it lags by one."""
    oldest, older, steps = (ANTI_ALIAS @ signals.reshape(-1, BLOCK).T).reshape(3, len(signals), -1)
    steps[:, 2:] += older[:, 1:-1] + oldest[:, :-2]
    steps[:, 1] = 2 * steps[:, 2] - steps[:, 3]
    steps[:, 0] = 2 * steps[:, 1] - steps[:, 2]
    return np.asarray(steps)


SWING_TAPS = np.convolve(low_pass(15, 0.75, 3), [-1, 0, 0, 1])
SWING_STRIDE = 4


def blends_of(steps: Floats, weights: Floats, most: int) -> tuple[Floats, Floats]:
    """The blends [channel, sensor] of steps [sensor, step] that hold the most inter-area swing,
    and the blend of those channels that is most like a typical sensor."""
    swings = frames(steps, len(SWING_TAPS), SWING_STRIDE) @ SWING_TAPS
    typical = middle(swings)
    apart = np.vecdot(swings - typical, swings - typical)
    stray = apart > max(tuning.STRAY_SENSOR**2 * lower_median(apart), typical @ typical)
    weights = weights * ~stray
    blends = principal_axes(swings * weights[:, None], most) * weights
    blended = blends @ swings
    energies = np.vecdot(blended, blended) + 1e-300
    real = energies >= EMPTY**2 * energies[0]
    return blends[real], (blended @ typical / energies)[real]

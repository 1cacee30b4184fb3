"""Reduces an area's sensors to three channels, at a rate that suits the fit."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.estimator.area.algebra import lower_median, middle, principal_axes

BLOCK = 3  # samples averaged into one step; a mean of exponentials keeps their poles
STEP_HZ = RATE_HZ // BLOCK
CHANNELS = 3
STRAY = 6.0  # times the usual sensor's distance from the others
EMPTY = 1e-5  # a channel this much weaker than the first holds only rounding


def low_pass(length: int, cutoff_hz: float, beta: float) -> Floats:
    """Kaiser-windowed taps, for signals in steps."""
    taps = np.sinc(2 * cutoff_hz / STEP_HZ * (np.arange(length) - (length - 1) / 2))
    taps *= np.kaiser(length, beta)
    return np.asarray(taps / taps.sum())


def frames(signals: Floats, length: int, stride: int = 1) -> Floats:
    """A view [row, frame, place in the frame] of every `stride`th stretch."""
    signals = np.ascontiguousarray(signals)
    row, item = signals.strides
    shape = (len(signals), (signals.shape[1] - length) // stride + 1, length)
    return np.ndarray(shape, signals.dtype, signals, 0, (row, stride * item, item))


def to_steps(signals: Floats) -> Floats:
    steps = signals[:, ::BLOCK] + signals[:, 1::BLOCK]
    steps += signals[:, 2::BLOCK]
    steps *= 1 / BLOCK
    return steps


def step_gain(hz: Floats) -> Floats:
    """What averaging into steps leaves of an oscillation's amplitude."""
    return np.asarray((1 + 2 * np.cos(2 * np.pi * hz / RATE_HZ)) / BLOCK)


SWING_TAPS = np.convolve(low_pass(15, 0.75, 3), [-1, 0, 0, 1])
SWING_STRIDE = 4


@dataclass(frozen=True)
class Channels:
    signals: Floats  # [channel, step]
    typical: Floats  # [channel]: the blend of them that is most like a typical sensor


def reduce_to_channels(steps: Floats, weights: Floats) -> Channels:
    """The blends of the sensors [sensor, step] that hold the most inter-area swing."""
    swings = frames(steps, len(SWING_TAPS), SWING_STRIDE) @ SWING_TAPS
    typical = middle(swings)
    apart = ((swings - typical) ** 2).sum(1)
    stray = apart > max(STRAY**2 * lower_median(apart), typical @ typical)
    weights = weights * ~stray
    blends = principal_axes(swings * weights[:, None], CHANNELS) * weights
    blended = blends @ swings
    energies = (blended * blended).sum(1) + 1e-300
    real = energies >= EMPTY**2 * energies[0]
    return Channels(blends[real] @ steps, (blended @ typical / energies)[real])

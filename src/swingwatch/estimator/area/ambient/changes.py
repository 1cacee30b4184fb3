"""Finds swings that have been louder or quieter since some moment than chance allows."""

from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.readings import frequencies_hz
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import TICK_HZ, ticks
from swingwatch.estimator.area.ambient.whittle import LOG_RATIO, Model
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT

HOP_S = 18
FRAME = np.sin(np.pi * (np.arange(ticks(3 * HOP_S)) + 0.5) / ticks(3 * HOP_S))
LOOK_S = 32.0  # a frame of white noise is worth a new one after so long
_HZ = np.fft.rfftfreq(256, 1 / TICK_HZ)
BAND = (tuning.BAND_HZ[0] < _HZ) & (tuning.BAND_HZ[1] > _HZ)
HZ = _HZ[BAND]
SHORTEST_FRAMES, MAX_CHANGES = 4, 3


@dataclass(frozen=True)
class Change:
    hz: float
    since_s: float  # before the end


def find_changes(stretch: Stretch, model: Model) -> list[Change]:
    """The clearest first, by a likelihood ratio of the powers before and after."""
    powers, shares = _spectrogram(stretch)
    after, after_s = powers.cumsum(0), HOP_S * shares.cumsum()
    before, before_s = after[-1] - after, after_s[-1] - after_s
    splits = np.flatnonzero(
        (after_s > (SHORTEST_FRAMES - 1) * HOP_S) & (before_s > tuning.LEAST_CALM_S)
    )
    if not len(splits):
        return []
    after_s, before_s = after_s[splits, None, None], before_s[splits, None, None]
    ratios = (after[splits] * before_s + 1e-300) / (before[splits] * after_s + 1e-300)
    # Loads that all grow alike change no mode.
    ratios /= np.partition(ratios, len(HZ) // 2)[..., len(HZ) // 2, None]
    whole_s = after_s + before_s
    gains = whole_s * np.log((after_s * ratios + before_s) / whole_s) - after_s * np.log(ratios)
    half_widths_hz = _half_widths_hz(model)
    gains /= LOOK_S + 1 / (2 * np.pi * half_widths_hz)  # a sharp mode swings alike for longer
    # Where a mode is poorly damped even on average, less evidence will do that it has got worse.
    is_poor = 100 * half_widths_hz < WELL_DAMPED_PCT * HZ
    gains[is_poor & (ratios > 1) & (after_s > tuning.LEAST_SPAN_S)] *= 2
    gains += np.log(after_s / tuning.LEAST_CALM_S)  # a long span has fewer chances to stray
    gains = gains.max(1)
    changes: list[Change] = []
    while gains.max() > tuning.CHANGE_GAIN and len(changes) < MAX_CHANGES:
        split, column = np.unravel_index(gains.argmax(), gains.shape)
        changes.append(Change(float(HZ[column]), HOP_S * float(splits[split] + 1)))
        gains[:, abs(HZ - HZ[column]) < tuning.DRIFT_REACH_HZ] = 0
    return changes


def _spectrogram(stretch: Stretch) -> tuple[Floats, Floats]:
    """Power as [frame, blend of the areas, frequency], newest first; and the frames' shares."""
    hop = ticks(HOP_S)
    padded = np.zeros((len(stretch.signals) + 1, hop + len(stretch.weights)))
    padded[0, hop:], padded[1:, hop:] = (
        stretch.weights[::-1],
        (stretch.signals * stretch.weights)[:, ::-1],
    )
    frames = sliding_window_view(padded, len(FRAME), 1)[:, ::hop] * FRAME
    swings = np.fft.rfft(frames[1:], 2 * (len(_HZ) - 1))[..., BAND]
    swings /= np.sqrt((swings.real**2 + swings.imag**2).sum(1, keepdims=True)) + 1e-300
    if len(swings) == 2:
        swings = np.array([*swings, swings[0] + swings[1], swings[0] - swings[1]])
    return (swings.real**2 + swings.imag**2).swapaxes(0, 1), (frames[0] ** 2).sum(1) / (
        FRAME @ FRAME
    )


def _half_widths_hz(model: Model) -> Floats:
    """[frequency]: of the sharpest resonance there, if any."""
    hz = frequencies_hz(model)[:, None]
    half_widths_hz = hz * np.exp(model.rows[:, LOG_RATIO, None])
    near = abs(hz - HZ) < half_widths_hz + tuning.TONE_REACH_HZ
    return np.asarray(np.where(near, half_widths_hz, np.inf).min(0))

"""Power has come at a mode: has the mode fallen, or is there a rival explanation?

Once the traces are whitened by their own past, each explanation adds a peak of its own kind. A
fall's is narrow, has the mode's frequency and shape, and is as large as the mode's drive allows.
A tone's is a line or nearly one, of any frequency, shape and size. A harder drive's is as wide
as a healthy mode, and so is that of a frequency that has moved.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import expit

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.readings import Reading
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain, ticks
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT

STEP_TICKS = 5
STEP_S = STEP_TICKS / TICK_HZ
STEPS = 320  # the most that are weighed at once
RECENT_TICKS = STEPS * STEP_TICKS
OFFSETS_HZ = np.linspace(-0.05, 0.05, 101)
WAVES = np.exp(-2j * np.pi * STEP_S * np.outer(OFFSETS_HZ, np.arange(STEPS)))
_DELAYS = np.exp(-2j * np.pi * np.fft.fftfreq(STEPS + 64))
_UNREST_TICKS, _BANDS = 320, np.arange(10, 130).reshape(6, -1)  # and its bins, by band
_BLOCK_STEPS = 4  # a tone's start is tried at each of these
_STOPS = (-16, -36, -60)  # and its end at so many steps ago
_WANDERING = np.array([(*peak, hz) for peak in tuning.WANDERING_PEAKS for hz in OFFSETS_HZ[2::6]])
_MOVES = (0, -2, 2)  # of a frequency whose damping has dropped, in percent


class Gains(NamedTuple):
    """Log likelihoods over that of no change, each summed over the moments at which it began."""

    fall: float
    tone: float
    wandering: float  # a tone whose frequency strays
    drive: float  # a harder one, or a moved frequency
    less: float  # less damping, that is still enough
    fallen_s: float  # since the fall's likeliest start
    tone_hz: float
    tone_mhz: float  # in the area itself, over the last minute

    @property
    def healthy(self) -> float:
        return max(self.drive, self.less - tuning.LESS_ODDS)

    @property
    def is_tone(self) -> bool:
        return self.tone > max(self.fall, self.healthy, tuning.CHANGE_GAIN) + tuning.SURE_TONE_ODDS

    @property
    def doubt(self) -> float:
        """The chance that the tracker has been misled."""
        others = np.logaddexp(self.fall, tuning.CHANGE_GAIN)
        return float(expit(max(self.tone, self.healthy - tuning.DRIVE_ODDS) - others))

    def fall_margin(self, tracked: float) -> float:
        """Over 0 if a warning is called for. `tracked` is the same, by the tracker alone.

        A sudden fall's own likelihood tells sooner, but only until the model has bent to it.
        """
        healthy = max(tuning.FALL_GAIN, self.less + tuning.FALL_OVER_LESS)
        sudden = self.fall - healthy if self.fallen_s < tuning.SUDDEN_FOR_S else -np.inf
        rival = max(self.tone + tuning.FALL_OVER_TONE, self.drive + tuning.FALL_OVER_DRIVE)
        rival = max(rival, self.wandering)
        surest = min(tracked + tuning.SUDDEN_ODDS, max(self.fall, tuning.FALL_GAIN) - rival)
        return min(max(tracked, sudden), surest)


def weigh(trace: Floats, errors: Floats, weights: Floats, mode: Reading, shape: Complexes) -> Gains:
    """`errors` are a predictor's, [area, tick], in which the mode has that shape, of unit size."""
    swings, known = baseband(errors[:, -RECENT_TICKS:], weights[-RECENT_TICKS:], mode.hz)
    swings = np.array([shape.conj() @ swings, shape[0] * swings[-1] - shape[-1] * swings[0]])
    pcts = [*np.array(tuning.FALLS_PCT) * min(mode.pct / WELL_DAMPED_PCT, 1), tuning.HEALTHY_PCT]
    drops = [(pct, max(mode.pct / pct, 1) ** 2 - 1, moved) for pct in pcts for moved in _MOVES]
    drives = [(width * mode.pct, *rest) for width, *rest in tuning.WIDE_PEAKS]
    peaks, swing = np.array(drives + drops) * (1, mode.share, 1), swings[0] / np.sqrt(known + 1e-9)
    sums = peak_gains(swing, mode.hz, peaks)
    by_start = np.split(sums[:, -1:] - sums, [len(drives), -len(_MOVES)])
    wide, fall, less = map(_mean_gain, by_start)
    fallen_s = STEP_S * (len(swing) - int(by_start[1].max(0).argmax()))
    wide += np.interp(_misfit_elsewhere(errors, weights, mode), *tuning.UNREST_ODDS)
    lines = _line_gains(swings, known)
    tone_hz = mode.hz + OFFSETS_HZ[lines.max(1).argmax() % len(OFFSETS_HZ)]
    latest = slice(-ticks(tuning.CURRENT_S), None)
    steps, counts = baseband(np.nan_to_num(trace[None, latest]), weights[latest], tone_hz)
    tone_mhz = 2 * abs(steps.sum()) / counts.sum() / gain(tone_hz)
    wandering = 0.0
    if fall > tuning.CHANGE_GAIN:
        sums = peak_gains(swing, mode.hz, _WANDERING * (100 / mode.hz, 1, 100 / mode.hz))
        wandering = _mean_gain(sums[:, -1:] - sums) - tuning.WANDER_ODDS
    # A tone that has just stopped still explains what came before.
    ends = [end for end in _STOPS if fall > tuning.CHANGE_GAIN and len(known) + end > 0]
    stopped = [_mean_gain(_line_gains(swings[:, :end], known[:end])) - 5 for end in ends]
    return Gains(
        fall, max([_mean_gain(lines), *stopped]), wandering, wide, less, fallen_s, tone_hz, tone_mhz
    )


def baseband(errors: Floats, weights: Floats, hz: float) -> tuple[Complexes, Floats]:
    """[area, step]: the band about that frequency, moved to 0 Hz. And each step's variance."""
    turned = errors * weights * np.exp(-2j * np.pi * hz / TICK_HZ * np.arange(len(weights)))
    ones = np.ones(STEP_TICKS)
    known = weights.reshape(-1, STEP_TICKS) @ ones
    return turned.reshape(len(turned), -1, STEP_TICKS) @ ones, known


def peak_gains(swing: Complexes, hz: float, peaks: Floats) -> Floats:
    """[peak, step]: its log likelihood so far over that of white noise, by a steady Kalman filter.

    A peak is its half-width, its height over the noise, and its offset, in percent of `hz`.
    """
    widths, heights, offsets = peaks.T[..., None]
    pole = np.exp(2 * np.pi * hz * (1j * offsets - widths) / 100 * STEP_S)
    drive = heights * (1 - abs(pole)) ** 2
    half = (drive + abs(pole) ** 2 - 1) / 2
    variance = 1 + half + np.sqrt(half**2 + drive)
    whitening = (1 - pole * _DELAYS) / (1 - pole / variance * _DELAYS)
    errors = np.fft.ifft(np.fft.fft(swing, len(_DELAYS)) * whitening)[:, : len(swing)]
    gains = abs(swing) ** 2 - abs(errors) ** 2 / variance - np.log(variance)
    return np.cumulative_sum(gains * (swing != 0), axis=1, include_initial=True)


def _misfit_elsewhere(errors: Floats, weights: Floats, mode: Reading) -> float:
    """What a new spectrum would gain away from the mode. Restless loads drive all modes anew."""
    white = (errors * np.sqrt(weights))[:, -_UNREST_TICKS:]
    bands = np.fft.rfft(white, _UNREST_TICKS)[:, _BANDS].swapaxes(0, 1)
    bands = bands[abs(_BANDS * TICK_HZ / _UNREST_TICKS - mode.hz).min(1) > tuning.NEAR_REACH_HZ]
    powers = np.linalg.svdvals(bands) ** 2
    gains = -_BANDS.shape[1] * np.log(powers / powers.mean(1, keepdims=True)).sum(1)
    levels = powers.mean(1) / np.median(powers.mean(1))
    gains += bands[0].size * (levels - 1 - np.log(levels)) - len(white) ** 2 / 2
    return float(gains.sum() - gains.max())  # a tone may have taken one band


def _line_gains(swings: Complexes, known: Floats) -> Floats:
    """[size and offset, start]. A tone near a mode has mostly the mode's shape, the first row's."""
    waves = WAVES[:, : len(known)].reshape(len(WAVES), -1, _BLOCK_STEPS).transpose(1, 0, 2)
    sums = (waves @ swings.T.reshape(-1, _BLOCK_STEPS, 2))[::-1].cumsum(0)
    powers = sums.real**2 + sums.imag**2
    counts = known[::-1].cumsum()[_BLOCK_STEPS - 1 :: _BLOCK_STEPS]
    sizes = np.array(tuning.TONE_POWERS).T  # [row, size]
    spreads = 1 + sizes * counts[:, None, None]
    gains = powers @ (sizes / spreads) - np.log(spreads).sum(1, keepdims=True)
    return np.asarray(gains.T.reshape(-1, len(counts)))


def _mean_gain(gains: Floats) -> float:
    """Over the rows, of the sum over the columns."""
    return float(gains.max() + np.log(np.exp(gains - gains.max()).sum() / len(gains)))

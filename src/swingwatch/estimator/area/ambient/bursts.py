"""Finds bursts: faint tones that come and go, which would pass for sharp modes in a spectrum."""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.ambient import rivals
from swingwatch.estimator.area.ambient.evidence import LAGS, fit_whitening, whitened
from swingwatch.estimator.area.ambient.rivals import OFFSETS_HZ, RECENT_TICKS, STEP_TICKS, WAVES
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.tuning import ambient as tuning

FRAME_TICKS, HOP_TICKS = 400, 200
FRAME_HZ = np.linspace(0, TICK_HZ / 2, 385)
NEAR = np.flatnonzero(abs(OFFSETS_HZ) < FRAME_HZ[1])
MAX_TRIES = 10
AROUND_STEPS = 80  # on each side of a burst, in which a narrow peak would have gone on


class Burst(NamedTuple):
    hz: float
    ticks: slice
    gain: float  # its log likelihood
    margin: float  # over that of a narrow peak that has swelled

    @property
    def is_sure(self) -> bool:
        return self.margin >= 2 * tuning.BURST_MARGIN

    def is_stray(self, modes_hz: Floats) -> bool:
        """Whether it is too far from the modes for a fall, and too steady for a move."""
        is_apart = abs(modes_hz - self.hz).min() > tuning.TONE_REACH_HZ
        return bool(is_apart and self.is_sure)

    def fitted(self, traces: Floats, weights: Floats) -> Floats:
        """[area, tick]: the tone in those traces, and 0 while it is silent."""
        tone, weights = np.zeros_like(traces), weights[self.ticks]
        wave = np.exp(2j * np.pi * self.hz / TICK_HZ * np.arange(len(weights)))
        phasors = 2 * np.nan_to_num(traces[:, self.ticks]) @ (weights / wave) / weights.sum()
        tone[:, self.ticks] = np.outer(phasors, wave).real
        return tone


def find_bursts(traces: Floats, calm: Flags, whitening: Floats) -> list[Burst]:
    """The traces' own whitening has learnt to expect the bursts. So a blunter one finds suspects,
    and one that is fitted without them judges them."""
    ages = np.arange(LAGS, -1, -1).repeat(len(traces))[:, None] / calm.sum()
    errors, weights = whitened(traces, whitening * np.exp(-tuning.BLUNTING * ages))
    if not (suspects := _suspects(errors, weights)):
        return []
    rest = traces - sum(each.fitted(traces, weights) for each in suspects)
    errors, weights = whitened(traces, fit_whitening(rest, calm)[1])
    bursts = []
    for hz, on, _, _ in suspects:
        burst = _examined(errors, weights, (on.start + on.stop) // 2, hz)
        if burst.gain > tuning.BURST_GAIN and burst.margin > tuning.BURST_MARGIN:
            bursts.append(burst)
            errors = errors - burst.fitted(errors, weights)
    return bursts


def without_strays(traces: Floats, errors: Floats, weights: Floats, modes_hz: Floats) -> Floats:
    for burst in _suspects(errors, weights):
        if burst.is_stray(modes_hz):
            traces = traces - burst.fitted(traces, weights)
    return traces


def _suspects(
    errors: Floats, weights: Floats, least_margin: float = tuning.BURST_MARGIN / 2
) -> list[Burst]:
    bursts, powers = [], _spectrogram(errors * np.sqrt(weights))
    middles = len(weights) - HOP_TICKS * np.arange(len(powers))
    for _ in range(MAX_TRIES):
        frame, column = divmod(int(powers.argmax()), len(FRAME_HZ))
        if not powers[frame, column] > tuning.BURST_TRIED * np.log(powers.size):
            break
        burst = _examined(errors, weights, int(middles[frame]), FRAME_HZ[column])
        if burst.gain > tuning.SUSPECT_GAIN and burst.margin > least_margin:
            bursts.append(burst)
            errors = errors - burst.fitted(errors, weights)
            powers = np.minimum(powers, _spectrogram(errors * np.sqrt(weights)))
        powers[max(frame - 1, 0) : frame + 2, abs(FRAME_HZ - burst.hz) < tuning.TONE_REACH_HZ] = 0
    return bursts


def _spectrogram(white: Floats) -> Floats:
    """[frame, FRAME_HZ], the newest first."""
    padded = np.pad(white[:, ::-1].astype(np.float32), ((0, 0), (HOP_TICKS, FRAME_TICKS)))
    frames = sliding_window_view(padded, FRAME_TICKS, 1)[:, ::HOP_TICKS]
    powers = (abs(np.fft.rfft(frames, 2 * len(FRAME_HZ) - 2)) ** 2).sum(0) / FRAME_TICKS
    return np.asarray(powers * (FRAME_HZ > tuning.LOWEST_HZ) * (FRAME_HZ < tuning.HIGHEST_HZ))


def _examined(errors: Floats, weights: Floats, middle: int, hz: float) -> Burst:
    """The strongest line near that tick and frequency."""
    first = max(min(middle - RECENT_TICKS // 2, len(weights) - RECENT_TICKS), 0)
    near = slice(first, first + RECENT_TICKS)
    swings, known = rivals.baseband(errors[:, near], weights[near], hz)
    swings = swings[:, None] * WAVES[NEAR, : len(known)]
    sums = np.cumulative_sum(swings, axis=2, include_initial=True)
    counts = np.cumulative_sum(known, include_initial=True)
    ends = [min((middle + HOP_TICKS - first) // STEP_TICKS, len(known))]
    for _ in range(4):  # each end in turn
        powers = (abs(sums - sums[..., ends[-1], None]) ** 2).sum(0)
        # A short line counts for less. That goes by time, since a loud one lowers its own weights.
        lengths_s = abs(np.arange(len(counts)) - ends[-1]) * rivals.STEP_S
        powers *= np.minimum(lengths_s / tuning.SHORTEST_RUN_S, 1)
        powers /= abs(counts - counts[ends[-1]]) + 1e-9
        row, end = divmod(int(powers.argmax()), len(counts))
        ends.append(end)
    start, stop = sorted(ends[-2:])
    shape = sums[:, row, stop] - sums[:, row, start]
    swing = np.dot(shape.conj(), swings[:, row]) / np.linalg.norm(shape) / np.sqrt(known + 1e-9)
    peaks = rivals.peak_gains(swing, hz, np.array(tuning.SWELLINGS))
    peaks = peaks[:, max(start - AROUND_STEPS, 0) : stop + AROUND_STEPS]
    swelling = (peaks - np.minimum.accumulate(peaks, axis=1)).max()
    on, gain = slice(first + STEP_TICKS * start, first + STEP_TICKS * stop), float(powers.max())
    return Burst(hz + OFFSETS_HZ[NEAR[row]], on, gain, gain - swelling)

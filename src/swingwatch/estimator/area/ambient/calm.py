"""Keeps the part of a trace that load noise alone has shaped.

Disturbances are cut out in time, and steady tones in frequency.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.area.ambient.spectrum import frequencies_hz, transform
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain, ticks
from swingwatch.estimator.tuning import ambient as tuning

FROZEN_MHZ = 1e-5
MAX_TONES = 4
PREDICTOR_TAPS = 10
RING_BINS = np.r_[-14:-2, 3:15]  # about a line, and clear of its window's main lobe


@dataclass(frozen=True)
class Tone:
    hz: float
    amplitude_mhz: float
    steadiness: float = np.inf  # in deviations from a mode's; see `Envelope.steadiness`
    mode_pct: float = 0.0  # the poor damping that a mode has, if these bursts are its own swelling

    @property
    def is_suspect(self) -> bool:
        """Enough to count against a sharp mode there."""
        return self.steadiness > tuning.STEADY_DEVIATIONS[0]

    @property
    def is_likely(self) -> bool:
        """Enough to stop the area's own vote."""
        return self.steadiness > tuning.STEADY_DEVIATIONS[1]

    @property
    def is_sure(self) -> bool:
        """Enough for a notice."""
        return self.steadiness > tuning.STEADY_DEVIATIONS[2]


@dataclass(frozen=True)
class Calm:
    signal: Floats  # the trace less its tones, and 0 where it is unknown
    flags: Flags  # where it is calm
    tones: list[Tone]
    drive: Floats  # the power of what cannot be predicted, which is mostly the load noise


def find_calm(trace: Floats) -> Calm:
    signal = np.nan_to_num(trace, posinf=0, neginf=0)
    known = np.isfinite(trace) & (_power(np.diff(signal, prepend=signal[0])) > FROZEN_MHZ**2)
    tones: list[Tone] = []
    while True:
        drive = _drive(signal)
        calm = known & ~_loud(drive, known)
        tone = _lasting_tone(signal, known & ~calm) or _sharpest_line(signal, tapered(calm), tones)
        if tone is None or len(tones) == MAX_TONES:
            return Calm(signal, calm, tones, drive)
        tones.append(tone)
        signal = _notched(signal, tone.hz) * known


def tapered(calm: Flags) -> Floats:
    """Weights: 1 inside each calm run that is long enough to use, falling to 0 at its ends."""
    weights, edge = np.zeros(len(calm)), ticks(tuning.LOUD_S / 2)
    ramp = (np.arange(edge) + 0.5) / edge
    for start, end in runs(calm):
        if end - start >= ticks(tuning.SHORTEST_RUN_S):
            weights[start:end] = 1
            weights[start : start + edge], weights[end - edge : end] = ramp, ramp[::-1]
    return weights


def runs(flags: Flags) -> Ints:
    """[run, 2]: where each run of true flags starts and ends."""
    return np.flatnonzero(np.diff(flags, prepend=False, append=False)).reshape(-1, 2)


def _drive(signal: Floats) -> Floats:
    """The power of what cannot be predicted. It stays as it was when a mode loses its damping."""
    if not signal.any():
        return signal
    levelled = signal / np.sqrt(_power(signal) + FROZEN_MHZ**2)  # so that a fault has no more say
    covariances = np.correlate(np.r_[levelled, np.zeros(PREDICTOR_TAPS)], levelled)
    lags = np.arange(PREDICTOR_TAPS + 1)
    # A tenth more at lag 0 leaves a tone loud, and the empty band above the trace's filter quiet.
    covariances[0] *= 1.1
    matrix = covariances[abs(lags[:, None] - lags)]
    return _power(np.convolve(signal, np.linalg.solve(matrix, lags == 0))[: len(signal)])


def _loud(power: Floats, known: Flags) -> Flags:
    loud = np.zeros_like(known)
    if not known.any():
        return loud
    usual = np.partition(power[known], rank := np.count_nonzero(known) // 4)[rank]
    if power.max() > tuning.LOUD * usual:
        # Load that swells is no disturbance. Cutting it out would take a poorly damped mode's
        # largest swings with it, and what is left would read as better damped.
        measured = np.flatnonzero(known)
        before = np.interp(
            np.arange(len(power)) - ticks(tuning.SUDDEN_S), measured, power[measured], left=0
        )
        is_struck = power > np.clip(
            tuning.SUDDEN * before, tuning.LOUD * usual, tuning.DROWNED * usual
        )
        for start, end in runs(power > tuning.SETTLED * usual):
            loud[start:end] = is_struck[start:end].any()
    return loud


def _power(signal: Floats) -> Floats:
    """The mean square about each tick."""
    length = ticks(tuning.LOUD_S) | 1
    return np.convolve(signal * signal, np.full(length, 1 / length))[length // 2 :][: len(signal)]


def _lasting_tone(signal: Floats, loud: Flags) -> Tone | None:
    """A tone that has drowned the latest minutes. One that is over is simply cut out."""
    latest = slice(-ticks(tuning.LEAST_CALM_S), None)
    if loud[latest].mean() < 0.75:
        return None
    window = np.hanning(len(loud[latest]))
    power = abs(transform(signal[latest] * window)) ** 2
    hz = frequencies_hz(power)
    peak = int((power * (hz >= tuning.LOWEST_HZ)).argmax())
    if 2 * power[abs(hz - hz[peak]) <= tuning.TONE_REACH_HZ / 2].sum() <= power.sum():
        return None
    return _tone(hz[peak], power[peak], window)


def _sharpest_line(signal: Floats, weights: Floats, notched: list[Tone]) -> Tone | None:
    """A line that is too sharp for any mode that noise drives."""
    kept = np.flatnonzero(weights)
    if len(kept) < ticks(tuning.LEAST_CALM_S):
        return None
    span = slice(kept[0], kept[-1] + 1)
    window = weights[span] * np.hanning(len(weights[span]))
    power = abs(transform(signal[span] * window)) ** 2
    hz, bin_ = frequencies_hz(power), 2 * (len(power) - 1) / len(kept)
    tried = (hz >= tuning.LOWEST_HZ) & (hz < 0.45 * TICK_HZ)
    for tone in notched:
        tried &= abs(hz - tone.hz) > tuning.TONE_REACH_HZ
    tried[1:-1] &= (power[1:-1] > power[:-2]) & (power[1:-1] >= power[2:])
    peaks = np.flatnonzero(tried)
    ring = peaks[:, None] + np.rint(RING_BINS * bin_).astype(np.int64)
    lines = peaks[power[peaks] > tuning.LINE_OVER_RING * power.take(ring, mode="clip").mean(1)]
    if not len(lines):
        return None
    peak = lines[power[lines].argmax()]
    return _tone(hz[peak], power[peak], window)


def _tone(hz: float, power: float, window: Floats) -> Tone:
    return Tone(float(hz), float(2 * np.sqrt(power) / window.sum() / gain(np.asarray(hz))))


def _notched(signal: Floats, tone_hz: float) -> Floats:
    spectrum = transform(signal)
    reach = abs(frequencies_hz(spectrum) - tone_hz) / tuning.TONE_REACH_HZ
    passed = np.sin(np.interp(reach, (0.5, 1), (0, np.pi / 2))) ** 2
    return np.fft.irfft(spectrum * passed)[: len(signal)]

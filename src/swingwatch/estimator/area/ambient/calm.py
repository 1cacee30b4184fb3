"""Keeps the part of a trace that load noise alone has shaped.

Loud stretches are cut out in time, and steady tones in frequency.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats, Ints
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain

# Power over so many seconds is loud at this multiple of its lower quartile, and stays so until
# it is back under SETTLED times that.
LOUDNESS = ((4.0, 14.0), (40.0, 4.5))
SETTLED = 2.5
FROZEN_MHZ = 1e-5
SHORTEST_RUN_S, TAPER_S = 30.0, 4.0
STALE_S = 120.0
MAX_TONES, LOWEST_TONE_HZ = 4, 0.08
NOTCH_HZ = (0.01, 0.025)  # nothing is left within the first of a tone, and all beyond the second
LINE_OVER_RING, RING_BINS = 32.0, np.r_[-14:-2, 3:15]
LINE_SHARE = 0.5  # of a loud stretch's power


@dataclass(frozen=True)
class Tone:
    hz: float
    amplitude_mhz: float


@dataclass(frozen=True)
class Calm:
    signal: Floats  # the trace less its tones, times `weights`
    weights: Floats  # 1 where calm, tapering to 0 where loud or unknown
    tones: list[Tone]

    @property
    def known_s(self) -> float:
        return float(self.weights @ self.weights) / TICK_HZ

    @property
    def blur_per_s(self) -> float:
        """Each cut widens every peak, just as this much more decay would."""
        return len(_runs(self.weights > 0)) / self.known_s

    @property
    def is_current(self) -> bool:
        return bool(self.weights[-_ticks(STALE_S) :].any())


def find_calm(trace: Floats) -> Calm:
    signal = np.nan_to_num(trace, posinf=0, neginf=0)
    is_lively = _power(np.diff(signal, prepend=signal[0]), LOUDNESS[0][0]) > FROZEN_MHZ**2
    known = np.isfinite(trace) & is_lively
    tones: list[Tone] = []
    while True:
        calm = known & ~_loud(signal, known)
        weights = _tapered(calm)
        tone = _lasting_tone(signal, known & ~calm) or _sharpest_line(signal, weights, tones)
        if tone is None or len(tones) == MAX_TONES:
            return Calm(signal * weights, weights, tones)
        tones.append(tone)
        signal = _notched(signal, tone.hz) * known


def transform(signal: Floats) -> tuple[Floats, Complexes]:
    """Frequencies, and the transform of the signal padded to twice its length or more."""
    size = 1 << (2 * len(signal) - 1).bit_length()
    return np.linspace(0, TICK_HZ / 2, size // 2 + 1), np.fft.rfft(signal, size)


def _loud(signal: Floats, known: Flags) -> Flags:
    loud = np.zeros_like(known)
    for length_s, factor in LOUDNESS:
        power = _power(signal * ~loud, length_s)
        share = _power((known & ~loud).astype(np.float64), length_s)
        measured = share > 0.5
        if not measured.any():
            break
        power /= np.maximum(share, 0.5)
        usual = np.sort(power[measured])[np.count_nonzero(measured) // 4]
        if power.max() > factor * usual:
            for start, end in _runs(power > SETTLED * usual):
                loud[start:end] |= power[start:end].max() > factor * usual
    return loud


def _power(signal: Floats, length_s: float) -> Floats:
    """The mean square about each tick."""
    half = _ticks(length_s / 2)
    sums = np.concatenate([np.zeros(half + 1), signal * signal, np.zeros(half)]).cumsum()
    return np.asarray((sums[2 * half + 1 :] - sums[: -2 * half - 1]) / (2 * half + 1))


def _tapered(calm: Flags) -> Floats:
    weights, edge = np.zeros(len(calm)), _ticks(TAPER_S)
    ramp = (np.arange(edge) + 0.5) / edge
    for start, end in _runs(calm):
        if end - start >= _ticks(SHORTEST_RUN_S):
            weights[start:end] = 1
            weights[start : start + edge], weights[end - edge : end] = ramp, ramp[::-1]
    return weights


def _lasting_tone(signal: Floats, loud: Flags) -> Tone | None:
    """A tone that has drowned the latest minutes. One that is over is simply cut out."""
    latest = slice(-_ticks(STALE_S * 0.75), None)
    if loud[latest].mean() < 0.75:
        return None
    window = np.hanning(len(loud[latest]))
    hz, spectrum = transform(signal[latest] * window)
    power = abs(spectrum) ** 2 * (hz >= LOWEST_TONE_HZ)
    peak = int(power.argmax())
    if power[abs(hz - hz[peak]) <= NOTCH_HZ[0]].sum() <= LINE_SHARE * power.sum():
        return None
    return _tone(hz[peak], power[peak], window)


def _sharpest_line(signal: Floats, weights: Floats, notched: list[Tone]) -> Tone | None:
    """A line that is too sharp for any mode that noise drives."""
    kept = np.flatnonzero(weights)
    if len(kept) < _ticks(STALE_S):
        return None
    span = slice(kept[0], kept[-1] + 1)
    window = weights[span] * np.hanning(len(weights[span]))
    hz, spectrum = transform(signal[span] * window)
    power, bin_ = abs(spectrum) ** 2, 2 * (len(hz) - 1) / len(kept)
    ring = np.rint(RING_BINS * bin_).astype(np.int64)
    tried = (hz >= LOWEST_TONE_HZ) & (hz < 0.45 * TICK_HZ)
    for tone in notched:
        tried &= abs(hz - tone.hz) > NOTCH_HZ[1]
    tried[1:-1] &= (power[1:-1] > power[:-2]) & (power[1:-1] >= power[2:])
    peaks = np.flatnonzero(tried)
    around = sum(power.take(peaks + offset, mode="clip") for offset in ring) / len(ring)
    lines = peaks[power[peaks] > LINE_OVER_RING * around]
    if not len(lines):
        return None
    peak = lines[power[lines].argmax()]
    return _tone(hz[peak], power[peak], window)


def _tone(hz: float, power: float, window: Floats) -> Tone:
    return Tone(float(hz), float(2 * np.sqrt(power) / window.sum() / gain(np.asarray(hz))))


def _notched(signal: Floats, tone_hz: float) -> Floats:
    hz, spectrum = transform(signal)
    report = np.interp(abs(hz - tone_hz), NOTCH_HZ, (0, np.pi / 2))
    return np.fft.irfft(spectrum * np.sin(report) ** 2)[: len(signal)]


def _runs(flags: Flags) -> Ints:
    """[run, 2]: where each run of true flags starts and ends."""
    return np.flatnonzero(np.diff(flags, prepend=False, append=False)).reshape(-1, 2)


def _ticks(seconds: float) -> int:
    return round(seconds * TICK_HZ)

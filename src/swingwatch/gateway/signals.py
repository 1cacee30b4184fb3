"""The arithmetic behind pictures of raw samples. None of it is certified."""

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats, bridged

SMOOTHED_CYCLES = 6
SMOOTHED_S = (6.0, 120.0)


def has_samples(values: Floats) -> bool:
    return int(np.isfinite(values).sum()) >= 2 * RATE_HZ


def centred(values: Floats) -> Floats:
    """Bridges the gaps, and subtracts the median."""
    whole = bridged(values, np.isfinite(values))
    return np.asarray(whole - np.median(whole))


def phasor_of(values: Floats, frequency_hz: float) -> complex:
    """Amplitude and phase at that frequency, over the whole span."""
    taper = np.hanning(len(values))
    return complex(2 * (_turned(values, frequency_hz) @ taper) / taper.sum())


def envelope(values: Floats, frequency_hz: float) -> Floats:
    """Amplitude at that frequency over time. NaN near the ends and where samples are lacking."""
    taper = _taper(frequency_hz, len(values))
    amplitude = 2 * np.abs(np.convolve(_turned(values, frequency_hz), taper, "same"))
    return np.where(np.convolve(np.isfinite(values), taper, "same") > 0.95, amplitude, np.nan)


def apparent_damping_pct(amplitude: Floats, frequency_hz: float) -> Floats:
    """The damping of a free mode whose amplitude would change at that rate."""
    lag = max(1, len(_taper(frequency_hz, len(amplitude))) // 4)
    decay_per_s = np.full(len(amplitude), np.nan)
    with np.errstate(all="ignore"):
        ratio = amplitude[: -2 * lag] / amplitude[2 * lag :]
        decay_per_s[lag:-lag] = np.log(ratio) * RATE_HZ / (2 * lag)
        return np.asarray(100 * decay_per_s / np.hypot(decay_per_s, 2 * np.pi * frequency_hz))


def spectrum(values: Floats, rate: int = RATE_HZ) -> tuple[Floats, Floats]:
    """Frequencies, and the amplitude of a steady swing at each."""
    taper, padded = np.hanning(len(values)), 4 * len(values)
    amplitude = 2 * np.abs(np.fft.rfft(_detrended(values) * taper, padded)) / taper.sum()
    return np.fft.rfftfreq(padded, 1 / rate).astype(np.float64), amplitude


def _detrended(values: Floats) -> Floats:
    level, at = centred(values), np.arange(len(values))
    return np.asarray(level - np.polyval(np.polyfit(at, level, 1), at))


def _turned(values: Floats, frequency_hz: float) -> Complexes:
    turn = np.exp(-2j * np.pi * frequency_hz * np.arange(len(values)) / RATE_HZ)
    return np.asarray(_detrended(values) * turn)


def _taper(frequency_hz: float, most_samples: int) -> Floats:
    span_s = np.clip(SMOOTHED_CYCLES / max(frequency_hz, 1e-3), *SMOOTHED_S)
    taper = np.hanning(min(round(span_s * RATE_HZ), most_samples // 2))
    return np.asarray(taper / taper.sum())

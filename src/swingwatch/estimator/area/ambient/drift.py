"""Follows a mode whose frequency moves, which would otherwise read as a wider, safer one."""

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.envelope import STEP_S, Envelope, window
from swingwatch.estimator.tuning import ambient as tuning


def _smoothing(seconds: float) -> Floats:
    taps = np.hanning(round(seconds / STEP_S) | 1)
    return np.asarray(taps / taps.sum())


SMOOTHING = _smoothing(tuning.DRIFT_S)


def may_drift(envelope: Envelope) -> bool:
    """Whether power sways from one side of the peak to the other by more than chance allows."""
    kept_band = window(envelope.offsets_hz, tuning.DRIFT_REACH_HZ) * envelope.modelled
    whitening = np.sqrt(kept_band / envelope.expected)
    swing, known = envelope.filtered(whitening), envelope.known == 1
    sway = (swing.conj() * envelope.filtered(whitening * envelope.offsets_hz)).real
    sway = np.convolve(sway - sway[known].mean() * known, SMOOTHING, "same")[known]
    kept = SMOOTHING @ SMOOTHING
    expected = np.mean((kept_band * envelope.offsets_hz) ** 2) / kept_band.mean() ** 2 * kept
    ratio = np.mean(sway**2) / np.mean(abs(swing[known]) ** 2) ** 2 / expected
    return bool(np.log(ratio) * np.sqrt(len(sway) * kept / 2) > tuning.DRIFT_DEVIATIONS)


def held_still(envelope: Envelope, transforms: Complexes) -> tuple[Complexes, float, float]:
    """The transforms with the band about the peak shifted, at each moment, against its drift.

    Also the mean frequency, at which the peak now stays, and the drift's degrees of freedom.
    """
    swing, steps = np.fft.ifft(envelope.transform), len(envelope.known)
    phase_rad = np.zeros(len(swing))
    for reach_hz in (tuning.DRIFT_REACH_HZ, tuning.NEAR_REACH_HZ, tuning.NEAR_REACH_HZ):
        still = np.fft.fft(swing * np.exp(-1j * phase_rad))
        narrow = np.fft.ifft(still * np.sqrt(window(envelope.offsets_hz, reach_hz)))
        turns = narrow * np.roll(narrow, 1).conj()
        phase_rad += np.angle(np.convolve(turns, SMOOTHING, "same")).cumsum()
    mean_rad = np.average(np.diff(phase_rad[: steps + 1]), weights=envelope.known)
    phase_rad -= mean_rad * np.arange(len(swing))
    shifted = transforms.copy()
    band = np.fft.ifft(transforms[:, envelope.bins])
    shifted[:, envelope.bins] = np.fft.fft(band * np.exp(-1j * phase_rad))
    hz = envelope.hz[0] + mean_rad / (2 * np.pi * STEP_S)
    return shifted, float(hz), float(envelope.known.sum() * (SMOOTHING @ SMOOTHING))

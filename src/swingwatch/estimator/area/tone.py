"""Finds a tone that was sounding before a disturbance, from the window's own samples.

It hides the onset. While the modes are sought, a pole that is free to decay would also trade with
its neighbours, so the fit first takes the tone as known. journal/known-tones-and-modes.md has why.
"""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.model import BAND_HZ

PADDED = 4096  # steps, which puts the frequencies 2.4 mHz apart
LOWEST, HIGHEST = (int(hz * PADDED / STEP_HZ) for hz in BAND_HZ)
POWER_TAPS = np.ones(3 * STEP_HZ)


def steady_tone(slopes: Floats) -> tuple[float | None, Floats]:
    """Its frequency, and the slopes without it. None unless it explains most of the calmer steps.

    Each step is weighted by how little is left unexplained around it, so a ringdown hardly counts.
    """
    rest, counts = slopes, np.convolve(slopes**0, POWER_TAPS, "same")
    for _ in range(3):
        weights = counts / (np.convolve(rest**2, POWER_TAPS, "same") + 1e-12)
        sizes = 2 * np.fft.rfft(weights * slopes, PADDED) / weights.sum()
        peak = LOWEST + int(abs(sizes[LOWEST:HIGHEST]).argmax())
        wave = np.exp(2j * np.pi * peak / PADDED * np.arange(len(slopes)))
        rest = slopes - (sizes[peak] * wave).real
    is_tone = 2 * weights @ rest**2 < weights @ slopes**2
    return (peak * STEP_HZ / PADDED, rest) if is_tone else (None, slopes)

"""Finds the steady tones in a window with a ringdown, such as a forcing and its harmonics.

While the modes are sought, a pole that is free to decay would trade with its neighbours, so the
fit first takes each tone as known: journal/tones-in-the-fit.md.
"""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.area.onsets import NOTHING_HZ
from swingwatch.estimator.model import BAND_HZ
from swingwatch.estimator.tuning import fit as tuning

PADDED = 4096  # steps, which puts the frequencies 2.4 mHz apart
LOWEST, HIGHEST = (int(hz * PADDED / STEP_HZ) for hz in (BAND_HZ[0], tuning.TOP_HZ))
POWER_TAPS = np.ones(3 * STEP_HZ)
PASSES = 3


def steady_tones(slopes: Floats) -> list[float]:
    """Their frequencies, loudest first.

    Each step is weighted by how little is left unexplained around it, so a ringdown hardly counts.
    """
    found_hz, turns = [], 2j * np.pi / PADDED * np.arange(len(slopes))
    counts = np.convolve(np.ones(len(slopes)), POWER_TAPS, "same")
    for _ in range(tuning.MOST_TONES):
        rest = slopes
        for _ in range(PASSES):
            weights = counts / (np.convolve(rest * rest, POWER_TAPS, "same") + NOTHING_HZ**2)
            weights /= weights.sum()
            sizes = np.fft.rfft(weights * (slopes - weights @ slopes), PADDED)
            peak = LOWEST + int(abs(sizes[LOWEST:HIGHEST]).argmax())
            rest = slopes - (2 * sizes[peak] * np.exp(peak * turns)).real
        if tuning.TONE_GAIN * weights @ (rest * rest) >= weights @ (slopes * slopes):
            break
        found_hz.append(peak * STEP_HZ / PADDED)
        slopes = rest
    return found_hz

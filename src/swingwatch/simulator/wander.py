"""The slow wander of a whole grid's frequency, as load changes and the governors answer."""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.simulator.chance import generator

TONES = 200
BAND_HZ = 0.002, 0.1
GOVERNORS_HZ, GOVERNORS_DAMPING = 0.03, 0.35


class Wander:
    """A sum of many tones, so that any time can be worked out alone, and so can the angle."""

    def __init__(self, rms_mhz: float, seed: int) -> None:
        rng = generator(seed, "wander")
        hz = rng.uniform(*BAND_HZ, TONES)
        ratios = hz / GOVERNORS_HZ
        sizes = 1 / abs(1 - ratios**2 + 2j * GOVERNORS_DAMPING * ratios)
        sizes *= rms_mhz / 1000 * np.sqrt(2 / (sizes @ sizes))
        self._hz, self._phasors = hz, sizes * np.exp(2j * np.pi * rng.random(TONES))

    def hz(self, times_s: Floats) -> Floats:
        return np.asarray((self._phasors @ np.exp(2j * np.pi * np.outer(self._hz, times_s))).real)

    def rad(self, times_s: Floats) -> Floats:
        turning = np.exp(2j * np.pi * np.outer(self._hz, times_s))
        return np.asarray((self._phasors / self._hz @ turning).imag)

"""One area's samples, from modes that load noise drives and disturbances ring."""

import numpy as np
from scipy.signal import lfilter

from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S
from swingwatch.estimator.model import DAMPING_PCT, HZ, poles_of

MODES = ((0.27, 7.0), (0.52, 5.0), (0.78, 4.0))
# Seconds from the window's start, so the lead is negative.
TIMES_S = np.arange(-LEAD_S * RATE_HZ, WINDOW_S * RATE_HZ) / RATE_HZ
SETTLING = 60 * RATE_HZ


def swings(disturbances=None, modes=MODES, sensors=30, seed=0, ambient_mhz=0.4, noise_mhz=0.5):
    """`disturbances` maps a time to the amplitude, in mHz, that it gives each mode."""
    rng = np.random.default_rng(seed)
    hz = np.zeros((sensors, len(TIMES_S)))
    for number, pole in enumerate(poles_of(*np.array(modes).T)):
        drive = rng.standard_normal((SETTLING + len(TIMES_S), 2)) @ [1, 1j]
        drive *= ambient_mhz * np.sqrt(0.3 / RATE_HZ)
        drive[:SETTLING] *= pole.real < 0
        for at_s, size_mhz in ({-1: 40} if disturbances is None else disturbances).items():
            drive[SETTLING + np.searchsorted(TIMES_S, at_s)] += size_mhz * (-1) ** number
        state = lfilter([1], [1, -np.exp(pole / RATE_HZ)], drive)[SETTLING:]
        hz += np.outer(1 + 0.08 * rng.standard_normal(sensors), state.real) / 1000
    return 60 + hz + noise_mhz / 1000 * rng.standard_normal(hz.shape)


def tone(hz, size_mhz, growth_per_s=0.0):
    return size_mhz / 1000 * np.cos(2 * np.pi * hz * TIMES_S) * np.exp(growth_per_s * TIMES_S)


def between(from_s, to_s):
    return (from_s <= TIMES_S) & (to_s > TIMES_S)


def estimate_near(estimates, hz):
    assert len(estimates), "no estimates"
    nearest = estimates[np.abs(estimates[:, HZ] - hz).argmin()]
    assert abs(nearest[HZ] - hz) < 0.01, estimates
    return nearest


def assert_finds(fit, modes=MODES, within_pct=1.0):
    assert fit.state == "ringdown"
    for hz, pct in modes:
        assert abs(estimate_near(fit.modes, hz)[DAMPING_PCT] - pct) < within_pct, fit.modes

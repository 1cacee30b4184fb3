"""Only a thinned stream has its angles moved."""

import numpy as np

from swingwatch.phasor.frequency import in_absolute_hz


def test_xk3_a_phase_jump_leaves_the_seconds_before_it_calm():
    noise_hz = np.random.default_rng(0).normal(0, 0.0003, (2, 1, 720))
    turning_hz, reported_hz = 0.025 + noise_hz[0], (0.025 + noise_hz[1]).round(3)
    turning_hz[0, 600:604], reported_hz[0, 600] = (0.374, 0.306, -0.111, 0.005), 0.483
    hz = in_absolute_hz(60 + reported_hz, 2 * np.pi * turning_hz.cumsum(1) / 30 - 2, 30)
    assert np.ptp(hz[0, 30:570].reshape(-1, 6).mean(0)) < 0.0005

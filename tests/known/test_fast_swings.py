"""Open bugs of fast swings."""

import numpy as np
import pytest
from support.known import xfail_mostly

import swingwatch


@pytest.mark.slow
@xfail_mostly(reason="SW1: a fast swing that moves by over 4% is taken for a new one")
def test_sw1_a_fast_swing_that_wanders_raises_one_alarm():
    time_s = np.arange(120 * 60) / 60
    turns = np.cumsum(9 + np.sin(time_s / 15)) / 60
    noise_hz = np.random.default_rng(0).normal(0, 5e-4, (3, len(time_s)))
    found = swingwatch.analyze(60 + 0.06 * np.sin(2 * np.pi * turns) + noise_hz, rate=60)
    assert len({each.alarm.id for each in found.alarms}) == 1

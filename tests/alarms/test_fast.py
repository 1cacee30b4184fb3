"""The higher limits in mHz above 5 Hz are for noisy sensors."""

import numpy as np
import pytest
from support.alarms import Shift
from support.records import notice

import swingwatch


@pytest.mark.parametrize(("over_ambient", "said"), [(70, ["raised sustained alert"]), (12, [])])
def test_je13_a_fast_swing_of_70_mhz_alarms_if_it_stands_far_out(over_ambient, said):
    assert Shift().windows(30, notice("sustained", 10, 70, over_ambient=over_ambient)) == said


def test_je13_a_clean_sensors_fast_swing_in_frequency_alone_raises_an_alarm():
    time_s = np.arange(40 * 60) / 60
    mhz = 30 * np.sin(2 * np.pi * 19 * time_s) * (time_s > 25)
    mhz = mhz + np.random.default_rng(0).normal(0, 0.5, (1, len(time_s)))
    assert swingwatch.analyze(60 + mhz / 1000, rate=60).alarms[0].alarm.kind == "sustained"

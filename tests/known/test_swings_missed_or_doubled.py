"""Open bugs in which a forced oscillation gets no warning, or more than one alarm."""

import numpy as np
import pytest
from support.known import xfail_always
from support.loud_grid import kinds_by_age

import swingwatch

pytestmark = pytest.mark.slow


@xfail_always(reason="NH2: the mode's own swings hide that the tone is steady")
def test_nh2_a_noticeable_tone_on_a_loud_healthy_mode_warns_within_two_minutes():
    assert any(kinds_by_age(120, 0.3, 3, lambda _: 9, seed=1).values())


@xfail_always(reason="NJ17: the harmonics are sure before the slow swing that explains them")
def test_nj17_a_slow_load_with_harmonics_gets_one_alarm(tmp_path):
    ages_s = (np.arange(70 * 30) / 30 - 30).clip(0)
    mhz = np.random.default_rng(0).normal(0, 0.5, (10, len(ages_s)))
    for order, size_mhz in (1, 30), (3, 16), (5, 6), (7, 12):
        mhz += size_mhz * np.sin(2 * np.pi * order * 0.13 * ages_s)
    np.savez(path := tmp_path / "a.npz", freq_hz=60 + mhz / 1000, area_of_sensor=range(10), rate=30)
    assert len({each.alarm.id for each in swingwatch.analyze(path).alarms}) == 1

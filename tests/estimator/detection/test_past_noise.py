"""Noise and bursts hide a swing for no longer than they last."""

import numpy as np
import pytest

from bench.detection.signals import ambient_mhz, watch
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.monitor import Monitor

BURST_MHZ = 1000 * np.array([0.3, 1, 0.3, 0, -0.3, -1, -0.3])


def area(sensors, seconds, seed=0):
    rng = np.random.default_rng(seed)
    grid = ambient_mhz(seconds, rng, noise_mhz=0)[0]
    return grid + rng.normal(0, 0.5, (sensors, len(grid))), np.arange(len(grid)) / RATE_HZ, rng


def swing(time_s, hz, mhz, from_s):
    return mhz * np.sin(2 * np.pi * hz * (time_s - from_s).clip(0))


def missed(mhz, hz, from_s, monitor=None):
    """The ends of the windows that lack the swing."""
    fits = watch(mhz, monitor or Monitor())
    return [e for e, fit in fits if e >= from_s and not any(abs(fit.swings["hz"] - hz) < 0.1)]


@pytest.mark.parametrize("hz", [0.4, 0.8, 1.5])
@pytest.mark.parametrize("at_s", [40, 40.9])
def test_a_burst_does_not_hide_the_swing_that_it_starts(hz, at_s):
    mhz, time_s, _ = area(3, 80)
    mhz[0] += swing(time_s, hz, 15, at_s)
    mhz[0, round(at_s * RATE_HZ) :][:7] += BURST_MHZ
    assert not missed(mhz, hz, at_s + 2 / hz + 2)


def test_nor_do_bursts_that_keep_coming():
    mhz, time_s, _ = area(3, 80)
    mhz[0] += swing(time_s, 1.0, 15, 20)
    for at_s in range(20, 80, 7):
        mhz[0, at_s * RATE_HZ :][:7] += BURST_MHZ
    assert len(missed(mhz, 1.0, 26)) < 8


@pytest.mark.parametrize("fast_hz", [8.3, 13.6])
def test_a_fast_oscillation_does_not_hide_a_slow_swing(fast_hz):
    mhz, time_s, _ = area(3, 60)
    mhz[0] += swing(time_s, fast_hz, 40, 0) + swing(time_s, 1.1, 8, 30)
    assert not missed(mhz, 1.1, 34)


@pytest.mark.parametrize("seed", range(4))
def test_bursts_at_one_sensor_are_no_swing(seed):
    mhz, time_s, rng = area(3, 200, seed)
    for at in rng.integers(0, len(time_s) - 7, 10):
        mhz[0, at:][:7] += BURST_MHZ
    assert not [end for end, fit in watch(mhz, Monitor()) if len(fit.swings)]


@pytest.mark.parametrize("sensors", [1, 3])
@pytest.mark.parametrize("noisy_from_s", [0, 60])
def test_an_area_hears_again_soon_after_its_sensors_are_mended(sensors, noisy_from_s):
    mhz, time_s, rng = area(sensors, 460)
    mhz += rng.normal(0, 20, mhz.shape) * ((time_s >= noisy_from_s) & (time_s < 400))
    assert not missed(mhz + swing(time_s, 1.2, 8, 400), 1.2, 414)


def test_and_after_a_restart_with_the_level_that_the_noise_left():
    mhz, time_s, rng = area(3, 300)
    list(watch(mhz + rng.normal(0, 20, mhz.shape), noisy := Monitor()))
    restarted = Monitor(noisy.detector.stored_levels())
    assert not missed((mhz + swing(time_s, 1.2, 8, 0))[:, : 60 * RATE_HZ], 1.2, 22, restarted)


@pytest.mark.parametrize("count", [*range(12), 30, 149, 151])
def test_an_area_whose_first_samples_have_just_come_does_not_crash(count):
    hz, monitor = 60 + area(3, 28)[0] / 1000, Monitor()
    hz[:, : hz.shape[1] - count] = np.nan
    assert monitor.observe(28, hz, None) is None
    assert monitor.detector.stored_levels()


@pytest.mark.parametrize("seed", [0, 3])
def test_the_leaps_of_a_very_coarse_sensor_are_no_swing(seed):
    mhz, time_s, rng = area(3, 200, seed)
    mhz += 20 * np.sin(2 * np.pi * time_s / 400)
    mhz[0] = 50 * np.round(mhz[0] / 50 + rng.random())
    assert not [end for end, fit in watch(mhz, Monitor()) if fit and len(fit.swings)]

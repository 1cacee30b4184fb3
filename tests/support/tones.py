"""Tones and ringdowns that start 40 s into one area's 80 s, and a load that switches."""

import numpy as np

from bench.detection.bands import Day
from bench.detection.signals import ambient_mhz, watch
from swingwatch.estimator.area.monitor import Monitor

TIME_S = np.arange(80 * 30) / 30


def tone_mhz(size_mhz, from_s=40, hz=0.5):
    """Its size is a function of its age."""
    age_s = (TIME_S - from_s).clip(0)
    return size_mhz(age_s) * np.sin(2 * np.pi * hz * age_s)


def settling_mhz(hz, within_s):
    return tone_mhz(lambda age_s: -12 * np.expm1(-age_s / within_s), hz=hz)


def ringdown_mhz(hz, pct):
    return tone_mhz(lambda age_s: 100 * np.exp(-pct / 50 * np.pi * hz * age_s), hz=hz)


def words(mhz, seed=0):
    """Each swing that the area reports, after its window's end."""
    fits = watch(ambient_mhz(80, np.random.default_rng(seed)) + mhz, Monitor())
    return [(end, own) for end, fit in fits for own in fit.swings]


def switched_day(seed, seconds=300):
    """The load moves one voltage by 0.8%, and goes on or off every 0.5 to 6 s."""
    waits_s = np.random.default_rng(seed).uniform(0.5, 6, 200)
    day = Day.draw(seconds, 30, np.random.default_rng(seed), switching=False)
    is_on = np.searchsorted(waits_s.cumsum(), np.arange(30 * seconds) / 30) % 2
    day.signals["voltage_pct"][0] -= 0.8 * np.convolve(is_on, np.hanning(7) / 3, "same")
    return day

"""A true danger at the frequency of a loud, healthy mode."""

import numpy as np

from bench.detection.signals import ambient_mhz, rung_by_noise_mhz, watch
from swingwatch.estimator.area.monitor import Monitor

START_S = 200


def kinds_by_age(seconds, hz, rms_mhz, size_mhz, seed=0):
    """One area's word in each window of a swing, whose size is a function of its age."""
    rng, total_s = np.random.default_rng(seed), START_S + seconds
    time_s = np.arange(total_s * 30) / 30
    mhz = ambient_mhz(total_s, rng) + rms_mhz * rung_by_noise_mhz(total_s, hz, 6, rng)
    mhz += (time_s > START_S) * size_mhz(time_s - START_S) * np.sin(2 * np.pi * hz * time_s)
    return {
        end - START_S: fit.swings["kind"][abs(fit.swings["hz"] - hz) < 0.15 * hz].max(initial=0)
        for end, fit in watch(mhz, Monitor(areas=12))
        if end > START_S
    }

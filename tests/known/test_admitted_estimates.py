"""Open bugs of detection and of the estimates, on seeded samples and on outside recordings."""

from dataclasses import replace

import numpy as np
import pytest
from support.known import xfail_always
from support.scenes import QUIET, records_of

from bench.detection.signals import ambient_mhz, rung_by_noise_mhz, watch
from swingwatch.estimator.area.monitor import MEAN_TAPER, Monitor
from swingwatch.estimator.model import OSCILLATING


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "hz"), [(1016, 0.025)])
def test_ad18_slow_wander_that_rises_from_a_calm_gives_no_warning(seed, hz):
    """The governors' mode has 20% damping, and only load noise drives it."""
    rng = np.random.default_rng(seed)
    mhz = ambient_mhz(1200, rng) + 10 * rung_by_noise_mhz(1200, hz, 20, rng)
    fits = watch(mhz, Monitor())
    assert [end for end, fit in fits if any(fit.swings["kind"] > OSCILLATING)] == []


def splits_as_clocks_go_wrong(areas, error_hz):
    def window(number):
        rng = np.random.default_rng(number)
        grid_hz = 60 + rng.normal(0, 0.003, 2)
        off_hz = error_hz * np.clip((number - np.array([8, 3])) / 5, 0, 1)
        means_hz = (grid_hz + rng.normal(0, 0.0002, 2) + off_hz * (a < areas) for a in range(40))
        return {area: replace(QUIET, means_hz=tuple(own)) for area, own in enumerate(means_hz)}

    return [each for record in records_of(map(window, range(20))) for each in record.notices]


@xfail_always(reason="AD17: without arrivals, a clock that goes wrong looks like an island")
def test_ad17_two_clocks_that_start_to_drift_get_no_split_notice():
    assert not splits_as_clocks_go_wrong(2, 0.03)


@xfail_always(reason="AL30: without arrivals, clocks that step by over 40 mHz are an island")
def test_al30_clocks_that_go_wrong_by_1000_ppm_are_not_confirmed():
    assert not any(notice.confirmed for notice in splits_as_clocks_go_wrong(5, 0.06))


@xfail_always(reason="ES63: without arrivals, clocks whose error changes are a confirmed island")
@pytest.mark.parametrize(
    "error_hz", [lambda s: 0.03 * np.exp(-s / 120), lambda s: 0.03 - 0.012 * (s >= 24)]
)
def test_es63_clocks_whose_error_changes_are_not_confirmed(error_hz):
    rng = np.random.default_rng(0)
    hz = 60 + rng.normal(0, 0.0005, 120).cumsum() + rng.normal(0, 0.0006, (40, 120))
    hz[:6, 40:] += error_hz(np.arange(80))
    means_hz = (hz[:, at : at + 24].reshape(40, 2, 12) @ MEAN_TAPER for at in range(0, 96, 2))
    windows = (
        {area: replace(QUIET, means_hz=tuple(own)) for area, own in enumerate(each)}
        for each in means_hz
    )
    assert not any(each.confirmed for record in records_of(windows) for each in record.notices)

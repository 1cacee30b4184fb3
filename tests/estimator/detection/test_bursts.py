"""A fast swing of a few cycles is reported, and what only jumps or flickers is not."""

import numpy as np
import pytest

from bench.detection.bands import Day
from swingwatch.estimator.area.detection.fast import look_fast


@pytest.mark.parametrize(("quantity", "size"), [("mhz", 40), ("voltage_pct", 1), ("mw", 20)])
@pytest.mark.parametrize(("rate", "hz"), [(30, 8), (60, 19), (60, 25), (120, 41)])
def test_je45_a_fast_burst_of_five_cycles_is_reported(rate, hz, quantity, size):
    day, at = Day.draw(38, rate, np.random.default_rng(0), switching=False), 32 * rate - 5
    wave = np.sin(2 * np.pi * hz / rate * np.arange(5 * rate // hz))
    day.signals[quantity][1, at : at + len(wave)] += size * wave
    swings = dict(day.watch(first_end=30))[34].swings
    (burst,) = swings[swings["hz"] > 5]
    assert (burst["hz"], burst[quantity], burst["kind"]) == pytest.approx((hz, size, 0), rel=0.15)


@pytest.mark.parametrize("rate", [10, 30, 60, 240])
def test_a_step_a_spike_a_dip_and_a_flicker_are_no_bursts(rate):
    day, at = Day.draw(34, rate, np.random.default_rng(0), switching=False), 32 * rate
    day.signals["mw"][0, at:] += 50
    day.signals["mw"][1, at] += 50
    day.signals["voltage_pct"][0, at : at + rate // 10] -= 20
    day.signals["mhz"][:] = 0
    day.signals["mhz"][0, at : at + 15 : 3] = 10
    assert not look_fast([day.window(34)[2]]).swings

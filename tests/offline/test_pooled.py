"""The pooled fit gives a figure only for a mode that stands well above the load noise."""

import numpy as np
import pytest

import swingwatch
from swingwatch.simulator.scenario import GridSettings, Scenario, ShortCircuit
from swingwatch.simulator.world import World


def faint_ringdown(seed):
    grid = GridSettings(damping_range_pct=(5, 12), sensors_per_area=1)
    world = World(Scenario(grid=grid, events=[ShortCircuit(at_s=5, size_mhz=10)]), 20, seed)
    samples = np.vstack([world.samples(area, 0, 26) for area in range(20)])
    (record,) = swingwatch.analyze(samples, rate=30, pooled=True, from_=5.5, to=25.5).records
    return record, world.true_modes(0)


@pytest.fixture(scope="module")
def ringdowns():
    return [faint_ringdown(seed) for seed in range(24)]


@pytest.mark.slow
def test_a_faint_mode_gets_a_range_and_no_figure(ringdowns):
    figures = [mode for record, _ in ringdowns for mode in record.modes]
    ranges = [mode for record, _ in ringdowns for mode in record.withheld]
    assert len(ranges) > len(figures) > 0
    assert all(np.ptp(mode.damping_interval_pct) < 4.1 for mode in figures)
    assert {mode.damping_pct for mode in ranges} == {None}


def test_every_figure_is_near_a_true_mode(ringdowns):
    for record, true in ringdowns:
        for mode in (each for each in record.modes if each.frequency_hz < 1):
            near = [each for each in true if abs(each.frequency_hz - mode.frequency_hz) < 0.03]
            assert any(abs(each.damping_pct - mode.damping_pct) <= 2 for each in near)


def test_a_fast_mode_is_found_over_a_span_of_minutes():
    times_s = np.arange(120 * 30) / 30
    wave = 0.005 * np.exp(-0.3 * times_s) * np.cos(2 * np.pi * 2.4 * times_s)
    samples = np.random.default_rng(0).normal(60, 1e-4, (8, len(wave))) + np.outer(range(8), wave)
    (record,) = swingwatch.analyze(samples, rate=30, pooled=True, from_=0, to=120).records
    (mode,) = record.modes
    assert (mode.frequency_hz, mode.damping_pct) == pytest.approx((2.4, 2), abs=0.1)

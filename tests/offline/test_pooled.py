"""The pooled fit gives a figure only for a mode that stands well above the load noise."""

import numpy as np
import pytest
from support.known import xfail_mostly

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
    return [faint_ringdown(seed) for seed in range(8)]


def test_a_faint_mode_gets_a_range_and_no_figure(ringdowns):
    figures = [mode for record, _ in ringdowns for mode in record.modes]
    ranges = [mode for record, _ in ringdowns for mode in record.withheld]
    assert len(ranges) > len(figures) > 0
    assert all(np.ptp(mode.damping_interval_pct) < 6.1 for mode in figures)
    assert {mode.damping_pct for mode in ranges} == {None}


@xfail_mostly(reason="AD25: the pooled fit of a faint ringdown can be over 2 points off")
def test_ad25_every_figure_is_near_a_true_mode(ringdowns):
    for record, true in ringdowns:
        for mode in (each for each in record.modes if each.frequency_hz < 1):
            near = [each for each in true if abs(each.frequency_hz - mode.frequency_hz) < 0.03]
            assert any(abs(each.damping_pct - mode.damping_pct) <= 2 for each in near)

"""Neither a forcing nor chance makes the ambient series invent a mode."""

from functools import partial

import numpy as np
import pytest
from support.quiet_grid import MODES_HZ, forcing, invented, records, traces, wandering
from support.traces import TIMES_S

from bench.days.score import entries
from swingwatch.estimator.area.ambient.trace import make_piece
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("size", [10, 30, 100])
def test_uw2_a_forcing_between_two_modes_does_not_draw_them_to_it(size):
    found = list(records(traces(0, force=forcing(0.67, size, 620)), 600, 1000))
    assert invented(found, MODES_HZ) == []
    assert max(len(record.modes) for record in found if record.window.end > 800) == 3


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("hz", "size"), [(0.67, 3), (0.38, 2), (0.38, 4)])
def test_uw2_a_moderate_forcing_gets_no_figure_and_no_warning(seed, hz, size):
    for record in records(traces(seed, force=forcing(hz, size, 620)), 600, 900):
        false = (each for each in entries(record) if abs(each.hz - hz) < 0.06)
        assert not any(each.pct or each.warns for each in false)


@pytest.mark.parametrize("seed", range(2))
def test_vm4_a_wandering_forcing_does_not_get_a_healthy_mode_certified_as_poor(seed):
    grid = traces(seed, force=wandering(seed, MODES_HZ[2], 1.3, 0.03))
    assert min(mode.damping_pct for each in records(grid, 480, 1100) for mode in each.modes) > 5


@pytest.mark.parametrize("seed", range(2))
def test_uw3_an_early_forcing_leaves_the_later_sizes_as_they_would_have_been(seed):
    def sizes_mhz(force):
        (record,) = records(traces(seed, force=force), 520, 528)
        return np.sort([mode.amplitude_mhz for mode in (*record.modes, *record.withheld)])

    assert sizes_mhz(forcing(0.67, 100, 139)) == pytest.approx(sizes_mhz(0), rel=0.25)


def test_wb2_the_quiet_scenario_lists_only_its_own_modes():
    world, grid = World(load_scenario("quiet"), 12, 0), np.full((12, 66, 60), np.nan)
    for area in range(12):
        for number in range(1, 32):
            grid[area, number] = make_piece(partial(world.samples, area), number)
    found = list(records(grid.reshape(12, -1), 400, 570))
    assert invented(found, [mode.frequency_hz for mode in world.true_modes(0)]) == []
    assert all(len(record.modes) + len(record.withheld) == 4 for record in found)


@pytest.mark.parametrize(("period_s", "size"), [(4.7, 2), (12, 10), (21, 5), (33, 30)])
def test_gu1_a_cycling_loads_harmonics_are_no_poorly_damped_modes(period_s, size):
    square = size * np.sign(np.sin(2 * np.pi * TIMES_S / period_s)) * (TIMES_S > 400)
    for end in range(440, 1200, 72):
        (record,) = records(traces(1, force=square), end, end + 1)
        assert not any(entry.warns or (entry.pct or 5) < 4 for entry in entries(record))

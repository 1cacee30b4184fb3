"""Open bugs of ambient figures on a grid that changes."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.known import xfail_mostly
from support.quiet_grid import MODES_HZ, blow, records, traces
from support.traces import TICKS, TIMES_S, trace_of

from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.model import poles_of


def figures(grid, start_s, stop_s, hz=MODES_HZ[1]):
    modes = (mode for record in records(grid, start_s, stop_s) for mode in record.modes)
    return [mode for mode in modes if abs(mode.frequency_hz - hz) < 0.07]


@pytest.mark.slow
@xfail_mostly(reason="VM1: a safe figure is dated after a fault whose samples were lost")
def test_vm1_the_old_figure_is_not_dated_after_a_fault_whose_samples_were_lost():
    grid = traces(0, np.where(TIMES_S < 620, 10, 2), blow(620, 30))
    found = figures(np.where((TIMES_S > 619) & (TIMES_S < 624), np.nan, grid), 560, 720)
    assert max(mode.describes_until for mode in found if mode.damping_pct > 5) < 626


@pytest.mark.slow
@xfail_mostly(reason="VM2: a mode that moves and falls leaves a healthy figure behind")
def test_vm2_a_mode_that_moves_and_falls_leaves_no_healthy_one_behind():
    rng, is_after = np.random.default_rng(0), TIMES_S >= 620
    hz, pcts = (np.outer(own, np.ones(TICKS)) for own in (MODES_HZ, (8, 10, 7)))
    hz[1, is_after], pcts[1, is_after] = 0.45, 1
    steps, states = np.exp(poles_of(hz, pcts) / TICK_HZ), 0.4 * rng.standard_normal(hz.shape) + 0j
    for tick in range(1, TICKS):
        states[:, tick] += steps[:, tick] * states[:, tick - 1]
    shapes = np.cos(np.pi * np.outer(np.arange(10) + 0.5, (1, 2, 3)) / 10)
    grid = np.array([trace_of(mhz, rng) for mhz in shapes @ states.real])
    late = [mode for mode in figures(grid, 480, 1100) if mode.describes_until > 800]
    assert [mode.damping_pct for mode in late if mode.damping_pct > 5] == []


@pytest.mark.slow
@xfail_mostly(reason="VM3: a poor figure is dated after the switching that cured it")
def test_vm3_a_poor_figure_is_not_dated_after_the_switching_that_cured_it():
    found = figures(traces(0, np.where(TIMES_S < 620, 2, 10), blow(620, 50)), 560, 760)
    assert max(mode.describes_until for mode in found if mode.damping_pct < 5) < 630


@pytest.mark.slow
@xfail_mostly(reason="VM4: a wandering forcing gets a healthy mode certified as poor")
def test_vm4_a_wandering_forcing_does_not_get_a_healthy_mode_certified_as_poor():
    noise = np.random.default_rng([0, 1]).standard_normal(TICKS)
    walk = lfilter([1], [1, -np.exp(-1 / TICK_HZ / 20)], noise)
    hz = MODES_HZ[2] + 0.03 * (walk - walk.mean()) / walk.std()
    grid = traces(0, force=1.3 * np.sin(2 * np.pi * hz.cumsum() / TICK_HZ))
    found = figures(grid, 480, 1100, MODES_HZ[2])
    assert [mode.damping_pct for mode in found if mode.damping_interval_pct[1] < 5] == []

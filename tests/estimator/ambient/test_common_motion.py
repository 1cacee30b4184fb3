"""The governors' common motion is no mode, although its flank can look like one."""

import numpy as np
import pytest
from scipy.signal import bilinear, lfilter
from support.quiet_grid import AREAS, records, traces
from support.traces import TICKS, changing_swing

from swingwatch.estimator.area.ambient.trace import TICK_HZ

pytestmark = pytest.mark.slow


def slow_entries(grid, end):
    record = next(records(grid, end, end + 1))
    return [each for each in (*record.modes, *record.withheld) if each.frequency_hz < 0.2]


def governed(seed):
    """A common mode of 40 to 60%, under loads with a short memory."""
    rng, grid = np.random.default_rng([seed, 9]), traces(seed)
    rad_s, ratio, lag_s = rng.uniform([2 * np.pi * 0.09, 0.4, 4], [2 * np.pi * 0.12, 0.6, 10])
    below = np.polymul(
        [1, 2 * ratio * rad_s, rad_s**2], [np.exp(rng.uniform(*np.log([0.5, 3]))), 1]
    )
    common = lfilter(*bilinear([lag_s, 1], below, TICK_HZ), rng.standard_normal(TICKS))
    trace = np.diff(common, prepend=0)
    return grid + np.exp(rng.uniform(*np.log([0.3, 1.2]))) * trace / trace.std() * grid[0].std()


@pytest.mark.parametrize(("seed", "end"), [(228, 420), (242, 760), (248, 1100)])
def test_nh4_the_common_motion_is_not_listed_as_a_mode(seed, end):
    assert slow_entries(governed(seed), end) == []


@pytest.mark.parametrize(
    ("pct", "sides"), [(13, np.cos(np.arange(AREAS) / 3)), (4, np.ones(AREAS))]
)
def test_a_slow_mode_is_listed_if_it_has_two_sides_or_little_damping(pct, sides):
    swing = changing_swing(np.random.default_rng(0), 0.135, pct)
    trace, grid = np.diff(swing, prepend=0), traces(0)
    (found,) = slow_entries(grid + np.outer(sides, trace / trace.std() * grid[0].std()), 1100)
    assert found.frequency_hz == pytest.approx(0.135, abs=0.01)

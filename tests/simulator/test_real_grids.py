"""What real recordings have: a frequency that wanders, and PMUs on dead lines."""

import numpy as np
import pytest

from swingwatch.phasor.liveness import Ratings, find_dead
from swingwatch.simulator.scenario import GridSettings, Scenario, SensorFault
from swingwatch.simulator.world import World


def world(faults=(), **grid):
    settings = GridSettings(sensors_per_area=4, **grid)
    return World(Scenario(grid=settings, sensor_faults=list(faults)), 8, 1)


def test_wander_is_common_to_all_areas_and_turns_their_angles():
    plain, wandering = world(), world(wander_mhz=12)
    added = [wandering.samples(a, 0, 600) - plain.samples(a, 0, 600) for a in (0, 5)]
    assert added[0][0].std() == pytest.approx(0.012, rel=0.3)
    np.testing.assert_allclose(added[0][0], added[1][-1], atol=1e-5)
    turned = (wandering.angles_rad(0, 0) - plain.angles_rad(0, 0))[0]
    slopes_hz = np.gradient(turned, 1 / 30) / (2 * np.pi)
    np.testing.assert_allclose(slopes_hz, added[0][0, : len(turned)], atol=1e-4)
    np.testing.assert_allclose(wandering.terminals(0, 0, 20).mw, plain.terminals(0, 0, 20).mw)


@pytest.mark.parametrize("volts", [None, 1000])
def test_a_dead_line_sends_noise_that_an_area_leaves_out(volts):
    own = world([SensorFault(kind="dead_line", areas=[2], strength=volts)])
    hz, kv = own.reported_hz(2, 1), own.phasors(2, 1).volts / 1000
    assert hz[0].std() > 0.01 and np.array_equal(hz[1:], world().reported_hz(2, 1)[1:])
    unrated = Ratings(np.full(len(kv), np.nan), np.zeros(len(kv), bool), np.zeros(len(kv)))
    dead = find_dead(kv, hz, 30, unrated, kv.max)
    assert dead.frequency[0].all() and not dead.frequency[1:].any()
    assert np.isnan(own.samples(2, 0, 20)).any(1).tolist() == [True] + [False] * (len(kv) - 1)

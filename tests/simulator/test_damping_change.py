"""A change of damping acts through the power balance, as in a real grid."""

import numpy as np
import pytest

from swingwatch.arrays import RATE_HZ
from swingwatch.simulator.dynamics import gather
from swingwatch.simulator.scenario import DampingChange, GridSettings, Scenario, ShortCircuit
from swingwatch.simulator.world import World


@pytest.mark.parametrize("at_s", [6, 6.5, 7])
def test_the_angle_stays_the_integral_of_the_speed_and_the_new_pole_is_exact(at_s):
    events = [ShortCircuit(at_s=1), DampingChange(at_s=at_s, for_s=20, damping_pct=0.5)]
    grid = GridSettings(least_damping_pct=9, ambient_mhz=1e-9)
    world = World(Scenario(grid=grid, events=events), 12, 1)
    mode = world.grid.widest_mode
    phase = np.sqrt(np.sign(np.sum(world.grid.outputs[:, mode] ** 2)))
    states = phase * gather(world.dynamics.states, 5 * RATE_HZ, 15 * RATE_HZ)[mode]
    speed, angle = states.real, (states / world.grid.poles[mode]).real
    unexplained = np.diff(angle) * RATE_HZ - (speed[1:] + speed[:-1]) / 2
    assert abs(unexplained).max() < 0.005 * abs(speed).max()
    later = speed[3 * RATE_HZ :]
    taps = np.linalg.lstsq(np.c_[later[1:-1], later[:-2]], later[2:])[0]
    pole = RATE_HZ * np.log(max(np.roots([1, *-taps]), key=np.imag))
    assert pole == pytest.approx(world.events.poles(np.array([10.0]))[mode, 0])

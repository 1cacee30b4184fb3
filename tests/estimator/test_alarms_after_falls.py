"""A fall in damping moves the pole, and that must not widen the errors that alarms go by."""

import numpy as np
import pytest

import swingwatch
from bench.commands.falls import AREAS, Fall, drawn
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow
WATCHED_S = 30


def alarms_after_fall(folder, seed):
    """The time and level of each alarm that rose at the fallen mode."""
    grid, fault, change = drawn(seed)
    world = World(Scenario(grid=grid, events=[fault, change]), AREAS, seed)
    rows = [world.samples(area, 0, int(change.at_s) + WATCHED_S) for area in range(AREAS)]
    areas = np.repeat(range(AREAS), [len(own) for own in rows])
    np.savez(folder / "fall.npz", freq_hz=np.vstack(rows), area_of_sensor=areas, rate=30)
    hz = Fall.of(world, change).hz
    return [
        (each.at, each.alarm.level)
        for each in swingwatch.analyze(folder / "fall.npz", jobs=1).alarms
        if each.event in ("raised", "escalated")
        and abs((each.alarm.frequency_hz or 0) - hz) <= 0.05
    ]


@pytest.mark.parametrize(
    ("seed", "level", "by_s"),
    [(5700010, "alert", 54), (5700062, "alert", 40), (5700014, "emergency", 54)],
)
def test_a_fall_raises_its_alarm_as_soon_as_in_0_6_0(tmp_path, seed, level, by_s):
    alarms = alarms_after_fall(tmp_path, seed)
    assert any(at_s <= by_s and own in (level, "emergency") for at_s, own in alarms), alarms

"""A tone and a true fall keep their alarms, from the samples on."""

import numpy as np
import pytest
from support import modal_grid
from support.stories import two_disturbances

import swingwatch
from swingwatch.simulator.scenario import (
    DampingChange,
    Forced,
    GridSettings,
    Scenario,
    ShortCircuit,
)
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


def simulated(folder, events, seed, seconds, ambient_mhz=0.5):
    grid = GridSettings(least_damping_pct=5.8, ambient_mhz=ambient_mhz, sensors_per_area=3)
    world = World(Scenario(grid=grid, events=events), 12, seed)
    rows = [world.samples(area, 0, seconds) for area in range(12)]
    areas = np.repeat(range(12), [len(own) for own in rows])
    np.savez(folder / "case.npz", freq_hz=np.vstack(rows), area_of_sensor=areas, rate=30)
    return swingwatch.analyze(folder / "case.npz")


def test_vd1_a_steady_tones_alarm_does_not_turn_to_poor_damping_after_a_fault(tmp_path):
    events = [ShortCircuit(at_s=7, every_s=36, size_mhz=60), Forced(at_s=40, size_mhz=20)]
    changes = simulated(tmp_path, events, 1, 110, ambient_mhz=0.25).alarms
    assert changes and "poorly_damped" not in [c.alarm.kind for c in changes if c.at > 80]


def test_vd3_a_large_swing_whose_damping_falls_under_3_is_an_emergency(tmp_path):
    draw = np.random.default_rng([15, 5]).uniform
    fault = ShortCircuit(at_s=24, size_mhz=draw(40, 140))
    fall = DampingChange(at_s=24 + draw(3, 10), for_s=500, damping_pct=draw(0, 2.7))
    assert "emergency" in [c.alarm.level for c in simulated(tmp_path, [fault, fall], 15, 74).alarms]


@pytest.mark.parametrize("seed", [1, 10, 82])
def test_a_burst_leaves_no_alarm_of_low_damping_standing_on_a_healthy_grid(tmp_path, seed):
    events = two_disturbances("burst", np.random.default_rng([seed, 7]))
    grid = GridSettings(sensors_per_area=3, least_damping_pct=5.8, ambient_mhz=0.5)
    world = World(Scenario(grid=grid, events=events), 10, seed)
    rows = [world.samples(area, 0, 140) for area in range(10)]
    areas = np.repeat(range(10), [len(own) for own in rows])
    np.savez(tmp_path / "case.npz", freq_hz=np.vstack(rows), area_of_sensor=areas, rate=30)
    last = {each.alarm.id: each for each in swingwatch.analyze(tmp_path / "case.npz").alarms}
    assert "low_damping" not in [c.alarm.kind for c in last.values() if c.event != "cleared"]


@pytest.mark.slow
def test_yd3_a_second_camp_among_repeated_faults_raises_blind(tmp_path):
    world = modal_grid.World(np.random.default_rng([0, 913]), 20, 100)
    main, is_forged = world.main, np.zeros(20)
    main.damping_pct = 3.0
    is_forged[np.argsort(-abs(main.shape))[1:14:2]] = 1
    world.add_mode(main.hz, 9.0, main.shape * is_forged + 1e-9, 1.0)
    main.shape = main.shape * (1 - is_forged)
    for at_s in range(14, 100, 24):
        world.blow(at_s, 80)
    world.record(path := tmp_path / "case.npz")
    assert "blind" in {each.alarm.kind for each in swingwatch.analyze(path).alarms}

"""A steady tone's alarm and event outlast a fault."""

import zlib

import numpy as np
import pytest
from support import modal_grid

import swingwatch
from swingwatch.simulator.scenario import (
    Forced,
    GridSettings,
    Scenario,
    ShortCircuit,
)
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


def simulated(folder, events, seed, seconds):
    grid = GridSettings(least_damping_pct=5.8, ambient_mhz=0.5, sensors_per_area=3)
    world = World(Scenario(grid=grid, events=events), 12, seed)
    rows = [world.samples(area, 0, seconds) for area in range(12)]
    areas = np.repeat(range(12), [len(own) for own in rows])
    np.savez(folder / "case.npz", freq_hz=np.vstack(rows), area_of_sensor=areas, rate=30)
    return swingwatch.analyze(folder / "case.npz")


def tone_and_fault(seed):
    world = modal_grid.World(np.random.default_rng([seed, zlib.crc32(b"Mfault")]), 10, 150)
    world.force(world.main.mean_hz + world.draw(-0.015, 0.015), 12, world.ramp(1, 0, 100, 1))
    world.blow(50, world.draw(60, 150))
    return world


def alarms_by_80_s(folder, world):
    world.record(folder / "case.npz")
    changes = swingwatch.analyze(folder / "case.npz", to=80).alarms
    return [change for change in changes if change.alarm.kind != "unconfirmed"]


def test_vd4_a_tones_alarm_is_not_cleared_while_it_sounds(tmp_path):
    events = [change.event for change in alarms_by_80_s(tmp_path, tone_and_fault(2))]
    assert "raised" in events and "cleared" not in events


def test_vd5_a_tones_event_has_no_certified_damping(tmp_path):
    tone = Forced(at_s=30, for_s=80, size_mhz=np.random.default_rng([3, 5]).uniform(4, 25))
    events = simulated(tmp_path, [tone, ShortCircuit(at_s=75, size_mhz=50)], 3, 110).events
    assert [e.get("damping_pct") for e in events if abs(e["frequency_hz"] - 0.64) < 0.02] == [None]


def test_je7_a_tone_that_has_no_kind_keeps_one_alarm_and_its_size_through_a_fault(tmp_path):
    tone = Forced(at_s=30, for_s=80, size_mhz=np.random.default_rng([3, 5]).uniform(4, 25))
    found = simulated(tmp_path, [tone, ShortCircuit(at_s=75, size_mhz=50)], 3, 110)
    assert any(mode.steady for record in found.records for mode in record.withheld)
    alarms = [each.alarm for each in found.alarms if each.alarm.kind != "unconfirmed"]
    assert len({each.id for each in alarms}) == 1
    assert {each.kind for each in alarms} == {"sustained"}
    (event,) = (each for each in found.events if abs(each["frequency_hz"] - 0.64) < 0.02)
    assert (event["kind"], event.get("damping_range_pct")) == ("sustained", None)
    assert event["peak_mhz"] < 16

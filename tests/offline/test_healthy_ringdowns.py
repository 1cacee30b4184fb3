"""The tail of a healthy ringdown is no fall in damping."""

import msgspec
import numpy as np
import pytest

import swingwatch
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World
from tests.offline.test_tones_after_faults import alarms_by_80_s, tone_and_fault

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("seed", "pct", "sizes_mhz", "trip_s"),
    [
        (9, 7.006, (57.04, 7.10, 45.45), 28.473),
        (1066, 7.903025711753542, (91.06057551368943, 17.70064909197937, 58.07), 32.38620175486651),
    ],
)
def test_va2_a_second_disturbance_of_a_healthy_grid_raises_no_confirmed_alarm(
    tmp_path, seed, pct, sizes_mhz, trip_s
):
    grid = {"family": "close", "least_damping_pct": pct, "ambient_mhz": 1, "sensors_per_area": 3}
    events = [
        {"kind": "short_circuit", "at_s": 22, "size_mhz": sizes_mhz[0]},
        {"kind": "trip", "at_s": trip_s, "size_mhz": sizes_mhz[1]},
        {"kind": "short_circuit", "at_s": 58, "size_mhz": sizes_mhz[2]},
    ]
    world = World(msgspec.convert({"grid": grid, "events": events}, Scenario), 12, seed)
    rows = [world.samples(area, 0, 90) for area in range(12)]
    areas = np.repeat(range(12), [len(own) for own in rows])
    np.savez(path := tmp_path / "case.npz", freq_hz=np.vstack(rows), area_of_sensor=areas, rate=30)
    alarms = [change.alarm for change in swingwatch.analyze(path).alarms]
    assert [each.text for each in alarms if each.kind != "unconfirmed" and each.frequency_hz] == []


def test_va2_a_single_healthy_ringdown_raises_no_confirmed_alarm(tmp_path):
    (world := tone_and_fault(3)).tones.clear()
    assert not alarms_by_80_s(tmp_path, world)

"""Open bugs in when a swing's alarm is raised and ended."""

import msgspec
import numpy as np
import pytest
from support.alarms import Shift
from support.known import xfail_always, xfail_mostly
from support.records import withheld

import swingwatch
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World
from tests.alarms.test_right_alarms import sure


@pytest.mark.slow
@xfail_mostly(reason="VA2: a trip that hides under a large ringdown passes for a fall")
def test_va2_a_hidden_trip_on_a_healthy_grid_raises_no_confirmed_alarm(tmp_path):
    grid = {
        "family": "close",
        "least_damping_pct": 7.903025711753542,
        "ambient_mhz": 1,
        "sensors_per_area": 3,
    }
    events = [
        {"kind": "short_circuit", "at_s": 22, "size_mhz": 91.06057551368943},
        {"kind": "trip", "at_s": 32.38620175486651, "size_mhz": 17.70064909197937},
        {"kind": "short_circuit", "at_s": 58, "size_mhz": 58.07},
    ]
    world = World(msgspec.convert({"grid": grid, "events": events}, Scenario), 12, 1066)
    rows = [world.samples(area, 0, 86) for area in range(12)]
    areas = np.repeat(range(12), [len(own) for own in rows])
    np.savez(path := tmp_path / "case.npz", freq_hz=np.vstack(rows), area_of_sensor=areas, rate=30)
    alarms = [change.alarm for change in swingwatch.analyze(path).alarms]
    assert [each.text for each in alarms if each.kind != "unconfirmed" and each.frequency_hz] == []


@xfail_always(reason="GT1: only a certified tone is known to be in the ambient samples")
def test_gt1_a_stopped_tone_that_no_fit_certified_leaves_no_alarm_of_ambient_damping():
    shift, echo = Shift(), withheld(0.49, 0.8, (1, 4.5), span_s=240, fell_from_pct=8)
    shift.windows(20, sure(0.49, 7))
    assert shift.ambient(12, echo) == ["cleared sustained alert"]

"""Alarms and events go by readings that are withheld as falling or as steady."""

import numpy as np
import pytest
from support import modal_grid

import swingwatch


def analysis(folder, world):
    world.record(folder / "case.npz")
    return swingwatch.analyze(folder / "case.npz")


def lasting_fall(seed, seconds, *ranges):
    world = modal_grid.World(np.random.default_rng(seed), 10, seconds)
    to_pct, after_s, mhz = (world.draw(*each) for each in ranges)
    world.main.damping_pct = world.ramp(world.draw(5.5, 8), to_pct, 24 + after_s)
    world.blow(24, mhz)
    return world


@pytest.mark.slow
@pytest.mark.parametrize(
    "fall",
    [
        ([1, 77], 110, (1.5, 4.2), (2, 9), (25, 120)),
        ([26, 78], 120, (1.5, 3.8), (3, 9), (22, 55)),
        ([82, 78], 110, (1.5, 3.8), (3, 9), (22, 55)),
    ],
    ids=["one poor reading is published", "every poor reading is withheld", "there are only two"],
)
def test_xk1_the_alarm_of_a_lasting_fall_stays_up(tmp_path, fall):
    changes = analysis(tmp_path, lasting_fall(*fall)).alarms
    events = [each.event for each in changes if each.alarm.kind != "unconfirmed"]
    assert "low_damping" in [each.alarm.kind for each in changes]
    assert events and "cleared" not in events


@pytest.mark.slow
def test_xk2_a_tone_is_not_called_growing_40_s_after_its_start(tmp_path):
    world = modal_grid.World(np.random.default_rng([3, 77]), 10, 100)
    hz = world.main.mean_hz + world.draw(-0.02, 0.02)
    world.force(hz, world.draw(3, 35), world.ramp(0, 1, 24, 1))
    world.blow(65, world.draw(30, 100))
    alarms = [each.alarm for each in analysis(tmp_path, world).alarms]
    kinds = [each.kind for each in alarms if each.changed_at <= 64 and each.kind != "unconfirmed"]
    assert kinds[-1] != "growing"


@pytest.mark.slow
def test_xk5_the_event_of_a_fall_does_not_give_only_a_safe_figure(tmp_path):
    world = lasting_fall([4, 78], 104, (1.5, 3.8), (3, 9), (22, 55))
    events = analysis(tmp_path, world).events
    (event,) = (each for each in events if abs(each["frequency_hz"] - world.main.mean_hz) < 0.03)
    assert (event.get("damping_pct") or event["damping_range_pct"][1]) < 5

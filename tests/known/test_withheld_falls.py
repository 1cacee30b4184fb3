"""An open bug of falls whose poor readings are all withheld."""

import numpy as np
import pytest
from support.modal_grid import World

import swingwatch


@pytest.mark.slow
@pytest.mark.xfail(strict=False, reason="XK1: a true alarm clears with no better reading")
def test_xk1_an_alarm_stays_up_although_every_poor_reading_is_withheld(tmp_path):
    world = World(np.random.default_rng([26, 78]), 10, 120)
    to_pct, after_s, mhz = (world.draw(*each) for each in ((1.5, 3.8), (3, 9), (22, 55)))
    world.main.damping_pct = world.ramp(world.draw(5.5, 8), to_pct, 24 + after_s)
    world.blow(24, mhz)
    world.record(tmp_path / "case.npz")
    changes = swingwatch.analyze(tmp_path / "case.npz").alarms
    events = [each.event for each in changes if each.alarm.kind != "unconfirmed"]
    assert events and "cleared" not in events

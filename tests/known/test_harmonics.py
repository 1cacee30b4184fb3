"""A periodic load should have one alarm."""

from support.alarms import Shift
from support.known import xfail_always

from tests.events.test_right_alarms import rises, steady


@xfail_always(reason="UW20: harmonics join only a confirmed swing")
def test_uw20_a_load_has_one_alarm_although_one_area_sees_its_own_frequency():
    own = steady(0.4, 30, areas=[2], confirmed=False)
    harmonics = steady(1.2, 9, areas=[2, 3]), steady(2.0, 6, areas=[2, 3])
    assert len(rises(Shift().windows(20, own, *harmonics))) == 1

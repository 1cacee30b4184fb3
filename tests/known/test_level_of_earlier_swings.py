from support.alarms import Shift
from support.known import xfail_always

from tests.gateway.alarms.test_earlier import entry, listing, present


@xfail_always(reason="ZR1: an area of 0.8.0 has kept only the swing's peak")
def test_zr1_a_fault_during_an_alert_makes_no_emergency_afterwards():
    shift, on_time = Shift(), []
    for windows, mhz in ((10, 9), (3, 36), (10, 9)):
        on_time += shift.windows(windows, present(mhz=mhz, areas=(1, 2)), hostile_budget=1)
    assert on_time[0] == "raised sustained alert"
    on_time += shift.windows(310, hostile_budget=1)
    late = (entry(area, 10_002, 10_046, mhz=36) for area in (7, 8))
    assert not any("emergency" in change for change in on_time + listing(shift, *late))

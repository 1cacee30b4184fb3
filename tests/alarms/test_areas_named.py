"""Which areas an alarm names."""

from support.alarms import Shift
from support.records import notice


def test_nj45_a_swing_that_all_areas_report_is_not_blamed_on_one():
    shift, sustained = Shift(), notice("sustained", 0.43, 30, [0])
    shift.windows(20, sustained, notice("poorly_damped", 0.43, 30, [0, 1, 2, 3]))
    [alarm] = shift.book.active()
    assert alarm.areas == [0, 1, 2, 3] and "Only one area" not in alarm.text

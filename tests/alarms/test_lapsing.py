"""Alarms that end with no evidence of their swing's end."""

import pytest
from support.alarms import Shift
from support.records import notice

from swingwatch.alarms.rules import LAPSE_WINDOWS

TONE = notice("sustained", 0.43, 30)


def ends_of(said):
    return [each for each in said if each.startswith(("cleared", "lapsed"))]


def test_nu5_a_swing_after_a_long_gap_has_an_alarm_of_its_own():
    shift = Shift()
    assert shift.windows(20, TONE) == ["raised sustained emergency"]
    shift.end += 9 * 86400
    assert shift.windows(20, TONE) == ["lapsed sustained emergency", "raised sustained emergency"]


def test_nu5_an_alarm_outlasts_a_short_outage_but_not_a_long_one():
    shift = Shift()
    shift.windows(20, TONE)
    assert not ends_of(shift.windows(LAPSE_WINDOWS - 1, reason="too_few_areas"))
    assert ends_of(shift.windows(2, reason="too_few_areas")) == ["lapsed sustained emergency"]


def test_nu14_how_a_blind_spell_ends_does_not_depend_on_the_windows_before_it():
    def ends_after(count):
        shift = Shift()
        shift.windows(count)
        shift.windows(30, reason="too_few_areas")
        shift.end += 600
        return ends_of(shift.windows(30))

    assert ends_after(LAPSE_WINDOWS + 10) == ends_after(10) == ["cleared blind alert"]


@pytest.mark.parametrize(("hz", "end"), [(0.5, "lapsed"), (0.8, "cleared")])
def test_nj10_a_swing_beside_a_far_larger_one_is_not_said_to_have_gone(hz, end):
    shift, small, large = Shift(), notice("sustained", 0.43, 12), notice("growing", hz, 100)
    shift.windows(20, small)
    shift.windows(10, small, large)
    assert ends_of(shift.windows(40, large)) == [f"{end} sustained alert"]

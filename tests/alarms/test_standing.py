"""Which readings let an alarm outlast its swing."""

import pytest
from msgspec.structs import replace
from support.alarms import Shift
from support.records import mode, notice, withheld

from swingwatch.alarms.rules import LAPSE_WINDOWS

FALLEN = withheld(backed=(0, 4.2), falling_from_pct=3.2)
POOR_SWING = notice("poorly_damped", hz=0.25, amplitude=8)


def test_xk1_poor_figures_that_are_all_withheld_hold_their_alarm_until_it_lapses():
    shift = Shift()
    assert shift.windows(4, FALLEN) == ["raised withheld alert"]
    assert shift.windows(100) == ["updated low_damping alert"]
    assert shift.windows(2 * LAPSE_WINDOWS) == ["lapsed low_damping alert"]


def test_xk1_three_better_readings_clear_that_alarm():
    shift = Shift()
    shift.windows(4, FALLEN)
    shift.windows(100)
    assert shift.windows(2, mode(damping=8)) == []
    assert shift.windows(1, mode(damping=8)) == ["cleared low_damping alert"]


@pytest.mark.parametrize(
    "later",
    [
        withheld(backed=(0, 7.5), falling_from_pct=6.5),
        replace(withheld(backed=(0, 7.5)), reason="forced_or_undamped"),
    ],
    ids=["with a figure", "without one"],
)
def test_they_do_not_hold_it_if_the_ringdown_has_recovered(later):
    shift = Shift()
    shift.windows(4, FALLEN)
    shift.windows(3, later)
    assert shift.windows(30)[-1].startswith("lapsed")


@pytest.mark.parametrize(
    ("readings", "stands"),
    [
        ([mode(damping=5.3)] * 6, False),
        ([mode(damping=6, error=0.2)] * 4 + [mode(damping=4.5, error=1.5)] * 3, False),
        ([mode(damping=4.5, error=0.6)] * 6, True),
    ],
    ids=["within the margin", "the rough end of a healthy ringdown", "poor"],
)
def test_je43_an_alarm_that_notices_raised_outlasts_them_only_on_a_poor_damping(readings, stands):
    shift = Shift()
    assert shift.windows(6, POOR_SWING) == ["raised poorly_damped alert"]
    for each in readings:
        shift.windows(1, each)
    shift.windows(40)
    assert bool([*shift.book.active()]) == stands


@pytest.mark.parametrize(("top_pct", "stands"), [(6.6, False), (11, True)], ids=["sharp", "rough"])
def test_je43_better_figures_of_the_same_ringdown_count_though_withheld(top_pct, stands):
    shift = Shift()
    assert shift.windows(3, mode(damping=4)) == ["raised low_damping alert"]
    shift.windows(3, withheld(backed=(0, top_pct), falling_from_pct=6))
    shift.windows(40)
    assert bool([*shift.book.active()]) == stands


@pytest.mark.parametrize(("error", "stands"), [(1.5, False), (0.3, True)], ids=["rough", "sharp"])
def test_je43_the_rough_end_of_a_ringdown_does_not_overrule_those_figures(error, stands):
    shift = Shift()
    assert shift.windows(6, POOR_SWING) == ["raised poorly_damped alert"]
    shift.windows(4, withheld(backed=(0, 6.6), falling_from_pct=6))
    shift.windows(3, mode(damping=4.5, error=error))
    shift.windows(40)
    assert bool([*shift.book.active()]) == stands


def test_those_of_a_later_ringdown_do_not():
    shift = Shift()
    shift.windows(3, mode(damping=4))
    shift.windows(60)
    assert shift.windows(3, withheld(backed=(0, 6.6), falling_from_pct=6)) + shift.windows(40) == []


@pytest.mark.parametrize(
    ("count", "top_pct", "stands"), [(2, 4.2, True), (2, 5.5, False), (1, 4.2, False)]
)
def test_xk1_two_poor_figures_hold_an_alarm_if_a_whole_range_is_poor(count, top_pct, stands):
    shift = Shift()
    assert shift.windows(6, POOR_SWING) == ["raised poorly_damped alert"]
    shift.windows(count, withheld(backed=(0, top_pct), falling_from_pct=3.2))
    shift.windows(40)
    assert bool([*shift.book.active()]) == stands

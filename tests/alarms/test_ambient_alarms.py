"""When the ambient readings of a poor mode raise its alarm, and when they clear it."""

import pytest
from support.alarms import Shift
from support.records import mode, withheld

LOUD = mode(0.62, 8, amplitude=1.2)
RAISED = ["raised low_damping alert"]


def ranged(*ends, warns=False, mhz=0.2, **fields):
    return withheld(0.2, mhz, ends, span_s=600, may_be_poorly_damped=warns, **fields)


def certified(pct, *ends):
    found = mode(0.2, pct, amplitude=0.2)
    found.damping_interval_pct = ends
    return found


@pytest.mark.parametrize("spanning", [ranged(1.9, 17), ranged(4.9, 12), certified(8.1, 3, 11.4)])
def test_ne4_nj36_only_a_reading_that_is_wholly_over_the_limit_clears_an_alarm(spanning):
    shift = Shift()
    assert shift.ambient(1, LOUD, ranged(0.8, 6.3, warns=True, fell_from_pct=7.0)) == RAISED
    assert shift.ambient(20, LOUD, spanning) == []
    assert shift.ambient(3, LOUD, ranged(5.1, 12)) == ["cleared low_damping alert"]


@pytest.mark.parametrize("before", [certified(8.5, 5.7, 12.6), ranged(3.7, 13.4)])
def test_ne4_a_warning_after_healthy_records_is_a_fall_although_the_votes_call_none(before):
    shift = Shift()
    shift.ambient(12, LOUD, before)
    assert shift.ambient(40, LOUD, ranged(0.9, 9)) == []
    assert shift.ambient(1, LOUD, ranged(0.6, 5.9, warns=True)) == RAISED


def test_the_vague_ranges_of_a_tone_do_not_count_as_healthy_records():
    shift = Shift()
    shift.ambient(30, LOUD, ranged(1.9, 17))
    assert shift.ambient(30, LOUD, ranged(0.6, 4, warns=True)) == []


@pytest.mark.parametrize("between", [[ranged(1.1, 6.4)], [ranged(0.6, 5.8, warns=True)], []])
def test_nh1_a_record_that_says_nothing_either_way_does_not_restart_the_wait(between):
    shift, said = Shift(), []
    for _ in range(3):
        said += shift.ambient(2, LOUD, *between)
        said += shift.ambient(6, LOUD, certified(1.3, 0.6, 3.3))
    assert said == RAISED


def test_a_mode_that_reads_low_in_under_half_of_the_records_raises_no_alarm():
    shift = Shift()
    for _ in range(10):
        assert shift.ambient(2, LOUD, certified(3.5, 2.2, 4.9)) == []
        assert shift.ambient(6, LOUD, ranged(3, 7)) == []

"""The last, rough readings of a ringdown do not undo its sharp ones."""

import pytest
from support.alarms import Shift
from support.records import mode


def is_up_after_a_calm(*readings):
    shift = Shift()
    shift.windows(6, mode(0.4, 1.7, error=0.1, amplitude=40))
    for damping, error in readings:
        shift.windows(1, mode(0.4, damping, error=error, amplitude=4))
    shift.windows(40)
    return bool(shift.book.active())


@pytest.mark.parametrize("count", [1, 3, 10])
@pytest.mark.parametrize("reading", [(0.6, 0.5), (3.7, 2.0)], ids=str)
def test_a_rough_reading_that_reaches_zero_does_not_let_a_calm_grid_clear(reading, count):
    assert is_up_after_a_calm(*[reading] * count)


def test_with_no_sharper_one_it_may_be_a_tones_and_ends_with_its_swing():
    shift = Shift()
    shift.windows(8, mode(0.4, 0.6, error=0.5, amplitude=40))
    assert shift.book.active()
    shift.windows(40)
    assert not shift.book.active()


def test_better_readings_still_clear_it():
    assert not is_up_after_a_calm((0.6, 0.5), *[(8, 0.3)] * 3)

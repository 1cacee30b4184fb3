"""A harmonic belongs to its swing."""

from support.alarms import Shift
from support.records import notice


def test_wb9_a_harmonic_that_is_warned_of_first_after_a_gap_raises_nothing():
    shift, harmonic = Shift(), notice("sustained", 0.9, 8)
    said = shift.windows(10, notice("sustained", 0.45, 60), harmonic)
    said += shift.windows(15, reason="missed_deadline")
    said += shift.windows(5, notice("oscillating", 0.45, 60), harmonic)
    assert said == ["raised sustained emergency"]
    assert shift.windows(5, harmonic)  # it is a swing of its own once it outlasts the other

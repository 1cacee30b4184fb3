"""Each swing should have one alarm, and the log should give each change as it was made."""

from support.alarms import Shift
from support.known import xfail_always
from support.records import notice

from tests.gateway.alarms.test_restarts import receiver  # noqa: F401


def rises(said):
    return [each for each in said if each.startswith("raised") and "blind" not in each]


@xfail_always(reason="JE21: a swing whose frequency steps gets a second alarm")
def test_je21_a_swing_whose_frequency_steps_keeps_one_alarm():
    shift = Shift()
    said = shift.windows(10, notice("sustained", 1.0, 30))
    assert len(rises(said + shift.windows(10, notice("sustained", 1.07, 30)))) == 1

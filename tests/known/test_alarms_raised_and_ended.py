"""Open bugs in when a swing's alarm is raised and ended."""

from support.alarms import Shift
from support.known import xfail_always
from support.records import withheld

from tests.alarms.test_right_alarms import sure


@xfail_always(reason="GT1: only a certified tone is known to be in the ambient samples")
def test_gt1_a_stopped_tone_that_no_fit_certified_leaves_no_alarm_of_ambient_damping():
    shift, echo = Shift(), withheld(0.49, 0.8, (1, 4.5), span_s=240, fell_from_pct=8)
    shift.windows(20, sure(0.49, 7))
    assert shift.ambient(12, echo) == ["cleared sustained alert"]

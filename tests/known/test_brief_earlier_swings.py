import pytest
from support.alarms import Shift

from tests.gateway.test_alarm_earlier import entry, listing, present


@pytest.mark.xfail(strict=True, reason="AL63: the gap between two late reports counts as a swing")
def test_al63_two_brief_reports_raise_what_they_would_on_time():
    shift, late = Shift(), Shift()
    swing = present(mhz=8)
    on_time = shift.windows(1, swing, hostile_budget=1) + shift.windows(8, hostile_budget=1)
    on_time += shift.windows(1, swing, hostile_budget=1)
    told = [listing(late, entry(first=end, last=end, mhz=8)) for end in (9000, 9018)]
    assert [change for changes in told for change in changes] == on_time

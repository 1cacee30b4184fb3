"""Open bugs of a time that is a little behind."""

import pytest
from support.known import xfail_always

from tests.protocol.test_clocks import SEVERAL, Site

BLIND = xfail_always(
    reason="QA2: an area that is under 4 s behind is told the time only every 30 s"
)
LATE = xfail_always(
    reason="QA4: samples may lead the time by 2 s, and the deadline has 0.5 s spare"
)


@pytest.mark.parametrize(("for_s", "wall_stops"), [(8, False), pytest.param(3, False, marks=BLIND)])
def test_qa2_areas_answer_within_7_s_of_a_suspend(for_s, wall_stops):
    site = Site(SEVERAL)
    site.wait(3.3)
    for area in site.areas:
        area.paused_until_s = site.network.now_s + for_s
    site.wait(for_s - 1e-4)
    for area in site.areas:
        area._booted_at_s += for_s  # the monotonic clock has stood still
        area.clock_error_s -= for_s * wall_stops
    site.wait(7)
    assert site.answers()


@pytest.mark.parametrize("slow_s", [0.2, pytest.param(1.8, marks=LATE)])
def test_qa4_a_time_that_all_samples_lead_by_more_than_the_deadlines_slack_is_in_doubt(slow_s):
    """`overdue` is sent at 3.5 s, so a time that is over 0.5 s behind misses the 4 s."""
    site = Site(SEVERAL)
    site.set_clocks(site.nodes, -slow_s)
    site.restart(site.nodes, 5)
    site.wait(20)
    for status in site.statuses():
        behind_s = site.network.now_s - status.cluster_time_s
        assert behind_s < 0.5 or status.samples_ahead_s or status.may_be_behind

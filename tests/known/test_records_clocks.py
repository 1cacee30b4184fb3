"""A wrong clock should leave no record of the future, and no wrong time once it is put right."""

import pytest
from support.known import xfail_always

from tests.protocol.test_clocks import DAY_S, ONE_SERVER, Site


@pytest.mark.slow
@xfail_always(reason="JS5: the monitor waits for the last window that a wrong clock recorded")
def test_js5_records_go_on_after_a_shared_clock_was_a_day_ahead():
    site = Site(ONE_SERVER)
    for error_s, for_s in (DAY_S, 30), (0, 90):
        site.set_clocks(site.nodes, error_s)
        site.set_stamps(error_s)
        site.wait(for_s)
    assert any(0 <= site.network.now_s - entry.slot.end < 6 for _, entry in site.ledger.written)


@xfail_always(reason="JS7: late streams bear out a slow clock, even after it is put right")
def test_js7_a_clock_that_was_as_slow_as_the_streams_are_late_is_followed_once_right():
    site = Site(ONE_SERVER, stamps_error_s=-3)
    site.set_clocks(site.nodes, -3)
    site.restart(site.nodes, 15)
    site.wait(10)
    site.set_clocks(site.nodes, 0)
    site.wait(45)
    behind_s = [site.network.now_s - status.cluster_time_s for status in site.statuses()]
    assert max(behind_s) < 0.7

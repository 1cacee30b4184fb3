"""A post that is repeated after an upgrade should have the same body."""

from support.known import xfail_live

from tests.gateway import test_alarm_log_as_written as as_written
from tests.gateway.test_alarm_log_as_written import receiver  # noqa: F401


@xfail_live(reason="BK14: a post of 0.6.0 comes again with the field `earlier`")
async def test_bk14_a_post_of_0_6_0_gains_no_field(rig, receiver):  # noqa: F811
    await as_written.test_bk14_a_change_is_posted_as_it_was_logged(rig, receiver)
    assert "earlier" not in receiver.taken[0]

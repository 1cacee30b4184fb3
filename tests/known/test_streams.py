"""Open bugs in reading PMUs and concentrators."""

from support.known import xfail_always

from tests.phasor.test_layout_changes import fed
from tests.phasor.test_silent_changes import announcing, integers, sent


@xfail_always(reason="CL6: a udp-listen station that changes while its bit is up gives no sign")
def test_cl6_an_unasked_stream_is_not_read_with_the_layout_from_before():
    assert fed(announcing(is_asked=False), sent(integers(20), 2, 3)) == []

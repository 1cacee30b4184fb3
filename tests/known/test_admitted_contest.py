"""Open bugs on a public contest's recordings."""

from support.contest import MARKS, events_near
from support.known import xfail_mostly

pytestmark = MARKS


@xfail_mostly(reason="RD1: a forced swing of 12 MW gets no event")
def test_rd1_a_forcing_that_starts_just_after_a_fault_is_an_event(tmp_path):
    kinds = {event.kind for event in events_near(4, 0.379, tmp_path)}
    assert kinds - {"oscillating", "ringdown"}

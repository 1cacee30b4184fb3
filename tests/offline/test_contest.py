"""A public contest's recordings."""

from support.contest import MARKS, events_near

pytestmark = MARKS


def test_rd2_only_a_neighbour_is_named_for_a_source_that_has_no_pmu(tmp_path):
    """The source is bus 3931, and 3906 is near it."""
    named = {area for event in events_near(10, 1.218, tmp_path) for area in event.source_areas[:1]}
    assert named <= {3906}

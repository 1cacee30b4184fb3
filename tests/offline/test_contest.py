"""A public contest's recordings."""

from support.contest import MARKS, events_near

pytestmark = MARKS


def test_rd2_only_a_neighbour_is_named_for_a_source_that_has_no_pmu(tmp_path):
    """The source is bus 3931, and 3906 is near it."""
    named = {area for event in events_near(10, 1.218, tmp_path) for area in event.source_areas[:1]}
    assert named <= {3906}


def test_rd1_a_forcing_that_starts_just_after_a_fault_is_an_event(tmp_path):
    """Area 2401 swings most, but it takes in more energy than it sends on."""
    events = events_near(4, 0.379, tmp_path)
    assert {event.kind for event in events} - {"oscillating", "ringdown"}
    assert not any(2401 in event.source_areas for event in events)


def test_es66_no_neighbour_is_named_for_a_harmonic_that_its_source_has_no_place_for(tmp_path):
    """Area 6335 is named at 0.75 Hz, and four other harmonics fill its report."""
    assert {area for e in events_near(12, 1.12, tmp_path) for area in e.source_areas} <= {6335}

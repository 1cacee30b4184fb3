"""A figure is withheld where sharper readings of the same grid contradict its frequency."""

import msgspec
import pytest
from support.estimates import fit_of, verdicts_of
from support.tracks import AREAS, FAULT, HOSTILE, QUIET

from swingwatch.estimator.consensus.memory import decode_memory

pytestmark = pytest.mark.usefixtures("stated_errors")


def ringing(*modes_hz, error=0.2, areas=AREAS):
    fit = fit_of([(hz, 6.0, error, 30.0) for hz in (*modes_hz, 1.3)])
    return QUIET | dict.fromkeys(range(areas), fit)


def is_published(hz, story):
    modes = verdicts_of(story, HOSTILE)[-1].modes
    return any(abs(mode.frequency_hz - hz) < 0.005 for mode in modes)


EARLIER = [QUIET, *FAULT, *[ringing(0.45, 0.62)] * 4, *[QUIET] * 10]


@pytest.mark.parametrize(("hz", "is_told"), [(0.57, False), (0.61, True), (0.7, True)])
def test_nr4_a_first_estimate_between_two_modes_of_the_last_ringdown_is_withheld(hz, is_told):
    assert is_published(hz, [*EARLIER, *FAULT, ringing(hz)]) == is_told


def test_a_mode_that_the_disturbance_has_moved_there_is_published_from_its_third_window():
    assert is_published(0.57, [*EARLIER, *FAULT, *[ringing(0.57)] * 3])


def test_modes_that_were_read_over_five_minutes_ago_hold_nothing_back():
    assert is_published(0.57, [*EARLIER, *[QUIET] * 150, *FAULT, ringing(0.57)])


def test_liars_cannot_plant_the_modes_that_would_withhold_a_first_estimate():
    planted = [QUIET, *FAULT, *[ringing(0.45, 0.62, areas=HOSTILE)] * 4]
    assert is_published(0.57, [*planted, *FAULT, ringing(0.57)])


@pytest.mark.parametrize(("hz", "is_told"), [(0.53, False), (0.515, True)])
def test_pc13_a_figure_far_from_a_sharper_one_of_its_mode_is_withheld(hz, is_told):
    story = [QUIET, *FAULT, *[ringing(0.5)] * 4, ringing(hz, error=0.5)]
    assert is_published(hz, story) == is_told


def test_a_memory_that_has_no_modes_yet_is_read_whole():
    stored = msgspec.msgpack.decode(verdicts_of(EARLIER[:9], HOSTILE)[-1].reputation)
    assert stored[2].pop()
    history = decode_memory(msgspec.msgpack.encode(stored)).history
    assert history.tracks and not history.modes_hz

"""Frames that a wrong clock has quarantined are judged again once the time is known."""

import pytest
from msgspec.structs import replace
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.phasor.unjudged import Unjudged

CONFIG = configuration()


def run(from_s, to_s, quarantined=False):
    return replace(run_of(CONFIG, frames(CONFIG, from_s, to_s)), quarantined=quarantined)


@pytest.mark.parametrize("stamps_ahead_s", [0, 300, -3600])
def test_si7_only_frames_that_were_on_time_are_cleared(stamps_ahead_s):
    unjudged, early = Unjudged(), run(stamps_ahead_s, stamps_ahead_s + 2, quarantined=True)
    assert not unjudged.cleared([early], ORIGIN_S + 90_000)
    cleared = unjudged.cleared([run(200, 202)], ORIGIN_S + 202)
    expected = [] if stamps_ahead_s else [(early.frames, False)]
    assert [(each.frames, each.quarantined) for each in cleared] == expected


def test_nothing_is_kept_once_a_stream_has_borne_the_clock_out():
    unjudged = Unjudged()
    unjudged.cleared([run(0, 2)], ORIGIN_S + 2)
    unjudged.cleared([run(100, 102, quarantined=True)], ORIGIN_S + 4)
    assert not unjudged.cleared([run(200, 202)], ORIGIN_S + 202)

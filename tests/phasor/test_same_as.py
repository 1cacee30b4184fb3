"""JS15: stations that the map says are one PMU count once."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import configuration, frames, run_of, swing

from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.signal_map import as_text, parse_map
from tests.phasor.test_copies import PHASORS, SPAN, buffer_of

MAP = "channel,same_as\nB_ASH/*,Ash\n"


def sent(name, idcode, rate=30, until_s=20, text=MAP, phasors=PHASORS, hz=0.02):
    config = configuration(1, rate, idcode, idcode, phasors=phasors)
    config = replace(config, stations=(replace(config.stations[0], name=name),))
    deviation, angle = swing(np.arange(until_s * rate) / rate, 1, amplitude_hz=hz)
    content = frames(config, 0, until_s, currents=(500, angle), frequency_hz=60 + deviation)
    run = run_of(config, content, name)
    return replace(run, configuration=with_map(run.configuration, parse_map(text).for_stream()))


def watched(*runs):
    buffer = buffer_of(*runs)
    return len(buffer.samples(*SPAN)), list(buffer.terminals(*SPAN).names)


@pytest.mark.parametrize("rate", [10, 30, 60])
def test_js15_a_renamed_renumbered_and_resampled_copy_counts_once(rate):
    assert watched(sent("ASH", 1), sent("B_ASH", 2, rate)) == (1, ["ASH/I1"])
    assert watched(sent("ASH", 1), sent("B_ASH", 2, rate, text="channel,scale\n"))[0] == 2


def test_the_copy_stands_in_while_the_original_is_lost():
    buffer = buffer_of(sent("ASH", 1, until_s=10), copy := sent("B_ASH", 2))
    np.testing.assert_array_equal(buffer.samples(*SPAN), buffer_of(copy).samples(*SPAN))


def test_a_swing_that_only_one_copy_shows_is_not_hidden():
    for own, copied in (0.0, 0.02), (0.02, 0.0):
        buffer = buffer_of(sent("ASH", 1, hz=own), sent("B_ASH", 2, hz=copied))
        assert np.nanstd(buffer.samples(*SPAN), axis=1).max() > 0.01


def test_a_line_that_only_the_copy_has_stays():
    other = PHASORS[0], replace(PHASORS[1], name="I7")
    assert watched(sent("ASH", 1), sent("B_ASH", 2, phasors=other)) == (1, ["ASH/I1", "B_ASH/I7"])


def test_a_map_with_no_copies_stays_readable_by_the_last_release():
    assert "same_as" not in as_text(parse_map("channel,scale\nASH/I1,-1\n").rows)

"""A frame that gets no configuration is given out to be stored all the same."""

import pytest
from support.pmu import configuration, frames

from swingwatch.phasor.codec.configuration import Phasor, encode_configuration
from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.unread import UnreadFrames

CONFIG, LARGER = configuration(2), configuration(3)
DATA, ANSWER = frames(CONFIG, 0, 4), encode_configuration(CONFIG)


def fed(unread, content, decoder=None):
    decoder = decoder or StreamDecoder(unread=unread)
    return b"".join(data for _, data in decoder.feed(FrameSplitter().feed(content)))


def taken(unread):
    runs = unread.take(100) + unread.take(102)
    assert all(run.quarantined and set(run.times_s) == {100} for run in runs)
    return b"".join(run.frames for run in runs)


def test_forty_seconds_of_a_large_concentrator_are_all_given_out_to_be_stored():
    config = configuration(250, phasors=(Phasor(),) * 8)
    content = frames(config, 0, 40)
    read = fed(unread := UnreadFrames("a"), content + encode_configuration(config))
    assert read and taken(unread) + read == content


def test_more_frames_than_a_decoder_holds(monkeypatch):
    monkeypatch.setattr("swingwatch.phasor.decoder.MAX_HELD_BYTES", len(DATA) // 4)
    read = fed(unread := UnreadFrames("a"), DATA + ANSWER)
    assert read and taken(unread) + read == DATA


@pytest.mark.parametrize("then", [b"", encode_configuration(LARGER)], ids=["nothing", "another"])
def test_frames_whose_configuration_never_comes(then):
    assert not fed(unread := UnreadFrames("a"), DATA + then)
    assert taken(unread) == DATA


def test_frames_of_two_sizes_are_in_two_runs():
    fed(unread := UnreadFrames("a"), DATA + frames(LARGER, 4, 5))
    unread.take(100)
    assert [run.frames for run in unread.take(102)] == [DATA, frames(LARGER, 4, 5)]


def test_frames_that_get_a_prompt_answer_are_not_stored_twice():
    decoder = StreamDecoder(unread=(unread := UnreadFrames("a")))
    assert not fed(unread, DATA, decoder) and not unread.take(99)
    assert fed(unread, ANSWER, decoder) == DATA
    assert not taken(unread)

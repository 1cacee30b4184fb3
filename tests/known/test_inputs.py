"""Open bugs in the ways by which samples come in."""

import numpy as np
from support.forms import EPOCH, SOURCE, T, metered
from support.known import xfail_always
from support.pmu import fed

from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.readers.labels import read_label
from swingwatch.phasor.waiting import settled_runs

ASH = metered(SOURCE)
LINE = Phasor("V1"), Phasor("I1", True)


def stream(phasors=LINE, name="ASH"):
    return Configuration(1, (Station(name, 1, phasors=phasors),))


def frames(own, status=0):
    current = ASH["im"], np.radians(ASH["ia"])
    values = ASH["f"], np.radians(ASH["va"]), ASH["vm"], status
    data, size = Layout(own).encode(EPOCH + T, *values, currents=current), Layout(own).frame_bytes
    return [data[at : at + size] for at in range(0, len(data), size)]


@xfail_always(reason="JS25: frames between two equal configurations are ruled sure")
def test_js25_frames_of_a_hidden_layout_stay_in_doubt():
    own = stream()
    hidden = stream((LINE[1], LINE[0]))
    sent = [*frames(own)[:30], *frames(hidden, 0x400)[30:60], *frames(own, 0x400)[60:90]]
    arrivals = [("a", [encode_configuration(own), *sent, encode_configuration(own)])]
    (run,) = (run for run in settled_runs(arrivals, {}, True) if EPOCH + 1.5 in run.times_s)
    assert any(run.doubts)


@xfail_always(reason="JS56: a gap may hide a change, and the device cannot be asked")
def test_js56_a_stream_that_cannot_be_asked_is_read_after_a_short_gap():
    decoder, sent = StreamDecoder(heeds_gaps=True, is_asked=False), frames(stream())
    fed(decoder, encode_configuration(stream()), *sent[:30])
    decoder.interrupt()
    assert fed(decoder, *sent[240:270])


@xfail_always(reason="OU12: these words count only with a unit")
def test_ou12_a_simulators_word_for_power_is_known():
    assert read_label("POWR 101 TO 999 CKT 1").quantity == "mw"

"""A stream may be conditioned while others are awaited, and that must change no sample."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.phasor import track
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import Phasor

LINE = Phasor("V1"), Phasor("I1", is_current=True)
FIRST, LAST = (configuration(2, 60, first_idcode=n, phasors=LINE) for n in (1, 5))
SPAN = ORIGIN_S, ORIGIN_S + 28


def run(config, start_s, end_s, seed=0, volts=132e3):
    noise = np.random.default_rng(seed).normal(size=(4, 2, round(60 * (end_s - start_s))))
    content = frames(
        config,
        start_s,
        end_s,
        frequency_hz=60 + noise[0] / 1000,
        angle_rad=noise[1] / 100,
        magnitude_v=volts * (1 + 0.003 * noise[2]),
        currents=(400 + noise[3], noise[1] / 99),
    )
    return run_of(config, content, "first" if config is FIRST else "last", ORIGIN_S + end_s)


def window(before, after, prepares):
    buffer = SampleBuffer(40)
    for each in before:
        buffer.add(each)
    if prepares:
        buffer.prepare(*SPAN)
    for each in after:
        buffer.add(each)
    return buffer


def assert_same(before, after):
    ours, plain = (window(before, after, prepares) for prepares in (True, False))
    for _ in range(2):
        assert_array_equal(ours.samples(*SPAN), plain.samples(*SPAN))
        assert_array_equal(ours.terminals(*SPAN).mw, plain.terminals(*SPAN).mw)


@pytest.mark.parametrize(
    "later_s", [(28, 29), (10, 11), (27, 29), (45, 46)], ids=["new", "late", "clashing", "lapping"]
)
def test_frames_that_come_after_a_span_was_prepared_count_as_they_would_have(later_s):
    before = [run(FIRST, 0, 10), run(FIRST, 11, 28, 1), run(LAST, 0, 27.5, 2)]
    assert_same(before, [run(FIRST, *later_s, 3), run(LAST, 27.5, 28, 4)])


def test_a_voltage_that_is_low_only_beside_a_later_streams_is_still_dead():
    before, after = [run(FIRST, 0, 28, volts=2000)], [run(LAST, 0, 28, 1)]
    assert np.isfinite(window(before, [], False).samples(*SPAN)).all()
    ours, plain = (window(before, after, prepares).readings(*SPAN)[0] for prepares in (True, False))
    assert np.isnan(plain.voltage_kv).all() and np.isnan(ours.voltage_kv).all()


def test_only_the_last_stream_is_left_for_the_close(monkeypatch):
    before = [run(FIRST, 0, 28), run(LAST, 0, 27.5, 1)]
    buffer = window(before, [run(FIRST, 28, 28.5, 2), run(LAST, 27.5, 28, 3)], prepares=True)
    cut, rings = track.cut, []
    monkeypatch.setattr(track, "cut", lambda ring, *rest: rings.append(ring) or cut(ring, *rest))
    assert len(buffer.samples(*SPAN)) == len(buffer.terminals(*SPAN).mw) == 4
    assert len(rings) == 2

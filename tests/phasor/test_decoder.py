"""Framing, configuration changes and timestamps, without sockets."""

import random

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, fed, frames, run_of, stamped

from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.clock import ClockCheck
from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, layout_of
from swingwatch.phasor.codec.framing import (
    HEADER,
    FrameError,
    FrameSplitter,
    Kind,
    body_of,
    checksum,
    encode_frame,
)
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.raw import ruled

CONFIG = configuration()
CFG2 = encode_configuration(CONFIG)
FRAMES = FrameSplitter().feed(frames(CONFIG, 0, 2))


def in_pieces(content, chance):
    splitter, found, at = FrameSplitter(), [], 0
    while at < len(content):
        size = chance.choice([1, 2, 15, 70, 71, 500])
        found += splitter.feed(content[at : at + size])
        at += size
    return found


@pytest.mark.parametrize("seed", range(10))
def test_the_same_frames_come_out_however_the_bytes_are_split(seed):
    sent = [CFG2, *FRAMES[:30], encode_frame(Kind.HEADER, 7, b"\xaa\x01 about"), *FRAMES[30:]]
    assert in_pieces(b"".join(sent), random.Random(seed)) == sent


@pytest.mark.parametrize("offset", range(len(FRAMES[0])))
def test_damage_to_any_byte_costs_that_frame_alone_and_no_long_wait(offset):
    flipped, cut = bytearray(FRAMES[5]), FRAMES[5][:offset] + FRAMES[5][offset + 1 :]
    flipped[offset] ^= 0xF0
    for damaged in (flipped, cut):
        content = b"".join([*FRAMES[:5], damaged, *FRAMES[6:9]])
        assert in_pieces(content, random.Random(offset)) == FRAMES[:5] + FRAMES[6:9]


def test_a_flood_of_false_starts_is_skipped_and_the_stream_recovers():
    splitter = FrameSplitter()
    assert splitter.feed(b"\xaa\x01\x7f\xff" * 100_000) == []
    splitter.feed(b"".join(FRAMES))
    assert splitter.feed(b"".join(FRAMES)) == FRAMES


@pytest.mark.parametrize("bit_before", [0, STAT_CONFIGURATION_CHANGE])
def test_a_change_that_keeps_the_frame_size_is_never_read_with_the_old_layout(bit_before):
    changed = configuration(nominal_hz=50, format=14, change_count=1)
    old = frames(CONFIG, 0, 1, status=bit_before)
    new = frames(changed, 1, 2, status=bit_before ^ STAT_CONFIGURATION_CHANGE)
    decoder = StreamDecoder()
    assert fed(decoder, CFG2, old, CFG2, new) == [(CONFIG, old)]
    assert decoder.wants_configuration
    later = frames(changed, 2, 3, status=bit_before ^ STAT_CONFIGURATION_CHANGE)
    found = fed(decoder, encode_configuration(changed), later)
    assert found == [(changed, new + later)]


def test_frames_of_another_size_wait_for_their_configuration():
    grown, decoder = configuration(stations=4), StreamDecoder()
    new = frames(grown, 1, 2)
    assert fed(decoder, CFG2, new, CFG2) == []
    later, last = frames(grown, 2, 3), frames(grown, 3, 4)
    assert fed(decoder, later, encode_configuration(grown), last) == [(grown, later + last)]


def test_an_absent_station_does_not_look_like_a_change():
    content = frames(CONFIG, 0, 1, status=[[0], [0xFFFF], [0]])
    assert fed(StreamDecoder(), CFG2, content) == [(CONFIG, content)]


def test_frames_that_wait_for_a_configuration_are_all_given_out_and_few_are_kept(monkeypatch):
    for bound in ("decoder.MAX_UNFIT_BYTES", "waiting.MOST_BYTES"):
        monkeypatch.setattr(f"swingwatch.phasor.{bound}", 10 * 30 * len(FRAMES[0]))
    decoder, sent = StreamDecoder(), frames(CONFIG, 0, 100)
    given, _ = StreamDecoder().feed(FrameSplitter().feed(sent))
    assert b"".join(run.frames for run in given) == sent
    assert fed(decoder, sent, CFG2) == [(CONFIG, frames(CONFIG, 90, 100))]


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("kind", [Kind.CFG2, Kind.CFG3])
def test_any_content_under_a_right_checksum_is_decoded_or_refused(kind, rounds=150):
    chance = random.Random(kind)
    original = body_of(encode_configuration(configuration(stations=2, format=3), kind))
    outcomes = set()
    for _ in range(rounds):
        body = bytearray(original)
        for _ in range(chance.randint(1, 3)):
            body[chance.randrange(len(body))] = chance.choice(
                [0, 1, 0x7F, 0xFF, chance.randrange(256)]
            )
        config = encode_frame(kind, 7, bytes(body))
        try:
            layout = layout_of(config)
        except FrameError:
            outcomes.add("refused")
            continue
        outcomes.add("decoded")
        bodies = (chance.randbytes(layout.frame_bytes - 16) for _ in range(4))
        data = [encode_frame(Kind.DATA, 7, body, ORIGIN_S + n) for n, body in enumerate(bodies)]
        buffer, decoder = SampleBuffer(60), StreamDecoder()
        for run in ClockCheck().stamp(ruled(*decoder.feed([*data, config])), ORIGIN_S):
            buffer.add(run)
        buffer.quality()
        assert not (np.abs(buffer.samples(ORIGIN_S, ORIGIN_S + 4) - 55) > 12).any()
    assert outcomes == {"refused", "decoded"}


@pytest.mark.parametrize("stray_s", [0, 2_085_978_496, ORIGIN_S + 30, ORIGIN_S - 3600])
def test_a_stray_stamp_is_kept_apart_named_and_moves_no_window(stray_s):
    stray, clock, buffer = frames(CONFIG, 0, 0.1, stray_s), ClockCheck(), SampleBuffer(60)
    content = frames(CONFIG, 0, 0.5) + stray + frames(CONFIG, 0.5, 1)
    runs = stamped(clock, [("relay", CFG2, content)], ORIGIN_S + 1)
    assert [(r.frames, r.quarantined) for r in runs] == [
        (stray, True),
        (frames(CONFIG, 0, 1), False),  # it has the newest frame
    ]
    [problem] = clock.problems()
    assert problem.startswith("relay: ") and problem.endswith("are quarantined")
    for run in runs:
        buffer.add(run)
    assert buffer.newest_s < ORIGIN_S + 1


@pytest.mark.parametrize(("offset_s", "words"), [(37, "37.0 s ahead of"), (-37, "37.0 s behind")])
def test_when_every_stream_disagrees_with_the_area_the_offset_is_shown(offset_s, words):
    clock = ClockCheck()
    [run] = stamped(clock, [("a", CFG2, FRAMES[0])], ORIGIN_S - offset_s)
    assert not run.quarantined
    assert clock.problems() == [f"a: frames stamped {words} this machine's clock"]


@pytest.mark.parametrize(
    "area_clock", [lambda s: min(s, 3), lambda s: s - 30 * (s > 3), lambda s: s + 7200 * (s > 3)]
)
def test_no_frame_is_lost_when_the_areas_own_clock_stops_or_jumps(area_clock):
    clock = ClockCheck()
    for second in range(1, 15):
        batches = [(stream, CFG2, frames(CONFIG, second - 1, second)) for stream in "ab"]
        runs = stamped(clock, batches, ORIGIN_S + area_clock(second))
        assert [run.quarantined for run in runs] == [False, False]


def test_a_device_whose_clock_jumps_ahead_stays_quarantined():
    clock = ClockCheck()
    stamped(clock, [("a", CFG2, frames(CONFIG, 0, 1))], ORIGIN_S + 1)
    for second in range(1, 15):
        content = frames(CONFIG, second + 18, second + 19)
        assert stamped(clock, [("a", CFG2, content)], ORIGIN_S + second + 1)[0].quarantined


def test_a_stream_ahead_of_both_the_area_and_its_neighbour_is_quarantined():
    batches = [("gps", CFG2, frames(CONFIG, 18, 19)), ("utc", CFG2, frames(CONFIG, 0, 1))]
    assert [run.quarantined for run in stamped(ClockCheck(), batches, ORIGIN_S + 1)] == [
        True,
        False,
    ]


def test_a_stream_is_usable_at_once_when_its_clock_is_put_right():
    buffer = SampleBuffer(60)
    buffer.add(run_of(CONFIG, frames(CONFIG, 600, 670), arrival_s=ORIGIN_S))
    buffer.add(run_of(CONFIG, frames(CONFIG, 0, 2)))
    assert np.isfinite(buffer.samples(ORIGIN_S, ORIGIN_S + 2)).all()
    assert not buffer.complete_until(ORIGIN_S + 4)


def under_one_checksum(body, room):
    def head(index, size):
        return HEADER.pack(0xAA, 0x52, 16 + size, 7, 0, 0) + index.to_bytes(2)

    body += checksum(head(1, room) + body).to_bytes(2)
    parts = [body[at : at + room] for at in range(0, len(body), room)]
    indexes = [*range(1, len(parts)), 0xFFFF]
    return b"".join(head(n, len(part)) + part for n, part in zip(indexes, parts, strict=True))


@pytest.mark.parametrize("read_bytes", [1, 37, 10**6])
@pytest.mark.parametrize("room", [50, 200])
def test_cfg3_fragments_under_one_checksum(read_bytes, room):
    config = configuration(stations=5, phasors=(Phasor(component=Component.POSITIVE),))
    sent = under_one_checksum(encode_configuration(config, Kind.CFG3)[16:-2], room)
    damaged = sent[:-9] + b"?" + sent[-8:]
    content, splitter = damaged + sent[:-20] + frames(config, 0, 1) + sent, FrameSplitter()
    reads = (content[at : at + read_bytes] for at in range(0, len(content), read_bytes))
    found = [frame for read in reads for frame in splitter.feed(read)]
    [run] = ruled(*StreamDecoder().feed(found))
    assert (layout_of(run.configuration).configuration, run.frames) == (
        config,
        frames(config, 0, 1),
    )
    assert len(found) == 31

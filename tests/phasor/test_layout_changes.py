"""No frame is given out with a configuration that is not its own."""

import asyncio
import random

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import (
    ORIGIN_S,
    Device,
    configuration,
    drained,
    fed,
    frames,
    reading,
    send_datagram,
    stamped,
    until,
)

from swingwatch.net.addresses import free_port
from swingwatch.phasor import streams
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.clock import ClockCheck
from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind
from swingwatch.phasor.decoder import StreamDecoder

OLD = configuration(2, rate=10)
NEW = replace(OLD, stations=tuple(replace(s, change_count=1) for s in OLD.stations[::-1]))


def test_a_stream_that_is_described_by_cfg2_and_then_by_cfg3_gives_all_its_samples():
    config, buffer = (
        configuration(phasors=(Phasor(component=Component.POSITIVE),)),
        SampleBuffer(60),
    )
    batches = [
        ("a", encode_configuration(config, kind), frames(config, start_s, start_s + 2))
        for start_s, kind in [(0, Kind.CFG2), (2, Kind.CFG3)]
    ]
    for run in stamped(ClockCheck(), batches, ORIGIN_S + 4):
        buffer.add(run)
    assert np.isfinite(buffer.samples(ORIGIN_S, ORIGIN_S + 4)).all()


def test_one_stations_bit_does_not_hide_anothers():
    decoder, first = StreamDecoder(), frames(OLD, 0, 1, status=[[BIT], [0]])
    assert fed(decoder, first, encode_configuration(OLD)) == [(OLD, first)]
    assert fed(decoder, frames(NEW, 1, 2, status=BIT)) == []
    assert decoder.wants_configuration


def test_a_station_keeps_its_bit_while_it_is_absent():
    decoder = StreamDecoder()
    fed(decoder, frames(OLD, 0, 1, status=BIT), encode_configuration(OLD))
    content = frames(OLD, 1, 2, status=[[BIT], [0xFFFF]]) + frames(OLD, 2, 3, status=BIT)
    assert fed(decoder, content) == [(OLD, content)]


@pytest.mark.parametrize("bit", [0, BIT])
def test_a_configuration_that_is_sent_at_a_change_is_not_for_the_frames_before_it(bit):
    decoder = StreamDecoder()
    fed(decoder, frames(OLD, 0, 1, status=bit ^ BIT), encode_configuration(OLD))
    old, new = frames(OLD, 1, 61, status=bit), frames(NEW, 61, 62, status=bit ^ BIT)
    found = fed(decoder, old, encode_configuration(NEW), new, encode_configuration(NEW))
    assert found == [(NEW, new)]


@pytest.mark.parametrize(("gap_s", "silence_s"), [(70, 5), (0, 0.05)], ids=["stamps", "silence"])
async def test_an_unasked_stream_is_not_read_with_its_old_layout_after_an_outage(
    monkeypatch, gap_s, silence_s
):
    monkeypatch.setattr(streams, "SILENCE_S", silence_s)
    port, new = free_port(), frames(NEW, gap_s + 1, gap_s + 2)
    async with reading({"port": port, "transport": "udp-listen"}) as reader:
        for _ in range(5):  # binding takes no waiting, only turns of the loop
            await asyncio.sleep(0)
        send_datagram(port, encode_configuration(OLD) + frames(OLD, 0, 1))
        await drained(reader, 10)
        await asyncio.sleep(0.1)
        send_datagram(port, new)
        send_datagram(port, encode_configuration(NEW) + frames(NEW, gap_s + 2, gap_s + 3))
        runs = await drained(reader, 20)
    assert {layout_of(run.configuration).configuration for run in runs} == {NEW}


async def test_a_device_whose_bit_stays_up_is_asked_again(monkeypatch):
    monkeypatch.setattr(streams, "ASK_AGAIN_S", 0.05, raising=False)
    device = Device(OLD)
    device.before_answer = frames(OLD, 0, 1, status=BIT)
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await drained(reader, 10)
        await until(lambda: device.commands.count(Command.SEND_CFG2) > 2)


def test_a_minute_of_a_concentrators_frames_can_wait_for_its_configuration():
    config, decoder = configuration(40, phasors=(Phasor(),) * 8), StreamDecoder()
    content = frames(config, 0, 60)
    assert fed(decoder, content, encode_configuration(config)) == [(config, content)]


def by_frame(batches):
    return [(c, frame) for c, content in batches for frame in FrameSplitter().feed(content)]


def detailed(config):
    """What its CFG-2 and its CFG-3 say differs."""
    phasors = (Phasor(component=Component.POSITIVE),)
    return replace(config, stations=tuple(replace(s, phasors=phasors) for s in config.stations))


@pytest.mark.parametrize("kinds", [(Kind.CFG2, Kind.CFG3), (Kind.CFG3, Kind.CFG2)])
@pytest.mark.parametrize("trouble", ["bit", "outage", "change"])
def test_a_device_that_sends_both_configurations_loses_no_frame(kinds, trouble):
    decoder, sent, found = StreamDecoder(heeds_gaps=True, is_asked=False), [], []
    for second in [0, 4, 8, 12, 16] if trouble != "outage" else [0, 4, 16, 20, 24]:
        config = detailed(NEW if trouble == "change" and second > 4 else OLD)
        found += fed(decoder, *(encode_configuration(config, kind) for kind in kinds))
        config = detailed(NEW if trouble == "change" and second else OLD)
        status = BIT * (trouble != "outage" and second > 0)
        found += fed(decoder, content := frames(config, second, second + 4, status=status))
        sent.append((config, content))
    assert by_frame(found) == by_frame(sent)


@pytest.mark.parametrize("stray_s", [-ORIGIN_S, -3600, -7, 7, 3600])
@pytest.mark.parametrize("lasts_s", [0.1, 8])
def test_wrong_stamps_are_no_gap(stray_s, lasts_s):
    decoder, end_s = StreamDecoder(heeds_gaps=True, is_asked=False), 1 + lasts_s
    stray = frames(OLD, 1, end_s, ORIGIN_S + stray_s)
    fed(decoder, encode_configuration(OLD), frames(OLD, 0, 1))
    found = fed(decoder, sent := stray + frames(OLD, end_s, 12))
    assert b"".join(content for _, content in found) == sent
    assert fed(decoder, frames(NEW, 19, 20)) == []


def test_a_gap_is_seen_after_the_clock_was_set_back():
    decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
    fed(decoder, encode_configuration(OLD), frames(OLD, 3600, 3601), frames(OLD, 0, 1))
    assert fed(decoder, frames(NEW, 70, 71)) == []


@pytest.mark.parametrize("held_s", [0, 1])
async def test_an_answer_from_before_a_change_does_not_vouch_for_later_frames(monkeypatch, held_s):
    """The request is one of those that are sent while a bit is up, or follows an earlier edge."""
    monkeypatch.setattr(streams, "ASK_AGAIN_S", 600 if held_s else 0.05)
    device = Device(OLD)
    device.before_answer = frames(OLD, 0, 1, status=0 if held_s else BIT)
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        runs = await drained(reader, 10)
        device.answers, device.commands = [], []
        device.send(frames(OLD, 1, 2, status=BIT))
        await until(
            lambda: runs.extend(reader.drain(ORIGIN_S)) or Command.SEND_CFG2 in device.commands
        )
        device.config, device.answers = NEW, [Command.SEND_CFG2]
        device.send(frames(NEW, 2, 3) + encode_configuration(OLD))
        for tick in range(30, 400):
            device.send(frames(NEW, tick / 10, tick / 10 + 0.1))
            await asyncio.sleep(0.02)
            runs += reader.drain(ORIGIN_S + tick / 10)
            if runs[-1].times_s[-1] > ORIGIN_S + 3:
                break
    found = [layout_of(run.configuration).configuration for run in runs for _ in run.times_s]
    assert found[:31] == [OLD] * 20 + [NEW] * 11


def test_an_answer_vouches_for_the_frames_before_a_later_break():
    decoder, held = StreamDecoder(), frames(OLD, 1, 2, status=BIT)
    fed(decoder, encode_configuration(OLD), frames(OLD, 0, 1), held)
    decoder.note_request(Kind.CFG2)
    assert fed(decoder, frames(NEW, 2, 3), encode_configuration(OLD)) == [(OLD, held)]
    assert decoder.wants_configuration


def test_a_wrong_stamp_after_a_gap_does_not_end_the_wait():
    decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
    fed(decoder, encode_configuration(OLD), frames(OLD, 0, 1))
    assert fed(decoder, frames(NEW, 70, 71), frames(NEW, 900, 901), frames(NEW, 71, 72)) == []


@pytest.mark.parametrize("unasked_at", [0, 1])
def test_a_delayed_answer_does_not_undo_a_configuration_that_overtook_it(unasked_at):
    decoder = StreamDecoder(heeds_gaps=True)
    fed(decoder, frames(OLD, 0, 1, status=BIT), encode_configuration(OLD))
    decoder.note_request(Kind.CFG2)
    arrivals = [frames(NEW, 1, 2)]
    arrivals.insert(unasked_at, encode_configuration(NEW))
    found = fed(decoder, *arrivals)
    for second, answer in [(2, OLD), (3, NEW), (4, NEW)]:
        decoder.note_request(Kind.CFG2)
        found += fed(decoder, encode_configuration(answer), frames(NEW, second, second + 1))
    assert {config for config, _ in found} == {NEW}
    assert b"".join(content for _, content in found) == frames(NEW, 1, 5)


@pytest.mark.parametrize("is_asked", [True, False])
def test_cl31_a_fault_on_the_grid_holds_up_no_stream_whose_bit_is_up(is_asked):
    config, decoder = configuration(2), StreamDecoder(heeds_gaps=True, is_asked=is_asked)
    before, after = (frames(config, at, at + 1, status=BIT) for at in (0, 1))
    fed(decoder, before, encode_configuration(config), after)
    sag = frames(config, 2, 3, status=BIT, magnitude_v=9e4)
    assert [content for _, content in fed(decoder, sag)] == [sag]


@pytest.mark.parametrize(("was_up", "changes"), [(True, 1), (False, 2)])
def test_cl6_held_frames_do_not_get_a_layout_that_may_have_come_amid_them(was_up, changes):
    """The second station's rise starts the wait."""
    decoder, (ash, beech) = StreamDecoder(heeds_gaps=True, is_asked=False), OLD.stations
    new = replace(OLD, stations=(replace(ash, name="moved", change_count=changes), beech))
    first = frames(OLD, 0, 1, status=[[BIT * was_up], [0]])
    fed(decoder, encode_configuration(OLD), first, encode_configuration(OLD))
    held, later = frames(OLD, 1, 2, status=BIT), frames(new, 2, 3, status=BIT)
    assert fed(decoder, held, encode_configuration(new), later) == [(new, later)]


def test_cl50_a_gap_is_seen_that_is_as_long_as_the_clock_was_once_set_back():
    decoder = StreamDecoder(heeds_gaps=True)
    fed(decoder, encode_configuration(OLD), frames(OLD, 18, 19), frames(OLD, 1, 100))
    assert fed(decoder, frames(NEW, 118, 119)) == []


def repeats(chance, now_s):
    """Runs of frames that come again, of any age, length and order."""
    for _ in range(chance.randint(1, 6)):
        from_s = now_s - chance.randint(1, chance.choice([80, 150, 600])) / 10
        own = FrameSplitter().feed(frames(OLD, from_s, now_s))[: chance.choice([1, 1, 10, 80])]
        yield from own[:: chance.choice([1, -1])]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_cl35_no_order_of_late_frames_makes_a_gap(seed):
    chance, decoder = random.Random(seed), StreamDecoder(heeds_gaps=True, is_asked=False)
    fed(decoder, encode_configuration(OLD), frames(OLD, 99, 100))
    for second in range(100, 200):
        fed(decoder, *repeats(chance, second), frames(OLD, second, second + 0.1))
        assert not decoder.wants_configuration
        fed(decoder, frames(OLD, second + 0.1, second + 1))
    fed(decoder, *repeats(chance, 200))
    assert fed(decoder, frames(NEW, 900, 901)) == []

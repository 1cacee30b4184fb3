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
    frames,
    free_port,
    reading,
    send_datagram,
    until,
)

from swingwatch.phasor import streams
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.clock import ClockCheck
from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind
from swingwatch.phasor.decoder import StreamDecoder

OLD = configuration(2, rate=10)
NEW = replace(OLD, stations=OLD.stations[::-1])


def fed(decoder, *contents):
    batches = decoder.feed(FrameSplitter().feed(b"".join(contents)))
    return [(layout_of(config).configuration, content) for config, content in batches]


def test_a_stream_that_is_described_by_cfg2_and_then_by_cfg3_gives_all_its_samples():
    config, buffer = (
        configuration(phasors=(Phasor(component=Component.POSITIVE),)),
        SampleBuffer(60),
    )
    batches = [
        ("a", encode_configuration(config, kind), frames(config, start_s, start_s + 2))
        for start_s, kind in [(0, Kind.CFG2), (2, Kind.CFG3)]
    ]
    for run in ClockCheck().stamp(batches, ORIGIN_S + 4):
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
    assert decoder.undecodable_frames == 600


@pytest.mark.parametrize("seed", range(60))
def test_no_mix_of_changes_losses_and_outages_gives_a_frame_another_layout(seed):
    """Each station changes once, and warns in the minute before or in the minute after."""
    chance, decoder = random.Random(seed), StreamDecoder(heeds_gaps=True, is_asked=False)
    changes_s, lead_s = chance.sample(range(70, 200), 2), chance.choice([0, 60])
    away_s, phase_s = chance.randrange(300), chance.choice([changes_s[0], 7, 30])
    away, truth, found = range(away_s, away_s + chance.choice([0, 8, 70])), {}, []
    for second in sorted(set(range(chance.randrange(100), 460)) - set(away)):
        counts = [int(second >= at) for at in changes_s]
        stations = (replace(s, change_count=n) for s, n in zip(OLD.stations, counts, strict=True))
        truth[second] = config = replace(OLD, stations=tuple(stations))
        is_due = (second - phase_s) % 60 == 0 or second in changes_s
        if is_due and (second > 380 or chance.random() > 0.3):
            found += fed(decoder, encode_configuration(config))
        status = [[BIT * (0 <= second - at + lead_s < 60)] for at in changes_s]
        found += fed(decoder, frames(config, second, second + 0.1, status=status))
    given = {
        round(stamp_s - ORIGIN_S): config
        for config, content in found
        for stamp_s in layout_of(encode_configuration(config)).stamps_s(content)
    }
    assert given.items() <= truth.items()
    assert len(truth) - len(given) == decoder.undecodable_frames
    assert 459 in given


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

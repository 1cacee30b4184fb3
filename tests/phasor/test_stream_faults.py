"""Lost requests, stray and repeated stamps, and UDP streams that look alike."""

import asyncio
import socket
from contextlib import AsyncExitStack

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
    stamped,
    until,
)

from swingwatch.net.addresses import free_port
from swingwatch.nodes import splitter_unread as unread
from swingwatch.phasor import streams
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.clock import ClockCheck
from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.framing import Command, Kind, decode_command, kind_of
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.delivery import DeliveryMeter
from tests.phasor.test_layout_changes import NEW, OLD

ONE_PMU, TICKS = configuration(1), np.arange(30 * 150)
SEQUENCES = Phasor("CH1", component=Component.ZERO), Phasor("CH2", component=Component.POSITIVE)
CHOICE = configuration(1, phasors=SEQUENCES)
CHANGED = replace(CHOICE, stations=(replace(CHOICE.stations[0], change_count=1),))


class Lossy(Device):
    """It does not hear the next `lost` requests for CFG-3, and over TCP it hangs up at them."""

    def __init__(self, lost):
        super().__init__(CHOICE, (Command.SEND_CFG2, Command.SEND_CFG3))
        self.lost, self.hang_up = lost, lambda: None

    def hear(self, frame):
        if self.lost and decode_command(frame)[1] == Command.SEND_CFG3:
            self.lost -= 1
            self.hang_up()
        else:
            super().hear(frame)


@pytest.fixture
def quick(monkeypatch):
    for name, value in [("POLL_S", 0.005), ("ANSWER_S", 0.2), ("COMMAND_GAP_S", 0.1)]:
        monkeypatch.setattr(streams, name, value)


@pytest.mark.parametrize(("transport", "lost"), [("udp", 1), ("udp", 2), ("tcp", 1)])
async def test_a_lost_first_request_for_cfg3_is_repeated(quick, transport, lost):
    device = Lossy(lost)
    serving = device.on_tcp() if transport == "tcp" else device.on_udp()
    async with serving as port, reading({"port": port, "transport": transport}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(frames(CHOICE, 0, 1))
        assert [kind_of(run.configuration) for run in await drained(reader, 30)] == [Kind.CFG3]


async def test_a_udp_device_is_asked_for_cfg3_until_it_answers(quick, monkeypatch):
    monkeypatch.setattr(streams, "CFG3_AGAIN_S", 0.05, raising=False)
    device = Lossy(5)
    async with device.on_udp() as port, reading({"port": port, "transport": "udp"}):
        await until(lambda: Command.SEND_CFG3 in device.commands)


async def test_a_device_that_always_hangs_up_at_cfg3_is_read_with_cfg2(quick):
    device = Lossy(99)
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(frames(CHOICE, 0, 1))
        assert [kind_of(run.configuration) for run in await drained(reader, 30)] == [Kind.CFG2]


@pytest.mark.slow
@pytest.mark.parametrize("lost", [1, 2, 99])
@pytest.mark.parametrize("config", [CHOICE, CHANGED])
async def test_a_lost_request_does_not_put_a_stream_on_cfg2(quick, config, lost):
    device, runs = Lossy(0), []
    async with device.on_udp() as port, reading({"port": port, "transport": "udp"}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(frames(CHOICE, -1, 0))
        await drained(reader, 30)
        device.config, device.lost = config, lost
        for tick in range(200):
            device.send(frames(config, tick / 30, (tick + 1) / 30, status=BIT))
            await asyncio.sleep(0.05)
            if runs := reader.drain(ORIGIN_S + 1):
                break
    kind = Kind.CFG2 if (config, lost) == (CHANGED, 99) else Kind.CFG3  # it has given CFG-3 up
    assert (kind_of(runs[0].configuration), runs[0].times_s[0]) == (kind, ORIGIN_S)


def test_an_unasked_stream_waits_for_a_cfg3_that_was_lost():
    decoder, sent = StreamDecoder(heeds_gaps=True, is_asked=False), frames(CHOICE, 1, 2, status=BIT)
    fed(decoder, encode_configuration(CHOICE, Kind.CFG3), frames(CHOICE, 0, 1))
    assert fed(decoder, sent, encode_configuration(CHANGED), frames(CHOICE, 2, 3, status=BIT)) == []
    found = fed(decoder, encode_configuration(CHANGED, Kind.CFG3), frames(CHOICE, 3, 4, status=BIT))
    assert [config.stations[0].phasors[1].component for config, _ in found] == [1]
    assert found[0][1].startswith(sent)


@pytest.mark.parametrize(
    "strays",
    [
        [(10, 15)],
        [(-20, 14)],
        [(-3600, -3599.9), (-60, -59.9)],
        [(-60, -59.9), (-3600, -3599.9), (900, 900.1), (-7, -6.9)],
        [(-3600, -3599.9), (5, 15)],
        [(5, 10), (-3600, -3599.9)],
    ],
)
@pytest.mark.parametrize("times", [1, 3])
def test_several_stray_frames_are_no_gap(strays, times):
    decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
    late = b"".join(frames(OLD, *span) for span in strays)
    sent = frames(OLD, 0, 22) + b"".join(late + frames(OLD, 22 + n, 23 + n) for n in range(times))
    assert b"".join(data for _, data in fed(decoder, encode_configuration(OLD), sent)) == sent
    assert fed(decoder, frames(NEW, 35, 36)) == []


def test_a_straggler_from_before_a_gap_does_not_end_the_wait():
    decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
    fed(decoder, encode_configuration(OLD), frames(OLD, 0, 1))
    assert fed(decoder, frames(NEW, 70, 80), frames(OLD, 1, 1.1), frames(NEW, 80, 81)) == []


def runs_stamped(stamps_s):
    """What an area reads, second by second, from a PMU whose clock gives these times."""
    check, config = ClockCheck(), encode_configuration(ONE_PMU)
    for second, own in enumerate(stamps_s.reshape(-1, 30)):
        content = frames(ONE_PMU, second, second + 1, times_s=ORIGIN_S + own)
        yield from stamped(check, [("a", config, content)], ORIGIN_S + second + 1)


def known_samples(ticks):
    buffer = SampleBuffer(keep_s=60)
    for run in runs_stamped(ticks[: 30 * 40] / 30):
        buffer.add(run)
    return np.isfinite(buffer.samples(ORIGIN_S + 10, ORIGIN_S + 38))[0]


@pytest.mark.parametrize("every", [30, 10])
def test_scattered_repeats_of_a_timestamp_cost_only_their_own_frames(every):
    assert known_samples(TICKS - (TICKS % every == 0)).mean() == pytest.approx(1 - 2 / every)


def test_a_step_back_among_scattered_repeats_still_parts_the_samples():
    known = known_samples(TICKS - (TICKS % 30 == 0) - 30 * (TICKS >= 600))
    assert not known[:290].any() and known[390:].mean() > 0.9


@pytest.mark.parametrize(
    ("stamps_s", "good_pct"),
    [
        (np.minimum(TICKS / 30, 70), 0),
        (np.minimum(TICKS / 30, 120), 50),
        (np.minimum(TICKS // 30, 70) + TICKS % 30 / 30, 0),
        (np.where(TICKS < 2100, TICKS, 2100 + TICKS % 150) / 30, 0),
        (TICKS // 30, 3),
        (np.where(TICKS // 600 == 2, 40, TICKS / 30), 100),
        (TICKS / 30 - 30, 100),
    ],
    ids=["stuck", "lately", "second", "loop", "fraction", "mended", "late"],
)
def test_frames_whose_stamps_do_not_move_on_are_not_good(stamps_s, good_pct):
    meter = DeliveryMeter("a")
    for run in runs_stamped(stamps_s):
        meter.add(run)
    assert meter.read(ORIGIN_S + 150).good_pct == pytest.approx(good_pct, abs=2)


@pytest.mark.slow
async def test_a_stream_delivers_once_the_link_to_its_device_is_up(ip):
    """The server is 10.8.0.1 on that link. Its PMU is 10.8.0.2, and sends from this machine."""
    ip("link add office type veth peer name nowhere", "link set nowhere up", "link set office up")
    ip("address add 10.9.0.1/24 dev office", "route add default via 10.9.0.2")
    async with reading({"host": "10.8.0.2", "port": 4713, "transport": "udp-listen"}) as reader:
        await asyncio.sleep(1)
        ip("address add 10.8.0.1/32 dev lo", "route add local 10.8.0.2 dev lo src 10.8.0.1")
        with socket.socket(type=socket.SOCK_DGRAM) as device:
            device.bind(("10.8.0.2", 0))
            sent = encode_configuration(ONE_PMU) + frames(ONE_PMU, 0, 0.1)
            await until(lambda: device.sendto(sent, ("10.8.0.1", 4713)) and reader.drain(ORIGIN_S))


async def test_two_udp_streams_of_one_host_and_idcode_each_get_their_own_frames():
    devices = [Device(ONE_PMU), Device(ONE_PMU)]
    async with AsyncExitStack() as stack:
        ports = [await stack.enter_async_context(device.on_udp()) for device in devices]
        settings = ({"port": port, "transport": "udp"} for port in ports)
        reader = await stack.enter_async_context(reading(*settings))
        await until(lambda: all(Command.START in device.commands for device in devices))
        for second, (device, port) in enumerate(zip(devices, ports, strict=True)):
            device.send(sent := frames(ONE_PMU, second, second + 1))
            runs = await drained(reader, 30)
            assert [(run.stream, run.frames) for run in runs] == [(f"127.0.0.1:{port}/7", sent)]


async def test_a_stream_that_cannot_be_told_from_another_is_not_started():
    stream = {"transport": "udp", "listen_port": free_port()}
    async with (
        Device(ONE_PMU).on_udp() as first,
        (second := Device(ONE_PMU)).on_udp() as port,
        reading(stream | {"port": first}, stream | {"port": port}) as reader,
    ):
        await until(lambda: any("`listen_port`" in text for text in reader.problems()))
    assert second.commands == []


def test_a_splitters_file_of_unread_frames_is_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(unread, "MAX_FILE_BYTES", 3)
    file = unread.UnreadFile(tmp_path / "unread.c37")
    for content in (b"aa", b"bb", b"cc", b"dd", b"ee"):
        file.add(content)
    assert [path.read_bytes() for path in sorted(tmp_path.iterdir())] == [b"ee", b"ccdd"]

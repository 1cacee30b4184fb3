import asyncio
import socket
import time
from bisect import bisect
from itertools import groupby

import pytest
from support.pmu import (
    ORIGIN_S,
    Device,
    configuration,
    drained,
    frames,
    reading,
    send_datagram,
    until,
)

from swingwatch.net.addresses import free_port
from swingwatch.phasor import drift, streams
from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, layout_of
from swingwatch.phasor.codec.framing import Command, Kind
from swingwatch.phasor.transport import connect, read_by_frames

CONFIG = configuration()
SECOND = frames(CONFIG, 0, 1)


@pytest.fixture(autouse=True)
def quick_polls(monkeypatch):
    monkeypatch.setattr(streams, "POLL_S", 0.005)
    monkeypatch.setattr(streams, "FIRST_RETRY_S", 0.005)


def content(runs):
    return b"".join(run.frames for run in runs)


@pytest.mark.parametrize("transport", ["tcp", "udp"])
async def test_the_handshake_needs_no_header_and_frames_come_back_as_sent(transport):
    device = Device(CONFIG, (Command.SEND_CFG2, Command.SEND_CFG3))
    serving = device.on_tcp() if transport == "tcp" else device.on_udp()
    async with serving as port:
        async with reading({"port": port, "transport": transport}) as reader:
            await until(lambda: Command.START in device.commands)
            assert device.commands == [Command.STOP] * (transport == "udp") + [
                Command.SEND_CFG2,
                Command.SEND_CFG3,
                Command.START,
            ]
            device.send(SECOND)
            runs = await drained(reader, 30)
            assert content(runs) == SECOND
            assert runs[0].configuration == encode_configuration(CONFIG, Kind.CFG3)
            assert reader.problems() == []
        await until(lambda: device.commands[-1] == Command.STOP)
    assert Command.SEND_HEADER not in device.commands


async def test_data_that_comes_before_the_configuration_is_kept():
    device = Device(CONFIG)
    device.before_answer = SECOND
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        assert content(await drained(reader, 30)) == SECOND


async def test_a_device_that_has_only_cfg3_is_asked_for_that(monkeypatch):
    monkeypatch.setattr(streams, "ANSWER_S", 0.02)
    device = Device(CONFIG, answers=[Command.SEND_CFG3])
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(SECOND)
        assert content(await drained(reader, 30)) == SECOND


async def test_cfg3_is_asked_for_where_a_station_has_a_choice_of_phasors():
    kinds = Component.ZERO, Component.POSITIVE
    currents = (Phasor(f"CH {n}", True, component=kind) for n, kind in enumerate(kinds, 2))
    config = configuration(1, phasors=(Phasor("CH 1"), *currents))
    device = Device(config, answers=[Command.SEND_CFG2, Command.SEND_CFG3])
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(frames(config, 0, 1) + encode_configuration(config) + frames(config, 1, 2))
        runs = await drained(reader, 60)
        device.send(frames(config, 2, 3, status=STAT_CONFIGURATION_CHANGE))
        runs += await drained(reader, 30)
    assert {layout_of(run.configuration).terminal_names for run in runs} == {("PMU 0/CH 3",)}


@pytest.mark.slow
async def test_yr2_a_device_that_did_not_answer_for_cfg3_is_asked_but_not_waited_for(monkeypatch):
    device = Device(configuration(1, phasors=(Phasor("VA"), Phasor("VB"))))
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        device.hang_up()
        device.commands.clear()
        monkeypatch.setattr("swingwatch.phasor.streams.ANSWER_S", 1000)
        await until(lambda: reader.drain(ORIGIN_S) or Command.START in device.commands)
        assert Command.SEND_CFG3 in device.commands


async def test_a_device_that_never_answers_is_named_and_dialled_again(monkeypatch):
    monkeypatch.setattr(streams, "SILENCE_S", 0.1)
    monkeypatch.setattr(streams, "CONFIGURATION_S", 0.2)
    device = Device(CONFIG, answers=[])
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: device.connections >= 2)
        await until(lambda: reader.problems() == [f"127.0.0.1:{port}/7: no data for 0.1 s or more"])


async def test_a_slow_configuration_is_waited_for_on_the_same_connection(monkeypatch):
    monkeypatch.setattr(streams, "SILENCE_S", 0.1)
    device = Device(CONFIG, answers=[])
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: "no data for" in reader.problems()[0])
        await asyncio.sleep(0.2)
        device.send(encode_configuration(CONFIG) + SECOND)
        assert content(await drained(reader, 30)) == SECOND
        assert device.connections == 1


async def test_a_wrong_idcode_is_named(monkeypatch):
    monkeypatch.setattr(streams, "SILENCE_S", 0.1)
    async with Device(CONFIG).on_tcp() as port, reading({"port": port, "idcode": 8}) as reader:
        await until(lambda: "sends idcode 7" in reader.problems()[0])


async def test_it_waits_for_a_device_and_reads_the_configuration_afresh_after_a_break():
    device, port = Device(CONFIG), free_port()
    async with reading({"port": port}) as reader:
        await until(lambda: "connection refused" in reader.problems()[0])
        async with device.on_tcp(port):
            await until(lambda: Command.START in device.commands)
            device.send(SECOND + SECOND[:20])
            device.hang_up()
            device.config = configuration(nominal_hz=50)
            device.before_answer = later = frames(device.config, 1, 2)
            runs = await drained(reader, 60)
    assert content(runs) == SECOND + later
    assert layout_of(runs[0].configuration).configuration == CONFIG
    assert layout_of(runs[-1].configuration).configuration == device.config


async def test_a_new_rate_is_read_once_when_the_change_bit_rises():
    device, began = Device(CONFIG), time.monotonic()
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(frames(CONFIG, -1, 0))
        await drained(reader, 30)
        device.config = configuration(rate=60, change_count=1)
        device.send(frames(device.config, 0, 1, status=STAT_CONFIGURATION_CHANGE))
        await until(lambda: reader.drain(ORIGIN_S) or device.commands.count(Command.SEND_CFG2) > 1)
        for second in range(1, 4):
            device.send(frames(device.config, second, second + 1, status=STAT_CONFIGURATION_CHANGE))
            runs = await drained(reader, 120 if second == 1 else 60)
            assert {layout_of(run.configuration).configuration.rate for run in runs} == {60}
    # While the bit stays up, one more request is due in every 2 s.
    assert 2 <= device.commands.count(Command.SEND_CFG2) <= 2 + (time.monotonic() - began) // 2


async def test_a_rise_of_a_bit_brings_one_request_and_not_two_at_once(monkeypatch):
    """pypmu drops two commands that it reads together."""
    device = Device(CONFIG)
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        device.send(SECOND)
        await drained(reader, 30)
        monkeypatch.setattr(streams, "ASK_AGAIN_S", 0.2)
        await asyncio.sleep(0.2)
        device.commands.clear()
        device.send(frames(CONFIG, 1, 2, status=STAT_CONFIGURATION_CHANGE))
        await until(lambda: reader.read() or Command.START in device.commands)
        assert device.commands[:3] == [Command.SEND_CFG2, Command.SEND_CFG3, Command.START]


async def test_commands_by_tcp_and_data_by_udp():
    device, data_port = Device(CONFIG), free_port()
    async with (
        device.on_tcp() as port,
        reading({"port": port, "transport": "tcp+udp", "listen_port": data_port}) as reader,
    ):
        await until(lambda: Command.START in device.commands)
        send_datagram(data_port, SECOND)
        assert content(await drained(reader, 30)) == SECOND


async def test_unasked_streams_share_a_port_and_other_senders_are_ignored():
    port, other = free_port(), configuration(idcode=8)
    listen = {"port": port, "transport": "udp-listen"}
    async with reading(listen, listen | {"idcode": 8}) as reader:
        for _ in range(5):  # binding takes no waiting, only turns of the loop
            await asyncio.sleep(0)
        send_datagram(port, frames(CONFIG, 2, 3), source="127.0.0.2")
        for config in (CONFIG, other):
            send_datagram(port, frames(config, 0, 0.5))
            send_datagram(port, encode_configuration(config))
            send_datagram(port, frames(config, 0.5, 1))
        runs = await drained(reader, 60)
    by_stream = [content(own) for _, own in groupby(runs, lambda run: run.stream)]
    assert by_stream == [SECOND, frames(other, 0, 1)]


@pytest.mark.parametrize("cut_bytes", [0, 9])
@pytest.mark.real_time
async def test_a_drifting_clock_is_timed_while_its_frames_stay_unread(monkeypatch, cut_bytes):
    monkeypatch.setattr(streams, "GLANCE_S", 0.02)
    monkeypatch.setattr(drift, "LEAST_GAP_S", 1e-6)
    device, timed = Device(CONFIG), []
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        await asyncio.sleep(0.05)  # the kernel starts to stamp packets a moment after it is asked
        device.send(SECOND)
        await drained(reader, 30)
        await asyncio.sleep(0.05)  # for the last poll of the handshake
        with monkeypatch.context() as steady:
            steady.setattr(drift.Drift, "add", lambda _, *each: timed.append(each))
            device.send(frames(CONFIG, 1, 2))  # far sooner than its stamps say
            await asyncio.sleep(0.1)
            assert not timed  # until that is read, nothing wakes the area
        await drained(reader, 30)
        monkeypatch.setattr(drift.Drift, "add", lambda _, *each: timed.append(each))
        third, fourth, sent_s = frames(CONFIG, 2, 3), frames(CONFIG, 3, 4), time.monotonic()
        device.send(third + fourth[:cut_bytes])
        await until(lambda: len(timed) >= 3)
        for stamp_s, arrival_s in timed:
            assert stamp_s - ORIGIN_S == pytest.approx(3 - 1 / 30, abs=1e-4)
            assert sent_s - 0.01 < arrival_s < time.monotonic()
        assert not reader.has_untaken
        device.send(fourth[cut_bytes:])
        assert content(await drained(reader, 60)) == third + fourth


@pytest.mark.slow
async def test_yz1_start_does_not_come_in_one_read_with_an_ignored_request(monkeypatch):
    device = Device(configuration(1, phasors=(Phasor("VA"), Phasor("VB"))))
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        monkeypatch.setattr("swingwatch.phasor.streams.COMMAND_GAP_S", 3)
        device.hang_up()
        device.commands.clear()
        await until(lambda: reader.drain(ORIGIN_S) or Command.SEND_CFG3 in device.commands)
        await asyncio.sleep(0.1)
        assert Command.START not in device.commands


@pytest.mark.parametrize("pieces", [1, 3])
@pytest.mark.real_time
async def test_frames_that_have_waited_in_the_kernel_still_give_their_own_arrivals(pieces):
    """A large frame comes in several packets, so a group of those may end inside one."""
    size, count, sent_s = 600, 60, []
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as connection:
        await connect(connection, server.getsockname())
        with server.accept()[0] as device:
            device.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.sleep(0.05)  # the kernel starts to stamp packets a moment later
            device.sendall(bytes(7))
            for number in range(count):
                sent_s.append(time.monotonic())
                for _ in range(pieces):
                    device.sendall(bytes([number]) * (size // pieces))
                await asyncio.sleep(0.005)
            content, arrivals = read_by_frames(connection, 7, size)
    assert content == bytes(7) + b"".join(bytes([number]) * size for number in range(count))
    assert len(arrivals) >= 3 and arrivals[-1][0] == len(content)
    for at, arrival_s in arrivals[:-1]:
        assert bisect(sent_s, arrival_s + 1e-4) - 1 == content[at] == content[at + size - 1]

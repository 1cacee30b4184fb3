"""UDP frames are not sent again, so neither a pause nor a change of process may cost any."""

import asyncio
import socket
import time
from contextlib import asynccontextmanager, suppress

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

from swingwatch.config import Stream
from swingwatch.net.addresses import free_port
from swingwatch.phasor import streams, transport
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE
from swingwatch.phasor.codec.framing import Command
from swingwatch.phasor.last_heard import LastHeard
from swingwatch.phasor.transport import DatagramPort

CONFIG = configuration()
FIRST = encode_configuration(CONFIG) + frames(CONFIG, 0, 1)


def unasked():
    return Stream(host="127.0.0.1", port=free_port(), idcode=7, transport="udp-listen")


@asynccontextmanager
async def listening(stream, folder=None):
    reader = streams.StreamReader([stream], folder=folder)
    task = asyncio.create_task(reader.run())
    try:
        await until(lambda: reader._links[0]._port)
        yield reader
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


async def test_qb4_a_stream_that_moves_to_another_process_loses_no_frame(tmp_path):
    async with listening(stream := unasked(), tmp_path) as area:
        send_datagram(stream.port, FIRST)
        await drained(area, 30)
        area.follow([stream], relayed=[stream.name])
        await asyncio.sleep(0.01)
        send_datagram(stream.port, frames(CONFIG, 1, 2))  # while the splitter starts
        async with listening(stream, tmp_path) as splitter:
            send_datagram(stream.port, frames(CONFIG, 2, 3))
            for reader, at_s in (area, 1), (splitter, 2):
                runs = await drained(reader, 30)
                assert b"".join(run.frames for run in runs) == frames(CONFIG, at_s, at_s + 1)
            area._leaving[stream.name].received_at -= streams.HANDED_OVER_S
            area.read()
            assert not area._connections.links


def test_a_port_that_was_not_offered_cannot_be_taken():
    with DatagramPort(socket.AF_INET, port := free_port()).socket, pytest.raises(OSError):
        DatagramPort(socket.AF_INET, port)


def test_a_configuration_is_not_handed_over_a_gap(tmp_path):
    LastHeard(tmp_path, "a").keep(encode_configuration(CONFIG), now_s := time.monotonic())
    assert LastHeard(tmp_path, "a").frames(now_s + 1, 5) == [encode_configuration(CONFIG)]
    assert LastHeard(tmp_path, "a").frames(now_s + 9, 5) == []


async def test_a_configuration_is_not_handed_over_while_it_may_have_changed(tmp_path):
    async with listening(stream := unasked(), tmp_path) as area:
        send_datagram(stream.port, FIRST)
        await drained(area, 30)
        send_datagram(stream.port, frames(CONFIG, 1, 2, status=STAT_CONFIGURATION_CHANGE))
        await until(lambda: area.read() or area.has_untaken)
    assert LastHeard(tmp_path, stream.name).frames(time.monotonic(), 60) == []


@pytest.mark.parametrize(("step_s", "count"), [(1, 210), (7, 0)], ids=["pause", "gap"])
async def test_qb5_only_the_kernels_arrivals_make_a_gap(monkeypatch, step_s, count):
    async with listening(stream := unasked()) as reader:
        arrivals_s = iter(time.monotonic() - 60 + step_s * n for n in range(99))
        monkeypatch.setattr(transport, "_arrival_s", lambda _: next(arrivals_s))
        send_datagram(stream.port, FIRST)
        await drained(reader, 30)
        reader._links[0].received_at = min(reader._links[0].received_at, time.monotonic() - 60)
        for at_s in range(1, 8):
            send_datagram(stream.port, frames(CONFIG, at_s, at_s + 1))
        await until(lambda: reader.read() or reader._links[0]._decoder.frames_seen == 240)
        assert sum(len(run.times_s) for run in reader.drain(ORIGIN_S + 8)) == count


async def test_qb9_a_stream_may_be_sent_to_any_address_of_the_machine():
    async with listening(stream := unasked()) as reader:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind(("127.0.0.1", 0))
            sender.sendto(FIRST, ("127.0.0.2", stream.port))
        assert await drained(reader, 30)


async def test_qb10_a_stream_that_others_may_hear_too_is_never_stopped():
    device = Device(CONFIG, (Command.SEND_CFG2, Command.SEND_CFG3))
    async with device.on_tcp() as port:
        for count in 1, 2:  # the second start shows that the first one's last words have come
            async with reading({"transport": "tcp+udp", "listen_port": free_port(), "port": port}):
                await until(lambda n=count: device.commands.count(Command.START) == n)
    assert Command.STOP not in device.commands

"""A scriptable C37.118 device on loopback, and frames to feed it."""

import asyncio
import socket
from contextlib import asynccontextmanager, suppress
from itertools import groupby

import numpy as np
from support.waiting import PATIENCE_S

from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind, decode_command
from swingwatch.phasor.raw import UNREADABLE, RawRun, new_run
from swingwatch.phasor.streams import StreamReader
from swingwatch.phasor.waiting import Waiting

ORIGIN_S = 1_800_000_000


def configuration(stations=3, rate=30, idcode=7, first_idcode=1, **station):
    members = (Station(f"PMU {n}", first_idcode + n, **station) for n in range(stations))
    return Configuration(idcode, tuple(members), rate)


def swing(times_s, stations=3, hz=0.7, amplitude_hz=0.02):
    """A deviation of 13 mHz plus a tone, and the angle that goes with it: [station, sample]."""
    phase = 2 * np.pi * hz * times_s + np.arange(stations)[:, None]
    angle = 2 * np.pi * 0.013 * times_s + amplitude_hz / hz * np.sin(phase)
    return 0.013 + amplitude_hz * np.cos(phase), angle


def frames(config, start_s, end_s, origin_s=ORIGIN_S, **overrides):
    """The swing's data frames for a span counted from the origin."""
    times_s = np.arange(round(start_s * config.rate), round(end_s * config.rate)) / config.rate
    deviation, angle = swing(times_s, len(config.stations))
    values = {
        "times_s": origin_s + times_s,
        "frequency_hz": config.stations[0].nominal_hz + deviation,
        "angle_rad": angle,
    }
    return Layout(config).encode(**values | overrides)


def run_of(config, content, stream="a", arrival_s=None):
    times_s = Layout(config).times_s(content).tolist()
    return RawRun(stream, encode_configuration(config), arrival_s or times_s[-1], content, times_s)


def stamped(check, batches, now_s):
    """(stream, configuration, frames) as the runs that an area would make of them."""
    runs = [new_run(name, config, FrameSplitter().feed(sent)) for name, config, sent in batches]
    return check.stamp(runs, now_s)


def fed(decoder, *contents):
    """The (configuration, frames) whose every frequency can now be read."""
    waiting = vars(decoder).setdefault("waiting", Waiting())
    runs = waiting.add(*decoder.feed(FrameSplitter().feed(b"".join(contents)))).readable
    whole = (run for run in runs if max(run.doubts, default=0) < UNREADABLE)
    return [
        (layout_of(config).configuration, b"".join(run.frames for run in own))
        for config, own in groupby(whole, lambda run: run.configuration)
    ]


class Device(asyncio.DatagramProtocol):
    """Answers requests for its configuration, and otherwise sends only what a test tells it to."""

    def __init__(self, config, answers=(Command.SEND_CFG2,)):
        self.config = config
        self.answers = answers
        self.commands = []
        self.connections = 0
        self.before_answer = b""

    def hear(self, frame):
        _, command = decode_command(frame)
        self.commands.append(command)
        if command in self.answers:
            kind = Kind.CFG3 if command == Command.SEND_CFG3 else Kind.CFG2
            self.send(self.before_answer + encode_configuration(self.config, kind))
            self.before_answer = b""

    async def serve(self, reader, writer):
        self.connections += 1
        self.send, self.hang_up = writer.write, writer.close
        splitter = FrameSplitter()
        try:
            while received := await reader.read(4096):
                for frame in splitter.feed(received):
                    self.hear(frame)
        except (ConnectionError, asyncio.CancelledError):
            pass
        finally:
            writer.close()

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, frame, address):
        self.send = lambda content: self.transport.sendto(content, address)
        self.hear(frame)

    @asynccontextmanager
    async def on_tcp(self, port=0):
        async with await asyncio.start_server(self.serve, "127.0.0.1", port) as server:
            yield server.sockets[0].getsockname()[1]

    @asynccontextmanager
    async def on_udp(self):
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_datagram_endpoint(lambda: self, ("127.0.0.1", 0))
        try:
            yield transport.get_extra_info("sockname")[1]
        finally:
            transport.close()


def send_datagram(port, datagram, source="127.0.0.1"):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((source, 0))
        sender.sendto(datagram, ("127.0.0.1", port))


@asynccontextmanager
async def reading(*settings):
    defaults = {"host": "127.0.0.1", "idcode": 7}
    reader = StreamReader([Stream(**defaults | stream) for stream in settings])
    task = asyncio.create_task(reader.run())
    try:
        yield reader
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.002)


async def drained(reader, count):
    runs = []

    def enough():
        runs.extend(reader.drain(ORIGIN_S + 1))
        return sum(len(run.times_s) for run in runs) >= count

    await until(enough)
    return runs

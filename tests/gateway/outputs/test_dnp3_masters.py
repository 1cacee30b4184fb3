"""A DNP3 master that takes the objects in the order in which they come holds the truth."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from types import SimpleNamespace

import pytest
from py1815 import link
from support.gateway import PATIENCE_S
from support.masters import ADDRESS, ALARM_LEVEL, EACH_MODE, FIRST_NAMED, ONLINE, output

from swingwatch.gateway.outputs import dnp3
from swingwatch.gateway.outputs.ems import MOST_MASTERS, Outstation
from swingwatch.gateway.overdue import TICK_S
from swingwatch.net.addresses import free_port

EVENTS, STATIC = bytes([60, 2, 6, 60, 3, 6, 60, 4, 6]), bytes([60, 1, 6])
LAST_SEGMENT, LAST_FRAGMENT, CONFIRM = 0x80, 0x40, 0x20


@asynccontextmanager
async def outstation(serve, named_modes=0):
    """The test sets its `points` and its time, `now_s`."""

    async def connect():
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        exits.callback(writer.close)
        return reader, writer

    points, port = [0.0] * (FIRST_NAMED + named_modes * EACH_MODE), free_port()
    own = SimpleNamespace(points=points, now_s=1_800_000_000.0, doubt=False, connect=connect)
    own.station = station = Outstation(
        output(port), "gateway-0", lambda: own.now_s, points.copy, lambda: own.doubt
    )
    async with AsyncExitStack() as exits, asyncio.timeout(PATIENCE_S):
        exits.push_async_callback(asyncio.wait, [task := asyncio.create_task(serve(station))])
        exits.callback(task.cancel)
        await asyncio.sleep(0)
        yield own


class Master:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self.frames, self.waiting, self.sequence = link.FrameReader(), [], 0
        self.points, self.stamps_s = {}, {}

    async def poll(self, classes, before_confirming=lambda: None):
        self.sequence = (self.sequence + 4) % 16
        self._send(bytes([0xC0 | self.sequence, 1]) + classes)
        while True:
            self._take((answer := await self._fragment())[4:])
            if answer[0] & CONFIRM:
                before_confirming()
                self._send(bytes([0xC0 | answer[0] & 15, 0]))
            if answer[0] & LAST_FRAGMENT:
                return

    def _send(self, fragment):
        self.writer.write(link.build(0xC4, ADDRESS, 1, b"\xc0" + fragment))

    async def _fragment(self):
        whole = b""
        while True:
            while not self.waiting:
                if not (more := await self.reader.read(4096)):
                    raise ConnectionResetError
                self.waiting += self.frames.feed(more)
            whole += (segment := self.waiting.pop(0).payload)[1:]
            if segment[0] & LAST_SEGMENT:
                return whole

    def _take(self, body):
        def number(size):
            nonlocal body
            head, body = body[:size], body[size:]
            return int.from_bytes(head, "little")

        def take_point(index):
            flags, counts = number(1), number(4)
            self.points[index] = counts / 1000 if flags & ONLINE else None

        while body:
            group, _, qualifier = number(1), number(1), number(1)
            size = 1 if qualifier in (0x00, 0x17) else 2
            if group == 30:
                for index in range(number(size), number(size) + 1):
                    take_point(index)
            else:
                for _ in range(number(size)):
                    take_point(index := number(size))
                    self.stamps_s[index] = number(6) / 1000


async def test_xs1_a_change_between_two_fragments_is_not_undone():
    async with outstation(dnp3.serve, named_modes=6) as station:

        def lapse():
            station.points[:] = [None] * len(station.points)

        await (master := Master(*await station.connect())).poll(EVENTS + STATIC, lapse)
        for _ in range(3):
            await master.poll(EVENTS)
        assert set(master.points.values()) == {None}


@pytest.mark.slow
async def test_wa4_a_master_on_a_slow_link_hears_of_an_emergency(monkeypatch):
    async with outstation(dnp3.serve, named_modes=12) as station:

        def take_a_fragment_at_9600_bits_a_second():
            station.now_s += 2.5

        monkeypatch.setattr(dnp3, "Session", partial(dnp3.Session, clock=lambda: station.now_s))
        master = Master(*await station.connect())
        for level in (0, 3, 3):
            station.points[ALARM_LEVEL] = level
            with suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await master.poll(EVENTS + STATIC, take_a_fragment_at_9600_bits_a_second)
        assert master.points.get(ALARM_LEVEL) == 3


async def test_xs14_an_event_has_the_time_of_its_change():
    async with outstation(dnp3.serve) as station:
        await (master := Master(*await station.connect())).poll(EVENTS + STATIC)
        await master.poll(STATIC)  # so the confirmation has been read
        station.points[ALARM_LEVEL], changed_s = 3, station.now_s
        await asyncio.sleep(3 * TICK_S)
        station.now_s += 8
        await master.poll(EVENTS)
        assert (master.points[ALARM_LEVEL], master.stamps_s[ALARM_LEVEL]) == (3, changed_s)


async def test_xs15_silent_connections_do_not_push_a_polling_master_out():
    async with outstation(dnp3.serve) as station:
        working, answered = Master(*await station.connect()), 0
        with suppress(ConnectionError):
            for _ in range(MOST_MASTERS):
                await Master(*await station.connect()).poll(STATIC)
                await working.poll(STATIC)
                answered += 1
        assert answered == MOST_MASTERS

"""The points as DNP3 analog inputs. py1815 speaks the protocol, and refuses every control."""

import asyncio
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import cast

from py1815 import session as library
from py1815.application import CLASS_GROUP, ObjectHeader
from py1815.events import EventBuffers, EventClass
from py1815.objects import (
    GROUP_ANALOG_INPUT,
    AnalogPoint,
    AnalogQuality,
    AnalogVariation,
    analog_range,
)
from py1815.session import ParameterError, UnknownObject

from swingwatch.gateway.outputs.ems import READ_BYTES, REQUEST_PAUSE_S, Outstation
from swingwatch.gateway.overdue import TICK_S

COUNTS_PER_UNIT = 1000  # whole numbers, as a master of subset level 2 reads no others
INVALID = AnalogPoint(0, AnalogQuality.COMM_LOST)  # and not ONLINE
BLOCK_POINTS = 200
VARIATIONS = {  # a master that asks for values without their flags gets the flags all the same
    **dict.fromkeys([0, 1, 3], AnalogVariation.INT32_WITH_FLAG),
    **dict.fromkeys([2, 4], AnalogVariation.INT16_WITH_FLAG),
    5: AnalogVariation.FLOAT32_WITH_FLAG,
}


class _Inputs:
    """One master's view. A point has at most one event waiting, which is its present state."""

    def __init__(self, station: Outstation) -> None:
        self._station, self._points = station, list[AnalogPoint]()
        self.events = EventBuffers(capacity=2 * len(station.points()), analog_latest_only=True)
        # py1815 holds an answer's blocks until their fragment is due, so they are kept current.
        self._blocks: list[tuple[bytearray, slice, AnalogVariation]] = []

    def refresh(self) -> None:
        now_ms = round(1000 * self._station.now_s())
        self._points = [
            INVALID if value is None else AnalogPoint(round(COUNTS_PER_UNIT * value))
            for value in self._station.points()
        ]
        for index, point in enumerate(self._points):
            self.events.record_analog(
                index, point, event_class=EventClass.CLASS_1, timestamp_ms=now_ms
            )

    def encode_blocks(self) -> None:
        for block, span, variation in self._blocks:
            block[:] = analog_range(span.start, self._points[span], variation=variation)

    def read(self, headers: Sequence[ObjectHeader]) -> bytes:
        return b"".join(self.read_blocks(headers))

    def read_blocks(self, headers: Sequence[ObjectHeader]) -> list[bytes]:
        blocks = []
        for header in headers:
            number = 0 if header.group == CLASS_GROUP else header.variation
            if header.group not in (CLASS_GROUP, GROUP_ANALOG_INPUT) or number not in VARIATIONS:
                raise UnknownObject
            last = (header.count or len(self._points)) - 1 if header.stop is None else header.stop
            for start, stop in [(n, n) for n in header.indices or ()] or [
                (header.start or 0, last)
            ]:
                if stop >= len(self._points):
                    raise ParameterError
                for at in range(start, stop + 1, BLOCK_POINTS):
                    span = slice(at, min(at + BLOCK_POINTS, stop + 1))
                    blocks.append((bytearray(), span, VARIATIONS[number]))
        self._blocks = blocks
        self.encode_blocks()
        return [cast(bytes, block) for block, *_ in blocks]


class Session(library.Session):
    def _static_blocks(self, headers: Sequence[ObjectHeader]) -> list[bytes]:
        """The library would copy them, and so send old values in a later fragment."""
        return cast(_Inputs, self._provider).read_blocks(headers)


async def _next_input(reader: asyncio.StreamReader, inputs: _Inputs) -> bytes:
    """It follows the points meanwhile, so that an event has the time of its change."""
    while True:
        with suppress(TimeoutError):
            async with asyncio.timeout(TICK_S):
                return await reader.read(READ_BYTES)
        if error := reader.exception():  # TCP's own timeout is a TimeoutError too
            raise error
        inputs.refresh()


async def serve(station: Outstation) -> None:
    async def converse(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, *_ = writer.get_extra_info("peername") or ["0.0.0.0"]
        with suppress(OSError), station.admitted(host, writer.transport.abort) as heard:
            session = Session(
                inputs := _Inputs(station),
                events=inputs.events,
                outstation_address=station.settings.address,
                master_address=None,
                confirm_timeout=None,
            )
            while (request := await _next_input(reader, inputs)) and not writer.is_closing():
                heard()
                inputs.refresh()
                inputs.encode_blocks()
                writer.write(session.receive(request))
                await writer.drain()
                await asyncio.sleep(REQUEST_PAUSE_S)

    async with asyncio.TaskGroup() as masters:
        server = await asyncio.start_server(
            lambda *ends: masters.create_task(converse(*ends)), sock=station.listener()
        )
        with closing(server):
            await asyncio.Future()

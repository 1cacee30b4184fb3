"""The points as DNP3 analog inputs. py1815 speaks the protocol, and refuses every control."""

import asyncio
from collections.abc import Sequence
from contextlib import closing, suppress

from py1815.application import CLASS_GROUP, ObjectHeader
from py1815.events import EventBuffers, EventClass
from py1815.objects import (
    GROUP_ANALOG_INPUT,
    AnalogPoint,
    AnalogQuality,
    AnalogVariation,
    analog_range,
)
from py1815.session import ParameterError, Session, UnknownObject

from swingwatch.gateway.outputs.ems import READ_BYTES, REQUEST_PAUSE_S, Outstation

COUNTS_PER_UNIT = 1000  # whole numbers, as a master of subset level 2 reads no others
INVALID = AnalogPoint(0, AnalogQuality.COMM_LOST)  # and not ONLINE
BLOCK_POINTS = 200
CONFIRM_S = 1.0  # after this, the rest of a long answer is too old to send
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
                    points = self._points[at : min(at + BLOCK_POINTS, stop + 1)]
                    blocks.append(analog_range(at, points, variation=VARIATIONS[number]))
        return blocks


async def serve(station: Outstation) -> None:
    async def converse(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, *_ = writer.get_extra_info("peername") or ["0.0.0.0"]
        with suppress(OSError), station.admitted(host, writer.transport.abort):
            session = Session(
                inputs := _Inputs(station),
                events=inputs.events,
                outstation_address=station.settings.address,
                master_address=None,
                confirm_timeout=CONFIRM_S,
            )
            while (request := await reader.read(READ_BYTES)) and not writer.is_closing():
                inputs.refresh()
                writer.write(session.receive(request))
                await writer.drain()
                await asyncio.sleep(REQUEST_PAUSE_S)

    async with asyncio.TaskGroup() as masters:
        server = await asyncio.start_server(
            lambda *ends: masters.create_task(converse(*ends)), sock=station.listener()
        )
        with closing(server):
            await asyncio.Future()

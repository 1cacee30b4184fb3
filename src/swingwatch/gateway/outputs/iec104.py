"""The points as IEC 60870-5-104 measured values. hat-drivers speaks the protocol."""

import asyncio
import logging
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from hat import aio
from hat.drivers import iec104, net
from hat.drivers.iec104.encoder import Encoder
from hat.drivers.iec60870 import apci

from swingwatch.gateway.delivery import UNDELIVERED_S
from swingwatch.gateway.outputs.ems import READ_BYTES, REQUEST_PAUSE_S, Outstation
from swingwatch.gateway.overdue import TICK_S

FIRST_ADDRESS = 1000  # of point 0
EVERY_STATION, WHOLE_STATION = 0xFFFF, 20  # the broadcast address, and a general interrogation
HEAD = struct.Struct("<4BH")  # of an ASDU: its type, count, cause, originator and common address
FIRST_COMMAND, END_OF_INITIALIZATION, INTERROGATION = 45, 70, 100  # types
TEST, NEGATIVE = 0x80, 0x40  # beside a cause
POINTS_AN_ASDU = 16  # with their times, no more fit


class _Master:
    def __init__(self, station: Outstation, connection: apci.Connection) -> None:
        self._station, self._connection = station, connection
        self._last_sent: dict[int, float | None] = {}
        # What was sent just as it stopped the transfer is lost, so a start brings every point.
        connection.register_enabled_cb(lambda _: self._last_sent.clear())

    async def converse(self, heard: Callable[[], None]) -> None:
        """A master that holds up its values is dropped, so that none arrives old."""
        while True:
            request = b""
            with suppress(TimeoutError):
                request = bytes(await aio.wait_for(self._connection.receive(), TICK_S))
            asdus = list(self._answers(request)) if len(request) >= HEAD.size else []
            if request or self._connection.is_enabled:  # which takes acknowledgements to keep up
                heard()
            if self._connection.is_enabled:
                asdus += _packed(self._values(iec104.DataResCause.SPONTANEOUS))
            async with asyncio.timeout(UNDELIVERED_S):
                for asdu in asdus:
                    await self._connection.send(asdu)
                await self._connection.drain()
            await asyncio.sleep(REQUEST_PAUSE_S)

    def _answers(self, request: bytes) -> Iterator[bytes]:
        """A request is mirrored as it came, since the library cannot decode every type."""
        cause, own = iec104.CommandResCause, self._station.settings.address
        kind, count, asked, origin, address = HEAD.unpack_from(request)

        def mirror(given: int, address: int = address) -> bytes:
            return (
                HEAD.pack(kind, count, asked & TEST | given, origin, address) + request[HEAD.size :]
            )

        if kind < FIRST_COMMAND or kind == END_OF_INITIALIZATION:
            return
        if address not in (own, EVERY_STATION):
            yield mirror(NEGATIVE | cause.UNKNOWN_ASDU_ADDRESS.value)
        elif kind != INTERROGATION:  # a command, or a clock to be set
            yield mirror(NEGATIVE | cause.UNKNOWN_TYPE.value)
        elif (asked & ~TEST, request[-1]) != (
            iec104.CommandReqCause.ACTIVATION.value,
            WHOLE_STATION,
        ):
            yield mirror(NEGATIVE | cause.ACTIVATION_CONFIRMATION.value)
        else:
            yield mirror(cause.ACTIVATION_CONFIRMATION.value, own)
            yield from _packed(self._values(iec104.DataResCause.INTERROGATED_STATION))
            yield mirror(cause.ACTIVATION_TERMINATION.value, own)
            self._last_sent.clear()  # some masters heed only the values that have a time

    def _values(self, cause: iec104.DataResCause) -> Iterator[iec104.Msg]:
        """The changes, with their time, or else all."""
        is_news, station = cause == iec104.DataResCause.SPONTANEOUS, self._station
        stamp = _stamp(station.now_s(), station.is_time_in_doubt()) if is_news else None
        for address, value in enumerate(station.points(), FIRST_ADDRESS):
            if not is_news or address not in self._last_sent or self._last_sent[address] != value:
                self._last_sent[address] = value
                quality = iec104.MeasurementQuality(
                    value is None, value is None, False, False, False
                )
                data = iec104.FloatingData(iec104.FloatingValue(value or 0.0), quality)
                yield iec104.DataMsg(
                    False, 0, station.settings.address, address, data, stamp, cause
                )


def _packed(values: Iterable[iec104.Msg]) -> Iterator[bytes]:
    """The library gives each point an ASDU, and only 12 of those go in one round trip."""
    singles = list(Encoder().encode(list(values)))
    for at in range(0, len(singles), POINTS_AN_ASDU):
        kind, _, *rest = HEAD.unpack_from(singles[at])
        points = [each[HEAD.size :] for each in singles[at : at + POINTS_AN_ASDU]]
        yield HEAD.pack(kind, len(points), *rest) + b"".join(points)


def _stamp(time_s: float, is_invalid: bool) -> iec104.Time:
    """In UTC. The library's own conversion goes by this machine's time zone."""
    year, month, day, hour, minute, _, weekday, *_ = time.gmtime(time_s)
    clock = int(1000 * (time_s % 60)), is_invalid, False, minute, False, hour
    return iec104.Time(iec104.TimeSize.SEVEN, *clock, weekday + 1, day, month, year % 100)


def _is_news(line: logging.LogRecord) -> bool:
    """The library logs a traceback if its test frame finds that the master has left."""
    return not (line.exc_info and isinstance(line.exc_info[1], ConnectionError))


logging.getLogger("hat.drivers.iec60870.apci.connection").addFilter(_is_news)


async def serve(station: Outstation) -> None:
    async def converse(connection: apci.Connection) -> None:
        host = connection.info.remote_addr.host
        with suppress(OSError), station.admitted(host, connection.close) as heard:
            await _Master(station, connection).converse(heard)

    options = {"sock": station.listener(), "input_buffer_limit": READ_BYTES}
    async with await apci.listen(converse, net.TcpAddress(None, None), **options) as server:
        await server.wait_closed()

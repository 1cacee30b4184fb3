"""The points as IEC 60870-5-104 measured values. hat-drivers speaks the protocol."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from hat import aio
from hat.drivers import iec104, net

from swingwatch.gateway.delivery import UNDELIVERED_S
from swingwatch.gateway.outputs.ems import READ_BYTES, REQUEST_PAUSE_S, Outstation
from swingwatch.gateway.overdue import TICK_S

FIRST_ADDRESS = 1000  # of point 0
EVERY_STATION, WHOLE_STATION = 0xFFFF, 20  # the broadcast address, and a general interrogation


class _Master:
    def __init__(self, station: Outstation, connection: iec104.Connection) -> None:
        self._station, self._connection = station, connection
        self._told: dict[int, float | None] = {}
        # What was sent just as it stopped the transfer is lost, so a start brings every point.
        connection.register_enabled_cb(lambda _: self._told.clear())

    async def converse(self) -> None:
        """A master that holds up its values is dropped, so that none arrives old."""
        while True:
            requests, messages = [], list[iec104.Msg]()
            with suppress(TimeoutError):
                requests = await aio.wait_for(self._connection.receive(), TICK_S)
            for request in requests:
                messages += self._answers(request)
            if self._connection.is_enabled:
                messages += self._values(iec104.DataResCause.SPONTANEOUS)
            async with asyncio.timeout(UNDELIVERED_S):
                await self._connection.send(messages)
                await self._connection.drain()
            await asyncio.sleep(REQUEST_PAUSE_S)

    def _answers(self, request: Any) -> Iterator[iec104.Msg]:
        cause, address = iec104.CommandResCause, self._station.settings.address
        refusal = {"is_negative_confirm": True} if hasattr(request, "is_negative_confirm") else {}
        if isinstance(request, iec104.DataMsg | iec104.InitializationMsg):
            return
        if request.asdu_address not in (address, EVERY_STATION):
            yield request._replace(cause=cause.UNKNOWN_ASDU_ADDRESS, **refusal)
        elif not isinstance(request, iec104.InterrogationMsg):  # a command, or a clock to be set
            yield request._replace(cause=cause.UNKNOWN_TYPE, **refusal)
        elif (request.cause, request.request) != (iec104.CommandReqCause.ACTIVATION, WHOLE_STATION):
            yield request._replace(cause=cause.ACTIVATION_CONFIRMATION, **refusal)
        else:
            yield request._replace(cause=cause.ACTIVATION_CONFIRMATION, asdu_address=address)
            yield from self._values(iec104.DataResCause.INTERROGATED_STATION)
            yield request._replace(cause=cause.ACTIVATION_TERMINATION, asdu_address=address)
            self._told.clear()  # some masters heed only the values that have a time

    def _values(self, cause: iec104.DataResCause) -> Iterator[iec104.Msg]:
        """The changes, with their time, or else all."""
        is_news, station = cause == iec104.DataResCause.SPONTANEOUS, self._station
        stamp = _stamp(station.now_s()) if is_news else None
        for address, value in enumerate(station.points(), FIRST_ADDRESS):
            if not is_news or address not in self._told or self._told[address] != value:
                self._told[address] = value
                quality = iec104.MeasurementQuality(
                    value is None, value is None, False, False, False
                )
                data = iec104.FloatingData(iec104.FloatingValue(value or 0.0), quality)
                yield iec104.DataMsg(
                    False, 0, station.settings.address, address, data, stamp, cause
                )


def _stamp(time_s: float) -> iec104.Time:
    """In UTC. The library's own conversion goes by this machine's time zone."""
    year, month, day, hour, minute, _, weekday, *_ = time.gmtime(time_s)
    clock = int(1000 * (time_s % 60)), False, False, minute, False, hour
    return iec104.Time(iec104.TimeSize.SEVEN, *clock, weekday + 1, day, month, year % 100)


async def serve(station: Outstation) -> None:
    async def converse(connection: iec104.Connection) -> None:
        host = connection.info.remote_addr.host
        with suppress(OSError), station.admitted(host, connection.close):
            await _Master(station, connection).converse()

    options = {"sock": station.listener(), "input_buffer_limit": READ_BYTES}
    async with await iec104.listen(converse, net.TcpAddress(None, None), **options) as server:
        await server.wait_closed()

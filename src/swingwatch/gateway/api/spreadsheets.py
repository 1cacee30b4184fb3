"""Records and the alarm log as CSV."""

import asyncio
import csv
import io
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator, Sequence
from datetime import UTC, datetime
from functools import partial
from typing import TypeVar

from aiohttp import web

from swingwatch.gateway.api.common import gateway_of, parameter, series_of, span_of
from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import PAGE_RECORDS, RETRY_S
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.client import Unavailable
from swingwatch.record import Record, Series

log = logging.getLogger(__name__)
routes = web.RouteTableDef()

T = TypeVar("T")
PATIENCE_S = 15.0
LONGEST_EXPORT_S = 31 * 24 * 3600
FORMULA_STARTS = ("=", "+", "-", "@", "\t", "\r", "\n")
RECORD_COLUMNS = (
    *("end_utc", "end", "series", "version", "status", "reason"),
    *("contributing", "excluded", "silent", "mode_id", "mode_name", "kind", "frequency_hz"),
    *("damping_pct", "damping_low_pct", "damping_high_pct", "amplitude_mhz", "witnesses"),
)
ALARM_COLUMNS = ("time_utc", "event", "alarm", "kind", "level", "text", "acknowledged_by")


@routes.get("/v1/export.csv", allow_head=False)
async def export_records(request: web.Request) -> web.StreamResponse:
    series, (from_end, to_end) = series_of(request), span_of(request, parameter, LONGEST_EXPORT_S)
    chunks = _record_chunks(gateway_of(request), series, from_end, to_end)
    return await download(request, f"{series}-{from_end}-{to_end}.csv", "text/csv", chunks)


@routes.get("/v1/alarms/log.csv", allow_head=False)
async def export_alarms(request: web.Request) -> web.StreamResponse:
    return await download(request, "alarms.csv", "text/csv", _alarm_chunks(gateway_of(request)))


async def _record_chunks(
    gateway: Gateway, series: Series, from_end: int, to_end: int
) -> AsyncGenerator[bytes]:
    opening = _encode([RECORD_COLUMNS], "utf-8-sig")
    next_from: int | None = from_end
    while next_from is not None:
        read = partial(gateway.feed.history, series, next_from, to_end, PAGE_RECORDS)
        entries, next_from = await (read() if opening else _patiently(read))
        records = (decode_record(entry.body) for entry in entries)
        standing = {record.window.end: record for record in records}.values()
        yield opening + _encode(row for record in standing for row in _rows(gateway, record))
        opening = b""


async def _patiently(read: Callable[[], Awaitable[T]]) -> T:
    """Once the answer has begun, a hiccup in the ledger should not cost the whole download."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            try:
                return await read()
            except Unavailable as error:
                log.info("an export is waiting: %s", error)
                await asyncio.sleep(RETRY_S)


async def _alarm_chunks(gateway: Gateway) -> AsyncGenerator[bytes]:
    await gateway.alarms.log.refresh()
    rows = [
        (_utc(each.at), each.event, alarm.id, alarm.kind, alarm.level, alarm.text, by)
        for each in gateway.alarms.log.history
        for alarm, by in [(each.alarm, each.alarm.acknowledged_by)]
    ]
    yield _encode([ALARM_COLUMNS, *rows], "utf-8-sig")


def _rows(gateway: Gateway, record: Record) -> Iterator[Sequence[object]]:
    """One a mode, withheld ones too, and one for a window that has neither."""
    end = record.window.end
    common = (_utc(end), end, record.series, record.version, record.status, record.reason)
    counts = (len(record.contributing), len(record.excluded), len(record.silent))
    details: list[tuple[object, ...]] = [
        (
            *(*identity, mode.kind, mode.frequency_hz, mode.damping_pct),
            *(*mode.damping_interval_pct, mode.amplitude_mhz, mode.witnesses),
        )
        for identity, mode in zip(gateway.alarms.identify(record), record.modes, strict=True)
    ]
    details += [(None, None, "withheld", mode.frequency_hz) for mode in record.withheld]
    for detail in details or [()]:
        row = (*common, *counts, *detail)
        yield (*row, *[None] * (len(RECORD_COLUMNS) - len(row)))


def _encode(rows: Iterable[Sequence[object]], encoding: str = "utf-8") -> bytes:
    text = io.StringIO()
    csv.writer(text).writerows(map(_as_text, row) for row in rows)
    return text.getvalue().encode(encoding)


def _as_text(cell: object) -> object:
    """A spreadsheet would run a name that begins like a formula."""
    is_formula = isinstance(cell, str) and cell.lstrip(" ").startswith(FORMULA_STARTS)
    return f"'{cell}" if is_formula else cell


def _utc(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")

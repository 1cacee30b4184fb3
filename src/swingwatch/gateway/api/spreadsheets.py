"""Records and the alarm log as CSV."""

import asyncio
import csv
import io
from collections.abc import AsyncGenerator, Iterable, Iterator, Sequence
from datetime import UTC, datetime
from functools import partial

from aiohttp import web
from msgspec.structs import asdict

from swingwatch.events.words import source_words
from swingwatch.gateway.api.common import gateway_of, parameter, series_of, span_of
from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import PAGE_RECORDS
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.etcd import insist
from swingwatch.phasor.export import spreadsheet_text
from swingwatch.record import Mode, Notice, Record, Series, Withheld

routes = web.RouteTableDef()

PATIENCE_S = 15.0
LONGEST_EXPORT_S = 31 * 24 * 3600
RECORD_COLUMNS = (
    *("end_utc", "end", "series", "version", "status", "reason"),
    *("contributing", "excluded", "silent", "mode_id", "mode_name", "kind", "frequency_hz"),
    *("damping_pct", "damping_low_pct", "damping_high_pct", "amplitude_mhz", "witnesses"),
    *("amplitude_mw", "confirmed", "source", "late_age_s"),
)
ALARM_FIELDS = ("id", "kind", "level", "text", "acknowledged_by")
ALARM_COLUMNS = ("time_utc", "event", "alarm", *ALARM_FIELDS[1:])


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
    heading = encode_rows([RECORD_COLUMNS], "utf-8-sig")
    next_from: int | None = from_end
    while next_from is not None:
        read = partial(gateway.feed.history, series, next_from, to_end, PAGE_RECORDS)
        # Once the answer has begun, a brief outage of the ledger should not cost the download.
        entries, next_from = await (
            read() if heading else asyncio.wait_for(insist(read), PATIENCE_S)
        )
        records = (decode_record(entry.body) for entry in entries)
        standing = {record.window.end: record for record in records}.values()
        yield heading + encode_rows(row for record in standing for row in _rows(gateway, record))
        heading = b""


async def _alarm_chunks(gateway: Gateway) -> AsyncGenerator[bytes]:
    await gateway.alarms.log.refresh()
    rows = [
        (utc(each.at), each.event, *(getattr(each.alarm, name) for name in ALARM_FIELDS))
        for each in gateway.alarms.log.history
    ]
    yield encode_rows([ALARM_COLUMNS, *rows], "utf-8-sig")


def _rows(gateway: Gateway, record: Record) -> Iterator[Sequence[object]]:
    """One for each mode, withheld mode and notice, and one for a window that has none."""
    window = {
        "end_utc": utc(record.window.end),
        "end": record.window.end,
        "series": record.series,
        "version": record.version,
        "status": record.status,
        "reason": record.reason,
        "contributing": len(record.contributing),
        "excluded": len(record.excluded),
        "silent": len(record.silent),
        "late_age_s": gateway.feed.late_age_s(record),
    }
    identities = gateway.alarms.identify(record)
    swings = [
        _swing(gateway, mode, mode.damping_interval_pct) | {"mode_id": mode_id, "mode_name": name}
        for (mode_id, name), mode in zip(identities, record.modes, strict=True)
    ]
    swings += [
        _swing(gateway, mode, mode.damping_range_pct) | {"kind": "withheld"}
        for mode in record.withheld
    ]
    swings += [_swing(gateway, notice, notice.damping_range_pct) for notice in record.notices]
    for swing in swings or [{}]:
        yield [(swing | window).get(column) for column in RECORD_COLUMNS]


def _swing(
    gateway: Gateway, swing: Mode | Withheld | Notice, bounds_pct: tuple[float, float] | None
) -> dict[str, object]:
    low_pct, high_pct = bounds_pct or (None, None)
    source = source_words(swing.source_areas, swing.source, gateway.names)
    return asdict(swing) | {
        "damping_low_pct": low_pct,
        "damping_high_pct": high_pct,
        "source": source,
    }


def encode_rows(rows: Iterable[Sequence[object]], encoding: str = "utf-8") -> bytes:
    text = io.StringIO()
    csv.writer(text).writerows(map(_as_text, row) for row in rows)
    return text.getvalue().encode(encoding)


def _as_text(cell: object) -> object:
    return spreadsheet_text(cell) if isinstance(cell, str) else cell


def utc(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")

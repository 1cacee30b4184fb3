"""Records and the alarm log as CSV."""

import asyncio
import csv
import io
from collections.abc import AsyncGenerator, Iterable, Iterator, Sequence
from datetime import UTC, datetime
from itertools import islice

from aiohttp import web
from msgspec.structs import asdict

from swingwatch.events.earlier import ListedLater
from swingwatch.events.words import source_words
from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.api.routes import Routes, Second, check_span
from swingwatch.gateway.service import Gateway
from swingwatch.phasor.names import spreadsheet_text
from swingwatch.record import Mode, Notice, Record, Series, Withheld

routes = Routes()

LONGEST_EXPORT_S = 31 * 24 * 3600
RECORD_COLUMNS = (
    *("end_utc", "end", "series", "version", "status", "reason"),
    *("contributing", "excluded", "silent", "mode_id", "mode_name", "kind", "frequency_hz"),
    *("damping_pct", "damping_low_pct", "damping_high_pct", "amplitude_mhz", "witnesses"),
    *("amplitude_mw", "confirmed", "source", "late_age_s"),
    *("amplitude_mvar", "amplitude_voltage_pct", "listed_in"),
)
ALARM_ROWS_AT_ONCE = 100
ALARM_FIELDS = ("id", "kind", "level", "text", "acknowledged_by", "acknowledged_reason")
ALARM_COLUMNS = ("time_utc", "event", "alarm", *ALARM_FIELDS[1:])


@routes.add("/v1/export.csv", "text/csv", at_once=None)
async def export_records(
    gateway: Gateway, request: web.Request, from_: Second, to: Second, series: Series = "window"
) -> object:
    """The highest version of each window, for up to 31 days. There is one row for each mode,
    withheld mode and notice."""
    check_span(from_, to, LONGEST_EXPORT_S)
    chunks = _record_chunks(gateway, series, from_, to)
    return await download(request, f"{series}-{from_}-{to}.csv", "text/csv", chunks)


@routes.add("/v1/alarms/log.csv", "text/csv", at_once=None)
async def export_alarms(gateway: Gateway, request: web.Request) -> object:
    """The whole alarm log."""
    return await download(request, "alarms.csv", "text/csv", _alarm_chunks(gateway))


async def _record_chunks(
    gateway: Gateway, series: Series, from_end: int, to_end: int
) -> AsyncGenerator[bytes]:
    heading = encode_rows([RECORD_COLUMNS], "utf-8-sig")
    async for records in gateway.feed.standing(series, from_end, to_end):
        ends = [record.window.end for record in records] or [0]
        listed = gateway.events.listed_later(ends[0], ends[-1]) if series == "window" else []
        yield heading + encode_rows(row for each in records for row in _rows(gateway, each, listed))
        heading = b""


async def _alarm_chunks(gateway: Gateway) -> AsyncGenerator[bytes]:
    rows = (
        (utc(each.at), each.event, *(getattr(each.alarm, name) for name in ALARM_FIELDS))
        for each in await gateway.alarms.log.whole()
    )
    yield encode_rows([ALARM_COLUMNS], "utf-8-sig")
    while chunk := encode_rows(islice(rows, ALARM_ROWS_AT_ONCE)):
        yield chunk
        await asyncio.sleep(0)  # the records must not wait for a long log


def _rows(
    gateway: Gateway, record: Record, listed: list[ListedLater] | None
) -> Iterator[Sequence[object]]:
    """One for each mode, withheld mode, notice and swing that is `listed` later, and one for a
    window that has none."""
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
    later = (each for each in listed or () if each.first_end <= record.window.end <= each.last_end)
    swings += [asdict(each) | {"witnesses": 1, "confirmed": False} for each in later]
    window |= {"listed_in": "unknown"} if listed is None else {}
    for swing in swings or [{}]:
        yield list(map((swing | window).get, RECORD_COLUMNS))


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

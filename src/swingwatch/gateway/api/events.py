"""Events, their reports and their packages."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Annotated, Literal, get_args

import msgspec
from aiohttp import web
from msgspec import Meta

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.shift import deeds_of
from swingwatch.archive.messages import MAX_HOLD_MS
from swingwatch.events import Event
from swingwatch.events.sightings import Kind
from swingwatch.gateway.alarms.desk import notes_on
from swingwatch.gateway.api.downloads import download
from swingwatch.gateway.api.routes import (
    LARGEST_NUMBER,
    AreaList,
    Instant,
    Problem,
    Routes,
    Second,
    check_span,
    parsed,
    stored_areas,
)
from swingwatch.gateway.aside import Busy
from swingwatch.gateway.history.event_index import Query
from swingwatch.gateway.report.material import AFTER_S, BEFORE_S, STORED_WITHIN_S, areas_of
from swingwatch.gateway.report.package import Manifest, PackedArea, pack
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.client import Unavailable
from swingwatch.record import Series

routes = Routes()

LARGEST_PAGE = 10_000
LONGEST_PACKAGE_S = MAX_HOLD_MS // 1000  # all that the stores keep of an old event
PACKING = web.AppKey("packing", asyncio.Lock)
REPORT_POLICY = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; sandbox allow-modals"
PAGE = {"events": [Event], "next_after": str | None, "lacking": list[tuple[int, int]]}
EventId = Annotated[str, Meta(pattern=r"^[0-9]{1,11}-[0-9]{1,9}$")]


@routes.add("/v1/events", PAGE)
async def events(
    gateway: Gateway,
    from_: Instant = 0,
    to: Instant = LARGEST_NUMBER,
    kinds: str = ",".join(get_args(Kind)),
    only: Literal["any", "confirmed"] = "any",
    order: Literal["oldest", "newest"] = "oldest",
    limit: Annotated[int, Meta(ge=1, le=LARGEST_PAGE)] = LARGEST_PAGE,
    after: EventId | None = None,
) -> object:
    """The events that overlap a span, in order of their starts. They are the same from every
    gateway. `after` is the `next_after` of the page before. `lacking` has the spans whose
    records are lost, and the stops of over an hour."""
    check_span(from_, to)
    chosen = parsed(kinds.split(","), list[Kind])
    query = Query(from_, to, limit + 1, chosen, order == "newest", only == "confirmed", after)
    found = await gateway.events.find(query)
    next_after = found[limit - 1].id if len(found) > limit else None
    lacking = gateway.events.lacking(from_, to)
    return {"events": found[:limit], "next_after": next_after, "lacking": lacking}


@routes.add("/v1/events/{id}", {"event": Event, "alarms": [AlarmEvent]})
async def event(gateway: Gateway, id: EventId) -> object:
    """One event, and all that happened to its alarms."""
    found = await event_of(gateway, id)
    return {"event": found, "alarms": await gateway.alarms_of(found)}


@routes.add("/v1/events/{id}/report", "text/html", at_once=2)
async def report(gateway: Gateway, id: EventId) -> object:
    """An event's report, as one page to print or mail."""
    found = await event_of(gateway, id)
    page = await _report(gateway, found, await gateway.alarms_of(found))
    return page_response(page, f"event-{found.id}.html")


async def _report(gateway: Gateway, event: Event, alarms: list[AlarmEvent]) -> bytes:
    try:
        written = await notes_on(gateway, event, {each.alarm.id for each in alarms})
    except Unavailable:
        return await gateway.reporter.report(event, alarms, None)
    return await gateway.reporter.report(event, alarms, deeds_of([], written, gateway.names))


def page_response(page: bytes, name: str) -> web.Response:
    headers = {
        "Content-Security-Policy": REPORT_POLICY,
        "Content-Disposition": f'inline; filename="{name}"',
    }
    return web.Response(body=page, content_type="text/html", charset="utf-8", headers=headers)


@routes.add("/v1/events/{id}/package", "application/zip", at_once=None)
async def package(
    gateway: Gateway,
    request: web.Request,
    id: EventId,
    areas: AreaList | None = None,
    from_: Second | None = None,
    to: Second | None = None,
) -> object:
    """An event's samples as COMTRADE, CSV and frames, with the signal map, the records and the
    report. By default it has every area, from 50 s before the event, for up to half an hour."""
    found = await event_of(gateway, id)
    asked = await stored_areas(gateway, areas.split(",") if areas else [])
    from_s = found.start - BEFORE_S if from_ is None else from_
    to_s = to or min((found.end or LARGEST_NUMBER) + AFTER_S, from_s + LONGEST_PACKAGE_S)
    to_s = min(to_s, int(gateway.clock.now_s()) - STORED_WITHIN_S)
    check_span(from_s, to_s, LONGEST_PACKAGE_S)

    async def chunks() -> AsyncGenerator[bytes]:
        if request.app[PACKING].locked():
            raise Busy("this gateway is packing another event")
        async with request.app[PACKING]:
            alarms, context = await gateway.alarms_of(found), gateway.context
            present = {
                n: PackedArea(n, node.label, node.lines) for n, node in gateway.areas.items()
            }
            every = {*present, *asked}
            files = {
                "report.html": await _report(gateway, found, alarms),
                "records.jsonl": b"",
            }
            for series in get_args(Series):
                async for page in gateway.feed.standing(series, from_s, to_s):
                    files["records.jsonl"] += msgspec.json.Encoder().encode_lines(page)
                    every.update(*map(areas_of, page))
            chosen = asked or sorted(every)
            budget = context.config.hostile_budget * len(chosen) // len(every)
            listed = [present.get(n) or PackedArea(n, f"area {n}", []) for n in chosen]
            manifest = Manifest(found, from_s, to_s, budget, alarms, listed)
            async with aclosing(pack(context, manifest, files)) as packed:
                async for chunk in packed:
                    yield chunk

    return await download(request, f"event-{found.id}.zip", "application/zip", chunks())


async def event_of(gateway: Gateway, event_id: str) -> Event:
    if (found := await gateway.events.get(event_id)) is None:
        raise Problem(404, "there is no such event")
    return found

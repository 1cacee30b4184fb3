"""Events, and their reports."""

from typing import Annotated, Literal, get_args

from aiohttp import web
from msgspec import Meta

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.events import Event
from swingwatch.events.sightings import Kind
from swingwatch.gateway.api.routes import (
    LARGEST_NUMBER,
    Instant,
    Problem,
    Routes,
    check_span,
    parsed,
)
from swingwatch.gateway.history.event_index import Query
from swingwatch.gateway.service import Gateway

routes = Routes()

LARGEST_PAGE = 10_000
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
    records are lost."""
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
    found = await _event_of(gateway, id)
    return {"event": found, "alarms": await gateway.alarms_of(found)}


@routes.add("/v1/events/{id}/report", "text/html")
async def report(gateway: Gateway, id: EventId) -> object:
    """An event's report, as one page to print or mail."""
    found = await _event_of(gateway, id)
    page = await gateway.reporter.report(found, await gateway.alarms_of(found))
    headers = {
        "Content-Security-Policy": REPORT_POLICY,
        "Content-Disposition": f'inline; filename="event-{found.id}.html"',
    }
    return web.Response(body=page, content_type="text/html", charset="utf-8", headers=headers)


async def _event_of(gateway: Gateway, event_id: str) -> Event:
    if (found := await gateway.events.get(event_id)) is None:
        raise Problem(404, "there is no such event")
    return found

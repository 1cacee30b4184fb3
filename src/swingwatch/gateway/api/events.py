"""Events, and their reports."""

import re
from typing import get_args

from aiohttp import web

from swingwatch.events import Event
from swingwatch.events.sightings import Kind
from swingwatch.gateway.api.common import (
    LARGEST_NUMBER,
    Problem,
    answer,
    choice,
    fractional_seconds,
    gateway_of,
    parameter,
)
from swingwatch.gateway.history.event_index import Query

routes = web.RouteTableDef()

LARGEST_PAGE = 10_000
REPORT_POLICY = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; sandbox allow-modals"


@routes.get("/v1/events")
async def events(request: web.Request) -> web.Response:
    given = request.query
    from_s = fractional_seconds(request, "from") if "from" in given else 0
    to_s = fractional_seconds(request, "to") if "to" in given else LARGEST_NUMBER
    kinds = given["kinds"].split(",") if "kinds" in given else get_args(Kind)
    if to_s < from_s:
        raise Problem(400, "to must not be before from")
    if not set(kinds) <= set(get_args(Kind)):
        raise Problem(400, f"kinds must be among: {', '.join(get_args(Kind))}")
    limit = parameter(request, "limit", LARGEST_PAGE, 1, LARGEST_PAGE)
    query = Query(
        from_s,
        to_s,
        limit + 1,
        kinds,
        newest_first=choice(request, "order", ("oldest", "newest")) == "newest",
        only_confirmed=choice(request, "only", ("any", "confirmed")) == "confirmed",
        after=(_start_in(given["after"]), given["after"]) if "after" in given else None,
    )
    found = await gateway_of(request).events.find(query)
    next_after = found[limit - 1].id if len(found) > limit else None
    return answer({"events": found[:limit], "next_after": next_after})


@routes.get("/v1/events/{id}")
async def event(request: web.Request) -> web.Response:
    found = await _event_of(request)
    return answer({"event": found, "alarms": await gateway_of(request).alarms_of(found)})


@routes.get("/v1/events/{id}/report", allow_head=False)
async def report(request: web.Request) -> web.Response:
    gateway, found = gateway_of(request), await _event_of(request)
    page = await gateway.reporter.report(found, await gateway.alarms_of(found))
    headers = {
        "Content-Security-Policy": REPORT_POLICY,
        "Content-Disposition": f'inline; filename="event-{found.id}.html"',
    }
    return web.Response(body=page, content_type="text/html", charset="utf-8", headers=headers)


async def _event_of(request: web.Request) -> Event:
    event_id = request.match_info["id"]
    _start_in(event_id)
    found = await gateway_of(request).events.get(event_id)
    if found is None:
        raise Problem(404, "there is no such event")
    return found


def _start_in(event_id: str) -> int:
    if not (match := re.fullmatch(r"([0-9]{1,11})-[0-9]{1,9}", event_id)):
        raise Problem(400, "an event's id looks like 1799100048-1130")
    return int(match[1])

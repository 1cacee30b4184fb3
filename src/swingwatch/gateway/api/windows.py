"""Records, by window."""

from aiohttp import web
from msgspec import Raw

from swingwatch.arrays import STEP_S
from swingwatch.gateway.api.common import (
    LARGEST_NUMBER,
    Problem,
    answer,
    gateway_of,
    parameter,
    series_of,
    span_of,
    whole_number,
)
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.overdue import OVERDUE_AFTER_S, STALE_S, overdue
from swingwatch.ledger.client import Entry, Unavailable
from swingwatch.protocol.timing import latest_end

routes = web.RouteTableDef()

USUAL_PAGE, LARGEST_PAGE = 100, 500


@routes.get("/v1/windows/latest")
async def latest(request: web.Request) -> web.Response:
    """Confirmed with the ledger each time: a gateway that is cut off cannot tell that it lags."""
    feed, series = gateway_of(request).feed, series_of(request)
    if due := feed.overdue():
        return answer(due, 503)
    try:
        head = await feed.head()
        end = head.last_window_end if series == "window" else head.last_ambient_end
        entry = None if end is None else await feed.find(head, series, end, None)
    except Unavailable:
        unknown = overdue(latest_end(feed.clock.now_s()), "ledger_unreachable")
        return answer(feed.overdue() or unknown, 503)
    if due := feed.overdue():
        return answer(due, 503)
    if entry is None or end is None or feed.clock.now_s() - end > STALE_S[series]:
        raise Problem(503, f"the {series} series has no current record")
    if feed.was_overdue(decode_record(entry.body)):
        return answer(overdue(end, "late"), 503)
    return answer(entry.body)


@routes.get("/v1/windows/{end}")
async def window(request: web.Request) -> web.Response:
    feed, series = gateway_of(request).feed, series_of(request)
    end = whole_number("the window's end", request.match_info["end"])
    version = parameter(request, "version", least=1) if "version" in request.query else None
    if version is not None and (entry := feed.remembered(series, end, version)):
        return _history(feed, entry)
    head = await feed.head()
    if entry := await feed.find(head, series, end, version):
        return _history(feed, entry)
    is_due = (head.last_window_end or LARGEST_NUMBER) < end <= feed.clock.now_s() - OVERDUE_AFTER_S
    if series == "window" and is_due and end % STEP_S == 0:
        feed.overdue()
        return answer(overdue(end), 503)
    raise Problem(404, "the ledger has no such record")


@routes.get("/v1/windows")
async def windows(request: web.Request) -> web.Response:
    feed, series = gateway_of(request).feed, series_of(request)
    from_end, to_end = span_of(request, parameter)
    limit = parameter(request, "limit", USUAL_PAGE, 1, LARGEST_PAGE)
    entries, next_from = await feed.history(series, from_end, to_end, limit)
    ages_s = ((entry, _late_age_s(feed, entry)) for entry in entries)
    late = {entry.slot.end: age_s for entry, age_s in ages_s if age_s is not None}
    records = [Raw(entry.body) for entry in entries]
    return answer({"records": records, "next_from": next_from, "late": late})


def _history(feed: Feed, entry: Entry) -> web.Response:
    response = answer(entry.body)
    if (age_s := _late_age_s(feed, entry)) is not None:
        response.headers["Late-Age"] = f"{age_s:.3f}"
    return response


def _late_age_s(feed: Feed, entry: Entry) -> float | None:
    return feed.late_age_s(decode_record(entry.body))

"""Records, by window."""

import asyncio
from typing import Annotated

from msgspec import Meta, Raw

from swingwatch.arrays import STEP_S
from swingwatch.events.earlier import ListedLater
from swingwatch.gateway.api.routes import (
    LARGEST_NUMBER,
    SHARING,
    Problem,
    Routes,
    Second,
    answer,
    check_span,
)
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import CONFIRM_WITHIN_S
from swingwatch.gateway.overdue import OVERDUE_AFTER_S, is_window_estimate, overdue
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.client import Unavailable
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Record, Series

routes = Routes()

PAGE = {
    "records": [Record],
    "next_from": int | None,
    "late": dict[str, float],
    "listed_later": list[ListedLater] | None,
}
Version = Annotated[int, Meta(ge=1, le=LARGEST_NUMBER)]


@routes.add("/v1/windows/latest", Record, at_once=None)
async def latest(gateway: Gateway, series: Series = "window") -> object:
    """The newest window's record. It is confirmed with the ledger each time, since a gateway that
    is cut off cannot tell that it lags."""
    feed = gateway.feed
    if due := feed.overdue():
        return due
    try:
        async with asyncio.timeout(CONFIRM_WITHIN_S):
            entry = await feed.newest[series]()
    except (Unavailable, TimeoutError):
        return feed.overdue() or overdue(latest_end(feed.clock.now_s()), "ledger_unreachable")
    if due := feed.overdue():
        return due
    if entry is not None and feed.is_current(record := decode_record(entry.body)):
        return entry.body
    if entry is not None and is_window_estimate(record):
        return overdue(record.window.end, "late")
    raise Problem(503, f"the {series} series has no current record")


@routes.add("/v1/windows/{end}", Record, at_once=SHARING)
async def window(
    gateway: Gateway, end: Second, series: Series = "window", version: Version | None = None
) -> object:
    """One window's record, by default in its highest version. The answer is 404 only if the ledger
    confirms that there is none. An estimate that came late has its age in the header Late-Age.
    The header Listed-Later leads to its swings that only later records list."""
    feed = gateway.feed
    if version is None or (entry := feed.remembered(series, end, version)) is None:
        head = await feed.head()
        if (entry := await feed.find(head, series, end, version)) is None:
            is_next = series == "window" and end > (head.last_window_end or LARGEST_NUMBER)
            if is_next and end % STEP_S == 0 and end <= feed.clock.now_s() - OVERDUE_AFTER_S:
                feed.overdue()  # what one client is told, every stream is told too
                return overdue(end)
            raise Problem(404, "the ledger has no such record")
    response = answer(entry.body)
    if age_s := feed.late_age_s(decode_record(entry.body)):
        response.headers["Late-Age"] = f"{age_s:.3f}"
    if series == "window" and (listed := gateway.events.listed_later(end, end)) != []:
        page = f"/v1/windows?series=window&from={end}&to={end}"
        response.headers["Listed-Later"] = page if listed else "unknown"
    return response


@routes.add("/v1/windows", PAGE)
async def windows(
    gateway: Gateway,
    from_: Second,
    to: Second,
    series: Series = "window",
    limit: Annotated[int, Meta(ge=1, le=500)] = 100,
) -> object:
    """Every version of the windows that end from `from` to `to`, both included. `late` has the
    ages of late estimates in seconds, by their windows' ends. `listed_later` has their swings that
    only later records list, or is null if this gateway cannot tell yet."""
    check_span(from_, to)
    entries, next_from = await gateway.feed.history(series, from_, to, limit)
    records = (decode_record(entry.body) for entry in entries)
    late = {each.window.end: age_s for each in records if (age_s := gateway.feed.late_age_s(each))}
    last_end = to if next_from is None else next_from - 1
    return {
        "records": [Raw(entry.body) for entry in entries],
        "next_from": next_from,
        "late": late,
        "listed_later": gateway.events.listed_later(from_, last_end) if series == "window" else [],
    }

"""The daily report."""

import asyncio
from contextlib import suppress
from datetime import date, datetime, time, timedelta, tzinfo
from typing import get_args

from swingwatch.errors import UserError
from swingwatch.events import Event
from swingwatch.events.sightings import Kind
from swingwatch.events.words import moment
from swingwatch.gateway.api.events import page_response
from swingwatch.gateway.api.routes import Problem, Routes
from swingwatch.gateway.aside import Busy
from swingwatch.gateway.history.digest import KEPT_S
from swingwatch.gateway.history.event_index import Query
from swingwatch.gateway.history.retention import DANGEROUS
from swingwatch.gateway.report.material import Day
from swingwatch.gateway.report.reporter import drawn
from swingwatch.gateway.service import Gateway
from swingwatch.phasor.readers.source import zone_named

routes = Routes()

SURVEY_S = 60.0  # of waiting for it. Liars can make a survey take minutes, and it then goes on

MOST_EVENTS = 1000
UNRECORDED = "Nothing is known from {} to {}. The monitor was stopped, or its records are lost."


@routes.add("/v1/report", "text/html", at_once=1)
async def report(gateway: Gateway, day: date | None = None, timezone: str = "UTC") -> object:
    """One of the last 30 days, by default yesterday, as one page: the modes against their usual
    bands, the events, the alarms and each PMU's availability."""
    now_s = int(gateway.clock.now_s())
    today = datetime.fromtimestamp(now_s, zone := zone_of(timezone)).date()
    day = day or today - timedelta(1)
    if not today - timedelta(seconds=KEPT_S) < day <= today:
        raise Problem(400, "day must be one of the last 30")
    midnight = datetime.combine(day, time(), zone)
    from_s, to_s = int(midnight.timestamp()), min(int((midnight + timedelta(1)).timestamp()), now_s)
    with suppress(UserError, Busy, TimeoutError):  # the page says how many periods were looked at
        await asyncio.wait_for(asyncio.shield(_survey(gateway, to_s)), SURVEY_S)
    events = await events_of_day(gateway, from_s, to_s)
    lacking = {
        "This gateway lacks the records from {} to {}.": await gateway.digest.lacking(),
        UNRECORDED: gateway.events.lacking(from_s, to_s),
    }
    notes = [
        ("Missing", words.format(moment(start), moment(end)))
        for words, spans in lacking.items()
        for start, end in spans
        if start < to_s and end > from_s
    ]
    if len(events) >= MOST_EVENTS:
        notes.append(("Cut short", "Not all events fit. Confirmed and dangerous ones came first."))
    await gateway.alarms.log.refresh()
    alarms = await gateway.alarm_copy.up_between(from_s, to_s, gateway.alarms.log, now_s)
    readings = await gateway.digest.readings()
    readings, title = readings[readings["start"] < to_s], f"Oscillations on {day} ({timezone})"
    material = Day(title, from_s, to_s, notes, readings, events, alarms, gateway.context)
    return page_response(await drawn(material), f"day-{day}.html")


def zone_of(timezone: str) -> tzinfo:
    if not (zone := zone_named(timezone)):
        raise Problem(400, "timezone must be like Europe/Oslo or UTC-05:00")
    return zone


async def events_of_day(gateway: Gateway, from_s: int, to_s: int) -> list[Event]:
    # Asked for apart, so that routine events and liars' cannot push the dangerous ones out.
    every = Query(from_s, to_s, MOST_EVENTS, get_args(Kind))
    confirmed = every._replace(only_confirmed=True)
    queries = every, confirmed, confirmed._replace(kinds=DANGEROUS)
    events = {event.id: event for query in queries for event in await gateway.events.find(query)}
    return sorted(events.values(), key=lambda event: event.start)


async def _survey(gateway: Gateway, to_s: int) -> None:
    if await gateway.survey.catch_up(to_s):  # the first pass may only find that samples came late
        await gateway.survey.catch_up(to_s)

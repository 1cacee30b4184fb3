"""The shift log: notes, verdicts, the site's guides, and the report of a span."""

import asyncio
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from swingwatch.alarms.book import Note, Verdict
from swingwatch.alarms.guides import Advice, as_advice
from swingwatch.alarms.shift import Deed, Shift, deeds_of
from swingwatch.gateway.alarms.desk import notes_on, shift_between
from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.alarms import Reason
from swingwatch.gateway.api.events import EventId, event_of, page_response
from swingwatch.gateway.api.routes import Instant, Problem, Routes, check_span
from swingwatch.gateway.api.spreadsheets import encode_rows, utc
from swingwatch.gateway.report.shift import page_of
from swingwatch.gateway.service import Gateway

routes = Routes()

SHIFT_S = 12 * 3600
COLUMNS = (
    "time_utc",
    "what",
    "by",
    "alarm",
    "event",
    "level",
    "text",
    "verdict",
    "cause",
    "end_utc",
)
Text = Annotated[str, Meta(max_length=2000)]


@routes.add("/v1/alarms/{id}/notes", {"deeds": [Deed]})
async def alarm_notes(gateway: Gateway, id: str) -> object:
    """An alarm's acknowledgements, and the notes and verdicts on it and on its events, oldest
    first."""
    actions = await gateway.alarms.log.actions()
    notes = [each for each in actions if isinstance(each, Note) and each.alarm == id]
    if not (changes := await gateway.alarm_copy.life_of(id, gateway.alarms.log)):
        raise Problem(404, "the log has no such alarm")
    found = [await gateway.events.get(own) for own in {c.alarm.event for c in changes} if own]
    for event in {each.id: each for each in found if each}.values():
        notes += await notes_on(gateway, event, set())
    return {"deeds": deeds_of(changes, notes, gateway.names)}


@routes.add("/v1/alarms/{id}/note", Note, "POST")
async def note_alarm(
    gateway: Gateway,
    request: web.Request,
    id: str,
    text: Text = "",
    verdict: Verdict | None = None,
    cause: Reason = "",
) -> object:
    """Adds a note, or a verdict with its cause, to an alarm of any age. It is safe to repeat."""
    with request.app[ACCESS].operator(request, verdict=verdict) as operator:
        note = _note(gateway, operator, text, verdict, cause)
        note.alarm = id
        await gateway.alarms.log_shown()
        is_listed = id in gateway.alarms.log.book.alarms
        if not (is_listed or await gateway.alarm_copy.life_of(id, gateway.alarms.log)):
            raise Problem(404, "the log has no such alarm")
        return await gateway.alarms.log.add_note(note)


@routes.add("/v1/events/{id}/notes", {"deeds": [Deed]})
async def event_notes(gateway: Gateway, id: EventId) -> object:
    """The notes and verdicts on an event and on its alarms, with their acknowledgements."""
    changes = await gateway.alarms_of(event := await event_of(gateway, id))
    notes = await notes_on(gateway, event, {each.alarm.id for each in changes})
    return {"deeds": deeds_of(changes, notes, gateway.names)}


@routes.add("/v1/events/{id}/note", Note, "POST")
async def note_event(
    gateway: Gateway,
    request: web.Request,
    id: EventId,
    text: Text = "",
    verdict: Verdict | None = None,
    cause: Reason = "",
) -> object:
    """The same for an event. Its verdict counts for its alarms too."""
    with request.app[ACCESS].operator(request, verdict=verdict) as operator:
        note = _note(gateway, operator, text, verdict, cause)
        note.event = (await event_of(gateway, id)).id
        return await gateway.alarms.log.add_note(note)


@routes.add("/v1/guides", {"guides": [Advice]})
async def guides(gateway: Gateway) -> object:
    """The site's operating guides and contacts."""
    return {"guides": [as_advice(each, gateway.names) for each in gateway.settings.guides]}


@routes.add("/v1/shift", Shift, at_once=2)
async def shift(
    gateway: Gateway, from_: Instant | None = None, to: Instant | None = None
) -> object:
    """The alarms that were up in a span, who did what, what was shelved at its end, and the share
    of false alarms. By default it is the last 12 hours."""
    return await _shift(gateway, from_, to)


@routes.add("/v1/shift/report", "text/html", at_once=2)
async def shift_report(
    gateway: Gateway, from_: Instant | None = None, to: Instant | None = None
) -> object:
    """The same, as one page to print or mail."""
    found = await _shift(gateway, from_, to)
    page = await asyncio.to_thread(page_of, found, gateway.names, gateway.context.name)
    return page_response(page, f"shift-{found.start:.0f}-{found.end:.0f}.html")


@routes.add("/v1/shift.csv", "text/csv", at_once=2)
async def shift_table(
    gateway: Gateway, from_: Instant | None = None, to: Instant | None = None
) -> object:
    """The same, with a row for each alarm and for each thing that an operator did."""
    found = await _shift(gateway, from_, to)
    name = f"shift-{found.start:.0f}-{found.end:.0f}.csv"
    headers = {"Content-Disposition": f'attachment; filename="{name}"'}
    body = await asyncio.to_thread(_table, found)
    return web.Response(body=body, content_type="text/csv", headers=headers)


def _table(found: Shift) -> bytes:
    rows: list[tuple[str | None, ...]] = [
        (
            *(utc(a.raised_at), "raised", "", a.id, a.event, a.level, a.text, a.verdict, a.cause),
            utc(a.ended_at) if a.ended_at else "",
        )
        for a in found.alarms
    ]
    rows += [
        (utc(d.at), d.what, d.by, d.alarm, d.event, "", d.text, "", "", "") for d in found.deeds
    ]
    if found.known_from:
        rows.append((utc(found.known_from), "the log has dropped all before this", *[""] * 8))
    return encode_rows([COLUMNS, *sorted(rows, key=lambda row: row[0] or "")], "utf-8-sig")


async def _shift(gateway: Gateway, from_s: float | None, to_s: float | None) -> Shift:
    now_s = round(gateway.clock.now_s(), 3)
    to_s = now_s if to_s is None else min(to_s, now_s)
    from_s = max(0, to_s - SHIFT_S) if from_s is None else from_s
    if from_s > now_s:
        raise Problem(400, "the span must not start in the future")
    check_span(from_s, to_s)
    return await shift_between(gateway, from_s, to_s)


def _note(gateway: Gateway, operator: str, text: str, verdict: Verdict | None, cause: str) -> Note:
    if not (text.strip() or verdict):
        raise Problem(400, "give a text or a verdict")
    if cause and not verdict:
        raise Problem(400, "a cause goes with a verdict: real, false or test")
    at = round(gateway.clock.now_s(), 3)
    return Note(at=at, by=operator, text=text, verdict=verdict, cause=cause)

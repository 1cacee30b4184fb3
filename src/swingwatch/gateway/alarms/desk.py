"""Reads the shift log out of the alarm log, and writes operators' notes into it."""

import asyncio
from collections.abc import Iterable
from typing import TYPE_CHECKING

from swingwatch.alarms.book import Note
from swingwatch.alarms.shift import Shift, shift_of
from swingwatch.errors import UserError
from swingwatch.events import Event

if TYPE_CHECKING:
    from swingwatch.gateway.service import Gateway

MOST_ALARMS = 20_000  # in one report
RENAMED_WITHIN_S = 3600  # of its first id's start, an event may have got another id


async def shift_between(gateway: "Gateway", from_s: float, to_s: float) -> Shift:
    """Raises Unavailable: an answer from an old copy could lack a note."""
    alarm_log, now_s = gateway.alarms.log, gateway.clock.now_s()
    await gateway.alarms.ahead.write()
    actions = await alarm_log.actions()
    changes = await gateway.alarm_copy.up_between(from_s, to_s, alarm_log, now_s)
    if len({each.alarm.id for each in changes}) > MOST_ALARMS:
        raise UserError(f"that span has over {MOST_ALARMS:,} alarms, so ask for a shorter one")
    since_s = min((each.alarm.raised_at for each in changes), default=to_s)
    noted = (each for each in actions if isinstance(each, Note))
    ids = await _present_ids(gateway, noted, since_s, to_s)
    late = await gateway.alarm_copy.acknowledged_late(from_s, to_s)
    given = (from_s, to_s), changes, late, actions, ids, gateway.settings, gateway.names
    shift = await asyncio.to_thread(shift_of, *given)
    if from_s < alarm_log.known_from_s:
        shift.known_from = alarm_log.known_from_s
    return shift


async def notes_on(gateway: "Gateway", event: Event, alarm_ids: set[str]) -> list[Note]:
    """Those on the event, under any id that it has had, and on its alarms."""
    notes = [each for each in await gateway.alarms.log.actions() if isinstance(each, Note)]
    ids = await _present_ids(gateway, notes, event.start, event.end or gateway.clock.now_s())
    return [n for n in notes if n.alarm in alarm_ids or ids.get(n.event or "") == event.id]


async def _present_ids(
    gateway: "Gateway", notes: Iterable[Note], from_s: float, to_s: float
) -> dict[str, str]:
    """Of the events near that span which have notes. An event's id begins with its start."""
    ids = {}
    for noted in {each.event for each in notes if each.event}:
        if from_s - RENAMED_WITHIN_S <= int(noted.partition("-")[0]) <= to_s + RENAMED_WITHIN_S:
            found = await gateway.events.get(noted)
            ids[noted] = found.id if found else noted
    return ids

"""A longer copy of the alarm log than the ledger keeps, for the reports of old events."""

from collections.abc import Iterable
from sqlite3 import Connection

import msgspec

from swingwatch.events import Event
from swingwatch.gateway.alarms.alarm import AlarmEvent, upgraded
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.history.database import Database, keep_newest
from swingwatch.swing import same_swing

KEPT_ALARM_EVENTS = 200_000
RAISED_WITHIN_S = 10  # of an event's end, or it is the next one's


class AlarmCopy:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._newest_id = ""

    async def copy(self, alarm_log: AlarmLog) -> None:
        history = list(alarm_log.history)
        ids = [each.id for each in history]
        if new := history[ids.index(self._newest_id) + 1 if self._newest_id in ids else 0 :]:
            await self._database.run(_insert, new)
            self._newest_id = new[-1].id

    async def of(self, event: Event, now_s: float) -> list[AlarmEvent]:
        """All that happened to that swing's alarms, in order, until a later swing took one over."""
        until_s = (now_s if event.end is None else event.end) + RAISED_WITHIN_S
        during = await self._database.run(_up_between, event.start, until_s)
        own = {each.alarm.id for each in during if each.at <= until_s and _is_about(each, event)}
        changes = []
        for each in during:
            is_others = each.alarm.event != event.id and each.event in ("escalated", "updated")
            if each.at > until_s and is_others:
                own.discard(each.alarm.id)
            changes += [each] * (each.alarm.id in own)
        return changes


def _is_about(change: AlarmEvent, event: Event) -> bool:
    hz, is_split = change.alarm.frequency_hz, change.alarm.kind == "split"
    is_near = hz is not None and same_swing(hz, event.frequency_hz)
    return change.alarm.event == event.id or (is_near and is_split == (event.kind == "split"))


def _insert(connection: Connection, changes: Iterable[AlarmEvent]) -> None:
    rows = [
        (
            each.id,
            each.alarm.id,
            each.alarm.raised_at,
            each.alarm.ended_at,
            msgspec.json.encode(each),
        )
        for each in changes
    ]
    connection.executemany("INSERT OR IGNORE INTO alarm_events VALUES (?, ?, ?, ?, ?)", rows)
    keep_newest(connection, "alarm_events", KEPT_ALARM_EVENTS)


def _up_between(connection: Connection, from_s: float, to_s: float) -> list[AlarmEvent]:
    rows = connection.execute(
        """SELECT body FROM alarm_events WHERE alarm IN (
            SELECT alarm FROM alarm_events WHERE raised_at <= ? GROUP BY alarm
            HAVING max(ended_at) IS NULL OR max(ended_at) >= ?)
        ORDER BY rowid""",
        (to_s, from_s),
    )
    return [msgspec.json.decode(upgraded(body), type=AlarmEvent) for (body,) in rows]

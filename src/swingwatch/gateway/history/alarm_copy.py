"""A longer copy of the alarm log than the ledger keeps, for the reports of old events."""

from collections.abc import Iterable
from contextlib import suppress
from sqlite3 import Connection

import msgspec

from swingwatch.events import Event
from swingwatch.gateway.alarms.alarm import AlarmEvent, upgraded
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.history.database import Database, keep_newest
from swingwatch.ledger.client import Unavailable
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

    async def of(self, event: Event, alarm_log: AlarmLog, now_s: float) -> list[AlarmEvent]:
        """Lists the changes of that swing's alarms, until a later swing took one over."""
        with suppress(Unavailable):
            await alarm_log.refresh()
        up_since_s = min((alarm.raised_at for alarm in alarm_log.book.active()), default=now_s)
        await self.copy(alarm_log)
        until_s = (now_s if event.end is None else event.end) + RAISED_WITHIN_S
        during = await self._database.run(_up_between, event.start, until_s, up_since_s)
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
        (e.id, e.alarm.id, e.alarm.raised_at, e.alarm.ended_at, msgspec.json.encode(e))
        for e in changes
    ]
    connection.executemany("INSERT OR IGNORE INTO alarm_events VALUES (?, ?, ?, ?, ?)", rows)
    keep_newest(connection, "alarm_events", KEPT_ALARM_EVENTS)


def _up_between(
    connection: Connection, from_s: float, to_s: float, up_since_s: float
) -> list[AlarmEvent]:
    """`up_since_s` is when the oldest alarm that is still active was raised."""
    rows = connection.execute(
        """WITH near AS (SELECT rowid AS place, * FROM alarm_events WHERE raised_at BETWEEN
            min(?3, ?1 - (SELECT ifnull(max(ended_at - raised_at), 0) FROM alarm_events)) AND ?2)
        SELECT body FROM near WHERE alarm NOT IN (SELECT alarm FROM near WHERE ended_at < ?1)
        ORDER BY place""",
        (from_s, to_s, up_since_s),
    )
    return [msgspec.json.decode(upgraded(body), type=AlarmEvent) for (body,) in rows]

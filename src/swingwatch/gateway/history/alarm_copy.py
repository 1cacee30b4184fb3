"""A copy of the alarm log that can be searched, for the reports of old events."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from sqlite3 import Connection

import msgspec
from msgspec.structs import replace

from swingwatch.alarms.alarm import AlarmEvent, ended, upgraded
from swingwatch.alarms.book import Book
from swingwatch.events import Event
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.history.database import Database, DiskTrouble, keep_newest
from swingwatch.gateway.history.rows import Row, bodies, insert
from swingwatch.ledger.client import Unavailable
from swingwatch.signals.swing import same_swing

KEPT_ALARM_EVENTS = 200_000
COPY_EVERY_S = 1.0
RAISED_WITHIN_S = 10  # of an event's end, or it is the next one's
JUST_SET_ASIDE = "this gateway's copy of the alarms has just been set aside"


class AlarmCopy:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._looked_for: str | None = ""  # in the whole log, and in vain
        self._copying = asyncio.Lock()
        self._set_asides = 0  # that the copy has been mended after

    async def copy(self, alarm_log: AlarmLog) -> None:
        """It goes by what the file has, which may have been set aside. Raises Unavailable."""
        async with self._copying:
            if (set_asides := self._database.set_asides) != self._set_asides:
                # What was saved from a damaged file lacks the rows that were hit.
                rows = map(_row, await alarm_log.whole())
                await self._database.run(insert, "alarm_events", rows, "REPLACE")
                self._set_asides = set_asides
            newest_id = await self._database.run(_newest_id)
            history = list(alarm_log.history)
            ids = [each.id for each in history]
            if newest_id in ids:
                await self._database.run(_insert, history[ids.index(newest_id) + 1 :], newest_id)
            elif history and newest_id and newest_id == self._looked_for:
                await self._database.run(_insert, history, newest_id)
            elif history or newest_id != self._looked_for:  # its newest entries may have no alarm
                await self._database.run(_insert, await alarm_log.whole(), newest_id)
                self._looked_for = newest_id

    async def keep_copying(self, log_now: Callable[[], AlarmLog], clock: ClusterClock) -> None:
        searched = None
        while True:
            alarm_log = log_now()
            with suppress(Unavailable):  # the next round copies it
                await self.copy(alarm_log)
                if alarm_log is not searched:
                    await self._end_the_lost(alarm_log, clock.now_s())
                    searched = alarm_log
            await asyncio.sleep(COPY_EVERY_S)

    async def _end_the_lost(self, alarm_log: AlarmLog, now_s: float) -> None:
        """After a restore, only this copy knows the alarms that the webhook still has as up."""
        copied = await self._database.run(_never_ended)
        await alarm_log.refresh()

        def next_end(book: Book) -> AlarmEvent | None:
            known = {*book.alarms, *(each.alarm.id for each in alarm_log.history)}
            for alarm in (each.alarm for each in copied if each.alarm.id not in known):
                lost = replace(alarm, text=f"{alarm.text} The ledger has lost this alarm.")
                return ended("lapsed", lost, round(max(now_s, alarm.changed_at)))
            return None

        await alarm_log.commit(next_end)

    async def up_between(
        self, from_s: float, to_s: float, alarm_log: AlarmLog, now_s: float
    ) -> list[AlarmEvent]:
        """Lists every change of the alarms that were up in that span."""
        with suppress(Unavailable):
            await alarm_log.refresh()
        up_since_s = min((alarm.raised_at for alarm in alarm_log.book.active()), default=now_s)
        await self.copy(alarm_log)
        during = await self._database.run(_up_between, from_s, to_s, up_since_s)
        if self._database.set_asides != self._set_asides:  # since it was mended
            raise DiskTrouble(JUST_SET_ASIDE)
        return during

    async def acknowledged_late(self, from_s: float, to_s: float) -> list[AlarmEvent]:
        """Those in that span whose alarms had ended before it, as far as the log is copied."""
        return await self._database.run(_acknowledged_late, from_s, to_s)

    async def life_of(self, alarm_id: str, alarm_log: AlarmLog) -> list[AlarmEvent]:
        """Lists every change of that alarm."""
        recent = [each for each in alarm_log.history if each.alarm.id == alarm_id]
        if recent and recent[0].event == "raised":
            return recent
        await self.copy(alarm_log)
        return await self._database.run(_life_of, alarm_id)

    async def of(self, event: Event, alarm_log: AlarmLog, now_s: float) -> list[AlarmEvent]:
        """Lists the changes of that swing's alarms, until a later swing took one over."""
        until_s = (now_s if event.end is None else event.end) + RAISED_WITHIN_S
        during = await self.up_between(event.start, until_s, alarm_log, now_s)
        return changes_about(event, during, until_s)


def changes_about(event: Event, during: list[AlarmEvent], until_s: float) -> list[AlarmEvent]:
    """`during` are those of all the alarms that were up from its start until then."""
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


def _newest_id(connection: Connection) -> str | None:
    row = connection.execute("SELECT id FROM alarm_events ORDER BY rowid DESC LIMIT 1").fetchone()
    return row[0] if row else None


def _never_ended(connection: Connection) -> list[AlarmEvent]:
    """The last change of each."""
    rows = connection.execute(
        """SELECT id, alarm, raised_at, ended_at, body, crc FROM alarm_events WHERE rowid IN
            (SELECT max(rowid) FROM alarm_events GROUP BY alarm HAVING count(ended_at) = 0)"""
    )
    return list(bodies(rows, _decoded))


def _life_of(connection: Connection, alarm_id: str) -> list[AlarmEvent]:
    select = "SELECT * FROM alarm_events WHERE alarm = ? ORDER BY rowid"
    return list(bodies(connection.execute(select, (alarm_id,)), _decoded))


def _decoded(body: bytes) -> AlarmEvent:
    return msgspec.json.decode(upgraded(body), type=AlarmEvent)


def _row(e: AlarmEvent) -> Row:
    return e.id, e.alarm.id, e.alarm.raised_at, e.alarm.ended_at, msgspec.json.encode(e)


def _insert(connection: Connection, changes: Iterable[AlarmEvent], after_id: str | None) -> None:
    """Inserts those that follow that one, or all if it is not among them."""
    if _newest_id(connection) != after_id:
        raise DiskTrouble(JUST_SET_ASIDE)
    rows = deque[Row](maxlen=KEPT_ALARM_EVENTS)
    for e in changes:
        rows.append(_row(e))
        if e.id == after_id:
            rows.clear()
    insert(connection, "alarm_events", rows, "IGNORE")
    keep_newest(connection, "alarm_events", KEPT_ALARM_EVENTS)


def _up_between(
    connection: Connection, from_s: float, to_s: float, up_since_s: float
) -> list[AlarmEvent]:
    """`up_since_s` is when the oldest alarm that is still active was raised."""
    rows = connection.execute(
        """WITH near AS (SELECT rowid AS place, * FROM alarm_events WHERE raised_at BETWEEN
            min(?3, ?1 - (SELECT ifnull(max(ended_at - raised_at), 0) FROM alarm_events)) AND ?2)
        SELECT id, alarm, raised_at, ended_at, body, crc FROM near
        WHERE alarm NOT IN (SELECT alarm FROM near WHERE ended_at < ?1) ORDER BY place""",
        (from_s, to_s, up_since_s),
    )
    return list(bodies(rows, _decoded))


def _acknowledged_late(connection: Connection, from_s: float, to_s: float) -> list[AlarmEvent]:
    """A change's id is its alarm's, then what happened, and then that time in whole seconds."""
    rows = connection.execute(
        """SELECT id, alarm, raised_at, ended_at, body, crc FROM alarm_events
        WHERE ended_at < ?1 AND instr(id, alarm || '.acknowledged.') = 1
        AND CAST(substr(id, length(alarm || '.acknowledged.') + 1) AS INTEGER)
            BETWEEN ?1 - 1 AND ?2 + 1 ORDER BY rowid""",
        (from_s, to_s),
    )
    return list(bodies(rows, _decoded))

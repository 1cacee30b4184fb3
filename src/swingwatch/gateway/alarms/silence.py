"""The alarm for having no records at all, which must work while the log cannot be written."""

import asyncio
import time
from collections import deque
from contextlib import suppress

from msgspec.structs import replace

from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent, alarm_event
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable

RAISE_AFTER_S = 10.0
CLEAR_AFTER_S = 4.0
FIRST_RECORD_WITHIN_S = 60.0  # of a gateway's start, if the ledger answers but is empty
TICK_S = 0.25
MOST_UNLOGGED = 64


class SilenceAlarm:
    def __init__(self, feed: Feed, alarm_log: AlarmLog, gateway: str) -> None:
        self.unlogged: deque[AlarmEvent] = deque(maxlen=MOST_UNLOGGED)
        self._feed, self._log, self._gateway = feed, alarm_log, gateway

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch())
            tasks.create_task(self._keep_logging())

    async def _watch(self) -> None:
        was_late, since_s = True, time.monotonic()
        while True:
            await asyncio.sleep(TICK_S)
            if was_late != (self._feed.overdue() is not None):
                was_late, since_s = not was_late, time.monotonic()
            lasted_s, now_s = time.monotonic() - since_s, round(self._feed.clock.now_s())
            new_cluster = self._feed.started.is_set() and self._feed.sequence == 0
            patience_s = FIRST_RECORD_WITHIN_S if new_cluster else RAISE_AFTER_S
            alarm = self._active()
            if was_late and alarm is None and lasted_s >= patience_s:
                self.unlogged.append(alarm_event("raised", now_s, self._new_alarm(now_s)))
            elif not was_late and alarm is not None and lasted_s >= CLEAR_AFTER_S:
                ended = replace(alarm, changed_at=now_s, ended_at=now_s)
                self.unlogged.append(alarm_event("cleared", now_s, ended))

    def _active(self) -> Alarm | None:
        if self.unlogged:
            alarm = self.unlogged[-1].alarm
            return alarm if alarm.ended_at is None else None
        return next((a for a in self._log.book.active() if a.gateway == self._gateway), None)

    def _new_alarm(self, now_s: int) -> Alarm:
        return Alarm(
            id=f"no_records-{now_s}-{self._gateway}",
            kind="no_records",
            level="alert",
            text=f"No records are reaching {self._gateway}, so it cannot see the grid.",
            gateway=self._gateway,
            raised_at=now_s,
            changed_at=now_s,
        )

    async def _keep_logging(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            if self.unlogged:
                with suppress(Unavailable):
                    await self._log.commit(self._next_unlogged)

    def _next_unlogged(self, book: Book) -> AlarmEvent | None:
        logged = {event.id for event in self._log.history}
        while self.unlogged and self.unlogged[0].id in logged:
            self.unlogged.popleft()
        if not self.unlogged:
            return None
        event = self.unlogged[0]
        known = book.alarms.get(event.alarm.id, event.alarm)  # it may have been acknowledged
        return replace(
            event, alarm=replace(known, changed_at=event.at, ended_at=event.alarm.ended_at)
        )

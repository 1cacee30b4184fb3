"""The alarm for having no current record, which must work while the log cannot be written.

It rises at once, through an outbox. Its rise is reserved in the ledger beforehand, so it is logged
and ended even if the gateway's disk is lost. Only the process that made a reservation uses it,
since an old disk cannot say whether it has been used. The alarm ends only through the log, and
only once the next is reserved.
"""

import asyncio
import time
from collections.abc import Container
from contextlib import suppress
from itertools import count

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event, ended
from swingwatch.alarms.book import Book
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.alarms.outbox import Outbox, read, save
from swingwatch.gateway.alarms.reservations import no_records, reservations, reserve
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable

UNLOGGED_FILE = "unlogged-alarms.json"
RESERVED_FILE = "reserved-times.json"  # if one of these has risen, the outbox or the log has it
RAISE_AFTER_S = 10.0
CLEAR_AFTER_S = 4.0
RESERVE_EVERY_S, RESERVED_FOR_S = 10, 60
MOST_KNOWN_TIMES = 100
FIRST_RECORD_WITHIN_S = 60.0  # of a gateway's start, if the ledger answers but is empty
TICK_S = 0.25


class SilenceAlarm:
    def __init__(self, context: NodeContext, feed: Feed, alarm_log: AlarmLog) -> None:
        self._feed, self._log, self._gateway = feed, alarm_log, context.name
        self.outbox = Outbox(context.data_dir / UNLOGGED_FILE, alarm_log)
        self.reserved: int | None = None  # the time of the next rise
        self._path = context.data_dir / RESERVED_FILE
        self._known_times = read(self._path, list[int]) or []
        self._has_looked = False  # for reservations that this disk does not know
        self._raised: str | None = None  # an old disk or note cannot say if the others have ended
        self.has_lasted = False  # this process has had no current record for long enough
        self._is_over = False  # records have come for long enough

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch())
            tasks.create_task(self._keep_logging())

    async def _watch(self) -> None:
        was_late, since_s = True, time.monotonic()
        while True:
            await asyncio.sleep(TICK_S)
            if was_late != ((lapse := self._feed.lapse()) is not None):
                was_late, since_s = not was_late, time.monotonic()
            lasted_s = time.monotonic() - since_s
            self._is_over = not was_late and lasted_s >= CLEAR_AFTER_S
            new_cluster = self._feed.started.is_set() and self._feed.sequence == 0
            patience_s = FIRST_RECORD_WITHIN_S if new_cluster else RAISE_AFTER_S
            self.has_lasted = was_late and lasted_s >= patience_s
            if lapse and self.has_lasted and not self.active(self._inherited()):
                await self._rise(lapse.problem)

    async def _rise(self, problem: str | None) -> None:
        now, at, self.reserved = self._now(), self.reserved, None
        if at is None or abs(now - at) > RESERVED_FOR_S:
            at = self._unused(now)
        events = [rise := no_records(self._gateway, at)]
        self._raised = rise.alarm.id
        if problem:
            explained = replace(rise.alarm, text=f"{rise.alarm.text} {problem}")
            events.append(alarm_event("updated", at, explained))
        await self.outbox.add(*events)

    def _inherited(self) -> set[str]:
        return {key for key in self.outbox.alarms() if key != self._raised}

    def active(self, doubted: Container[str] = ()) -> Alarm | None:
        """One that is `doubted` counts only on the log's word."""
        waiting = {key: each for key, each in self.outbox.alarms().items() if key not in doubted}
        known = self._log.book.alarms | waiting
        return next((a for a in known.values() if self._is_own(a) and a.ended_at is None), None)

    async def _keep_logging(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                if self.outbox.events:
                    await self.outbox.write()
                elif not self._has_looked:
                    await self._find_lost()
                elif self._feed.lapse() is None:
                    await self._reserve()
                    if self._next_end(self._log.book):
                        await self._log.commit(self._next_end)

    async def _find_lost(self) -> None:
        held = (await reservations(self._feed.ledger.etcd)).get(self._gateway, [])
        await self._log.refresh()
        if lost := [at for at in held if at not in self._known_times and self._unused(at) == at]:
            await self.outbox.add(*(no_records(self._gateway, at) for at in lost))
        self._has_looked = True

    async def _reserve(self) -> None:
        """A write can be taken and not answered, so the old time stays until the new is known."""
        etcd, soonest = self._feed.ledger.etcd, round(self._now() + RAISE_AFTER_S)
        if self.reserved and abs(soonest - self.reserved) < RESERVE_EVERY_S:
            return
        old, new = self.reserved, self._unused(soonest)
        self._known_times = [*self._known_times, new][-MOST_KNOWN_TIMES:]
        await save(self._path, self._known_times)
        await reserve(etcd, self._gateway, [old, new] if old else [new])
        if self.reserved == old:  # or else it has risen meanwhile
            self.reserved = new
            await reserve(etcd, self._gateway, [new])

    def _next_end(self, book: Book) -> AlarmEvent | None:
        own = next(filter(self._is_own, book.active()), None)
        is_due = self._is_over and self.reserved and not self.outbox.events
        return ended("cleared", own, self._now()) if own and is_due else None

    def _unused(self, soonest: int) -> int:
        taken = {each.alarm.id for each in (*self._log.history, *self.outbox.events)}
        return next(t for t in count(soonest) if no_records(self._gateway, t).alarm.id not in taken)

    def _is_own(self, alarm: Alarm) -> bool:
        return alarm.gateway == self._gateway

    def _now(self) -> int:
        return round(self._feed.clock.now_s())

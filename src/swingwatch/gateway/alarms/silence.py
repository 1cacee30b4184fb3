"""The alarm for having no current record, which must work while the log cannot be written.

Its changes wait on this gateway's own disk until they are logged, so a restart loses none."""

import asyncio
import logging
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from swingwatch.files import OWNER_ONLY, write_durably
from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent, alarm_event
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

UNLOGGED_FILE = "unlogged-alarms.json"
RAISE_AFTER_S = 10.0
CLEAR_AFTER_S = 4.0
FIRST_RECORD_WITHIN_S = 60.0  # of a gateway's start, if the ledger answers but is empty
TICK_S = 0.25
SAVE_WITHIN_S = 1.0
MOST_UNLOGGED = 64
AMENDED = ".acknowledged"  # ends the id of an event that an acknowledgement has overtaken


class SilenceAlarm:
    def __init__(self, feed: Feed, alarm_log: AlarmLog, gateway: str, data_dir: Path) -> None:
        self.unlogged: deque[AlarmEvent] = deque(maxlen=MOST_UNLOGGED)
        self._feed, self._log, self._gateway = feed, alarm_log, gateway
        self._saving = asyncio.Lock()
        self._path = data_dir / UNLOGGED_FILE
        try:
            self.unlogged += msgspec.json.decode(self._path.read_bytes(), type=list[AlarmEvent])
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            log.error("cannot read %s, so its alarms are lost: %s", self._path, error)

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
            lasted_s, now_s = time.monotonic() - since_s, round(self._feed.clock.now_s())
            new_cluster = self._feed.started.is_set() and self._feed.sequence == 0
            patience_s = FIRST_RECORD_WITHIN_S if new_cluster else RAISE_AFTER_S
            alarm = self._active()
            if lapse and alarm is None and lasted_s >= patience_s:
                await self._add(alarm_event("raised", now_s, self._new_alarm(now_s, lapse.problem)))
            elif not was_late and alarm is not None and lasted_s >= CLEAR_AFTER_S:
                ended = replace(alarm, changed_at=now_s, ended_at=now_s)
                await self._add(alarm_event("cleared", now_s, ended))

    async def _add(self, event: AlarmEvent) -> None:
        async with self._saving:
            await self._save([*self.unlogged, event])
            self.unlogged.append(event)

    async def _save(self, events: list[AlarmEvent]) -> None:
        """A failing disk must not hold the alarm back."""
        content = msgspec.json.encode(events)
        try:
            async with asyncio.timeout(SAVE_WITHIN_S):
                self._path.parent.mkdir(parents=True, exist_ok=True)
                await asyncio.to_thread(write_durably, self._path, content, OWNER_ONLY)
        except OSError as error:
            log.error("cannot save %s: %r", self._path, error)

    def _active(self) -> Alarm | None:
        if self.unlogged:
            alarm = self.unlogged[-1].alarm
            return alarm if alarm.ended_at is None else None
        return next((a for a in self._log.book.active() if a.gateway == self._gateway), None)

    def _new_alarm(self, now_s: int, problem: str | None) -> Alarm:
        text = f"No records are reaching {self._gateway} in time, so it cannot see the grid."
        return Alarm(
            id=f"no_records-{now_s}-{self._gateway}",
            kind="no_records",
            level="alert",
            text=f"{text} {problem}" if problem else text,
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
                    async with self._saving:
                        await self._save(list(self.unlogged))

    def _next_unlogged(self, _: Book) -> AlarmEvent | None:
        logged = {event.id for event in self._log.history}
        while self.unlogged and logged & {self.unlogged[0].id, self.unlogged[0].id + AMENDED}:
            self.unlogged.popleft()
        if not self.unlogged:
            return None
        event = self.unlogged[0]
        known = self._log.book.alarms.get(event.alarm.id, event.alarm)
        if known.acknowledged_at == event.alarm.acknowledged_at:
            return event
        # The webhook may have had it before the acknowledgement, and must have it again after that.
        alarm = replace(known, changed_at=event.at, ended_at=event.alarm.ended_at)
        return replace(event, id=event.id + AMENDED, alarm=alarm)

"""The alarm for having no current record, which must work while the log cannot be written.

It rises at once, for the screens and the webhook, and waits on this gateway's disk to be logged.
Its id is reserved in the log beforehand, so it is logged and ended even if that disk is lost. It
ends only through the log, and only once the next id is reserved.
"""

import asyncio
import logging
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event, ended
from swingwatch.alarms.book import Book
from swingwatch.config import NodeContext
from swingwatch.files import OWNER_ONLY, write_durably
from swingwatch.gateway.alarms.log import AlarmLog, Notes
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

UNLOGGED_FILE = "unlogged-alarms.json"
RESERVED_FILE = "reserved-alarm.json"
RAISE_AFTER_S = 10.0
CLEAR_AFTER_S = 4.0
FIRST_RECORD_WITHIN_S = 60.0  # of a gateway's start, if the ledger answers but is empty
TICK_S = 0.25
SAVE_WITHIN_S = 1.0

Saved = TypeVar("Saved")
_writer = ThreadPoolExecutor(1)  # so that a write that was given up cannot overtake a later one
_unsaved: dict[Path, bytes] = {}  # the newest, which a disk that has hung still gets


class SilenceAlarm:
    def __init__(self, context: NodeContext, feed: Feed, alarm_log: AlarmLog) -> None:
        self._feed, self._log, self._gateway = feed, alarm_log, context.name
        data_dir = context.data_dir
        self._path, self._reserved_path = data_dir / UNLOGGED_FILE, data_dir / RESERVED_FILE
        self._saving = asyncio.Lock()
        self.unlogged = deque(_read(self._path, list[AlarmEvent]) or [])
        self._reserved = _read(self._reserved_path, str) or ""  # an id that no alarm has had
        if any(event.alarm.id == self._reserved for event in self.unlogged):
            self._reserved = ""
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
            lasted_s, now_s = time.monotonic() - since_s, round(self._feed.clock.now_s())
            self._is_over = not was_late and lasted_s >= CLEAR_AFTER_S
            new_cluster = self._feed.started.is_set() and self._feed.sequence == 0
            patience_s = FIRST_RECORD_WITHIN_S if new_cluster else RAISE_AFTER_S
            if lapse and not self.active() and lasted_s >= patience_s:
                text = (
                    f"No records are reaching {self._gateway} in time, so it cannot see the grid."
                )
                text += f" {lapse.problem}" if lapse.problem else ""
                await self._add(no_records(self._next_id(), self._gateway, now_s, text))

    async def _add(self, event: AlarmEvent) -> None:
        async with self._saving:
            await _save(self._path, [*self.unlogged, event])
            self.unlogged.append(event)
            if event.alarm.id == self._reserved:
                self._reserved = ""
                await _save(self._reserved_path, "")

    def active(self) -> Alarm | None:
        if self.unlogged:
            alarm = self.unlogged[-1].alarm
            return alarm if alarm.ended_at is None else None
        return next((a for a in self._log.book.active() if self._is_own(a)), None)

    def _next_id(self) -> str:
        now_s, taken = round(self._feed.clock.now_s()), {e.alarm.id for e in self._log.history}
        alarm_id = self._reserved or f"no_records-{now_s}-{self._gateway}"
        while alarm_id in taken:
            alarm_id += "+"
        return alarm_id

    async def _keep_logging(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                if self.unlogged:
                    await self._log.commit(self._next_unlogged)
                    async with self._saving:
                        await _save(self._path, list(self.unlogged))
                elif self._feed.lapse() is None:
                    await self._reserve()
                    if self._next_end(self._log.book):
                        await self._log.commit(self._next_end)

    async def _reserve(self) -> None:
        if self._is_reserved():
            return
        await self._log.refresh()
        if self.unlogged or self._is_reserved():
            return
        if held := self._log.notes.reserved.get(self._gateway):
            text = f"{self._gateway} had no records. It lost its disk, so it cannot say since when."
            now_s = round(self._feed.clock.now_s())
            await self._add(no_records(held, self._gateway, now_s, text, found_later=True))
            return
        async with self._saving:
            self._reserved = self._next_id()
            await _save(self._reserved_path, self._reserved)
        await self._log.note(self._next_note)

    def _is_reserved(self) -> bool:
        return self._log.notes.reserved.get(self._gateway) == self._reserved

    def _next_note(self) -> Notes | None:
        is_due = self._reserved and self._gateway not in self._log.notes.reserved
        return Notes(reserved={self._gateway: self._reserved}) if is_due else None

    def _next_end(self, book: Book) -> AlarmEvent | None:
        own = next(filter(self._is_own, book.active()), None)
        is_due = own and self._is_over and self._is_reserved() and not self.unlogged
        return ended("cleared", own, round(self._feed.clock.now_s())) if own and is_due else None

    def _is_own(self, alarm: Alarm) -> bool:
        return alarm.gateway == self._gateway

    def _next_unlogged(self, _: Book) -> AlarmEvent | None:
        logged = {event.id for event in self._log.history}
        while self.unlogged and self.unlogged[0].id in logged:
            self.unlogged.popleft()
        return self.unlogged[0] if self.unlogged else None


def no_records(
    alarm_id: str, gateway: str, at: int, text: str, found_later: bool = False
) -> AlarmEvent:
    """Its rise. That has one id, whichever gateway logs it and whenever."""
    alarm = Alarm(
        id=alarm_id, kind="no_records", level="alert", text=text, raised_at=at, changed_at=at
    )
    alarm.gateway, alarm.found_later = gateway, found_later
    return replace(alarm_event("raised", at, alarm), id=f"{alarm_id}.raised")


def _read(path: Path, kind: type[Saved]) -> Saved | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=kind)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        log.error("cannot read %s, so what it held is lost: %s", path, error)
        return None


async def _save(path: Path, content: object) -> None:
    """A failing disk must not hold the alarm back. Even `mkdir` waits for one that hangs."""

    def save() -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        if (encoded := _unsaved.pop(path, None)) is not None:
            write_durably(path, encoded, OWNER_ONLY)

    _unsaved[path] = msgspec.json.encode(content)
    try:
        async with asyncio.timeout(SAVE_WITHIN_S):
            await asyncio.shield(asyncio.wrap_future(_writer.submit(save)))
    except OSError as error:
        log.error("cannot save %s: %r", path, error)

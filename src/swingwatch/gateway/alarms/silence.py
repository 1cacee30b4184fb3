"""The alarm for having no current record, which must work while the log cannot be written.

Its changes wait on this gateway's own disk until they are logged, so a restart loses none, and the
coordinators and stores keep copies. The webhook hears of it before then, even if no other node can.
So its id is reserved in the log beforehand, and a gateway that has lost its disk can still end it.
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

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event, ended, restated
from swingwatch.alarms.book import Book
from swingwatch.alarms.rules import is_danger
from swingwatch.archive.alarm_copies import KEPT_S, AlarmCopies
from swingwatch.config import NodeContext
from swingwatch.events.size import Size
from swingwatch.events.words import area_names, size_words
from swingwatch.files import OWNER_ONLY, write_durably
from swingwatch.gateway.alarms.log import AlarmLog, Notes
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.health import ClusterHealth
from swingwatch.ledger.client import Unavailable
from swingwatch.record import gravest_first

log = logging.getLogger(__name__)

UNLOGGED_FILE = "unlogged-alarms.json"
RESERVED_FILE = "reserved-alarm.json"
RAISE_AFTER_S = 10.0
CLEAR_AFTER_S = 4.0
FIRST_RECORD_WITHIN_S = 60.0  # of a gateway's start, if the ledger answers but is empty
TICK_S = 0.25
SAVE_WITHIN_S = 1.0
MOST_UNLOGGED = 64
ADOPT_AFTER_S = 20.0  # with records. By then, a gateway that is up has logged its own events
AMENDED = ".acknowledged"  # ends the id of an event that an acknowledgement has overtaken

Saved = TypeVar("Saved")
_writer = ThreadPoolExecutor(1)  # so that a write that was given up cannot overtake a later one
_unsaved: dict[Path, bytes] = {}  # the newest, which a disk that has hung still gets


class SilenceAlarm:
    def __init__(
        self,
        context: NodeContext,
        feed: Feed,
        alarm_log: AlarmLog,
        coordinators: Coordinators,
        health: ClusterHealth,
    ) -> None:
        self._feed, self._log, self._gateway = feed, alarm_log, context.name
        self._config, self._coordinators, data_dir = context.config, coordinators, context.data_dir
        self._health, self._saving = health, asyncio.Lock()
        self._path, self._reserved_path = data_dir / UNLOGGED_FILE, data_dir / RESERVED_FILE
        self.unlogged = deque(_read(self._path, list[AlarmEvent]) or [], MOST_UNLOGGED)
        self._reserved = _read(self._reserved_path, str) or ""  # an id that no alarm has had
        if any(event.alarm.id == self._reserved for event in self.unlogged):
            self._reserved = ""
        self._started_s = self._lapsed_s = time.monotonic()
        coordinators.answer_copies = self._answer_copies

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
                text = (
                    f"No records are reaching {self._gateway} in time, so it cannot see the grid."
                )
                text += f" {lapse.problem}" if lapse.problem else ""
                alarm_id = self._unused(self._reserved or self._new_id(now_s))
                alarm = no_records(alarm_id, self._gateway, now_s, text)
                await self._add(alarm_event("raised", now_s, alarm))
            elif not was_late and alarm is not None and lasted_s >= CLEAR_AFTER_S:
                await self._add(ended("cleared", alarm, now_s))
            elif lapse and alarm and (event := self._escalation(alarm, now_s)):
                await self._add(event)

    def _escalation(self, alarm: Alarm, now_s: int) -> AlarmEvent | None:
        """A swing must be told although no time is confirmed to record it by. Each area's is news
        once, and none is while a change waits for the log, so liars cannot crowd that out."""
        if self.unlogged:
            return None
        shelved = {area for area, each in self._log.book.shelved.items() if each.until > now_s}
        for notice in gravest_first(self._coordinators.unrecorded()):
            areas = [area for area in notice.areas if area not in shelved | {*alarm.areas}]
            if areas and is_danger(notice, self._config.gateway):
                names = {node.number: node.label for node in self._config.with_role("area")}
                text = (
                    f"{self._gateway} has no records, as the time is not confirmed. A swing is"
                    f" reported by {area_names(areas, names)}: {notice.kind.replace('_', ' ')}, at"
                    f" {notice.frequency_hz:.2f} Hz, up to"
                    f" {size_words(Size.of(notice))}."
                )
                said = replace(alarm, text=text, areas=alarm.areas + areas)
                return restated("escalated", alarm, said, alarm.rank, now_s)
        return None

    async def _add(self, event: AlarmEvent) -> None:
        async with self._saving:
            await _save(self._path, [*self.unlogged, event])
            self.unlogged.append(event)
            self._health.send_copies()
            if event.alarm.id == self._reserved:
                self._reserved = ""
                await _save(self._reserved_path, "")

    def _active(self) -> Alarm | None:
        if self.unlogged:
            alarm = self.unlogged[-1].alarm
            return alarm if alarm.ended_at is None else None
        return next((a for a in self._log.book.active() if self._is_own(a)), None)

    def _new_id(self, now_s: int) -> str:
        return f"no_records-{now_s}-{self._gateway}"

    def _unused(self, alarm_id: str) -> str:
        taken = {event.alarm.id for event in self._log.history}
        while alarm_id in taken:
            alarm_id += "+"
        return alarm_id

    async def _keep_logging(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            if self._feed.lapse() is not None:
                self._lapsed_s = time.monotonic()
            with suppress(Unavailable):
                if self._next_copy(self._log.book):
                    await self._log.refresh()
                    await self._log.commit(self._next_copy)
                if self.unlogged:
                    await self._log.commit(self._next_unlogged)
                    async with self._saving:
                        await _save(self._path, list(self.unlogged))
                elif self._log.has_webhook and self._feed.lapse() is None:
                    await self._reserve()

    async def _reserve(self) -> None:
        if self._active() or self._log.notes.reserved.get(self._gateway) == self._reserved:
            return
        await self._log.refresh()
        now_s, held = round(self._feed.clock.now_s()), self._log.notes.reserved.get(self._gateway)
        if self.unlogged or self._active() or held == self._reserved:
            return
        if held:
            if time.monotonic() - self._started_s < RAISE_AFTER_S:
                return  # other nodes may still bring its events
            text = f"{self._gateway} has records again. It has lost its disk,"
            text += " so it cannot say since when it had none."
            await self._add(ended("cleared", no_records(held, self._gateway, now_s, text), now_s))
            return
        async with self._saving:
            self._reserved = self._unused(self._reserved or self._new_id(now_s))
            await _save(self._reserved_path, self._reserved)
        await self._log.note(self._next_note)

    def _next_note(self) -> Notes | None:
        is_due = self._reserved and self._gateway not in self._log.notes.reserved
        return Notes(reserved={self._gateway: self._reserved}) if is_due else None

    def _answer_copies(self, copies: list[bytes]) -> AlarmCopies:
        own = (msgspec.json.encode(event) for event in self.unlogged if not self._is_spent(event))
        return AlarmCopies(
            keep=[each for each in own if each not in copies],
            drop=[c for c in copies if (event := _decode(c)) is None or self._is_spent(event)],
        )

    def _is_spent(self, copy: AlarmEvent) -> bool:
        """The log has it, or has its alarm's end, which it must not undo."""
        logged = (event for event in self._log.history if event.alarm.id == copy.alarm.id)
        ids = copy.id, copy.id + AMENDED
        return any(event.id in ids or event.alarm.ended_at is not None for event in logged)

    def _next_copy(self, _: Book) -> AlarmEvent | None:
        """An event that was on a disk that is gone: this gateway's, or another's."""
        is_due = time.monotonic() - self._lapsed_s >= ADOPT_AFTER_S
        waiting = {event.alarm.id for event in self.unlogged}
        statuses = self._coordinators.statuses().values()
        kept = (
            *(each.alarm_copies or [] for each in statuses),
            *self._health.alarm_copies().values(),
        )
        copies = {copy: None for each in kept for copy in each}
        for event in sorted(filter(None, map(_decode, copies)), key=lambda event: event.at):
            is_ours = event.alarm.id not in waiting if self._is_own(event.alarm) else is_due
            if is_ours and not self._is_spent(event) and not self._is_old(event):
                return self._amended(event)
        return None

    def _is_old(self, copy: AlarmEvent) -> bool:
        """As from a node that was long away. The log may have had it, and dropped it."""
        return self._feed.clock.now_s() - copy.at > KEPT_S

    def _is_own(self, alarm: Alarm) -> bool:
        return alarm.gateway == self._gateway

    def _next_unlogged(self, _: Book) -> AlarmEvent | None:
        logged = {event.id for event in self._log.history}
        while self.unlogged and logged & {self.unlogged[0].id, self.unlogged[0].id + AMENDED}:
            self.unlogged.popleft()
        return self._amended(self.unlogged[0]) if self.unlogged else None

    def _amended(self, event: AlarmEvent) -> AlarmEvent:
        known = self._log.book.alarms.get(event.alarm.id, event.alarm)
        if known.acknowledged_at == event.alarm.acknowledged_at or event.event == "escalated":
            return event
        # The webhook may have had it before the acknowledgement, and must have it again after that.
        alarm = replace(known, changed_at=event.at, ended_at=event.alarm.ended_at)
        return replace(event, id=event.id + AMENDED, alarm=alarm)


def no_records(alarm_id: str, gateway: str, at: int, text: str) -> Alarm:
    return Alarm(
        id=alarm_id,
        kind="no_records",
        level="alert",
        text=text,
        gateway=gateway,
        raised_at=at,
        changed_at=at,
    )


def _decode(copy: bytes) -> AlarmEvent | None:
    """None for one that another node's disk has damaged."""
    try:
        return msgspec.json.decode(copy, type=AlarmEvent)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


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

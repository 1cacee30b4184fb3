"""Changes that are shown and posted while the log cannot take them. They wait on this gateway's
disk, and are then logged just as they were, so an id always names the same bytes."""

import asyncio
import logging
from collections import deque
from collections.abc import Container
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.files import OWNER_ONLY, write_durably
from swingwatch.gateway.alarms.log import AlarmLog, Proposal

log = logging.getLogger(__name__)

MOST_EVENTS = 2000
SAVE_WITHIN_S = 1.0

Saved = TypeVar("Saved")
_writer = ThreadPoolExecutor(1)  # so that a write that was given up cannot overtake a later one
_unsaved: dict[Path, bytes] = {}  # the newest, which a disk that has hung still gets


class Outbox:
    def __init__(self, path: Path, alarm_log: AlarmLog) -> None:
        self._path, self._log, self._saving = path, alarm_log, asyncio.Lock()
        self.events = deque(read(path, list[AlarmEvent]) or [], MOST_EVENTS)
        self.posted: set[str] = set()  # the ids of those that the webhook has had, from any gateway
        self.taken_from: dict[str, str] = {}  # by id, the gateway that posts it first

    def alarms(self) -> dict[str, Alarm]:
        return {event.alarm.id: event.alarm for event in self.events}

    async def add(self, *events: AlarmEvent) -> None:
        async with self._saving:
            known = {event.id for event in self.events}
            new = [event for event in events if event.id not in known]
            await save(self._path, [*self.events, *new])
            self.events += new

    async def drop(self, logged: Container[str]) -> None:
        """Another gateway has logged these."""
        if any(event.id in logged for event in self.events):
            async with self._saving:
                self._leave_out(logged)
                await save(self._path, list(self.events))

    def _leave_out(self, logged: Container[str]) -> None:
        self.events = deque((each for each in self.events if each.id not in logged), MOST_EVENTS)
        kept = {event.id for event in self.events}
        self.posted &= kept
        self.taken_from = {key: name for key, name in self.taken_from.items() if key in kept}

    async def write(self, then: Proposal = lambda _: None) -> None:
        """Logs them, and `then` whatever follows from them. Raises Unavailable."""
        await self._log.commit(lambda book: self._next_unlogged(book.alarms) or then(book))
        async with self._saving:
            await save(self._path, list(self.events))

    def _next_unlogged(self, proposed: dict[str, Alarm]) -> AlarmEvent | None:
        self._leave_out({event.id for event in self._log.history})
        following = None
        for event in reversed(self.events):
            if proposed.get(event.alarm.id) is event.alarm:  # the entry that is being made has it
                break
            following = event
        return following


def read(path: Path, kind: type[Saved]) -> Saved | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=kind)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        log.error("cannot read %s, so what it held is lost: %s", path, error)
        return None


async def save(path: Path, content: object) -> None:
    """A failing disk must not hold the alarm back. Even `mkdir` waits for one that hangs."""

    def write() -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        if (encoded := _unsaved.pop(path, None)) is not None:
            write_durably(path, encoded, OWNER_ONLY)

    _unsaved[path] = msgspec.json.encode(content)
    try:
        async with asyncio.timeout(SAVE_WITHIN_S):
            await asyncio.shield(asyncio.wrap_future(_writer.submit(write)))
    except OSError as error:
        log.error("cannot save %s: %r", path, error)

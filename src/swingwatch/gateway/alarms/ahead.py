"""Decisions are shown at once, and written to the log behind that, so a slow disk delays no screen.

Each is kept as the judge that made it, and made again on the log's own book when it is written. So
the log gets just what a judge that waited for each write would have put there."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Book, Change, Delivered
from swingwatch.gateway.alarms.log import AlarmLog, Proposal
from swingwatch.ledger.etcd import insist

MOST_WAITING = (
    30  # records. The judge then waits too, and the outputs say that they are not current
)


class Decision(NamedTuple):
    sequence: int  # of its record
    proposal: Callable[[], Proposal]  # each call starts it afresh


class Ahead:
    def __init__(self, alarm_log: AlarmLog, may_write: Callable[[], bool]) -> None:
        self._log, self._may_write = alarm_log, may_write
        self.waiting = deque[Decision]()
        self._book = Book()  # the log's, with those that wait
        self._foreseen: list[Change] = []  # what they changed in it
        self._is_outdated = False
        self._deciding, self._writing = asyncio.Lock(), asyncio.Lock()
        self._added, self._written = asyncio.Event(), asyncio.Event()
        alarm_log.on_change = self._note

    @property
    def book(self) -> Book:
        return self._book if self.waiting else self._log.book

    def unlogged_events(self) -> list[AlarmEvent]:
        return [each for each in self._foreseen if self.waiting and isinstance(each, AlarmEvent)]

    async def run(self) -> None:
        while True:
            await self._added.wait()
            self._added.clear()
            await insist(self.write)

    async def decide(self, decision: Decision) -> None:
        while len(self.waiting) >= MOST_WAITING and self._may_write():
            self._written.clear()
            await self._written.wait()
        await self.catch_up()
        async with self._deciding:
            if not self.waiting:
                self._foreseen, self._is_outdated = [], False
            book = self.book.copy()
            if changes := await self._tried(decision, book):
                self._book, self._foreseen = book, self._foreseen + changes
                self.waiting.append(decision)
                self._added.set()

    async def catch_up(self) -> None:
        """Takes in what the log has got from others, such as an acknowledgement."""
        async with self._deciding:
            if self.waiting and self._is_outdated:
                book, self._is_outdated = self._log.book.copy(), False
                tried = [await self._tried(each, book) for each in list(self.waiting)]
                self._book, self._foreseen = book, [each for own in tried for each in own]

    async def write(self) -> None:
        """Writes those that wait now. Raises Unavailable, after which the same call is safe."""
        newest = self.waiting[-1].sequence if self.waiting else -1
        while self.waiting and self.waiting[0].sequence <= newest and self._may_write():
            async with self._writing:
                if self.waiting:
                    first = self.waiting[0]
                    propose = partial(self._in_time, first.sequence, first.proposal())
                    await self._log.commit(propose, first.sequence)
                    if self._may_write():
                        self.waiting.popleft()
            self._written.set()
        self._written.set()

    async def forget(self) -> None:
        async with self._writing:
            self.waiting.clear()

    async def _tried(self, decision: Decision, book: Book) -> list[Change]:
        propose, changes = decision.proposal(), []
        while change := self._in_time(decision.sequence, propose, book):
            book.apply(change)
            changes.append(change)
            await asyncio.sleep(0)  # records and `overdue` must not wait for the alarms
        return changes

    def _in_time(self, sequence: int, propose: Proposal, book: Book) -> Change | None:
        """Nothing is decided for a record once another gateway has logged a later one's changes."""
        return propose(book) if sequence >= book.judged_sequence and self._may_write() else None

    def _note(self, change: Change) -> None:
        self._is_outdated |= not (isinstance(change, Delivered) or change in self._foreseen)
        self._foreseen = [each for each in self._foreseen if each != change]

"""Keeps the book in the ledger's replicated log. A change takes the next numbered place or is
thought over again, so gateways cannot disagree, and none has to lead."""

import asyncio
import logging
import zlib
from collections import deque
from collections.abc import Callable

import msgspec
from msgspec import Struct

from swingwatch.gateway.alarms.alarm import AlarmEvent, upgraded
from swingwatch.gateway.alarms.book import Book, Change
from swingwatch.gateway.shared_read import SharedRead
from swingwatch.ledger.events import KEPT_EVENTS, EventLog, LoggedEvent

log = logging.getLogger(__name__)

LOG_FORMAT = 1
KEY_PREFIX = "alarms/"
SNAPSHOT_EVERY = 256  # so that the log's oldest entries can be dropped

Proposal = Callable[[Book], Change | None]


class Page(Struct, kw_only=True):
    format: int
    number: int
    change: Change
    gateway: str
    judged_sequence: int
    for_webhook: bool
    book_before: Book | None = None  # as releases before 0.4.0 stored it
    packed_book_before: bytes | None = None  # compressed, so that the fullest book fits an entry


class AlarmLog:
    def __init__(self, events: EventLog, gateway: str, has_webhook: bool) -> None:
        self.book = Book()
        self.history: deque[AlarmEvent] = deque(maxlen=KEPT_EVENTS)
        self.refresh = SharedRead(self._refresh)
        self._events, self._gateway, self._has_webhook = events, gateway, has_webhook
        self._position = 0
        self._next_number = 0
        self._writing = asyncio.Lock()

    async def run(self) -> None:
        async for event in self._events.follow():
            self._read(event)

    async def commit(self, propose: Proposal, sequence: int = 0) -> None:
        """Writes what `propose` asks of the current book until it asks nothing more.

        Raises Unavailable, after which the same call is safe."""
        async with self._writing:
            await self.refresh()
            while (change := propose(self.book)) is not None:
                number = self._next_number
                page = Page(
                    format=LOG_FORMAT,
                    number=number,
                    change=change,
                    gateway=self._gateway,
                    judged_sequence=max(sequence, self.book.judged_sequence),
                    for_webhook=self._has_webhook,
                )
                if number % SNAPSHOT_EVERY == 0:
                    page.packed_book_before = zlib.compress(msgspec.json.encode(self.book))
                content = msgspec.json.encode(page)
                await self._events.add(f"{KEY_PREFIX}{number}", content)
                await self.refresh()

    async def _refresh(self) -> None:
        for event in await self._events.after(self._position):
            self._read(event)

    def _read(self, event: LoggedEvent) -> None:
        if event.position <= self._position:
            return
        self._position = event.position
        if not event.key.startswith(KEY_PREFIX):
            return
        number = int(event.key.removeprefix(KEY_PREFIX))
        if number < self._next_number:  # from a gateway that slept until the place was free again
            return
        self._next_number = number + 1
        try:
            page = msgspec.json.decode(upgraded(event.value), type=Page)
            if packed := page.packed_book_before:
                page.book_before = msgspec.json.decode(zlib.decompress(packed), type=Book)
        except msgspec.DecodeError as error:  # alarms must not take the records down with them
            log.error("skipped entry %d of the alarm log; upgrade this gateway: %s", number, error)
            return
        self._apply(page)

    def _apply(self, page: Page) -> None:
        if page.book_before is not None:
            self.book = page.book_before
        self.book.judged_sequence = page.judged_sequence
        self.book.apply(page.change)
        if isinstance(page.change, AlarmEvent):
            self.history.append(page.change)
            if page.for_webhook:
                self.book.owe(page.change, page.gateway)

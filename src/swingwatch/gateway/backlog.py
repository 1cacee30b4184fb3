"""What the stream clients that are behind share: each record's bytes, and a queue for turns.

A crowd comes back from a cut together. Work for each client apart would be hardly faster than new
records come, and with equal turns nobody would finish until all did.
"""

import asyncio
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from heapq import heappop, heappush

from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.events import record_event
from swingwatch.gateway.overdue import can_be_late, has_deadline
from swingwatch.gateway.positions import Position
from swingwatch.gateway.subscribers import Framing, Subscriber
from swingwatch.ledger.chain import Entry

PREPARED_RECORDS = 1024  # about half an hour
# In one turn of the event loop. A new record waits for these, but with fewer a crowd would crawl
# while other work makes the turns slow, as when the gateway has just started.
CLIENTS_AT_ONCE = 4


class Prepared:
    """One record, decoded once, and framed once for each kind of client that asks for it."""

    def __init__(self, entry: Entry) -> None:
        self._entry, record = entry, decode_record(entry.body)
        self.end = record.window.end
        self.has_deadline, self.can_be_late = has_deadline(record), can_be_late(record)
        self._framed: dict[tuple[range, bool, bool, Framing], bytes] = {}

    def framed(self, client: Subscriber, reused: range, *, is_late: bool) -> bytes:
        if (form := (reused, is_late, client.is_brief, client.framing)) not in self._framed:
            position, body = Position.of(self._entry, reused), self._entry.body
            event = record_event(position, body, is_late=is_late, is_brief=client.is_brief)
            self._framed[form] = client.framing.frame(event)
        return self._framed[form]


class Backlog:
    def __init__(self) -> None:
        self._prepared: dict[int, Prepared] = {}  # by sequence, in the order of their making
        self._is_in_use = False
        self._waiting: list[tuple[int, int, asyncio.Future[None]]] = []  # a heap
        self._arrivals = itertools.count()
        self._serving: set[asyncio.Future[None]] = set()

    def prepared(self, entry: Entry) -> Prepared:
        self._is_in_use = True
        if entry.sequence not in self._prepared:
            if len(self._prepared) >= PREPARED_RECORDS:
                del self._prepared[next(iter(self._prepared))]
            self._prepared[entry.sequence] = Prepared(entry)
        return self._prepared[entry.sequence]

    def forget_if_idle(self) -> None:
        """Frees the records if no client has asked for one since the last call."""
        if not self._is_in_use:
            self._prepared.clear()
        self._is_in_use = False

    @asynccontextmanager
    async def turn(self, records_behind: int) -> AsyncIterator[None]:
        """The nearest client goes first. Those that lack more than can be kept prepared take equal
        turns, and so stay together."""
        loop, rank = asyncio.get_running_loop(), min(records_behind, PREPARED_RECORDS)
        heappush(self._waiting, (rank, next(self._arrivals), given := loop.create_future()))
        try:
            self._give_turns()
            await (asyncio.sleep(0) if given.done() else given)  # the loop turns in any case
            yield
        finally:
            self._serving.discard(given)
            self._give_turns()

    def _give_turns(self) -> None:
        while self._waiting and len(self._serving) < CLIENTS_AT_ONCE:
            if not (given := heappop(self._waiting)[-1]).cancelled():
                self._serving.add(given)
                given.set_result(None)

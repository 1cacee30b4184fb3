"""Every event of the ledger's life. The index is only the tracker's saved result, so each gateway
has the same one, and one that loses its disk works it out again."""

import asyncio
import time
from collections.abc import Sequence
from sqlite3 import Connection
from typing import NamedTuple, get_args

import msgspec
from msgspec import Struct

from swingwatch.arrays import WINDOW_S
from swingwatch.events import Event, Tracker
from swingwatch.events.sightings import Kind
from swingwatch.events.tracker import EARLY_WORD_S, TRACKER_VERSION, in_order
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history.database import Database, DiskTrouble
from swingwatch.gateway.history.rows import bodies, checked, insert
from swingwatch.ledger.chain import FIRST_HASH, Entry

CHECKPOINT_EVERY = 64  # records
CATCH_UP_S, LOOK_EVERY_S = 2.0, 0.01
MOST_AT_ONCE = 2000  # events that overlap in time, liars' included
UNCONFIRMED_KEPT_S = 30 * 24 * 3600  # liars can make these without end

_decode_event = msgspec.json.Decoder(Event).decode


class Behind(Exception):
    """The index has not reached the records that the answer needs."""


class Query(NamedTuple):
    """Events that overlap a span, in order of `(start, id)`, beginning beyond `after`."""

    from_s: float
    to_s: float
    limit: int
    kinds: Sequence[str]
    newest_first: bool = False
    only_confirmed: bool = False
    after: str | None = None  # an event's id

    def bounds(self) -> tuple[tuple[float, str], tuple[float, str]]:
        """The events' `(start, id)` lie strictly between these."""
        first, last = (-1.0, ""), (self.to_s, "~")
        if self.after is None:
            return first, last
        after = int(self.after.partition("-")[0]), self.after
        return (first, min(last, after)) if self.newest_first else (after, last)


class IndexCheckpoint(Struct):
    sequence: int = 0
    hash: str = FIRST_HASH
    tracker: Tracker = msgspec.field(default_factory=Tracker)
    lacking: list[tuple[int, int]] = []  # the spans of records that were lost before it read them


class EventIndex:
    """Methods that take a connection run in the database's thread, which alone has the tracker."""

    def __init__(self, feed: Feed, database: Database) -> None:
        self._feed, self._database = feed, database
        self._state = IndexCheckpoint()
        self._unsettled: list[Event] | None = None
        self._loaded_from: Connection | None = None  # a damaged file gets a new connection

    async def run(self) -> None:
        await self._feed.started.wait()
        try:
            await self._database.run(self._load, self._feed.sequence)
            while True:
                async for page in self._feed.pages(self._state.sequence):
                    await self._database.run(self._add, page)
                    if self._state.sequence != page[-1].sequence:
                        break  # the index has been emptied, and must begin again
                    if self._state.sequence < self._feed.sequence:
                        await self._feed.give_way()
        finally:
            self._loaded_from = None

    async def find(self, query: Query) -> list[Event]:
        """Raises Behind, DiskTrouble or Unavailable."""
        wanted = 0
        if not await self._database.run(lambda _: self._state.tracker.is_final_until(query.to_s)):
            wanted = (await self._feed.head()).sequence
            deadline_s = time.monotonic() + CATCH_UP_S
            while self._state.sequence < wanted:
                if time.monotonic() > deadline_s:
                    read = f"{self._state.sequence} of {wanted} records"
                    raise Behind(f"this gateway is working out the events, and has read {read}")
                await asyncio.sleep(LOOK_EVERY_S)
        return await self._database.run(self._find, query, wanted)

    def lacking(self, from_s: float, to_s: float) -> list[tuple[int, int]]:
        return [span for span in self._state.lacking if span[0] < to_s and span[1] > from_s]

    async def get(self, event_id: str) -> Event | None:
        """Also finds an event by an earlier id, or by another gateway's id for it. The id
        comes from the first sighting, and a gateway that started within a swing has a later one."""
        start, millihertz = map(int, event_id.split("-"))
        if stored := await self._database.run(_stored, event_id):
            return stored
        found = await self.find(Query(start, start + EARLY_WORD_S, MOST_AT_ONCE, get_args(Kind)))
        if known := await self._database.run(self._known_as, event_id):
            return known
        # A swing's first frequency is only as good as one window can resolve.
        gaps_hz = {each.id: abs(each.frequency_hz - millihertz / 1000) for each in found}
        near = [e for e in found if gaps_hz[e.id] <= 1 / WINDOW_S]
        near.sort(key=lambda e: (e.start > start, not e.confirmed, gaps_hz[e.id]))
        return near[0] if near else None

    def _load(self, connection: Connection, newest_sequence: int) -> None:
        saved = {row[0]: row[1] for row in checked(connection.execute("SELECT * FROM checkpoint"))}
        if min(saved, default=TRACKER_VERSION) < TRACKER_VERSION:
            rows = checked(connection.execute("SELECT * FROM events"))
            insert(connection, "earlier_events", ((row[0], row[-1]) for row in rows), "IGNORE")
        try:
            self._state = msgspec.msgpack.decode(saved[TRACKER_VERSION], type=IndexCheckpoint)
        except (KeyError, msgspec.DecodeError):
            self._clear(connection)
        if self._state.sequence > newest_sequence:
            self._clear(connection)
        self._loaded_from, self._unsettled = connection, None

    def _clear(self, connection: Connection) -> None:
        self._state = IndexCheckpoint()
        connection.execute("DELETE FROM checkpoint")
        connection.execute("DELETE FROM events")
        connection.execute("DELETE FROM former_ids")

    def _add(self, connection: Connection, entries: list[Entry]) -> None:
        state, self._unsettled = self._loaded(connection), None
        is_next = entries[0].sequence == state.sequence + 1  # unless records have been lost
        if is_next and entries[0].previous_hash != state.hash:  # the file is of another ledger
            self._clear(connection)
            return
        if not is_next:
            state.lacking.append((state.tracker.newest_end.get("window", 0), entries[0].slot.end))
        final, renamed = [], []
        for entry in entries:
            final += state.tracker.add(decode_record(entry.body))
            renamed += [(*each, entry.slot.end) for each in state.tracker.renamed]
        if renamed:
            insert(connection, "former_ids", renamed, "REPLACE")
        rows = [(e.id, e.start, e.end, e.kind, e.confirmed, msgspec.json.encode(e)) for e in final]
        insert(connection, "events", rows, "REPLACE")
        is_due = entries[-1].sequence // CHECKPOINT_EVERY > state.sequence // CHECKPOINT_EVERY
        state.sequence, state.hash = entries[-1].sequence, entries[-1].hash
        if is_due:
            saved = TRACKER_VERSION, msgspec.msgpack.encode(state)
            insert(connection, "checkpoint", [saved], "REPLACE")
            expired = state.tracker.newest_end.get("window", 0) - UNCONFIRMED_KEPT_S
            for table in ("events", "former_ids"):
                delete = f"DELETE FROM {table} WHERE NOT confirmed AND end < ?"
                connection.execute(delete, (expired,))

    def _loaded(self, connection: Connection) -> IndexCheckpoint:
        if connection is not self._loaded_from:
            raise DiskTrouble("this gateway's index of events is not ready")
        return self._state

    def _known_as(self, connection: Connection, event_id: str) -> Event | None:
        """The event that has that id, or had it."""
        tracker = self._loaded(connection).tracker
        self._unsettled = self._unsettled or tracker.unsettled()
        unsettled, tried = {each.id: each for each in self._unsettled}, set()
        while event_id not in tried:
            if event := unsettled.get(event_id) or _stored(connection, event_id):
                return event
            tried.add(event_id)
            rows = connection.execute("SELECT * FROM former_ids WHERE id = ?", (event_id,))
            event_id = next((row[1] for row in checked(rows.fetchall())), event_id)
        return None

    def _find(self, connection: Connection, query: Query, wanted: int) -> list[Event]:
        tracker = self._loaded(connection).tracker
        has_read = 0 < wanted <= self._state.sequence or tracker.is_final_until(query.to_s)
        if not has_read and self._state.sequence < self._feed.sequence:
            raise Behind("this gateway is working out the events again")  # since `find` looked
        self._unsettled = self._unsettled or tracker.unsettled()
        first, last = query.bounds()
        events = {
            each.id: each
            for each in self._unsettled
            if first < in_order(each) < last and (each.end or query.from_s) >= query.from_s
            if each.confirmed >= query.only_confirmed and each.kind in query.kinds
        }
        # No query reads the whole history: nothing that began earlier than this reaches the span.
        (longest_s,) = connection.execute("SELECT max(end - start) FROM events").fetchone()
        first = max(first, (query.from_s - (longest_s or 0), ""))
        order = "DESC" if query.newest_first else "ASC"
        select = f"""SELECT * FROM events INDEXED BY events_by_kind
            WHERE kind = ? AND (start, id) > (?, ?) AND (start, id) < (?, ?)
            AND end >= ? AND confirmed >= ? ORDER BY start {order}, id {order} LIMIT ?"""
        for kind in set(query.kinds):
            given = kind, *first, *last, query.from_s, query.only_confirmed, query.limit
            stored = bodies(connection.execute(select, given), _decode_event)
            events |= {each.id: each for each in stored}
        return sorted(events.values(), key=in_order, reverse=query.newest_first)[: query.limit]


def _stored(connection: Connection, event_id: str) -> Event | None:
    """An event that an earlier release listed is returned as that release stored it."""
    for table in ("earlier_events", "events"):
        if rows := connection.execute(
            f"SELECT * FROM {table} WHERE id = ?", (event_id,)
        ).fetchall():
            return next(bodies(rows, _decode_event))
    return None

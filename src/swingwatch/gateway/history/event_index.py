"""Every event of the ledger's life. The index is only the tracker's saved result, so each gateway
has the same one. One that loses its disk gets it back from the checkpoints and the newest records.
"""

import asyncio
import heapq
import time
from collections.abc import Sequence
from itertools import islice
from sqlite3 import Connection
from typing import NamedTuple, get_args

import msgspec
from msgspec import Struct

from swingwatch.archive.client import Archive
from swingwatch.arrays import WINDOW_S
from swingwatch.events import Event, Tracker
from swingwatch.events.earlier import ListedLater
from swingwatch.events.followed import EARLY_WORD_S
from swingwatch.events.sightings import Kind
from swingwatch.events.tracker import TRACKER_VERSION, in_order
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history import checkpoints
from swingwatch.gateway.history.checkpoints import TRACKED_TABLES, Checkpoint, stretch_end
from swingwatch.gateway.history.database import Database, DiskTrouble
from swingwatch.gateway.history.digest import add_periods
from swingwatch.gateway.history.rows import bodies, checked, insert
from swingwatch.ledger.chain import FIRST_HASH, Entry, RecordsLost

SAVE_EVERY = 64  # records
MOST_BEHIND = 4  # records, which have only just come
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

    def matches(self, event: Event) -> bool:
        first, last = self.bounds()
        is_within = first < in_order(event) < last and (event.end or self.from_s) >= self.from_s
        return is_within and event.confirmed >= self.only_confirmed and event.kind in self.kinds


class Progress(Struct):
    sequence: int = 0
    hash: str = FIRST_HASH
    tracker: Tracker = msgspec.field(default_factory=Tracker)
    lacking: list[tuple[int, int]] = []  # the spans of records that were lost before it read them
    stretch_from_s: int | None = None  # None unless it has read all of this stretch so far

    @property
    def newest_end(self) -> int:
        return self.tracker.newest_end.get("window", 0)


class EventIndex:
    """Methods that take a connection run in the database's thread, which alone has the tracker."""

    def __init__(self, feed: Feed, database: Database, archive: Archive) -> None:
        self._feed, self._database, self._archive = feed, database, archive
        self._state = Progress()
        self._unsettled: list[Event] | None = None
        self._loaded_from: Connection | None = None  # a damaged file gets a new connection

    async def run(self) -> None:
        await self._feed.started.wait()
        try:
            await self._database.run(self._load, self._feed.sequence)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._follow())
                tasks.create_task(checkpoints.keep_sharing(self._database, self._archive))
        finally:
            self._loaded_from = None

    async def _follow(self) -> None:
        needed = 0  # no checkpoint can save the reading of records up to here
        while True:
            # A page comes before any checkpoint, since it shows whether the file is this ledger's.
            page = await anext(self._feed.pages(self._state.sequence))
            last = stretch_end(page[0].sequence)
            await self._database.run(self._add, [each for each in page if each.sequence <= last])
            async with self._database.filling:
                while self._state.sequence > needed:
                    due = stretch_end(self._state.sequence + 1)
                    if checkpoint := await self._checkpoint_at(due):
                        await self._database.run(self._take, checkpoint)
                    else:
                        needed = due - 1
            if self._state.sequence < self._feed.sequence:
                await self._feed.give_way()

    async def _checkpoint_at(self, sequence: int) -> Checkpoint | None:
        if sequence > self._feed.sequence:
            return None
        await self._feed.give_way()
        try:
            last = (await self._feed.page(sequence - 1))[0]
        except RecordsLost:
            return None
        return await checkpoints.fetch(self._archive, last.mark)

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
        spans = sorted(self._state.lacking + self._state.tracker.unrecorded)
        return [span for span in spans if span[0] < to_s and span[1] > from_s]

    def listed_later(self, from_end: float, to_end: float) -> list[ListedLater] | None:
        """The swings of those windows that only later records list. None if it cannot tell yet."""
        needed = max(self._feed.found.sequence, self._feed.sequence - MOST_BEHIND)
        has_read = self._feed.started.is_set() and self._state.sequence >= needed
        return self._state.tracker.earlier.listed_later(from_end, to_end) if has_read else None

    async def get(self, event_id: str) -> Event | None:
        """Also finds an event by an earlier id, or by another gateway's id for it. The id
        comes from the first sighting, and a gateway that started within a swing has a later one."""
        start, millihertz = map(int, event_id.split("-"))
        if stored := await self._database.run(self._final, event_id):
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
            self._state = msgspec.msgpack.decode(saved[TRACKER_VERSION], type=Progress)
        except (KeyError, msgspec.DecodeError):
            self._clear(connection)
        if self._state.sequence > newest_sequence:
            self._clear(connection)
        connection.execute("DELETE FROM stretch_rows WHERE sequence > ?", (self._state.sequence,))
        self._loaded_from, self._unsettled = connection, None

    def _clear(self, connection: Connection) -> None:
        self._state = Progress(stretch_from_s=0)
        for table in (*TRACKED_TABLES, "checkpoint", "unshared", "stretch_rows"):
            connection.execute(f"DELETE FROM {table}")

    def _add(self, connection: Connection, entries: list[Entry]) -> None:
        state, self._unsettled = self._loaded(connection), None
        is_next = entries[0].sequence == state.sequence + 1  # unless records have been lost
        if is_next and entries[0].previous_hash != state.hash:  # the file is of another ledger
            self._clear(connection)
            return
        if not is_next:
            state.lacking.append((state.newest_end, entries[0].slot.end))
            state.stretch_from_s = None
        rows = checkpoints.track(state.tracker, entries)
        is_due = entries[-1].sequence // SAVE_EVERY > state.sequence // SAVE_EVERY
        state.sequence, state.hash = entries[-1].sequence, entries[-1].hash
        if any(rows.values()):
            for table in TRACKED_TABLES:
                insert(connection, table, rows[table], "REPLACE")
            insert(connection, "stretch_rows", [(state.sequence, msgspec.msgpack.encode(rows))])
        if state.sequence == stretch_end(state.sequence):
            self._end_stretch(connection, entries[-1])
        elif is_due:
            self._save(connection)

    def _end_stretch(self, connection: Connection, last: Entry) -> None:
        state = self._state
        if state.stretch_from_s is not None:
            stored = connection.execute("SELECT * FROM stretch_rows ORDER BY sequence")
            added = bodies(stored, msgspec.msgpack.decode)
            made = Checkpoint.of(last.mark, state.tracker, state.stretch_from_s, added)
            insert(connection, "unshared", [(last.sequence, msgspec.msgpack.encode(made))])
        connection.execute("DELETE FROM stretch_rows")
        state.stretch_from_s = state.newest_end
        self._save(connection)

    def _take(self, connection: Connection, checkpoint: Checkpoint) -> None:
        lacking, rows, self._unsettled = self._loaded(connection).lacking, checkpoint.rows, None
        for table in TRACKED_TABLES:
            insert(connection, table, rows[table], "REPLACE")
        newest_end = self._feed.last_window_end or 0
        add_periods(connection, rows["periods"], rows["exclusions"], newest_end)
        connection.execute("DELETE FROM stretch_rows")
        self._state = Progress(*checkpoint.mark, checkpoint.tracker, lacking, checkpoint.span[1])
        self._save(connection)

    def _save(self, connection: Connection) -> None:
        saved = TRACKER_VERSION, msgspec.msgpack.encode(self._state)
        insert(connection, "checkpoint", [saved], "REPLACE")
        expired = self._state.newest_end - UNCONFIRMED_KEPT_S
        for table in ("events", "former_ids"):
            connection.execute(f"DELETE FROM {table} WHERE NOT confirmed AND end < ?", (expired,))

    def _loaded(self, connection: Connection) -> Progress:
        if connection is not self._loaded_from:
            raise DiskTrouble("this gateway's index of events is not ready")
        return self._state

    def _final(self, connection: Connection, event_id: str) -> Event | None:
        tracker = self._state.tracker
        is_open = any(each.id == event_id for each in (*tracker.ended, *tracker.swings))
        return None if is_open else _stored(connection, event_id)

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
        events = {each.id: each for each in self._unsettled if query.matches(each)}
        # No query reads the whole history: nothing that began earlier than this reaches the span.
        (longest_s,) = connection.execute("SELECT max(end - start) FROM events").fetchone()
        first = max(first, (query.from_s - (longest_s or 0), ""))
        order = "DESC" if query.newest_first else "ASC"
        select = f"""SELECT * FROM events INDEXED BY events_by_kind
            WHERE kind = ? AND (start, id) > (?, ?) AND (start, id) < (?, ?)
            AND end >= ? AND confirmed >= ? ORDER BY start {order}, id {order} LIMIT ?"""
        most = query.limit + len(self._unsettled)
        given = *first, *last, query.from_s, query.only_confirmed, most
        by_kind = (connection.execute(select, (kind, *given)) for kind in set(query.kinds))
        sources = [bodies(rows, _decode_event) for rows in by_kind]
        stored = heapq.merge(*sources, key=in_order, reverse=query.newest_first)
        reopened = {each.id for each in self._unsettled}  # whose rows are out of date
        standing = (each for each in stored if each.id not in reopened)
        events |= {each.id: each for each in islice(standing, query.limit)}
        return sorted(events.values(), key=in_order, reverse=query.newest_first)[: query.limit]


def _stored(connection: Connection, event_id: str) -> Event | None:
    """An event that an earlier release listed is returned as that release stored it."""
    for table in ("earlier_events", "events"):
        if rows := connection.execute(
            f"SELECT * FROM {table} WHERE id = ?", (event_id,)
        ).fetchall():
            return next(bodies(rows, _decode_event))
    return None

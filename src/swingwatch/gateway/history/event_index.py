"""Every event of the ledger's life. The index is only the tracker's saved result, so each gateway
has the same one, and one that loses its disk works it out again."""

import asyncio
import json
from collections.abc import Sequence
from sqlite3 import Connection
from typing import NamedTuple, get_args

import msgspec
from msgspec import Struct

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events import Event, Tracker
from swingwatch.events.sightings import Kind
from swingwatch.events.tracker import EARLY_WORD_S, TRACKER_VERSION, in_order
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import PAGE_RECORDS, Feed
from swingwatch.gateway.history.database import Database, DiskTrouble
from swingwatch.ledger.chain import FIRST_HASH, Entry

CHECKPOINT_EVERY = 64  # records
CATCH_UP_S = 2.0
MOST_AT_ONCE = 2000  # events that overlap in time, liars' included
RECORDS_OUT_S = 0.4  # after a window's end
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


class IndexCheckpoint(Struct):
    sequence: int = 0
    hash: str = FIRST_HASH
    tracker: Tracker = msgspec.field(default_factory=Tracker)


class EventIndex:
    """Methods that take a connection run in the database's thread, which alone has the tracker."""

    def __init__(self, feed: Feed, database: Database) -> None:
        self._feed, self._database = feed, database
        self._state = IndexCheckpoint()
        self._unsettled: list[Event] | None = None
        self._generation: int | None = None  # of the database, while the index is sound
        self._advanced = asyncio.Condition()

    async def run(self) -> None:
        await self._feed.started.wait()
        try:
            await self._database.run(self._load, self._feed.sequence)
            while True:
                await self._follow()
        finally:
            self._generation = None

    async def _follow(self) -> None:
        """Returns if the index has been emptied, and must begin again."""
        entries = []
        async for entry in self._feed.entries(self._state.sequence):
            entries.append(entry)
            if len(entries) == PAGE_RECORDS:  # catching up must not slow a record on its way out
                await asyncio.sleep(max(0, RECORDS_OUT_S - self._feed.clock.now_s() % STEP_S))
            elif entry.sequence < self._feed.sequence:
                continue
            await self._database.run(self._add, entries)
            if self._state.sequence != entry.sequence:
                return
            entries = []
            async with self._advanced:
                self._advanced.notify_all()

    async def find(self, query: Query) -> list[Event]:
        """Raises Behind, DiskTrouble or Unavailable."""
        if not await self._database.run(self._is_final_until, query.to_s):
            await self._catch_up()
        return await self._database.run(self._find, query)

    async def get(self, event_id: str) -> Event | None:
        """Also finds an event by another gateway's id for it. The id comes from the first sighting,
        and a gateway that started in the middle of a long swing has a later one."""
        start, millihertz = map(int, event_id.split("-"))
        if stored := await self._database.run(_stored, event_id):
            return stored
        found = await self.find(Query(start, start + EARLY_WORD_S, MOST_AT_ONCE, get_args(Kind)))
        # A swing's first frequency is only as good as one window can resolve.
        gaps_hz = {each.id: abs(each.frequency_hz - millihertz / 1000) for each in found}
        near = [e for e in found if e.id == event_id or gaps_hz[e.id] <= 1 / WINDOW_S]
        near.sort(key=lambda e: (e.id != event_id, e.start > start, not e.confirmed, gaps_hz[e.id]))
        return near[0] if near else None

    async def _catch_up(self) -> None:
        wanted = (await self._feed.head()).sequence
        try:
            async with asyncio.timeout(CATCH_UP_S), self._advanced:
                await self._advanced.wait_for(lambda: self._state.sequence >= wanted)
        except TimeoutError:
            read = f"{self._state.sequence} of {wanted} records"
            raise Behind(f"this gateway is working out the events, and has read {read}") from None

    def _load(self, connection: Connection, newest_sequence: int) -> None:
        select = "SELECT body FROM checkpoint WHERE version = ?"
        row = connection.execute(select, (TRACKER_VERSION,)).fetchone()
        self._state, self._unsettled = IndexCheckpoint(), None
        if connection.execute(
            "SELECT 1 FROM checkpoint WHERE version < ?", (TRACKER_VERSION,)
        ).fetchone():
            connection.execute("INSERT OR IGNORE INTO earlier_events SELECT id, body FROM events")
        try:
            self._state = msgspec.msgpack.decode(row[0] if row else b"", type=IndexCheckpoint)
        except msgspec.DecodeError:
            self._clear(connection)
        if self._state.sequence > newest_sequence:
            self._clear(connection)
        self._generation = self._database.generation

    def _clear(self, connection: Connection) -> None:
        self._state = IndexCheckpoint()
        connection.execute("DELETE FROM checkpoint")
        connection.execute("DELETE FROM events")

    def _add(self, connection: Connection, entries: list[Entry]) -> None:
        self._check()
        state, self._unsettled = self._state, None
        if entries[0].previous_hash != state.hash:  # the file is of another ledger
            return self._clear(connection)
        final = [each for entry in entries for each in state.tracker.add(decode_record(entry.body))]
        connection.executemany(
            "INSERT OR REPLACE INTO events VALUES (?, ?, ?, ?, ?, ?)",
            [(e.id, e.start, e.end, e.kind, e.confirmed, msgspec.json.encode(e)) for e in final],
        )
        is_due = entries[-1].sequence // CHECKPOINT_EVERY > state.sequence // CHECKPOINT_EVERY
        state.sequence, state.hash = entries[-1].sequence, entries[-1].hash
        if is_due:
            saved = TRACKER_VERSION, msgspec.msgpack.encode(state)
            connection.execute("INSERT OR REPLACE INTO checkpoint VALUES (?, ?)", saved)
            expire = "DELETE FROM events WHERE NOT confirmed AND end < ?"
            connection.execute(
                expire, (state.tracker.newest_end.get("window", 0) - UNCONFIRMED_KEPT_S,)
            )
        return None

    def _check(self) -> None:
        if self._generation != self._database.generation:
            raise DiskTrouble("this gateway's index of events is not ready")

    def _is_final_until(self, _: Connection, time_s: float) -> bool:
        return self._state.tracker.is_final_until(time_s)

    def _recent(self) -> list[Event]:
        self._check()
        if self._unsettled is None:
            self._unsettled = self._state.tracker.unsettled()
        return self._unsettled

    def _find(self, connection: Connection, query: Query) -> list[Event]:
        beyond, order = ("<", "DESC") if query.newest_first else (">", "ASC")
        after = 2**62 if query.newest_first else -1, ""
        if query.after:
            after = int(query.after.partition("-")[0]), query.after
        rows = connection.execute(
            f"""SELECT body FROM events
            WHERE start <= ? AND end >= ? AND (start, id) {beyond} (?, ?) AND confirmed >= ?
            AND kind IN (SELECT value FROM json_each(?))
            ORDER BY start {order}, id {order} LIMIT ?""",
            (
                *(query.to_s, query.from_s, *after, query.only_confirmed),
                *(json.dumps(query.kinds), query.limit),
            ),
        )
        events = {event.id: event for event in self._recent() if _answers(event, query, after)}
        events |= {event.id: event for (body,) in rows for event in [_decode_event(body)]}
        return sorted(events.values(), key=in_order, reverse=query.newest_first)[: query.limit]


def _stored(connection: Connection, event_id: str) -> Event | None:
    """One that an earlier release listed stays as that release told it."""
    select = """SELECT body FROM earlier_events WHERE id = ?1
        UNION ALL SELECT body FROM events WHERE id = ?1"""
    row = connection.execute(select, (event_id,)).fetchone()
    return _decode_event(row[0]) if row else None


def _answers(event: Event, query: Query, after: tuple[int, str]) -> bool:
    return (
        event.start <= query.to_s
        and (event.end is None or event.end >= query.from_s)
        and (in_order(event) < after if query.newest_first else in_order(event) > after)
        and event.confirmed >= query.only_confirmed
        and event.kind in query.kinds
    )

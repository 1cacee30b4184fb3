"""The acknowledged spans of every area. Each store keeps all of them, whoever has the samples."""

import asyncio
import contextlib
import logging
import secrets
import sqlite3
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from pathlib import Path
from typing import Any

from swingwatch.archive.spans import ALL_TIME, AREA_LANE, STANDBY_LANES, Claim, Span, common
from swingwatch.archive.store.database import connect, copy_of, is_damage, parts_of
from swingwatch.archive.store.legacy import OF_NO_ROWS, Legacy, as_bytes
from swingwatch.system.workers import Overrun, Workers

log = logging.getLogger(__name__)

Row = tuple[int, int, int, int]  # an area and a claim
StoredRow = tuple[int, int, int, int, int]  # its change number first
SCHEMA = """
CREATE TABLE promises (change INTEGER PRIMARY KEY AUTOINCREMENT, area, lane, from_ms, to_ms, crc);
CREATE INDEX by_end ON promises (area, lane, to_ms);
"""
COLUMNS = "change, area, lane, from_ms, to_ms, crc"
INSERT = "INSERT INTO promises VALUES (NULL, ?, ?, ?, ?, ?)"
AWAITED_S = 3600.0  # after which a file that was set aside is taken to lie on a bad sector
ROWS_PER_DAY = 40_000  # for each area, in its own lane and in the others; twice what one can need
# Time itself bounds the number of longer ranges. So a lying half cannot crowd out the other's.
FRAGMENT_MS = 2000
ROWS_A_STEP = 2000  # of work on more rows than that, between which the store serves others
PASSED_A_STEP = 10  # times as many, of those that SQLite only passes over
JOINED_A_STEP = 250  # of one area's rows, since a single claim can join all that it has
VERIFY_S = 3600.0  # of the processor's time, which is enough for hundreds of millions of rows
LANES_REMEMBERED = 100_000  # with their newest rows, in about 30 MB


class Promises:
    """Spans only grow and join, so stores can merge each other's in any order.

    `incarnation` changes whenever rows may have been lost, which includes every start.
    """

    def __init__(self, path: Path, retention_s: int) -> None:
        self.incarnation = secrets.token_hex(8)
        self._path = path
        self._most_rows = ROWS_PER_DAY * (1 + retention_s // 86_400)
        self._rows: Counter[tuple[int, bool]] = Counter()
        self._counted: set[int] = set()
        self._latest: dict[tuple[int, int], StoredRow] = {}  # by area and lane
        self._db: sqlite3.Connection | None = None
        self._legacy: Legacy | None = None  # once the store has vouched for these rows
        self._digest = self._next_digest = 0
        self._cuts = 0  # how often rows have been cut down
        self.set_aside = {each: each.stat().st_ctime for each in path.parent.glob("*.damaged")}

    @property
    def awaits_salvage(self) -> bool:
        """Stores that share a disk may all have set the same ranges aside."""
        return any(abs(time.time() - at_s) < AWAITED_S for at_s in self.set_aside.values())

    @property
    def were_vouched_for(self) -> bool:
        """By this process or an earlier one, and no row has been lost since."""
        return self._legacy is not None

    def inherit(self, legacy: Legacy) -> None:
        """Before any write. Goes on with the last process's digest, if these are its rows."""
        with contextlib.suppress(OSError):
            if (left := legacy.take()) and as_bytes(digest := self._read_digest(legacy)) in left:
                self._keep_up(legacy, digest)

    def bequeath(self, legacy: Legacy) -> None:
        """For a store that vouches."""
        with contextlib.suppress(OSError):
            if not self._legacy:
                self._keep_up(legacy, self._read_digest(legacy))

    def close(self) -> None:
        if self._db:
            self._db.close()
        self._db = None
        self._forget_what_was_read()

    def add(self, rows: Iterable[Row]) -> None:
        """One synced transaction."""
        with self._writing() as db:
            for row in rows:
                self._merge(db, row, ALL_TIME[1])

    def add_some(self, groups: Iterable[Iterable[Row]]) -> list[list[Row]]:
        """As `add`, within one step for each area. Gives what is left of each group."""
        joined, left = Counter[int](), list[list[Row]]()
        with self._writing() as db:
            for group in groups:
                left.append([])
                for area, lane, start, end in group:
                    if (room := JOINED_A_STEP - joined[area]) > 0:
                        start, count = self._merge(db, (area, lane, start, end), 1 + room)
                        joined[area] += count
                    if start < end:
                        left[-1].append((area, lane, start, end))
        return left

    async def add_in_steps(self, rows: Iterable[Row]) -> None:
        while rows := self.add_some([rows])[0]:
            await asyncio.sleep(0)

    def within(self, area: int, span: Span) -> list[Claim]:
        with self._using() as db:
            query = f"SELECT {COLUMNS} FROM promises WHERE area = ? AND to_ms > ? AND from_ms < ?"
            return [row[2:5] for row in _checked(db.execute(query, (area, *span)))]

    async def within_in_steps(self, area: int, span: Span) -> list[Claim]:
        """As `within`, in brief steps. A row that grows meanwhile only moves further on."""
        after = "FROM promises WHERE area = ? AND (lane, to_ms) > (?, ?)"
        far = f"SELECT lane, to_ms {after} ORDER BY lane, to_ms LIMIT 1 OFFSET ?"
        query = f"""SELECT {COLUMNS} {after} AND (lane, to_ms) <= (?, ?) AND to_ms > ?
            AND from_ms < ? ORDER BY lane, to_ms LIMIT ?"""
        claims, last, state = list[Claim](), (-1, 0), (self._cuts, self.incarnation)
        while True:
            with self._using() as db:
                until = db.execute(far, (area, *last, PASSED_A_STEP * ROWS_A_STEP)).fetchone()
                bounds = *last, *(until or (ALL_TIME[1], 0))
                rows = _checked(db.execute(query, (area, *bounds, *span, ROWS_A_STEP)))
            claims += (row[2:5] for row in rows)
            if (last := (rows[-1][2], rows[-1][4]) if len(rows) == ROWS_A_STEP else until) is None:
                return claims
            await asyncio.sleep(0)
            if state != (state := (self._cuts, self.incarnation)):
                claims, last = [], (-1, 0)

    def has_few(self, area: int) -> bool:
        """Whether `within` is brief."""
        with self._using() as db:
            query = "SELECT 1 FROM promises WHERE area = ? LIMIT 1 OFFSET ?"
            return db.execute(query, (area, ROWS_A_STEP)).fetchone() is None

    def newest(self, area: int, of_standby: bool, before_ms: int, limit: int) -> list[Claim]:
        """The last to end of one half's ranges that began before that time, the newest last."""
        with self._using() as db:
            query = f"""SELECT {COLUMNS} FROM promises WHERE area = ? AND from_ms < ?
                AND (lane = ? OR (lane >= ?) = ?) ORDER BY to_ms DESC LIMIT ?"""
            rows = db.execute(query, (area, before_ms, AREA_LANE, STANDBY_LANES, of_standby, limit))
            return [row[2:5] for row in reversed(_checked(rows))]

    def changed_after(self, change: int, limit: int) -> tuple[list[Row], int]:
        """The rows, and the number to ask with next."""
        with self._using() as db:
            query = f"SELECT {COLUMNS} FROM promises WHERE change > ? ORDER BY change LIMIT ?"
            rows = _checked(db.execute(query, (change, limit)))
        return [row[1:5] for row in rows], rows[-1][0] if rows else change

    def newest_ms(self, areas: Iterable[int]) -> dict[int, int]:
        """Where the ranges end, for each of those areas that has any."""
        query = f"SELECT {COLUMNS} FROM promises WHERE area = ? AND lane = ? ORDER BY to_ms DESC"
        rows: list[StoredRow] = []
        with self._using() as db:
            for key in ((area, AREA_LANE) for area in areas):
                latest = self._latest.get(key)
                rows += [latest] if latest else _checked(db.execute(f"{query} LIMIT 1", key))
        return {row[1]: row[4] for row in rows}

    def expire(
        self, before_ms: int, kept: Callable[[int], list[Span]], after_change: int = 0
    ) -> int:
        """Cuts the ranges that began before that time down to each area's `kept` spans, so that
        no clock or setting can bring the rest back. It takes one step, and gives the number from
        which to go on, or 0 at the end."""
        with self._writing() as db:
            query = "SELECT change FROM promises WHERE change > ? ORDER BY change LIMIT 1 OFFSET ?"
            (until,) = db.execute(query, (after_change, ROWS_A_STEP - 1)).fetchone() or (0,)
            query = f"SELECT {COLUMNS} FROM promises WHERE change BETWEEN ? AND ? AND from_ms < ?"
            rows = _checked(db.execute(query, (after_change + 1, until or ALL_TIME[1], before_ms)))
            kept = cache(kept)
            for change, area, lane, start, end, _ in rows:
                if (parts := common([(start, end)], kept(area))) != [(start, end)]:
                    db.execute("DELETE FROM promises WHERE change = ?", (change,))
                    for row in ((area, lane, *part) for part in parts):
                        db.execute(INSERT, (*row, _crc(row)))
                    self._note_change([(area, lane, start, end)], [(area, lane, *p) for p in parts])
                    self._cuts += 1
                    self._latest.pop((area, lane), None)
                    if area in self._counted:
                        self._rows[area, lane == AREA_LANE] += len(parts) - 1
        return int(until)

    def verify(self) -> None:
        with self._using() as db:
            _verify(db)

    async def verify_aside(self) -> None:
        """Liars can make the rows millions, so a worker looks first unless they are few."""
        with self._using() as db:
            query = "SELECT 1 FROM promises LIMIT 1 OFFSET ?"
            are_many = db.execute(query, (PASSED_A_STEP * ROWS_A_STEP,)).fetchone()
        with contextlib.closing(Workers()) as workers, contextlib.suppress(Overrun):
            if not (are_many and await workers.call(0, partial(_is_sound, self._path), VERIFY_S)):
                self.verify()

    def _merge(self, db: sqlite3.Connection, row: Row, most_rows: int) -> tuple[int, int]:
        """Joins it with so many rows at most. Gives how far it got, and the rows that it saved."""
        area, lane, start, end = row
        latest = self._latest.get((area, lane))
        if latest and latest[3] <= start <= latest[4]:  # nearly every promise, so it is not read
            touching, is_latest = [latest], True
        else:
            touching, is_latest = _touching(db, area, lane, (start, end), most_rows)
        if len(touching) == most_rows:
            end = min(end, touching[-1][4])
        done = end, max(0, len(touching) - 1)
        if touching and touching[0][3] <= start and end <= touching[0][4]:
            return done
        if len(touching) != 1 and not self._count(db, (area, lane, start, end), 1 - len(touching)):
            return done
        if touching:
            start, end = min(start, touching[0][3]), max(end, touching[-1][4])
        db.executemany("DELETE FROM promises WHERE change = ?", (row[:1] for row in touching))
        row = (area, lane, start, end)
        added = db.execute(INSERT, (*row, _crc(row)))
        self._note_change([each[1:] for each in touching], [row])
        if len(self._latest) > LANES_REMEMBERED:  # a liar can invent them
            self._latest.clear()
        if is_latest and added.lastrowid:
            self._latest[area, lane] = added.lastrowid, *row
        return done

    def _count(self, db: sqlite3.Connection, row: Row, more_rows: int) -> bool:
        """False for a new row of an area that fragments its ranges to fill the disk."""
        area, lane, start, end = row
        if area not in self._counted:
            self._counted.add(area)
            query = "SELECT lane = 0, count(*) FROM promises WHERE area = ? GROUP BY 1"
            self._rows.update({(area, bool(own)): n for own, n in db.execute(query, (area,))})
        key = (area, lane == AREA_LANE)
        is_fragment = lane != AREA_LANE or end - start < FRAGMENT_MS
        if more_rows > 0 and is_fragment and self._rows[key] >= self._most_rows:
            return False
        self._rows[key] += more_rows
        return True

    def _forget_what_was_read(self) -> None:
        self._rows.clear()
        self._counted.clear()
        self._latest.clear()

    def _read_digest(self, legacy: Legacy) -> int:
        with self._using() as db:
            digest, rows = OF_NO_ROWS, db.execute(f"SELECT {COLUMNS} FROM promises")
            while page := _checked(rows.fetchmany(1000)):
                digest += sum(legacy.term(row[1:5]) for row in page)
        return digest

    def _keep_up(self, legacy: Legacy, digest: int) -> None:
        self._legacy, self._digest = legacy, digest
        legacy.note(digest, digest)

    def _note_change(self, removed: list[Row], added: list[Row]) -> None:
        if legacy := self._legacy:
            self._next_digest += sum(map(legacy.term, added)) - sum(map(legacy.term, removed))

    @contextlib.contextmanager
    def _writing(self) -> Iterator[sqlite3.Connection]:
        """The old rows' digest is withdrawn before anyone can be told of the new ones."""
        self._next_digest = self._digest
        with self._using() as db, db:
            yield db
            if self._legacy:
                self._legacy.note(self._digest, self._next_digest)
        if self._legacy:
            self._keep_up(self._legacy, self._next_digest)

    @contextlib.contextmanager
    def _using(self) -> Iterator[sqlite3.Connection]:
        """Raises OSError. A file that seems damaged is set aside for the scrubber."""
        try:
            self._db = self._db or connect(self._path, SCHEMA)
            yield self._db
        except (sqlite3.Error, TypeError, ValueError) as error:
            self._forget_what_was_read()
            if is_damage(error, self._path):
                if self._legacy:
                    self._legacy.take()
                self._legacy = None
                self.close()
                log.error("%s is damaged, and will be copied again: %s", self._path, error)
                self.incarnation = secrets.token_hex(8)
                aside = self._path.with_suffix(f".{self.incarnation}.damaged")
                for part, target in zip(parts_of(self._path), parts_of(aside), strict=True):
                    with contextlib.suppress(FileNotFoundError):
                        part.rename(target)
                self.set_aside[aside] = time.time()
            raise OSError(f"{self._path}: {error}") from error


def rows_in(path: Path) -> list[Row] | None:
    """Without changing the file. None if it is damaged. Raises OSError if it cannot be read."""
    with copy_of(path) as copy, contextlib.closing(Promises(copy, 0)) as promises:
        try:
            return promises.changed_after(0, ALL_TIME[1])[0]
        except OSError:
            if promises.set_aside:
                return None
            raise


def _verify(db: sqlite3.Connection) -> None:
    if db.execute("PRAGMA integrity_check(1)").fetchone() != (b"ok",):
        raise ValueError("its index does not match its rows")
    rows = db.execute(f"SELECT {COLUMNS} FROM promises")
    while _checked(rows.fetchmany(1000)):
        pass


def _is_sound(path: Path) -> bool:
    with (
        contextlib.suppress(sqlite3.Error, TypeError, ValueError),
        contextlib.closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as db,
    ):
        db.text_factory = bytes
        _verify(db)
        return True
    return False


def _touching(
    db: sqlite3.Connection, area: int, lane: int, span: Span, most_rows: int
) -> tuple[list[StoredRow], bool]:
    """The lane's rows that the span overlaps or adjoins, and whether none lies beyond it."""
    touching: list[StoredRow] = []
    query = f"SELECT {COLUMNS} FROM promises WHERE area = ? AND lane = ? AND to_ms >= ?"
    for row in db.execute(f"{query} ORDER BY to_ms", (area, lane, span[0])):
        if _checked([row])[0][3] > span[1] or len(touching) == most_rows:
            return touching, False
        touching.append(row[:5])
    return touching, True


def _crc(row: Row) -> int:
    return zlib.crc32(repr(row).encode())


def _checked(rows: Iterable[Any]) -> list[Any]:
    rows = list(rows)
    if any(_crc(row[1:5]) != row[5] for row in rows):
        raise ValueError("a row fails its checksum")
    return rows

"""The batches that start within the same ten minutes: a log, and a SQLite index of it."""

import sqlite3
import time
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec

from swingwatch.archive.batch import MAX_EXTENT_MS, BatchName
from swingwatch.archive.spans import Span
from swingwatch.archive.store.database import connect
from swingwatch.archive.store.log import BatchLog, Places
from swingwatch.system.files import sync_folder

ROW_COST_BYTES = 128  # what a batch takes in the index
NAMES_REMEMBERED = 4096
SCHEMA = """
CREATE TABLE batches (sequence INTEGER PRIMARY KEY, area, start_ms, end_ms, digest, at, size);
CREATE UNIQUE INDEX by_name ON batches (area, start_ms, end_ms, digest);
CREATE TABLE usage (area INTEGER PRIMARY KEY, bytes);
CREATE TABLE cursors (source BLOB PRIMARY KEY, sequence) WITHOUT ROWID;
"""
NAMED = "area = ? AND start_ms = ? AND end_ms = ? AND digest = ?"
ADD_USAGE = "INSERT INTO usage VALUES (?1, ?2) ON CONFLICT (area) DO UPDATE SET bytes = bytes + ?2"

# How far the copying from each source has got. It is kept in the index that it describes, so a
# slot that is lost or rolled back takes its cursors with it and is filled again.
Cursors = dict[bytes, int]
Stored = tuple[int, bytes | None]  # a sequence number, and the bytes if the disk can read them


class SlotFile:
    """A flipped bit can change the type of a value in the index. That raises ValueError."""

    def __init__(self, path: Path) -> None:
        """`path` is the index. Raises ValueError if it and the log do not belong together."""
        log_path = path.with_suffix(".log")
        if not path.exists() and log_path.exists() and log_path.stat().st_size:
            raise ValueError("the log has lost its index")
        with ExitStack() as opened:
            self._db = opened.enter_context(closing(connect(path, SCHEMA)))
            self.log = opened.enter_context(closing(BatchLog(log_path)))
            query = "SELECT at + size, at FROM batches ORDER BY sequence DESC LIMIT 1"
            if (last := self._db.execute(query).fetchone()) is None:
                sync_folder(path.parent)
            elif last[0] > self.log.size():
                raise ValueError("the log is shorter than its index")
            else:
                self.log.known_offset = last[1]
            self.close = opened.pop_all().close
        # By area: its longest batch, which says how far back a search must begin.
        self._longest_ms: dict[int, int] = {}
        # The names that it indexed last, which repair is about to hear of from every other store.
        self._newest, self._older = set[BatchName](), set[BatchName]()
        self._began_empty = last is None  # so that it has seen every batch come

    def tip(self) -> int:
        return int(self._db.execute("SELECT max(sequence) FROM batches").fetchone()[0] or 0)

    def usage(self) -> Counter[int]:
        return +Counter({area: int(size) for area, size in self._db.execute("SELECT * FROM usage")})

    def last_stored_ms(self, span: Span) -> dict[int, int]:
        """By half: when it last had a batch stored within that span, by this machine's clock."""
        query = "SELECT area, max(sequence) FROM batches NOT INDEXED WHERE sequence BETWEEN ? AND ?"
        rows = self._db.execute(f"{query} GROUP BY area", [1000 * edge_ms for edge_ms in span])
        return {int(half): at_us // 1000 for half, at_us in rows}

    def cursors(self) -> Cursors:
        return {source: int(at) for source, at in self._db.execute("SELECT * FROM cursors")}

    def index(
        self, places: Places, cursors: Cursors, unreadable: Container[BatchName], are_absent: bool
    ) -> Counter[int]:
        """Of batches that are synced in the log. Returns the bytes that each half has gained.

        A batch that it already has gets the new place only if that copy is `unreadable`.
        """
        absent = set(places if are_absent else self.missing(places))
        new = [name for name in places if name in absent or name in unreadable]
        # Numbering from the clock means that a disk that was rolled back never reuses a number.
        first = max(self.tip() + 1, time.time_ns() // 1000)
        rows = [(number, *_key(name), *places[name]) for number, name in enumerate(new, first)]
        gained: Counter[int] = Counter()
        for name in absent:
            half = name.half
            gained[half] = gained.get(half, 0) + places[name][1] + ROW_COST_BYTES
            if self._began_empty or name.area in self._longest_ms:
                longest_ms = self._longest_ms.get(name.area, 0)
                self._longest_ms[name.area] = max(longest_ms, name.end_ms - name.start_ms)
        with self._db:
            replaced = (_key(name) for name in new if name not in absent)
            self._db.executemany(f"DELETE FROM batches WHERE {NAMED}", replaced)
            self._db.executemany("INSERT INTO batches VALUES (?, ?, ?, ?, ?, ?, ?)", rows)
            self._db.executemany(ADD_USAGE, gained.items())
            self._db.executemany("REPLACE INTO cursors VALUES (?, ?)", cursors.items())
        if len(self._newest) > NAMES_REMEMBERED:
            self._newest, self._older = set(), self._newest
        self._newest.update(new)
        return gained

    def forget(self, sequences: Sequence[int]) -> None:
        """Drops damaged rows, and the cursors, so that the other stores are gone through again."""
        query = "SELECT size, area, start_ms, end_ms, digest FROM batches WHERE sequence = ?"
        self._newest, self._older = set(), set()
        with self._db:
            for sequence in sequences:
                for size, name in _numbered(self._db.execute(query, (sequence,))):
                    self._db.execute(ADD_USAGE, (name.half, -size - ROW_COST_BYTES))
                self._db.execute("DELETE FROM batches WHERE sequence = ?", (sequence,))
            self._db.execute("DELETE FROM cursors")

    def missing(self, names: Iterable[BatchName]) -> list[BatchName]:
        query = f"SELECT 1 FROM batches WHERE {NAMED}"
        names = [name for name in names if name not in self._newest and name not in self._older]
        with self._db:
            self._db.execute("BEGIN")  # or each query would lock and unlock the file
            return [name for name in names if not self._db.execute(query, _key(name)).fetchone()]

    def read(self, names: Iterable[BatchName], most_bytes: int = 0) -> list[Stored | None]:
        """The first so many, and at least one."""
        query, rows = f"SELECT sequence, at, size FROM batches WHERE {NAMED}", []
        with self._db:
            self._db.execute("BEGIN")
            for name in names:
                rows.append(row := self._db.execute(query, _key(name)).fetchone())
                if row and (most_bytes := most_bytes - row[2]) <= 0:
                    break
        self.log.read_soon((row[1], row[1] + row[2]) for row in rows if row)
        return [row and (row[0], self.log.read(row[1], row[2])) for row in rows]

    def find(
        self, area: int, span: Span, limit: int, after: BatchName | None
    ) -> dict[BatchName, int]:
        last = _key(after)[1:] if after else (span[0] - self._longest_of(area), 1 << 62, b"")
        rows = self._db.execute(
            "SELECT sequence, area, start_ms, end_ms, digest FROM batches "
            "WHERE area = ? AND start_ms < ? AND end_ms > ? "
            "AND (start_ms, end_ms, digest) > (?, ?, ?) ORDER BY start_ms, end_ms, digest LIMIT ?",
            (area, span[1], span[0], *last, limit),
        )
        return {name: sequence for sequence, name in _numbered(rows)}

    def _longest_of(self, area: int) -> int:
        if not self._began_empty and area not in self._longest_ms:
            query = "SELECT max(end_ms - start_ms) FROM batches WHERE area = ?"
            longest_ms = int(self._db.execute(query, (area,)).fetchone()[0] or 0)
            self._longest_ms[area] = min(longest_ms, MAX_EXTENT_MS)
        return self._longest_ms.get(area, 0)

    def last_names(self, area: int, before_ms: int, limit: int) -> list[BatchName]:
        rows = self._db.execute(
            "SELECT sequence, area, start_ms, end_ms, digest FROM batches "
            "WHERE area = ? AND start_ms < ? ORDER BY start_ms DESC LIMIT ?",
            (area, before_ms, limit),
        )
        return [name for _, name in _numbered(rows)]

    def names_after(self, sequence: int, until: int, limit: int) -> list[tuple[int, BatchName]]:
        rows = self._db.execute(
            "SELECT sequence, area, start_ms, end_ms, digest FROM batches "
            "WHERE sequence > ? AND sequence <= ? ORDER BY sequence LIMIT ?",
            (sequence, until, limit),
        )
        return _numbered(rows)


class _Numbered(msgspec.Struct, array_like=True):
    """msgspec would work a bare type out anew for each call."""

    rows: list[tuple[int, BatchName]]


def _numbered(rows: sqlite3.Cursor) -> list[tuple[int, BatchName]]:
    return msgspec.convert([[(row[0], row[1:]) for row in rows]], _Numbered).rows


def _key(name: BatchName) -> tuple[int, int, int, bytes]:
    return name.area, name.start_ms, name.end_ms, name.digest

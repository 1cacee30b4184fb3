"""A study's folder, which holds one SQLite file. Each write is one transaction, so a kill at any
moment leaves a study that can be resumed."""

import fcntl
import os
import sqlite3
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard
from msgspec import Struct

from swingwatch.errors import UserError
from swingwatch.gateway.associations.terminals import Period, unpacked
from swingwatch.gateway.history.digest import PERIOD_S
from swingwatch.gateway.history.rows import Damaged, checked, insert, is_sound
from swingwatch.record import Record
from swingwatch.study.listing import DATABASE, File

STUDY_FORMAT = 2  # raise it when an earlier release would misread a study
APPLICATION_ID = int.from_bytes(b"swst")
SCHEMA = f"""
BEGIN;
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {STUDY_FORMAT};
CREATE TABLE about (name TEXT PRIMARY KEY, body BLOB, crc INTEGER);
CREATE TABLE files (name TEXT PRIMARY KEY, body BLOB, crc INTEGER);
CREATE TABLE parts (start INTEGER PRIMARY KEY, body BLOB, crc INTEGER);
CREATE TABLE periods (start INTEGER PRIMARY KEY, body BLOB, crc INTEGER);
CREATE TABLE terminals (start INTEGER PRIMARY KEY, body BLOB, crc INTEGER);
COMMIT;
"""
FINDINGS = "findings"  # This entry exists only while all parts are done, and it covers them all.
BUSY_S = 60
BY_PERIOD = "periods", "terminals"

Value = TypeVar("Value")
_decode_records = msgspec.json.Decoder(Record).decode_lines


class Done(Struct, kw_only=True):
    """A part that has been worked out."""

    start: int
    end: int
    fingerprint: str | None  # None if it went wrong, so that the next run tries it again
    failure: str | None = None
    unread: dict[str, str] = {}  # files that could be read earlier, and why they now cannot
    notes: list[str] = []


def pack(values: Iterable[object]) -> bytes:
    return zstandard.compress(msgspec.json.Encoder().encode_lines(values))


def unpack_records(body: bytes) -> list[Record]:
    return _decode_records(zstandard.decompress(body))


def is_study(folder: Path) -> bool:
    return (folder / DATABASE).is_file()


class Store:
    """It keeps no connection, so any thread may use it, and a forked worker inherits none."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        if not is_study(folder):
            raise UserError(f"{folder} is no study: `analyze FOLDER --out STUDY` makes one")

    @classmethod
    @contextmanager
    def writing(cls, folder: Path) -> Iterator["Store"]:
        """Makes the study if it is new, and keeps other writers out."""
        folder.mkdir(parents=True, exist_ok=True)
        if not is_study(folder) and any(folder.iterdir()):
            raise UserError(f"--out: {folder} holds other files; name a new folder, or a study")
        (folder / DATABASE).touch()
        with (folder / "lock").open("w") as lock:
            try:
                # Forked workers do not inherit this kind of lock.
                fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError:
                raise UserError(f"another `analyze` is working on {folder}") from None
            store = cls(folder)
            with store._connection() as connection:
                if not connection.execute("SELECT 1 FROM sqlite_master").fetchone():
                    connection.executescript(SCHEMA)
            yield store

    @contextmanager
    def _connection(self) -> Iterator[sqlite3.Connection]:
        path = self.folder / DATABASE
        try:
            with closing(sqlite3.connect(os.fspath(path), BUSY_S)) as connection, connection:
                yield connection
        except (sqlite3.Error, Damaged, zstandard.ZstdError, msgspec.DecodeError) as error:
            raise UserError(f"cannot use {path}: {error}") from None

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        with self._connection() as connection:
            (application,) = connection.execute("PRAGMA application_id").fetchone()
            (found,) = connection.execute("PRAGMA user_version").fetchone()
            if application != APPLICATION_ID:
                raise UserError(f"{self.folder / DATABASE} is no study, or was never begun")
            if found > STUDY_FORMAT:
                raise UserError(f"{self.folder} has format {found}, and needs a later swingwatch")
            yield connection

    def _values(self, shape: type[Value], select: str, *given: object) -> list[Value]:
        decode = msgspec.json.Decoder(shape).decode
        with self._transaction() as connection:
            rows = checked(connection.execute(select, given))
            return [decode(zstandard.decompress(body)) for _, body in rows]

    def about(self, name: str, shape: type[Value]) -> Value | None:
        return next(iter(self._values(shape, "SELECT * FROM about WHERE name = ?", name)), None)

    def put_about(self, name: str, value: object) -> None:
        with self._transaction() as connection:
            insert(connection, "about", [(name, pack([value]))], "REPLACE")

    def files(self) -> dict[str, File]:
        files = self._values(File, "SELECT * FROM files ORDER BY name")
        return {file.name: file for file in files}

    def put_files(self, files: Sequence[File], gone: Iterable[str] = ()) -> None:
        with self._transaction() as connection:
            insert(connection, "files", ((f.name, pack([f])) for f in files), "REPLACE")
            if files:
                connection.execute(f"PRAGMA user_version = {STUDY_FORMAT}")
            connection.executemany("DELETE FROM files WHERE name = ?", zip(gone))

    def parts(self) -> list[Done]:
        return self._values(Done, "SELECT * FROM parts ORDER BY start")

    def is_sound(self, part: Done) -> bool:
        selects = (f"SELECT * FROM {table} WHERE start >= ? AND start < ?" for table in BY_PERIOD)
        with self._transaction() as connection:
            span = part.start, part.end
            return all(is_sound(row) for each in selects for row in connection.execute(each, span))

    def drop_parts(self, parts: Iterable[Done]) -> None:
        """The study is unfinished from here on."""
        with self._transaction() as connection:
            connection.execute("DELETE FROM about WHERE name = ?", (FINDINGS,))
            for part in parts:
                connection.execute("DELETE FROM parts WHERE start = ?", (part.start,))
                span = part.start, part.end
                for table in BY_PERIOD:
                    connection.execute(f"DELETE FROM {table} WHERE start >= ? AND start < ?", span)

    def put_part(
        self, done: Done, periods: Mapping[int, bytes], terminals: Mapping[int, bytes]
    ) -> None:
        with self._transaction() as connection:
            insert(connection, "parts", [(done.start, pack([done]))])
            insert(connection, "periods", periods.items())
            insert(connection, "terminals", terminals.items())

    def terminals(self, from_s: int, to_s: int) -> Iterator[tuple[int, Period]]:
        """Of the periods that start in that span, the newest first."""
        select = "SELECT * FROM terminals WHERE start >= ? AND start < ? ORDER BY start DESC"
        with self._transaction() as connection:
            for start, body in checked(connection.execute(select, (from_s, to_s))):
                yield int(start), unpacked(body)

    def periods(self, from_end: float, to_end: float) -> Iterator[tuple[int, list[Record]]]:
        """Each period's start, and its records that end in that span, with both ends included."""
        select = "SELECT * FROM periods WHERE start > ? AND start < ? ORDER BY start LIMIT 1"
        start = from_end - PERIOD_S - 1
        while True:
            with self._transaction() as connection:
                if not (rows := connection.execute(select, (start, to_end)).fetchall()):
                    return
                [(start, body)] = checked(rows)
                records = unpack_records(body)
            yield int(start), [each for each in records if from_end <= each.window.end <= to_end]

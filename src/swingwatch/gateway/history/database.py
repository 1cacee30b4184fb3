"""One SQLite file, used from one thread so that a slow disk never holds up the records."""

import asyncio
import logging
import os
import re
import sqlite3
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

from swingwatch.gateway.disk import READ_WITHIN_S, DiskTrouble, SlowDisk, in_request, in_time
from swingwatch.gateway.history.rows import (
    Damaged,
    Row,
    add_checksums,
    checked,
    columns_of,
    insert,
    is_sound,
)
from swingwatch.system.files import OWNER_ONLY

__all__ = ["Database", "DiskTrouble", "keep_newest", "prepare"]

log = logging.getLogger(__name__)

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS checkpoint (version INTEGER PRIMARY KEY, body BLOB);
CREATE TABLE IF NOT EXISTS events (
    id TEXT PRIMARY KEY, start INTEGER, end INTEGER, kind TEXT, confirmed INTEGER, body BLOB);
CREATE INDEX IF NOT EXISTS events_by_kind ON events (kind, start, id);
CREATE INDEX IF NOT EXISTS events_by_length ON events (end - start);
CREATE INDEX IF NOT EXISTS unconfirmed_events ON events (end) WHERE NOT confirmed;
CREATE TABLE IF NOT EXISTS earlier_events (id TEXT PRIMARY KEY, body BLOB);
CREATE TABLE IF NOT EXISTS former_ids (
    id TEXT PRIMARY KEY, next_id TEXT, confirmed INTEGER, end INTEGER);
CREATE INDEX IF NOT EXISTS unconfirmed_former_ids ON former_ids (end) WHERE NOT confirmed;
CREATE TABLE IF NOT EXISTS alarm_events (
    id TEXT UNIQUE, alarm TEXT, raised_at REAL, ended_at REAL, body BLOB);
CREATE INDEX IF NOT EXISTS alarm_events_by_rise ON alarm_events (raised_at);
CREATE INDEX IF NOT EXISTS alarm_events_by_length ON alarm_events (ended_at - raised_at);
CREATE TABLE IF NOT EXISTS node_changes (body BLOB);
CREATE TABLE IF NOT EXISTS late_arrivals (end INTEGER UNIQUE, age_s REAL);
CREATE TABLE IF NOT EXISTS periods (start INTEGER PRIMARY KEY, readings BLOB);
CREATE TABLE IF NOT EXISTS exclusions (
    area INTEGER, reason TEXT, first INTEGER, last INTEGER, windows INTEGER);
CREATE INDEX IF NOT EXISTS exclusions_by_area ON exclusions (area);
CREATE INDEX IF NOT EXISTS exclusions_by_last ON exclusions (last);
CREATE TABLE IF NOT EXISTS flows (start INTEGER PRIMARY KEY, settled INTEGER, modes BLOB, mw BLOB);
CREATE TABLE IF NOT EXISTS band_sizes (
    name TEXT, start INTEGER, watched_s INTEGER, over_s INTEGER, mean REAL, largest REAL,
    UNIQUE (name, start));
CREATE INDEX IF NOT EXISTS band_sizes_by_start ON band_sizes (start);
CREATE TABLE IF NOT EXISTS unshared (sequence INTEGER PRIMARY KEY, checkpoint BLOB);
CREATE TABLE IF NOT EXISTS stretch_rows (sequence INTEGER PRIMARY KEY, by_table BLOB);
"""
TABLES = re.findall(r"CREATE TABLE IF NOT EXISTS (\w+)", SCHEMA)
# The others are worked out again from the ledger.
IRREPLACEABLE = (
    "earlier_events",
    "alarm_events",
    "node_changes",
    "late_arrivals",
    "flows",
    "band_sizes",
)
CHECK_EVERY_S = 3600.0
CHECKED_AT_ONCE, CHECK_PAUSE_S = 500, 0.01  # rows, so that no request or record waits for long


class Database:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = ThreadPoolExecutor(1, "history")
        self._connection: sqlite3.Connection | None = None
        self._busy_since_s: float | None = None  # with the present transaction
        self.set_asides = 0
        self.filling = asyncio.Lock()  # so that nothing is worked out while checkpoints bring it

    async def run(
        self,
        work: Callable[Concatenate[sqlite3.Connection, Arguments], Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        """Does that work as one transaction. Raises DiskTrouble."""

        def transact() -> Result:
            self._busy_since_s = time.monotonic()
            try:
                with self._opened() as connection:
                    return work(connection, *args, **kwargs)
            except (sqlite3.Error, OSError, Damaged) as error:
                if self._is_damage(error):
                    self._set_aside(error)
                raise DiskTrouble(f"cannot use {self._path.name}: {error}") from None
            finally:
                self._busy_since_s = None

        start = partial(asyncio.get_running_loop().run_in_executor, self._thread, transact)
        if not in_request.get():
            return await start()
        # Work that is given up stays in the thread's queue, so none is added while the disk hangs.
        if (since_s := self._busy_since_s) and time.monotonic() - since_s > READ_WITHIN_S:
            raise SlowDisk
        return await in_time(start(), READ_WITHIN_S)

    async def check(self) -> None:
        """A read checks the rows that it gets. This finds damage that hides a row from a read."""
        await self.run(_check_structure)
        for table in TABLES:
            after = -1
            while (last := await self.run(_check_rows, table, after)) is not None:
                after = last
                await asyncio.sleep(CHECK_PAUSE_S)

    async def keep_checking(self) -> None:
        while True:
            try:
                await self.check()
            except DiskTrouble as error:
                log.warning("%s", error)
            await asyncio.sleep(CHECK_EVERY_S)

    def close(self) -> None:
        self._thread.submit(self._disconnect)
        self._thread.shutdown(wait=False)

    def _opened(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._path.touch(OWNER_ONLY)
            self._connection = _connect(self._path)
            try:
                prepare(self._connection)
            except BaseException:
                self._disconnect()
                raise
        return self._connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _is_damage(self, error: Exception) -> bool:
        code = getattr(error, "sqlite_errorcode", 0)
        if code == sqlite3.SQLITE_READONLY:  # its header says so, unless the disk does
            return os.access(self._path, os.W_OK)
        return code & 0xFF in DAMAGE or isinstance(error, Damaged)

    def _set_aside(self, error: Exception) -> None:
        words = "%s is damaged: %s. It is set aside, and the events are worked out again"
        log.error(words, self._path, error)
        self._disconnect()
        self.set_asides += 1
        for part in self._path.parent.glob(f"{self._path.name}*"):
            part.replace(part.with_name(f"damaged-{part.name}"))
        unreadable = error.row if isinstance(error, Damaged) else None
        aside = self._path.with_name(f"damaged-{self._path.name}")
        try:
            with closing(_connect(aside)) as damaged, self._opened() as connection:
                for table in IRREPLACEABLE:
                    rows = (row for row in _sound_rows(damaged, table) if row != unreadable)
                    insert(connection, table, rows, "IGNORE")
        except (sqlite3.Error, OSError, Damaged) as failure:
            log.error("nothing could be saved from %s: %s", aside, failure)


def _connect(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path)
    connection.text_factory = partial(str, errors="replace")  # the checksum finds such damage
    return connection


def prepare(connection: sqlite3.Connection) -> None:
    """Makes the tables that are missing, and gives those of earlier releases their checksums."""
    try:
        connection.executescript(SCHEMA)
    except UnicodeDecodeError:  # SQLite's message quotes the damaged text
        raise Damaged("its schema cannot be read") from None
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_ERROR:
            raise
        raise Damaged(str(error)) from None  # such as a column whose name has changed
    with connection, closing(sqlite3.connect(":memory:")) as model:
        connection.execute("BEGIN")
        model.executescript(SCHEMA)
        for table in TABLES:
            wanted = columns_of(model, table)
            if columns_of(connection, table) not in (wanted, [*wanted, "crc"]):
                raise Damaged(f"the table {table} has other columns")
            add_checksums(connection, table)


def _sound_rows(connection: sqlite3.Connection, table: str) -> Iterator[Row]:
    """As far as the table can be read."""
    with suppress(sqlite3.Error, UnicodeDecodeError):
        connection.execute("PRAGMA writable_schema = ON")  # passes over another table's damage
        rows = connection.execute(f"SELECT * FROM {table} ORDER BY rowid")
        yield from (row[:-1] for row in rows if is_sound(row))


def _check_structure(connection: sqlite3.Connection) -> None:
    (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise Damaged(verdict)


def _check_rows(connection: sqlite3.Connection, table: str, after: int) -> int | None:
    """Returns the last place that it has checked, or None at the table's end."""
    select = f"SELECT rowid, * FROM {table} WHERE rowid > ? ORDER BY rowid LIMIT {CHECKED_AT_ONCE}"
    rows = connection.execute(select, (after,)).fetchall()
    return rows[-1][0] if list(checked(row[1:] for row in rows)) else None


def keep_newest(connection: sqlite3.Connection, table: str, rows: int) -> None:
    connection.execute(
        f"DELETE FROM {table} WHERE rowid <= (SELECT max(rowid) FROM {table}) - ?", (rows,)
    )

"""One SQLite file, used from one thread so that a slow disk never holds up the records."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

from swingwatch.files import OWNER_ONLY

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
"""


class DiskTrouble(Exception):
    pass


class Database:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = ThreadPoolExecutor(1, "history")
        self._connection: sqlite3.Connection | None = None

    async def run(
        self,
        work: Callable[Concatenate[sqlite3.Connection, Arguments], Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        """Does that work as one transaction. Raises DiskTrouble."""

        def transact() -> Result:
            try:
                with self._opened() as connection:
                    return work(connection, *args, **kwargs)
            except (sqlite3.Error, OSError) as error:
                if getattr(error, "sqlite_errorcode", 0) & 0xFF in DAMAGE:
                    self._set_aside()
                raise DiskTrouble(f"cannot use {self._path.name}: {error}") from None

        return await asyncio.get_running_loop().run_in_executor(self._thread, transact)

    def close(self) -> None:
        self._thread.submit(self._disconnect)
        self._thread.shutdown(wait=False)

    def _opened(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._path.touch(OWNER_ONLY)
            connection = sqlite3.connect(self._path)
            connection.executescript(SCHEMA)
            self._connection = connection
        return self._connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _set_aside(self) -> None:
        log.error("%s is damaged. It is set aside, and the events are worked out again", self._path)
        self._disconnect()
        for part in self._path.parent.glob(f"{self._path.name}*"):
            part.replace(part.with_name(f"damaged-{part.name}"))


def keep_newest(connection: sqlite3.Connection, table: str, rows: int) -> None:
    connection.execute(
        f"DELETE FROM {table} WHERE rowid <= (SELECT max(rowid) FROM {table}) - ?", (rows,)
    )

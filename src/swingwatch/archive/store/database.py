"""Opens a store's SQLite files, and tells damage from other failures."""

import re
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from swingwatch.errors import UserError
from swingwatch.system.files import OWNER_ONLY, sync_folder

FORMAT = 2
DAMAGE_CODES = {sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CONSTRAINT}
# A damaged schema or header has the same code as a statement that this SQLite cannot run.
DAMAGE_MESSAGES = re.compile(
    r"no such (table|column)|has \d+ columns|does not match any PRIMARY KEY|unsupported file format"
)
NO_SHARED_MEMORY = {sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE}
WRITE_VERSION_AT, NEWEST_WRITE_VERSION = 18, 2  # in a SQLite file's header


def connect(path: Path, schema: str) -> sqlite3.Connection:
    """Every commit is synced. It can be read on a disk that is quite full."""
    if new := not path.exists():
        path.touch(OWNER_ONLY)  # SQLite gives its other files the same mode
    try:
        connection = _connect(path, schema, "NORMAL")
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode not in NO_SHARED_MEMORY:
            raise
        connection = _connect(path, schema, "EXCLUSIVE")  # it needs no file of shared memory
    if new:
        sync_folder(path.parent)
    return connection


def _connect(path: Path, schema: str, locking: str) -> sqlite3.Connection:
    connection = sqlite3.connect(path, check_same_thread=False)  # a backup writes in a thread
    connection.text_factory = bytes
    try:
        connection.executescript(
            f"PRAGMA locking_mode = {locking};"
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;"
            "PRAGMA cell_size_check = ON; PRAGMA wal_autocheckpoint = 4000;"
            "PRAGMA journal_size_limit = 33554432;"
        )
        if not connection.execute("SELECT 1 FROM sqlite_master").fetchone():
            connection.executescript(f"BEGIN; {schema} COMMIT;")
    except BaseException:
        connection.close()
        raise
    return connection


def is_damage(error: Exception, path: Path) -> bool:
    """False for a full disk or an SQL error, which rebuilding would only make worse.

    On an open connection SQLite reports a failed read as damage too, so the data may be sound.
    """
    if not isinstance(error, sqlite3.Error):
        return isinstance(error, (TypeError, ValueError))  # a value of the wrong type in a row
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
    if code == sqlite3.SQLITE_ERROR:
        return DAMAGE_MESSAGES.search(str(error)) is not None
    if code == sqlite3.SQLITE_READONLY:
        return _header_forbids_writing(path)
    return code in DAMAGE_CODES


def _header_forbids_writing(path: Path) -> bool:
    """SQLite reports this just as it does a disk that is mounted read-only."""
    with path.open("rb") as file:
        file.seek(WRITE_VERSION_AT)
        return int.from_bytes(file.read(1)) > NEWEST_WRITE_VERSION


def parts_of(path: Path) -> list[Path]:
    return [path.with_name(path.name + suffix) for suffix in ("-shm", "-wal", "")]


@contextmanager
def copy_of(path: Path) -> Iterator[Path]:
    """SQLite writes beside a file even to read it."""
    with tempfile.TemporaryDirectory() as folder:
        for part in filter(Path.exists, parts_of(path)[1:]):
            shutil.copyfile(part, Path(folder, part.name))
        yield Path(folder, path.name)


def check_format(folder: Path) -> None:
    require_format(folder)
    (folder / f"format-{FORMAT}").touch(OWNER_ONLY)


def require_format(folder: Path) -> None:
    """The format is a file's name, where no flipped bit in the data can reach it."""
    for marker in folder.glob("format-*"):
        if marker.name != f"format-{FORMAT}":
            raise UserError(f"{folder} is in {marker.name}, which needs another swingwatch")

"""The nodes' files are real. This stands in for syncing them, and for the room that is left."""

import errno
import os
import shutil
import sqlite3
import stat
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from unittest.mock import patch

from bench.simulation.kernel import Machine, kernel

BLOCK_BYTES, BLOCKS = 4096, 1 << 28
WRITE_BACK_S = 30.0  # by when Linux has written what nobody synced
MOST_PAGES = 1 << 30
SQLITE = (b"SQLite format 3", b"\x37\x7f\x06")  # how a database and its journal begin


class Disks:
    def __init__(self, root: Path) -> None:
        self._data, self._pins = root / "data", root / "synced"
        self._synced_bytes: dict[int, int] = {}  # by inode
        self._databases: dict[sqlite3.Connection, Machine] = {}
        self._connect = sqlite3.connect

    def install(self, undo: ExitStack) -> None:
        self._pins.mkdir()
        stand_ins = {
            "os.fsync": self._sync,
            "os.fdatasync": self._sync,
            "os.statvfs": _room,
            "fcntl.flock": lambda *_: None,  # a dead process's files stay open here
            "sqlite3.connect": self._open_database,
        }
        for name, stand_in in stand_ins.items():
            undo.enter_context(patch(name, stand_in))
        kernel.every(WRITE_BACK_S, lambda: self._write_back(self._data))

    def set_full(self, machine: Machine, is_full: bool) -> None:
        """Syncs then fail, and no database can grow."""
        machine.is_full = is_full
        for database in (each for each, own in self._databases.items() if own is machine):
            with suppress(sqlite3.Error):  # it is closed
                database.execute(f"PRAGMA max_page_count = {1 if is_full else MOST_PAGES}")

    def lose_unsynced(self, node: str) -> None:
        """Each file keeps what was synced, and may keep some more. SQLite is taken at its word."""
        for path in _files(self._data / node):
            found = path.stat()
            synced = self._synced_bytes.get(found.st_ino, 0)
            if synced < found.st_size and not _is_of_sqlite(path):
                torn = kernel.chance.randint(synced, found.st_size)
                os.truncate(path, kernel.chance.choice([synced, torn]))

    def snapshot(self, node: str, copy: Path) -> None:
        if (self._data / node).exists():
            shutil.copytree(self._data / node, copy / node)

    def replace(self, node: str, copy: Path | None) -> None:
        """With an old copy, or with an empty disk."""
        shutil.rmtree(self._data / node, ignore_errors=True)
        if copy and (copy / node).exists():
            (copy / node).rename(self._data / node)
            self._write_back(self._data / node)

    def _write_back(self, folder: Path) -> None:
        for path in _files(folder):
            self._note_synced(path)

    def _sync(self, file: Any) -> None:
        number = file if isinstance(file, int) else file.fileno()
        if kernel.current and stat.S_ISREG(os.fstat(number).st_mode):
            kernel.current.machine.syncs += 1
            if kernel.current.machine.is_full:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            with suppress(FileNotFoundError):  # it has been deleted
                self._note_synced(Path(f"/proc/self/fd/{number}").readlink())

    def _note_synced(self, path: Path) -> None:
        found = path.stat()
        if found.st_ino not in self._synced_bytes:  # so that no later file gets this inode
            (self._pins / str(found.st_ino)).hardlink_to(path)
        self._synced_bytes[found.st_ino] = found.st_size

    def _open_database(self, *arguments: Any, **options: Any) -> sqlite3.Connection:
        database: sqlite3.Connection = self._connect(*arguments, **options)
        with suppress(sqlite3.Error):  # the node must find damage for itself
            database.execute("PRAGMA synchronous = OFF")
        database.set_authorizer(_never_sync)
        kernel.process.at_exit.callback(database.close)
        self._databases[database] = machine = kernel.process.machine
        if machine.is_full:
            self.set_full(machine, True)
        return database


def _never_sync(action: int, name: str | None, *_: object) -> int:
    is_sync = (action, name) == (sqlite3.SQLITE_PRAGMA, "synchronous")
    return sqlite3.SQLITE_IGNORE if is_sync else sqlite3.SQLITE_OK


def _room(_: object) -> os.statvfs_result:
    free = 0 if kernel.process.machine.is_full else BLOCKS
    return os.statvfs_result((BLOCK_BYTES, BLOCK_BYTES, *(BLOCKS, free, free) * 2, 0, 255))


def _files(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def _is_of_sqlite(path: Path) -> bool:
    with path.open("rb") as file:
        return path.name.endswith("-shm") or file.read(16).startswith(SQLITE)

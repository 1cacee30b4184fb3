"""Batches that wait on the area's disk for the stores to come back."""

import asyncio
import errno
import itertools
import logging
import math
import os
import re
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from swingwatch.archive.batch import Batch, BatchName, DamagedBatch, verify
from swingwatch.archive.limits import room_bytes
from swingwatch.archive.spans import Span, merged
from swingwatch.config import ArchiveSettings
from swingwatch.system.files import OWNER_ONLY, make_private, open_private, sync_file, write_durably

log = logging.getLogger(__name__)

UNREADABLE_S = 60.0  # a batch is given up once every read of it has failed for this long
RESERVED_FILES = 100_000  # inodes that it leaves, or a tenth of a smaller disk's
SPARE_FILES = 2  # dropped besides, to make room for the list of gaps and its next version


class SpanMarker:
    """An empty file whose name has a span, since even a full disk takes a new name."""

    def __init__(self, stem: Path) -> None:
        self._stem = self._path = stem
        with suppress(OSError):
            self._path = next(stem.parent.glob(f"{stem.name}*"), stem)
            self._path.touch(OWNER_ONLY)

    def read(self) -> list[Span]:
        return [(int(a), int(b)) for a, b in re.findall(r"-(\d+)-(\d+)$", self._path.name)]

    async def write(self, spans: list[Span]) -> None:
        """It keeps one span around them all."""
        ends = f"-{min(a for a, _ in spans)}-{max(b for _, b in spans)}" if spans else ""
        if (path := self._stem.with_name(self._stem.name + ends)) != self._path:
            self._path = await asyncio.to_thread(self._path.rename, path)


class BatchSpool:
    """One file a batch. It is synced afterwards, so that a slow disk holds up no later write.

    The disk is touched from a worker thread, which exists only once there has been a backlog.
    """

    def __init__(self, folder: Path, settings: ArchiveSettings) -> None:
        self.problem, self._is_failing = "", False
        self._folder, self._settings = folder, settings
        self._gaps_path = folder.with_suffix(".gaps")
        self.sizes: dict[BatchName, int] = {}  # oldest first
        self._bytes, self._written_gaps = 0, list[Span]()
        self._give_up_s: dict[BatchName, float] = {}
        self._unsynced: set[Path] = set()  # files and folders
        self._syncing: asyncio.Task[None] | None = None
        with suppress(OSError):  # an area can do without a disk
            make_private(folder.parent)
        self.unsaved = SpanMarker(folder.with_suffix(".unsaved"))
        self._unlisted = SpanMarker(folder.with_suffix(".dropped"))  # and not among the gaps yet
        for path in sorted(folder.glob("*.batch")) if folder.exists() else []:
            try:
                start, end, area, digest = path.stem.split("-")
                name = BatchName(int(area), int(start), int(end), bytes.fromhex(digest))
                self.sizes[name] = path.stat().st_size
                self._bytes += self.sizes[name]
            except (ValueError, OSError):
                log.warning("%s is not a batch, and is ignored", path)

    def read_gaps(self) -> list[Span]:
        """Those of the last `save`. If they cannot be read, any of its times may be one."""
        if not self.sizes:
            return []
        try:
            gaps = msgspec.msgpack.decode(self._gaps_path.read_bytes(), type=list[Span])
        except FileNotFoundError:
            gaps = []
        except (OSError, msgspec.DecodeError):
            gaps = _spans(self.sizes)
        return gaps + self._unlisted.read()

    async def note_unsaved(self, names: Collection[BatchName]) -> None:
        """These are only in memory, so the next process must tell of their loss."""
        with suppress(OSError):  # `problem` says what is wrong with the disk
            await self.unsaved.write(_spans(names))

    async def save(self, batches: list[Batch], gaps: list[Span]) -> set[BatchName]:
        """Makes room first, by dropping the oldest. Returns what it dropped.

        `gaps` are the spans of earlier drops, which the next process must not acknowledge.
        """
        sizes, dropped = {batch.name: len(batch.blob) for batch in batches}, set[BatchName]()
        try:
            free_bytes, free_files = await asyncio.to_thread(self._room)
            excess, excess_files = sum(sizes.values()) - free_bytes, len(sizes) - free_files
            if excess > self._bytes or excess_files > len(self.sizes):
                raise OSError("the disk is down to its reserve")
            if self._is_failing:  # the room that it last made has saved nothing
                excess = excess_files = 0
            excess = max(excess, self._bytes + sum(sizes.values()) - self._settings.spool_bytes)
            for name, size in itertools.chain(self.sizes.items(), sizes.items()):
                if excess <= 0 and len(dropped) >= excess_files:
                    break
                dropped.add(name)
                excess -= size
            sizes = {name: size for name, size in sizes.items() if name not in dropped}
            await self._drop(dropped, gaps)
            self._is_failing = True
            await asyncio.to_thread(self._write, [b for b in batches if b.name in sizes])
            self._is_failing = False
        except OSError as error:
            self.problem = f"unacknowledged samples cannot be spooled: {error.strerror or error}"
        else:
            self.problem = ""
            self.sizes |= sizes
            self._bytes += sum(sizes.values())
            self._sync_soon(*map(self._path, sizes), self._folder, self._folder.parent)
        return {name for name in dropped if name not in self.sizes}

    async def _drop(self, dropped: set[BatchName], gaps: list[Span]) -> None:
        """Notes them first, so that no kill hides a drop. It adds to them if that needs room."""
        try:
            await asyncio.to_thread(self._write_gaps, merged(gaps + _spans(dropped)))
        except OSError as error:
            if not dropped or error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            dropped.update(itertools.islice(self.sizes, len(dropped) + SPARE_FILES))
            await self._unlisted.write(self._unlisted.read() + _spans(dropped))
            await self.remove(dropped)
            self._is_failing = True
            await asyncio.to_thread(self._write_gaps, merged(gaps + _spans(dropped)))
        await self._unlisted.write([])
        await self.remove(dropped)

    async def load(self, names: list[BatchName]) -> list[Batch]:
        """Those that are still readable."""
        return await asyncio.to_thread(self._read, names) if names else []

    def unreadable(self) -> set[BatchName]:
        """Those that it has given up reading."""
        now_s = time.monotonic()
        return {name for name, give_up_s in list(self._give_up_s.items()) if now_s >= give_up_s}

    async def remove(self, names: Collection[BatchName]) -> None:
        for name in names:
            self._give_up_s.pop(name, None)
        if sizes := {name: self.sizes.pop(name) for name in names if name in self.sizes}:
            self._bytes -= sum(sizes.values())
            await asyncio.to_thread(_unlink, list(map(self._path, sizes)))
            self._sync_soon(self._folder)

    async def synced(self) -> None:
        if self._syncing:
            await self._syncing

    def _sync_soon(self, *paths: Path) -> None:
        self._unsynced.update(paths)
        if not self._syncing or self._syncing.done():
            self._syncing = asyncio.create_task(self._sync())

    async def _sync(self) -> None:
        while self._unsynced:
            paths, self._unsynced = sorted(self._unsynced, reverse=True), set()  # folders last
            try:
                await asyncio.to_thread(_sync, paths)
            except OSError as error:
                self.problem = f"the spool cannot be synced: {error.strerror or error}"

    def _path(self, name: BatchName) -> Path:
        stem = f"{name.start_ms:015}-{name.end_ms}-{name.area}-{name.digest.hex()}"
        return self._folder / f"{stem}.batch"

    def _room(self) -> tuple[int, float]:
        """In bytes and in files. It leaves the reserve twice, so that a store on this disk can
        still take its backlog."""
        self._folder.mkdir(0o700, parents=True, exist_ok=True)
        disk = os.statvfs(self._folder)  # one with no fixed number of inodes counts none
        files = disk.f_favail - min(RESERVED_FILES, disk.f_files // 10)
        free_files = max(0, files) if disk.f_files else math.inf
        return max(0, room_bytes(self._folder, self._settings, 2)), free_files

    def _write_gaps(self, gaps: list[Span]) -> None:
        if not gaps:
            self._gaps_path.unlink(missing_ok=True)
        elif gaps != self._written_gaps:
            write_durably(self._gaps_path, msgspec.msgpack.encode(gaps), OWNER_ONLY)
        self._written_gaps = gaps

    def _write(self, batches: list[Batch]) -> None:
        for batch in batches:
            with open(self._path(batch.name), "wb", opener=open_private) as file:
                file.write(batch.blob)

    def _read(self, names: list[BatchName]) -> list[Batch]:
        batches = []
        for name in names:
            try:
                batches.append(verify(self._path(name).read_bytes(), name))
                self._give_up_s.pop(name, None)
            except (OSError, DamagedBatch) as error:
                if name not in self._give_up_s:
                    log.warning("a spooled batch is unreadable: %s", error)
                may_pass = not isinstance(error, DamagedBatch | FileNotFoundError)
                self._give_up_s.setdefault(name, time.monotonic() + UNREADABLE_S * may_pass)
        return batches


def _spans(names: Collection[BatchName]) -> list[Span]:
    return [(name.start_ms, name.end_ms) for name in names]


def _sync(paths: list[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError):  # it has been acknowledged meanwhile
            sync_file(path)


def _unlink(paths: list[Path]) -> None:
    for path in paths:
        try:
            path.unlink(missing_ok=True)
        except OSError as error:
            log.warning("cannot remove %s: %s", path, error)

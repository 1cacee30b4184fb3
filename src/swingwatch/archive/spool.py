"""Batches that wait on the area's disk for the stores to come back."""

import asyncio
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
from swingwatch.files import OWNER_ONLY, make_private, open_private, write_durably

log = logging.getLogger(__name__)

UNREADABLE_S = 60.0  # a batch is given up once every read of it has failed for this long
RESERVED_FILES = 100_000  # inodes that it leaves, or a tenth of a smaller disk's
UNSAVED = ".unsaved"  # an empty file. Its name has the span, as even a full disk takes a new name


class BatchSpool:
    """One file a batch, not synced: nothing here is promised, and a torn file fails its checksum.

    The disk is touched from a worker thread, which exists only once there has been a backlog.
    """

    def __init__(self, folder: Path, settings: ArchiveSettings) -> None:
        self.problem, self._is_failing = "", False
        self._folder, self._settings = folder, settings
        self._gaps_path, self._marker = folder.with_suffix(".gaps"), folder.with_suffix(UNSAVED)
        self.sizes: dict[BatchName, int] = {}  # oldest first
        self._bytes, self._written_gaps = 0, list[Span]()
        self._give_up_s: dict[BatchName, float] = {}
        with suppress(OSError):  # an area can do without a disk
            make_private(folder.parent)
            self._marker = next(folder.parent.glob(f"{self._marker.name}*"), self._marker)
            self._marker.touch(OWNER_ONLY)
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
            return msgspec.msgpack.decode(self._gaps_path.read_bytes(), type=list[Span])
        except FileNotFoundError:
            return []
        except (OSError, msgspec.DecodeError):
            return [(name.start_ms, name.end_ms) for name in self.sizes]

    def read_unsaved(self) -> list[Span]:
        """The span of the last `note_unsaved`, which may be an earlier process's."""
        return [(int(a), int(b)) for a, b in re.findall(r"-(\d+)-(\d+)$", self._marker.name)]

    async def note_unsaved(self, names: Collection[BatchName]) -> None:
        """These are only in memory, so the next process must tell of their loss."""
        ends = (min(n.start_ms for n in names), max(n.end_ms for n in names)) if names else ()
        marker = self._folder.with_suffix("-".join([UNSAVED, *map(str, ends)]))
        if marker != self._marker:
            with suppress(OSError):  # `problem` says what is wrong with the disk
                self._marker = await asyncio.to_thread(self._marker.rename, marker)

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
            gaps = merged(gaps + [(name.start_ms, name.end_ms) for name in dropped])
            await asyncio.to_thread(self._write_gaps, gaps)  # first, so that no kill hides a drop
            await self.remove(dropped)
            self._is_failing = True
            await asyncio.to_thread(self._write, [b for b in batches if b.name in sizes])
            self._is_failing = False
        except OSError as error:
            self.problem = f"unacknowledged samples cannot be spooled: {error.strerror or error}"
        else:
            self.problem = ""
            self.sizes |= sizes
            self._bytes += sum(sizes.values())
        return {name for name in dropped if name not in self.sizes}

    async def load(self, names: list[BatchName]) -> list[Batch]:
        """Those that are still readable."""
        return await asyncio.to_thread(self._read, names) if names else []

    def is_lost(self, name: BatchName) -> bool:
        return time.monotonic() > self._give_up_s.get(name, math.inf)

    async def remove(self, names: Collection[BatchName]) -> None:
        for name in names:
            self._give_up_s.pop(name, None)
        if sizes := {name: self.sizes.pop(name) for name in names if name in self.sizes}:
            self._bytes -= sum(sizes.values())
            await asyncio.to_thread(_unlink, list(map(self._path, sizes)))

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


def _unlink(paths: list[Path]) -> None:
    for path in paths:
        try:
            path.unlink(missing_ok=True)
        except OSError as error:
            log.warning("cannot remove %s: %s", path, error)

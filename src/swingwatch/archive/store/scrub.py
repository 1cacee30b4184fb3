"""Rereads the disk, slowly and for ever, so that damage is mended before a second copy has any."""

import asyncio
import contextlib
import logging
import os
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

from swingwatch.archive.store.database import is_damage, parts_of
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.log import BatchLog
from swingwatch.archive.store.promises import rows_in

log = logging.getLogger(__name__)

CYCLE_S = 6 * 3600  # the disk is reread this often, or sooner while it holds little
SLOWEST_BYTES_PER_S = 500_000
REST_S = 30.0
STEP_BYTES = 1 << 20
CATCH_UP_S = 1.0  # of delay that it makes up for
RETRY_S = (1.0, 600.0)  # the first and the longest wait to salvage a file again


class Scrubber:
    def __init__(self, disk: StoreDisk) -> None:
        self._disk, self._samples = disk, disk.samples
        self._retries: dict[Path, tuple[float, float]] = {}  # when, and the wait after that
        self._due_s = time.monotonic()  # when it should have read as much as it has

    async def run(self) -> None:
        while True:
            await asyncio.sleep(REST_S)
            await self.scrub()

    async def scrub(self, paced: bool = True) -> None:
        """Least recently scrubbed first, so that restarts cannot keep a file from its turn."""
        with _logged():
            await self._disk.promises.verify_aside()
        for slot in sorted(self._samples.slots, key=self._scrubbed_s):
            with _logged():
                await self._scrub_slot(slot, paced)
        for name in sorted(self._disk.sealed.names, key=lambda name: hash((name, os.getpid()))):
            with _logged():
                await self._pace(len(self._disk.sealed.get(name) or b""), paced)

    async def salvage(self) -> None:
        """Saves what it can from the files that were set aside. One stays until all of it has been
        read, as a disk that failed for a moment may have sound data in it, and the last copy."""
        files = dict.fromkeys(self._disk.promises.set_aside, self._salvage_ranges)
        files |= dict.fromkeys(filter(Path.exists, self._samples.damaged_logs), self._salvage_log)
        self._retries = {path: retry for path, retry in self._retries.items() if path in files}
        for path, save in files.items():
            due_s, wait_s = self._retries.get(path, (0.0, RETRY_S[0]))
            if time.monotonic() >= due_s:
                try:
                    await save(path)
                except OSError as error:
                    log.warning("%s cannot be salvaged yet: %s", path, error)
                    self._retries[path] = time.monotonic() + wait_s, min(2 * wait_s, RETRY_S[1])

    async def _salvage_ranges(self, path: Path) -> None:
        rows = await asyncio.to_thread(rows_in, path)
        self._disk.promises.add(self._disk.kept_parts(rows or []))
        for part in parts_of(path):
            part.unlink(missing_ok=True)
        self._disk.promises.set_aside.pop(path, None)

    async def _salvage_log(self, path: Path) -> None:
        slot = int(path.name.split(".")[0])
        if slot < self._disk.first_slot and not self._disk.holds.is_confirmed:
            return
        with contextlib.closing(BatchLog(path)) as damaged:
            for batches in damaged.whole_batches():
                if not self._disk.keeps(slot):
                    break
                if self._disk.room_bytes <= 0:
                    return
                wanted = self._disk.still_wanted(batches)
                self._disk.room_bytes -= self._samples.add(slot, wanted)
                await asyncio.sleep(0)
        if damaged.failed_reads and self._disk.keeps(slot):
            raise OSError("the disk cannot read all of it")
        await asyncio.to_thread(path.unlink, missing_ok=True)

    def _scrubbed_s(self, slot: int) -> float:
        state = self._samples.states.get(slot)
        return state.cursors.get(b"scrubbed", 0) if state else 0

    async def _scrub_slot(self, slot: int, paced: bool) -> None:
        if slot not in self._samples.slots:
            return
        self._samples.state(slot)  # opening it mends what a crash left
        fault = await asyncio.to_thread(_structural_fault, self._samples.path(slot))
        if slot in self._samples.slots and fault:
            self._samples.set_aside(slot, fault)
        for names in self._samples.walk(slot):
            while names:
                batches = self._samples.get_some(names, STEP_BYTES)
                del names[: len(batches)]
                await self._pace(sum(len(batch.blob) for batch in batches if batch), paced)
        if slot in self._samples.slots:
            self._samples.add(slot, [], {b"scrubbed": round(time.time())})

    async def _pace(self, read_bytes: int, paced: bool) -> None:
        """The setting gives way where samples would expire before their turn."""
        used_bytes = self._samples.usage.total()
        wanted = max(SLOWEST_BYTES_PER_S, used_bytes / CYCLE_S)
        least = used_bytes / max(2 * CYCLE_S, self._disk.settings.retention_s / 2)
        rate = max(least, min(wanted, self._disk.settings.scrub_bytes_per_s))
        now_s = time.monotonic()  # the reading takes time too, and timers are late
        self._due_s = max(self._due_s, now_s - CATCH_UP_S) + read_bytes / rate if paced else now_s
        await asyncio.sleep(max(0, self._due_s - now_s))


@contextlib.contextmanager
def _logged() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        log.warning("checking the disk for damage failed: %s", error)


def _structural_fault(path: Path) -> str:
    try:
        address = f"{path.absolute().as_uri()}?mode=ro"
        with contextlib.closing(sqlite3.connect(address, uri=True)) as db:
            db.text_factory = bytes
            verdict: bytes = db.execute("PRAGMA integrity_check(1)").fetchone()[0]
    except (sqlite3.Error, ValueError) as error:
        return str(error) if is_damage(error, path) else ""
    return "" if verdict == b"ok" else verdict.decode(errors="replace")

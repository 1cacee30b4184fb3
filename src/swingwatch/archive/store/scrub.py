"""Rereads the disk, slowly and for ever, so that damage is mended before a second copy has any."""

import asyncio
import contextlib
import logging
import os
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

from swingwatch.archive.store.database import is_damage
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.log import BatchLog

log = logging.getLogger(__name__)

CYCLE_S = 6 * 3600  # the disk is reread this often, or sooner while it holds little
SLOWEST_BYTES_PER_S = 500_000
REST_S = 30.0


class Scrubber:
    def __init__(self, disk: StoreDisk) -> None:
        self._disk, self._samples = disk, disk.samples

    async def run(self) -> None:
        while True:
            await asyncio.sleep(REST_S)
            await self.scrub()

    async def scrub(self, paced: bool = True) -> None:
        """Least recently scrubbed first, so that restarts cannot keep a file from its turn."""
        with _logged():
            self._disk.promises.verify()
        for slot in sorted(self._samples.slots, key=self._scrubbed_s):
            with _logged():
                await self._scrub_slot(slot, paced)
        for name in sorted(self._disk.sealed.names, key=lambda name: hash((name, os.getpid()))):
            with _logged():
                await self._pace(len(self._disk.sealed.get(name) or b""), paced)

    async def salvage(self) -> None:
        """Saves what can still be read from the files that were set aside."""
        for path in self._samples.folder.glob("*.damaged"):
            slot = int(path.name.split(".")[0])
            if slot < self._disk.first_slot and not self._disk.holds.is_confirmed:
                continue
            with _logged(), contextlib.closing(BatchLog(path)) as damaged:
                for batches in damaged.whole_batches():
                    if not self._disk.keeps(slot):
                        break
                    if self._disk.room_bytes <= 0:
                        return
                    wanted = self._disk.still_wanted(batches)
                    self._disk.room_bytes -= self._samples.add(slot, wanted)
                    await asyncio.sleep(0)
                await asyncio.to_thread(path.unlink)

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
            batches = filter(None, map(self._samples.get, names))
            await self._pace(sum(len(batch.blob) for batch in batches), paced)
        if slot in self._samples.slots:
            self._samples.add(slot, [], {b"scrubbed": round(time.time())})

    async def _pace(self, read_bytes: int, paced: bool) -> None:
        wanted = max(SLOWEST_BYTES_PER_S, self._samples.usage.total() / CYCLE_S)
        rate = min(wanted, self._disk.settings.scrub_bytes_per_s)
        await asyncio.sleep(read_bytes / rate if paced else 0)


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

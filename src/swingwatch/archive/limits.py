"""The rates and the disk space that samples may use."""

import shutil
import time
from pathlib import Path

from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS
from swingwatch.config import ArchiveSettings


class Allowance:
    """A token bucket. One large spending may overdraw it, and is paid back before the next."""

    def __init__(self, per_s: float, burst: float) -> None:
        self._per_s, self._burst = per_s, burst
        self._left, self._at_s = burst, time.monotonic()

    def spend(self, amount: float) -> bool:
        now_s = time.monotonic()
        self._left = min(self._burst, self._left + (now_s - self._at_s) * self._per_s)
        self._at_s = now_s
        if self._left <= 0:
            return False
        self._left -= amount
        return True


def room_bytes(folder: Path, settings: ArchiveSettings) -> int:
    """Free space above the reserve, which is left for the ledger and the rest of the machine."""
    disk = shutil.disk_usage(folder)
    return disk.free - min(settings.reserve_bytes, disk.total // 20)


def backlog_ms(settings: ArchiveSettings) -> int:
    return 1000 * min(settings.backlog_s, settings.retention_s)


def first_kept_slot(settings: ArchiveSettings, now_ms: int) -> int:
    """Even a sample that was acknowledged as late as can be has had its whole retention."""
    keep_ms = 1000 * settings.retention_s + backlog_ms(settings) + MAX_EXTENT_MS
    return max(0, (now_ms - keep_ms) // SLOT_MS)

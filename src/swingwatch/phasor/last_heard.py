"""The configuration of a device that cannot be asked, for the next process that listens to it."""

import os
import time
from contextlib import suppress
from pathlib import Path
from zlib import crc32

from swingwatch.phasor.codec.framing import FrameSplitter

RENEWED_S = 1.0


class LastHeard:
    """The file's time is that of the last frame that it fitted. It only spares a wait, so it is
    not synced, and may fail."""

    def __init__(self, folder: Path, stream: str) -> None:
        self._path = folder / f"heard-{crc32(stream.encode()):08x}.c37"
        self._kept: bytes | None = None
        self._renewed_at_s = 0.0

    def frames(self, came_s: float, longest_gap_s: float) -> list[bytes]:
        """Of the configuration, unless a longer gap lies before a frame that came at that time."""
        with suppress(OSError):
            if abs(_unix_s(came_s) - self._path.stat().st_mtime) < longest_gap_s:
                return FrameSplitter().feed(self._path.read_bytes())
        return []

    def keep(self, configuration: bytes, came_s: float) -> None:
        """It is empty while the layout is in doubt."""
        if configuration == self._kept and came_s < self._renewed_at_s + RENEWED_S:
            return
        with suppress(OSError):
            if configuration != self._kept:
                self._path.write_bytes(configuration)
                self._kept = configuration
            os.utime(self._path, (_unix_s(came_s),) * 2)
        self._renewed_at_s = came_s


def _unix_s(monotonic_s: float) -> float:
    return monotonic_s - time.monotonic() + time.time()

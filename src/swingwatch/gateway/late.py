"""Which estimates reached this gateway late. Their bytes cannot say so, as they never change."""

import asyncio
import logging
from pathlib import Path

import msgspec

from swingwatch.files import write_durably

log = logging.getLogger(__name__)

KEPT_WINDOWS = 10_000


class LateWindows:
    def __init__(self, path: Path) -> None:
        self._path, self._changed = path, asyncio.Event()
        self.age_s: dict[int, float] = {}  # on arrival, by the window's end
        try:
            self.age_s = msgspec.json.decode(path.read_bytes(), type=dict[int, float])
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            log.error("cannot tell which past estimates were late: %s: %s", path, error)

    def add(self, end: int, age_s: float) -> None:
        self.age_s.setdefault(end, round(age_s, 3))
        if len(self.age_s) > KEPT_WINDOWS:
            del self.age_s[next(iter(self.age_s))]
        self._changed.set()

    async def keep_saved(self) -> None:
        """In a thread: a stalled disk may be the very reason that they are late."""
        while True:
            await self._changed.wait()
            self._changed.clear()
            try:
                await asyncio.to_thread(self._save, msgspec.json.encode(self.age_s))
            except OSError as error:
                log.error("cannot save %s: %s", self._path, error)

    def _save(self, content: bytes) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        write_durably(self._path, content)

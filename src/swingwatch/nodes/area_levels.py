"""Keeps an area's ambient levels through a restart."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from swingwatch.nodes.side_writer import SideWriter
from swingwatch.system.files import open_private, read_at_most

SAVE_EVERY_S = 30
MAX_FILE_BYTES = 8 << 20  # 1 KiB for each signal that can be watched


class LevelsFile:
    def __init__(self, path: Path, area: int) -> None:
        self._path, self._turn_s = path, area % SAVE_EVERY_S  # a machine's areas take turns
        self._period: int | None = None
        self.writer = SideWriter("the ambient level")

    def read(self) -> bytes:
        return read_at_most(self._path, MAX_FILE_BYTES)

    def tend(self, now_s: float, levels: Callable[[], bytes]) -> None:
        """Never synced. Lost levels are learnt again."""
        last, self._period = self._period, int((now_s + self._turn_s) // SAVE_EVERY_S)
        if last not in (None, self._period) and not self.writer.is_busy:
            self.writer.start(partial(self._write, levels()))

    def _write(self, content: bytes) -> None:
        draft = self._path.with_suffix(".draft")
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with open(draft, "wb", opener=open_private) as file:
            file.write(content)
        draft.replace(self._path)

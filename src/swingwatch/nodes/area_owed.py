"""Keeps the swings that an area still owes the ledger through a restart."""

from functools import partial
from pathlib import Path

from swingwatch.files import OWNER_ONLY, read_at_most, write_durably
from swingwatch.nodes.side_writer import SideWriter

MAX_FILE_BYTES = 8 << 20


class OwedFile:
    def __init__(self, path: Path) -> None:
        self._path, self.writer = path, SideWriter("the swings that the ledger lacks")
        self.content = read_at_most(path, MAX_FILE_BYTES)

    def keep(self, content: bytes) -> None:
        """A write that is under way, or that fails, leaves this to the next call."""
        if content != self.content and not self.writer.is_busy:
            self.writer.start(partial(self._write, content))

    def _write(self, content: bytes) -> None:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_durably(self._path, content, OWNER_ONLY)
        self.content = content

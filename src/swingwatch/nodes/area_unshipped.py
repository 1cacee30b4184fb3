"""Frames that an area has read and not shipped yet, kept for the process that follows it."""

import os
from functools import partial
from pathlib import Path

import msgspec

from swingwatch.archive.batch import checked, with_checksum
from swingwatch.archive.shipper import INBOX_BYTES
from swingwatch.files import OWNER_ONLY, read_at_most
from swingwatch.nodes.side_writer import SideWriter
from swingwatch.phasor.raw import RawRun


class UnshippedFile:
    """Never synced: nothing here is promised, and a torn file fails its checksum."""

    def __init__(self, path: Path) -> None:
        self._path, self.writer = path, SideWriter("the frames that it has just read")

    def read(self) -> list[RawRun]:
        content = checked(read_at_most(self._path, 4 * INBOX_BYTES))
        return msgspec.msgpack.decode(content, type=list[RawRun]) if content else []

    def keep(self, runs: list[RawRun]) -> bool:
        """False while the last write is under way."""
        if self.writer.is_busy:
            return False
        self.writer.start(partial(self._write, runs))
        return True

    def _write(self, runs: list[RawRun]) -> None:
        """In place, as a file that is emptied or renamed would be flushed to the disk."""
        content = with_checksum(msgspec.msgpack.encode(runs))
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, OWNER_ONLY), "wb") as file:
            file.write(content)
            file.truncate()

"""Frames that an area has read and not shipped yet, kept for the process that follows it."""

import os
from functools import cached_property, partial
from pathlib import Path

import msgspec

from swingwatch.archive.batch import checked, with_checksum
from swingwatch.archive.shipper import INBOX_BYTES
from swingwatch.nodes.side_writer import SideWriter
from swingwatch.phasor.raw import RawRun
from swingwatch.system.files import OWNER_ONLY, read_at_most

LENGTH_BYTES = 4


class UnshippedFile:
    """Never synced: nothing here is promised, and a torn part fails its checksum.

    Each part follows its length, and a length of 0 ends the file.
    """

    def __init__(self, path: Path) -> None:
        self._path, self.writer = path, SideWriter("the frames that it has just read")
        self._kept: list[RawRun] = []
        self._end = 0

    def read(self) -> list[RawRun]:
        stored, at = read_at_most(self._path, 4 * INBOX_BYTES), 0
        parts = [whole] if (whole := checked(stored)) else []  # as release 0.6.0 wrote it
        while size := int.from_bytes(stored[at : (at := at + LENGTH_BYTES)]):
            parts += filter(None, [checked(stored[at : (at := at + size)])])
        return [run for part in parts for run in msgspec.msgpack.decode(part, type=list[RawRun])]

    def keep(self, runs: list[RawRun]) -> bool:
        """False while the last write is under way. Runs that it has are not written again."""
        if self.writer.is_busy:
            return False
        had = len(self._kept) if runs[: len(self._kept)] == self._kept else 0
        if had < len(runs):
            self.writer.start(partial(self._write, runs, had))
        return True

    def _write(self, runs: list[RawRun], had: int) -> None:
        """In place, as a file that is emptied or renamed would be flushed to the disk."""
        part, self._kept = with_checksum(msgspec.msgpack.encode(runs[had:])), []
        at, pieces = (
            had and self._end,
            [len(part).to_bytes(LENGTH_BYTES), part, bytes(LENGTH_BYTES)],
        )
        if os.pwritev(self._descriptor, pieces, at) == sum(map(len, pieces)):
            self._kept, self._end = runs, at + LENGTH_BYTES + len(part)

    @cached_property
    def _descriptor(self) -> int:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        return os.open(self._path, os.O_WRONLY | os.O_CREAT, OWNER_ONLY)

"""Keeps the swings that an area still owes the ledger through a restart.

Each is noted as soon as it has been sent, in a file that is never synced. That outlasts the
process, and costs the disk nothing while all is well. What is overdue is synced in a second file,
which outlasts a power cut too.
"""

import os
import struct
from functools import partial
from pathlib import Path
from zlib import crc32

from swingwatch.nodes.side_writer import SideWriter
from swingwatch.system.files import OWNER_ONLY, read_at_most, write_durably

MAX_FILE_BYTES = 8 << 20
HEADER = struct.Struct("<II")  # of the unsynced file: its content's length and checksum


class OwedFile:
    def __init__(self, path: Path) -> None:
        self._path, self.writer = path, SideWriter("the swings that the ledger lacks")
        self.content = self._read()

    def keep(self, content: bytes) -> None:
        """A write that is under way, or that fails, leaves this to the next call."""
        if content != self.content and not self.writer.is_busy:
            self.writer.start(partial(self._replace, content))

    def _replace(self, content: bytes) -> None:
        try:
            self._write(content)
        except FileNotFoundError:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._write(content)
        self.content = content

    def _read(self) -> bytes:
        return read_at_most(self._path, MAX_FILE_BYTES)

    def _write(self, content: bytes) -> None:
        write_durably(self._path, content, OWNER_ONLY)


class UnsyncedOwedFile(OwedFile):
    """It is written in place, since ext4 flushes a file that was emptied or that replaces one."""

    def _read(self) -> bytes:
        stored = super()._read().ljust(HEADER.size, b"\0")
        length, checksum = HEADER.unpack_from(stored)
        content = stored[HEADER.size :][:length]
        return content if crc32(content) == checksum else b""

    def _write(self, content: bytes) -> None:
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, OWNER_ONLY)
        try:
            os.write(descriptor, HEADER.pack(len(content), crc32(content)) + content)
        finally:
            os.close(descriptor)

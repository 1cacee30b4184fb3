"""An append-only file of batches. Each is preceded by the file's separator and by its length.

The separator is random and known only to this store. So batches can be found again past any
damage, and no area can plant something in its own batch that would then pass for another's.
"""

import errno
import os
import secrets
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from swingwatch.archive.batch import MAX_BATCH_BYTES, Batch, BatchName, DamagedBatch, verify
from swingwatch.archive.spans import Span, merged
from swingwatch.system.files import open_private

SEPARATOR_BYTES, LENGTH_BYTES = 8, 4
SCAN_BYTES = 1 << 20
NEAR_BYTES = 1 << 16
UNCACHED_BYTES = 12 << 20  # so large a write is a backup's, which nobody is about to read
MOST_PARTS = 1024  # that Linux takes in one write
Places = dict[BatchName, tuple[int, int]]  # offsets and sizes


class BatchLog:
    """Whatever a crash leaves at the end is in no index, and is simply written after."""

    def __init__(self, path: Path, is_read_only: bool = False) -> None:
        mode = "rb" if is_read_only else "a+b"
        self._file = open(path, mode, buffering=0, opener=open_private)  # noqa: SIM115
        self.failed_reads = 0
        self.known_offset = 0  # of some batch, whose separator serves if the first cannot be read
        if self.size() < SEPARATOR_BYTES and not is_read_only:
            self._file.truncate(0)
        self._separator = self.read(0, SEPARATOR_BYTES)

    def close(self) -> None:
        self._file.close()

    def size(self) -> int:
        return os.fstat(self._file.fileno()).st_size

    def reopened(self) -> "BatchLog":
        """This very file, even if it has been deleted."""
        return BatchLog(Path(f"/proc/self/fd/{self._file.fileno()}"))

    def is_at(self, path: Path) -> bool:
        return os.path.samestat(os.fstat(self._file.fileno()), path.stat())

    def append(self, batches: Sequence[Batch]) -> Places:
        """Synced when it returns. It is one write, so once the file has its first batch, several
        threads may append at once, each to its own `reopened` log."""
        if not batches:
            return {}
        if not self.size():
            self._separator = secrets.token_bytes(SEPARATOR_BYTES)
        if not (separator := self.find_separator()):
            raise OSError("the log's separator cannot be read, and no batch is found without it")
        at, places, parts = 0, Places(), list[bytes]()
        for batch in batches:
            parts += [separator, (size := len(batch.blob)).to_bytes(LENGTH_BYTES), batch.blob]
            at += SEPARATOR_BYTES + LENGTH_BYTES + size
            places[batch.name] = at - size, size
        if len(parts) > MOST_PARTS:
            parts = [b"".join(parts)]
        if os.writev(self._file.fileno(), parts) != at:
            raise OSError(errno.ENOSPC, "the disk took only a part")
        start = self._file.tell() - at
        os.fdatasync(self._file.fileno())
        if at > UNCACHED_BYTES:
            os.posix_fadvise(self._file.fileno(), start, at, os.POSIX_FADV_DONTNEED)
        return {name: (start + offset, size) for name, (offset, size) in places.items()}

    def read_soon(self, spans: Iterable[Span]) -> None:
        """The disk then works on many reads at once, and takes near ones as one."""
        with suppress(OSError, OverflowError):
            for start, end in merged((start, end + NEAR_BYTES) for start, end in spans):
                size = max(1, end - NEAR_BYTES - start)
                os.posix_fadvise(self._file.fileno(), start, size, os.POSIX_FADV_WILLNEED)

    def read(self, offset: int, size: int) -> bytes | None:
        """None where the disk cannot read it, which may pass."""
        try:
            return os.pread(self._file.fileno(), min(max(size, 0), MAX_BATCH_BYTES), offset)
        except OSError:
            self.failed_reads += 1
            return None

    def find_separator(self) -> bytes | None:
        self._separator = self._separator or self.read(0, SEPARATOR_BYTES)
        if not self._separator and self.known_offset:
            at = self.known_offset - SEPARATOR_BYTES - LENGTH_BYTES
            self._separator = self.read(at, SEPARATOR_BYTES)
        return self._separator

    def whole_batches(self) -> Iterator[list[Batch]]:
        """Those that pass their checksum, found without an index, a megabyte at a time."""
        header_bytes, separator = SEPARATOR_BYTES + LENGTH_BYTES, self.find_separator()
        if not separator:
            return
        for start in range(0, self.size(), SCAN_BYTES):
            chunk, at, batches = self.read(start, SCAN_BYTES + header_bytes) or b"", -1, []
            while 0 <= (at := chunk.find(separator, at + 1)) < SCAN_BYTES:
                size = int.from_bytes(chunk[at + SEPARATOR_BYTES : at + header_bytes])
                with suppress(DamagedBatch):
                    batches.append(verify(self.read(start + at + header_bytes, size) or b""))
            yield batches

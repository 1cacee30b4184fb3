"""What a process last read from its connections, in memory that outlasts it."""

import os
import struct
import time
from collections import defaultdict
from contextlib import suppress

from swingwatch.system.linux import memory_file

KEPT_S = 1.0  # at least. By then, an area has shipped what it has read, or has it in a file
PART_BYTES = 32 << 20
HEAD = struct.Struct("QII")  # when it was read, and the sizes of the stream's name and of the bytes
END = bytes(HEAD.size)


class RecentReads:
    """Two parts of one file are overwritten in turn. A record's head is written last, so a kill
    leaves no half of one."""

    def __init__(self) -> None:
        self._file = memory_file("recent reads")
        self._start = self._end = 0
        self._began_s = -KEPT_S

    def add(self, stream: str, content: bytes) -> None:
        """With no content, that stream's earlier reads no longer count."""
        name = stream.encode()
        size = HEAD.size + len(name) + len(content)
        is_full = self._end + size + len(END) > self._start + PART_BYTES
        with suppress(OSError):  # the frames are only less safe
            if is_full or time.monotonic() - self._began_s > KEPT_S:
                self._start = self._end = PART_BYTES - self._start
                self._began_s = time.monotonic()
                os.pwrite(self._file, END, self._start)
            os.pwritev(self._file, [name, content, END], self._end + HEAD.size)
            head = HEAD.pack(time.monotonic_ns(), len(name), len(content))
            os.pwrite(self._file, head, self._end)
            self._end += size

    def by_stream(self) -> defaultdict[str, list[bytes]]:
        """Oldest first."""
        reads = defaultdict[str, list[bytes]](list)
        for _, stream, content in sorted(self._records(0) + self._records(PART_BYTES)):
            reads[stream] = [*reads[stream], content] if content else []
        return reads

    def _records(self, at: int) -> list[tuple[int, str, bytes]]:
        records = []
        while (head := os.pread(self._file, HEAD.size, at)) not in (END, b""):
            at_ns, name_bytes, size = HEAD.unpack(head)
            body = os.pread(self._file, name_bytes + size, at + HEAD.size)
            records.append((at_ns, body[:name_bytes].decode(), body[name_bytes:]))
            at += HEAD.size + len(body)
        return records

    def close(self) -> None:
        os.close(self._file)

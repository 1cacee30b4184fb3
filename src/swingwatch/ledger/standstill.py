"""Notices a member that is catching up, and is stuck behind copies of what it already has.

Until a member has answered, etcd's leader sends it the same megabyte again at every heartbeat. On
a slow link those copies then take minutes, and only new connections get rid of them. So the member
is restarted each time that its log has grown and then stands still: journal/rejoining.md.
"""

import asyncio
import math
import time
from contextlib import suppress
from pathlib import Path

from swingwatch.ledger.wal import LogEnd, log_files, read_log_end

STILL_S = 2.5  # a ledger that is at work takes an entry in every window


class Standstill:
    """For one run of etcd, from the first look on."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._written_ns: list[int] = []  # the files' times, which spare it most reads of the log
        self._end: LogEnd | None = None
        self._has_looked, self._grew_at_s = False, math.inf

    async def has_come(self) -> bool:
        with suppress(OSError):
            written_ns = [path.stat().st_mtime_ns for path in log_files(self._folder)]
            if written_ns != self._written_ns:
                end = await asyncio.to_thread(read_log_end, self._folder)
                if end and end.index and end != self._end and self._has_looked:
                    self._grew_at_s = time.monotonic()
                self._written_ns, self._end = written_ns, end or self._end
            self._has_looked = True
        return time.monotonic() > self._grew_at_s + STILL_S

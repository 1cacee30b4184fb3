"""Lets a member go on with its disk after its keeper has crashed, although another is absent.

The supervisor looks at the log as soon as the keeper has died, as a keeper does when etcd dies.
What it saw stays in its memory, and the next keeper is forked from that.
"""

import mmap
import struct
import threading
import time
from contextlib import suppress

from swingwatch.config import NodeContext
from swingwatch.ledger.disk import Disk

UNWATCHED_S = 2.0  # a process that was held up this long did not see etcd's exit
_VOTING = struct.Struct("dQQ")  # when, the identity of the log, and the index that was committed


class Legacy:
    def __init__(self, context: NodeContext) -> None:
        self._disk, self._shared = Disk(context), mmap.mmap(-1, _VOTING.size)
        self._left: tuple[object, int] | None = None

    def note_voting(self, identity: int, seen_index: int) -> None:
        self._shared[:] = _VOTING.pack(time.monotonic(), identity, seen_index)

    def note_not_voting(self) -> None:
        self._shared[:] = bytes(_VOTING.size)

    def note_death(self) -> None:
        """In the supervisor."""
        (at_s, identity, seen_index), self._left = _VOTING.unpack(self._shared), None
        self.note_not_voting()
        fingerprints: list[object] = []

        def is_watched() -> bool:
            return bool(seen_index and 0 <= time.monotonic() - at_s < UNWATCHED_S)

        def look() -> None:
            with suppress(OSError):
                fingerprint = self._disk.fingerprint()
                if self._disk.identity() == identity:
                    fingerprints.append(fingerprint)

        if is_watched():
            # In a thread, since a volume that hangs must not keep other nodes from restarting.
            with suppress(RuntimeError):  # there is no room for one
                (thread := threading.Thread(target=look, daemon=True)).start()
                thread.join(UNWATCHED_S)
        if fingerprints and is_watched():
            self._left = fingerprints[0], seen_index

    def take(self) -> tuple[object, int] | None:
        """Only once: the fingerprint of the log, and an index that it must reach."""
        left, self._left = self._left, None
        return left

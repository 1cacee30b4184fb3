"""Lets a store go on vouching after its process has restarted, although a machine is down.

A store that vouches keeps a digest of its ranges in memory that it shares with its supervisor.
If the next process finds those very ranges on its disk, the restart was no more than a pause.
"""

import hashlib
import mmap
import secrets

DIGEST_BYTES = 16
OF_NO_ROWS = 1  # 0 stands for no digest


class Legacy:
    """A digest is `OF_NO_ROWS` plus each row's `term`, so a write need not read the other rows."""

    def __init__(self) -> None:
        self._key = secrets.token_bytes(DIGEST_BYTES)  # areas choose the rows
        self._shared = mmap.mmap(-1, 2 * DIGEST_BYTES)

    def term(self, row: tuple[int, ...]) -> int:
        hashed = hashlib.blake2b(repr(row).encode(), digest_size=DIGEST_BYTES, key=self._key)
        return int.from_bytes(hashed.digest())

    def note(self, before: int, after: int) -> None:
        """They differ during a write, which a crash may or may not undo."""
        self._shared[:] = as_bytes(before) + as_bytes(after)

    def take(self) -> set[bytes]:
        """Withdraws the digests, since a process that does not keep them up would outdate them."""
        digests = {self._shared[:DIGEST_BYTES], self._shared[DIGEST_BYTES:]}
        self.note(0, 0)
        return digests - {as_bytes(0)}


def as_bytes(digest: int) -> bytes:
    return (digest % (1 << 8 * DIGEST_BYTES)).to_bytes(DIGEST_BYTES)

"""A coordinator's or a store's copies of alarm events that the ledger cannot take yet. Without
them, such an event would be lost with its gateway's disk."""

from pathlib import Path

import msgspec
from msgspec import Struct

from swingwatch.archive.batch import checked, with_checksum
from swingwatch.files import read_at_most

COPIES_FILE = "alarm-copies"
MAX_FILE_BYTES = 1 << 21
MOST_COPIES = 128  # twice what a gateway keeps
KEPT_S = 86400  # a gateway sends again what still waits


class AlarmCopies(Struct):
    """From a gateway: alarm events that wait for the ledger, and those that no longer do."""

    keep: list[bytes]
    drop: list[bytes]


def as_file(copies: list[bytes]) -> bytes:
    return with_checksum(msgspec.msgpack.encode(copies))


class KeptCopies:
    def __init__(self) -> None:
        self._since_s: dict[bytes, float] = {}

    def load(self, path: Path, now_s: float) -> None:
        if content := checked(read_at_most(path, MAX_FILE_BYTES)):
            saved = msgspec.msgpack.decode(content, type=list[bytes])
            self.take(AlarmCopies(saved, []), now_s)

    def take(self, message: AlarmCopies, now_s: float) -> None:
        for copy in message.drop:
            self._since_s.pop(copy, None)
        for copy in message.keep:
            if len(self._since_s) < MOST_COPIES:
                self._since_s.setdefault(copy, now_s)

    def listed(self, now_s: float) -> list[bytes]:
        self._since_s = {c: at_s for c, at_s in self._since_s.items() if now_s - at_s < KEPT_S}
        return list(self._since_s)

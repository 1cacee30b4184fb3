"""Stands in for TLS, whose handshakes took a fifth of a run.

Two contexts shake hands in earnest when they first meet, so a wrong certificate is still refused.
Later connections repeat that outcome, with as many round trips. Their bytes go unencrypted.
"""

import ssl
from contextlib import ExitStack, suppress
from functools import cache
from typing import Any
from unittest.mock import patch

HANDSHAKE, GREETING_BYTES = b"\x16", 200  # a store tells TLS from stripes by the first bytes

_wrap_bio = ssl.SSLContext.wrap_bio
_ends: dict[tuple[ssl.SSLContext, str | None], int] = {}  # a server's has no name to expect


def install(undo: ExitStack) -> None:
    undo.enter_context(patch.object(ssl.SSLContext, "wrap_bio", lambda *a, **k: _Plain(*a, **k)))


@cache
def _certificates(client: int, server: int) -> tuple[Any, Any]:
    """What the client learns of its peer, and what the server learns."""
    up, down, ends = ssl.MemoryBIO(), ssl.MemoryBIO(), list(_ends)
    (calling, name), (called, _) = ends[client], ends[server]
    pair = _wrap_bio(calling, down, up, False, name), _wrap_bio(called, up, down, True)
    for end in pair:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    for end in pair:
        end.do_handshake()
    return pair[0].getpeercert(), pair[1].getpeercert()


class _Plain:
    """An `ssl.SSLObject`. The client greets, the server answers, and the client ends."""

    def __init__(
        self,
        context: ssl.SSLContext,
        incoming: ssl.MemoryBIO,
        outgoing: ssl.MemoryBIO,
        server_side: bool = False,
        server_hostname: str | None = None,
    ) -> None:
        self._incoming, self._outgoing, self._is_server = incoming, outgoing, server_side
        self._number = _ends.setdefault((context, server_hostname), len(_ends))
        self._sent = self._heard = self._peer = 0

    def do_handshake(self) -> None:
        while self._sent + self._heard < 3:
            if (self._sent + self._heard) % 2 == self._is_server:
                self._outgoing.write(HANDSHAKE + self._number.to_bytes(GREETING_BYTES - 1))
                self._sent += 1
            elif self._incoming.pending < GREETING_BYTES:
                raise ssl.SSLWantReadError
            else:
                self._peer = int.from_bytes(self._incoming.read(GREETING_BYTES)[1:])
                self._heard += 1
        self.getpeercert()

    def getpeercert(self) -> Any:
        if self._is_server:
            return _certificates(self._peer, self._number)[1]
        return _certificates(self._number, self._peer)[0]

    def read(self, size: int, into: memoryview | None = None) -> bytes | int:
        if not (content := self._incoming.read(size)):
            raise ssl.SSLWantReadError
        if into is None:
            return content
        into[: len(content)] = content
        return len(content)

    def write(self, content: bytes) -> int:
        return self._outgoing.write(content)

    def unwrap(self) -> None: ...

    def cipher(self) -> None: ...

    def compression(self) -> None: ...

"""How the areas of one machine pass on the rows of the leader's tables (`protocol/tables.py`).

An area's mailbox is a Unix datagram socket with an abstract name, so it needs no file or port.
"""

import asyncio
import os
import socket
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from swingwatch.protocol.messages import (
    KEY_BYTES,
    MAX_REPLY_ROW_BYTES,
    MAX_ROWS,
    FromArea,
    Mailbox,
    Receipt,
    Replies,
    Reply,
    Table,
    Target,
)
from swingwatch.protocol.tables import Addressee

PREFIX = b"\0swingwatch-"  # so that a liar can name no other program's socket
MAX_ROW_BYTES = 2048
LINGER_S = 0.004  # how long a reply waits for the rest of its table
PAUSE_S = 0.1  # after a bad row, so that a flood costs little


def _socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)


class Inbox:
    """An area's own rows."""

    def __init__(self, answer: Callable[[str, Target | Receipt], FromArea | None]) -> None:
        self._answer, self._name = answer, os.urandom(KEY_BYTES // 2).hex().encode()
        self._network = Path("/proc/self/ns/net").stat().st_ino
        self._addressees: dict[str, Addressee] = {}

    def link_up(self, coordinator: str) -> None:
        mailbox = Mailbox(self._name, self._network, os.urandom(KEY_BYTES))
        self._addressees[coordinator] = Addressee(mailbox)

    def mailbox(self, coordinator: str) -> Mailbox:
        return self._addressees[coordinator].mailbox

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        with _socket() as own:
            own.bind(PREFIX + self._name)
            while True:
                loop.add_reader(own, self._read, own, had_bad_row := asyncio.Event())
                try:
                    await had_bad_row.wait()
                finally:
                    loop.remove_reader(own)
                await asyncio.sleep(PAUSE_S)

    def _read(self, own: socket.socket, had_bad_row: asyncio.Event) -> None:
        with suppress(OSError):
            letter, relay = own.recvfrom(MAX_ROW_BYTES)
            sender, _, row = letter.partition(b" ")
            addressee = self._addressees.get(coordinator := sender.decode("latin-1"))
            if not relay or not addressee or (message := addressee.read(row)) is None:
                had_bad_row.set()
            elif isinstance(reply := self._answer(coordinator, message), Reply):
                own.sendto(addressee.seal.sign(addressee.number, reply), relay)


class Relay:
    """Hands a table out, and gathers the replies. Each neighbour has a socket of its own, and so
    cannot crowd out the others' replies."""

    def __init__(self, send: Callable[[str, FromArea], None]) -> None:
        self._send = send
        self._sockets: dict[tuple[int, bytes], socket.socket] = {}  # by half and mailbox
        self._awaited: dict[int, str] = {}  # the coordinator that asked each half
        self._replies: defaultdict[str, list[tuple[int, bytes]]] = defaultdict(list)
        self._timer: asyncio.TimerHandle | None = None

    def hand_out(self, coordinator: str, table: Table) -> None:
        self._flush()
        for half, name, row in table.rows:
            with suppress(OSError):  # the leader will reach that area directly
                self._socket_to(half, name).send(coordinator.encode() + b" " + row)
                if table.wants_replies:
                    self._awaited[half] = coordinator

    def _socket_to(self, half: int, name: bytes) -> socket.socket:
        if (half, name) not in self._sockets:
            self.close(keep=2 * MAX_ROWS)
            self._sockets[half, name] = own = _socket()
            own.bind("")  # Linux chooses a name
            own.connect(PREFIX + name)
            asyncio.get_running_loop().add_reader(own, self._read, half, name)
        return self._sockets[half, name]

    def _read(self, half: int, name: bytes) -> None:
        if (coordinator := self._awaited.pop(half, None)) is None:
            return self._forget(half, name)  # it speaks unasked
        with suppress(OSError):
            row = self._sockets[half, name].recv(MAX_REPLY_ROW_BYTES)
            self._replies[coordinator].append((half, row))
        if not self._awaited or len(self._replies[coordinator]) == MAX_ROWS:
            self._flush()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(LINGER_S, self._flush)
        return None

    def _flush(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        while self._replies:
            coordinator, rows = self._replies.popitem()
            self._send(coordinator, Replies(rows))

    def _forget(self, half: int, name: bytes) -> None:
        with self._sockets.pop((half, name)) as own:
            asyncio.get_running_loop().remove_reader(own)

    def close(self, keep: int = 0) -> None:
        while len(self._sockets) > keep:
            self._forget(*next(iter(self._sockets)))

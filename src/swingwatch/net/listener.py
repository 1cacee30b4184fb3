"""Accepts a port's connections, many in each turn of the event loop.

uvloop's own server accepts one in a turn, and a busy node has only a few turns in a second.
"""

import asyncio
import logging
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack

log = logging.getLogger(__name__)

BACKLOG = 4096  # connections that the kernel holds for it. TCP makes the rest try again
AT_ONCE = (32, 1024)  # the least and the most in one turn
ACCEPTED_PER_S = 2000  # between those. Each takes about 0.1 ms, so slow turns do not feed on it
RETRY_S = 1.0

Take = Callable[[socket.socket, str], None]  # is given each connection, with its peer's address


class Listener:
    def __init__(self, sockets: list[socket.socket], take: Take, room: Callable[[], int]) -> None:
        self._sockets, self._take, self._room = sockets, take, room
        self._loop, self._accepted_at_s = asyncio.get_running_loop(), time.monotonic()
        for each in sockets:
            each.setblocking(False)
            self._watch(each)

    def close(self) -> None:
        while self._sockets:
            self._loop.remove_reader((each := self._sockets.pop()).fileno())
            each.close()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            self._loop.add_reader(listening.fileno(), self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        earned = round(ACCEPTED_PER_S * ((now_s := time.monotonic()) - self._accepted_at_s))
        self._accepted_at_s = now_s
        try:
            for _ in range(max(1, min(max(AT_ONCE[0], earned), self._room()))):
                accepted, (peer, *_) = listening.accept()
                accepted.setblocking(False)
                accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
                self._take(accepted, peer)
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # such as a lack of descriptors
            log.warning("cannot accept a connection: %s", error)
            self._loop.remove_reader(listening.fileno())
            self._loop.call_later(RETRY_S, self._watch, listening)


async def listen(
    host: str, port: int, take: Take, room: Callable[[], int] = lambda: AT_ONCE[1]
) -> Listener:
    """`room` says how many it may accept in this turn. It accepts at least one."""
    found = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    with ExitStack() as exits:
        sockets = [
            exits.enter_context(socket.create_server(address, family=family, backlog=BACKLOG))
            for family, address in {(each[0], each[4]) for each in found}
        ]
        exits.pop_all()
    return Listener(sockets, take, room)

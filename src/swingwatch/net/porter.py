"""Decides in what order the connections to a node's port get their handshakes."""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from swingwatch.net import tcp
from swingwatch.net.listener import Listener, listen
from swingwatch.net.stripes import FIRST, FURTHER, NAME_BYTES, Opening, Stripes

QUEUED_S = 60.0  # for which a client waits for its turn to shake hands
MOST_QUEUED = 8192
GREETING_BYTES = 8 << 10  # more than a client sends before it is answered
# The least and the most for handshakes, between two looks at the open links. A new link's backlog
# can take five times as long as its handshake, and a command needs five turns to get its answer.
TURN_S = (0.01, 0.03)
# All but the areas name this protocol in their first message of TLS, which is not encrypted.
SERVICE = "swingwatch-service"

Waiter = tuple[float, asyncio.Transport, bytes]  # since when, and what it has sent


class _Line:
    """Nobody has proved a name yet, so the machines that dial take turns."""

    def __init__(self) -> None:
        self._by_host: dict[str, deque[Waiter]] = {}  # in the order of their turns
        self.count = 0

    def add(self, host: str, waiter: Waiter) -> None:
        self._by_host.setdefault(host, deque()).append(waiter)
        self.count += 1

    def take_next(self) -> Waiter:
        own = self._by_host.pop(host := next(iter(self._by_host)))
        if len(own) > 1:
            self._by_host[host] = own
        self.count -= 1
        return own.popleft()

    def take_last(self) -> Waiter:
        """Of the machine that has the most."""
        own = self._by_host[host := max(self._by_host, key=lambda each: len(self._by_host[each]))]
        if len(own) == 1:
            del self._by_host[host]
        self.count -= 1
        return own.pop()


class Porter:
    """Lets in a port's plain connections and, if it `takes_stripes`, its stripes.

    Handshakes wait in line, and take at most half of the time. If a crowd's were all begun at once,
    each would time out before its second step, and then begin again: journal/crowded-stores.md.
    Services have a line of their own. A liar can stand in that too, so the two lines take turns.
    """

    def __init__(self, new_protocol: Callable[[], asyncio.Protocol], takes_stripes: bool) -> None:
        self._new_protocol, self._takes_stripes = new_protocol, takes_stripes
        self._streams: dict[bytes, Stripes] = {}
        self._services, self._areas = _Line(), _Line()
        self._turns = deque([self._services, self._areas])
        self._arriving: set[asyncio.Task[None]] = set()
        self._listener: Listener | None = None
        self._is_closed = False

    async def open(self, host: str, port: int) -> None:
        self._listener = await listen(host, port, self._accepted)

    def close(self) -> None:
        """Links that are open stay so."""
        self._is_closed = True
        if self._listener:
            self._listener.close()
        for line in self._turns:
            while line.count:
                line.take_next()[1].abort()

    @property
    def queued(self) -> int:
        return self._services.count + self._areas.count

    def _accepted(self, accepted: socket.socket, _: str) -> None:
        async def hear_out() -> None:
            opening = Opening(_is_greeting, self._take)
            with suppress(OSError):
                await asyncio.get_running_loop().connect_accepted_socket(lambda: opening, accepted)

        def forget(task: asyncio.Task[None]) -> None:
            self._arriving.discard(task)
            if task.cancelled():
                accepted.close()

        self._arriving.add(task := asyncio.create_task(hear_out()))
        task.add_done_callback(forget)

    def _take(self, transport: asyncio.Transport, data: bytes) -> None:
        if self._is_closed or len(data) > GREETING_BYTES:
            return transport.abort()
        if data.startswith(FURTHER):
            return self._direct(transport, data)
        transport.pause_reading()
        if not self.queued:
            asyncio.get_running_loop().call_soon(self._serve_line, time.monotonic())
        host = (transport.get_extra_info("peername") or [""])[0]
        line = self._services if SERVICE.encode() in data else self._areas
        line.add(host, (time.monotonic(), transport, data))
        if self.queued > MOST_QUEUED:
            max(self._turns, key=lambda each: each.count).take_last()[1].abort()
        return None

    def _serve_line(self, since_s: float) -> None:
        now_s = time.monotonic()
        until_s = now_s + min(max(now_s - since_s, TURN_S[0]), TURN_S[1])
        try:
            while self.queued and time.monotonic() < until_s:
                self._turns.rotate()
                came_s, transport, data = next(e for e in self._turns if e.count).take_next()
                if now_s - came_s > QUEUED_S or tcp.is_abandoned(transport):
                    transport.abort()
                else:
                    transport.resume_reading()
                    self._direct(transport, data)
        finally:
            if self.queued:
                asyncio.get_running_loop().call_soon(self._serve_line, time.monotonic())

    def _direct(self, transport: asyncio.Transport, data: bytes) -> None:
        kind, name, rest = data[:1], data[1 : 1 + NAME_BYTES], data[1 + NAME_BYTES :]
        if self._takes_stripes and kind == FIRST and name not in self._streams:
            stripes = self._streams[name] = Stripes(self._new_protocol(), name)
            stripes.on_close = lambda: self._streams.pop(name)
            stripes.add(transport, rest)
        elif kind == FURTHER and name in self._streams:
            self._streams[name].add(transport, rest)
        else:
            transport.set_protocol(protocol := self._new_protocol())
            protocol.connection_made(transport)
            protocol.data_received(data)


def _is_greeting(data: bytes) -> bool:
    """Only a further stripe says nothing after its name."""
    return len(data) >= len(FIRST) + NAME_BYTES + (not data.startswith(FURTHER))

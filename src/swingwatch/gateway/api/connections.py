"""Accepts clients, and bounds what their connections can cost, before any token is checked too.

A *stranger* is a connection that has not yet shown its right to read. It costs only a descriptor
until it has sent something and got one of a few places. Whatever runs short is taken from the
address that has the most of it, so one host cannot crowd out the others.
"""

import asyncio
import logging
import resource
import select
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import cast

from aiohttp import web

from swingwatch.gateway.delivery import STALLED_S, drop_if_undelivered
from swingwatch.gateway.subscribers import MOST_SUBSCRIBERS
from swingwatch.net.listener import listen

log = logging.getLogger(__name__)

MOST_CONNECTIONS = 2 * MOST_SUBSCRIBERS
SPARE_DESCRIPTORS = 256  # for the ledger, the stores and files
SPARE_CONNECTIONS = 64  # that streams may not take, so that an alarm can be acknowledged
MOST_STRANGERS = 512  # that have a place
STRANGER_S = 10.0  # to finish a request and read its answer
SAFE_S = 2.0  # a stranger that is this new is not put out, so a crowd of good clients gets in
MOST_REQUEST_BYTES = 32 << 10
PIECE_BYTES = 32 << 10
MOST_HELD_BYTES = 128 << 20  # of all the long answers that wait for their readers
ACCEPTED_AT_ONCE = 32  # in one turn of the event loop, so that a crowd gets in while turns are slow
PLACED_AT_ONCE = 4  # likewise. A record may have to wait for their handshakes
RETRY_S = 0.05


class _Connection(asyncio.Protocol):
    """Stands between a socket and aiohttp's protocol, and counts what a request brings."""

    def __init__(self, http: asyncio.Protocol, peer: str) -> None:
        self.peer, self.deadline = peer, asyncio.timeout(STRANGER_S)
        self.request_bytes = 0
        self.transport: asyncio.Transport | None = None
        self.has_place, self.closed = asyncio.Event(), asyncio.Event()
        self._http = http

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        drop_if_undelivered(transport, STALLED_S)
        self._http.connection_made(transport)

    def data_received(self, received: bytes) -> None:
        self.request_bytes += len(received)
        if self.request_bytes > MOST_REQUEST_BYTES:
            self.abort()
        else:
            self._http.data_received(received)

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
        if self.transport is not None:
            self._http.connection_lost(error)

    def pause_writing(self) -> None:
        self._http.pause_writing()

    def resume_writing(self) -> None:
        self._http.resume_writing()

    def abort(self) -> None:
        if self.transport is not None and not self.closed.is_set():
            self.transport.abort()


class _Strangers:
    """Each address's connections with the time when they were added, the oldest first."""

    def __init__(self) -> None:
        self.of: dict[str, dict[_Connection, float]] = {}
        self.count = 0

    def add(self, connection: _Connection) -> None:
        self.of.setdefault(connection.peer, {})[connection] = time.monotonic()
        self.count += 1

    def discard(self, connection: _Connection) -> None:
        if connection in self.of.get(connection.peer, ()):
            self.count -= 1
            del self.of[connection.peer][connection]
            if not self.of[connection.peer]:
                del self.of[connection.peer]

    def most_crowded(self) -> dict[_Connection, float]:
        return max(self.of.values(), key=len)

    def next_in_turn(self) -> _Connection:
        """The newest of the first address, which goes to the back."""
        peer = next(iter(self.of))
        self.of[peer] = self.of.pop(peer)
        return next(reversed(self.of[peer]))


class Connections:
    def __init__(self) -> None:
        self._open: dict[object, _Connection] = {}  # by aiohttp's protocol
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._most = min(MOST_CONNECTIONS, max(descriptors - SPARE_DESCRIPTORS, descriptors // 2))
        spare = min(SPARE_CONNECTIONS, self._most // 2)
        self.most_streams = min(MOST_SUBSCRIBERS, self._most - spare)
        if self.most_streams < MOST_SUBSCRIBERS:
            log.warning(
                "the limit of %d open files leaves room for only %d stream clients",
                descriptors,
                self.most_streams,
            )
        self._strangers, self._placed = _Strangers(), _Strangers()
        self._waiting, self._has_waiting = _Strangers(), asyncio.Event()  # for a place
        self._held_bytes: dict[asyncio.Transport, int] = {}  # the longest unread first

    async def serve(
        self,
        protocol: Callable[[], asyncio.Protocol],
        host: str,
        port: int,
        tls: ssl.SSLContext | None,
    ) -> None:
        """It accepts by itself, as a server of asyncio shows no connection before its handshake."""
        tasks = asyncio.TaskGroup()

        def take(accepted: socket.socket, peer: str) -> None:
            if len(self._open) >= self._most:
                if not self._strangers.count:
                    return accepted.close()
                self._set_deadline(next(iter(self._strangers.most_crowded())), 0)
            tasks.create_task(self._keep(accepted, peer, protocol(), tls))
            return None

        def room() -> int:
            return min(self._most - len(self._open), ACCEPTED_AT_ONCE)

        listener = await listen(host, port, take, room)
        log.info("serving %s://%s:%d", "https" if tls else "http", host, port)
        async with tasks:
            with closing(listener):
                await self._keep_placing()

    def trust(self, request: web.Request) -> None:
        if connection := self._open.get(request.protocol):
            connection.request_bytes = 0
            self._set_deadline(connection, None)

    def _set_deadline(self, connection: _Connection, when_s: float | None) -> None:
        """It is no stranger any more: it is put out at once, or it may stay."""
        self._forget_stranger(connection)
        if not connection.deadline.expired():
            connection.deadline.reschedule(when_s)

    def _forget_stranger(self, connection: _Connection) -> None:
        for strangers in self._strangers, self._waiting, self._placed:
            strangers.discard(connection)

    async def send(self, request: web.Request, response: web.StreamResponse) -> web.StreamResponse:
        """Sends a long answer in pieces. If too much waits, the slowest reader loses its own."""
        body, transport = getattr(response, "body", None), request.transport
        is_long = isinstance(body, bytes) and len(body) > PIECE_BYTES
        if not (is_long and body and transport) or request.method == "HEAD":
            return response
        while self._held_bytes and sum(self._held_bytes.values()) + len(body) > MOST_HELD_BYTES:
            del self._held_bytes[slowest := next(iter(self._held_bytes))]
            slowest.abort()
        pieces = web.StreamResponse(status=response.status, headers=response.headers)
        pieces.content_length = len(body)
        if response.keep_alive is False:
            pieces.force_close()
        try:
            await pieces.prepare(request)
            for at in range(0, len(body), PIECE_BYTES):
                self._held_bytes[transport] = self._held_bytes.pop(transport, len(body))
                await pieces.write(body[at : at + PIECE_BYTES])
        except OSError:
            transport.abort()
        finally:
            self._held_bytes.pop(transport, None)
        return pieces

    async def _keep_placing(self) -> None:
        """Addresses take turns, each with its newest connection. Under a crowd the oldest is about
        to give up, and its handshake would be wasted."""
        while True:
            await self._has_waiting.wait()
            has_placed = False
            for _ in range(min(PLACED_AT_ONCE, self._waiting.count)):
                if self._make_room((newest := self._waiting.next_in_turn()).peer):
                    self._waiting.discard(newest)
                    self._placed.add(newest)
                    newest.has_place.set()
                    has_placed = True
            if not self._waiting.count:
                self._has_waiting.clear()
            await asyncio.sleep(0 if has_placed or not self._waiting.count else RETRY_S)

    def _make_room(self, peer: str) -> bool:
        if self._placed.count >= MOST_STRANGERS:
            crowd = self._placed.most_crowded()
            oldest, since_s = next(iter(crowd.items()))
            is_unfair = len(crowd) > len(self._placed.of.get(peer, ())) + 1
            if is_unfair or time.monotonic() - since_s >= SAFE_S:
                self._set_deadline(oldest, 0)
        return self._placed.count < MOST_STRANGERS

    async def _keep(
        self, accepted: socket.socket, peer: str, http: asyncio.Protocol, tls: ssl.SSLContext | None
    ) -> None:
        loop, is_handed_over = asyncio.get_running_loop(), False
        connection = self._open[http] = _Connection(http, peer)
        try:
            with suppress(OSError):  # its time has run out, or its handshake has failed
                async with connection.deadline:
                    self._strangers.add(connection)
                    await _readable(accepted)
                    self._waiting.add(connection)
                    self._has_waiting.set()
                    await connection.has_place.wait()
                    if tls and _has_left(accepted):
                        return
                    is_handed_over = True
                    await loop.connect_accepted_socket(lambda: connection, accepted, ssl=tls)
                    await connection.closed.wait()
        finally:
            del self._open[http]
            self._forget_stranger(connection)
            connection.abort()
            if not is_handed_over:
                accepted.close()


def _has_left(accepted: socket.socket) -> bool:
    (watch := select.poll()).register(accepted, select.POLLRDHUP)
    return bool(watch.poll(0))


async def _readable(accepted: socket.socket) -> None:
    loop, has_bytes = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(accepted.fileno(), has_bytes.set)
    try:
        await has_bytes.wait()
    finally:
        loop.remove_reader(accepted.fileno())


CONNECTIONS = web.AppKey("connections", Connections)

"""Accepts clients, and bounds what their connections can cost, before any token is checked too.

A *stranger* is a connection that has not yet shown its right to read. Strangers have few places
and little time, so that they cannot crowd out the clients that are being served.
"""

import asyncio
import logging
import socket
import ssl
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from aiohttp import web

from swingwatch.gateway.delivery import STALLED_S, drop_if_undelivered
from swingwatch.gateway.subscribers import MOST_SUBSCRIBERS

log = logging.getLogger(__name__)

MOST_CONNECTIONS = 2 * MOST_SUBSCRIBERS
MOST_STRANGERS = 512
STRANGER_S = 10.0  # to finish a request and read its answer
SAFE_S = 2.0  # a stranger that is this new is not put out, so a crowd of good clients gets in
MOST_REQUEST_BYTES = 32 << 10
PIECE_BYTES = 32 << 10
MOST_HELD_BYTES = 128 << 20  # of all the long answers that wait for their readers
BACKLOG = 4096
RETRY_S = 0.01


class _Connection(asyncio.Protocol):
    """Stands between a socket and aiohttp's protocol, and counts what a request brings."""

    def __init__(self, http: asyncio.Protocol, peer: str) -> None:
        self.peer, self.accepted_s = peer, time.monotonic()
        self.request_bytes = 0
        self.transport: asyncio.Transport | None = None
        self.closed = asyncio.Event()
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


class Connections:
    def __init__(self) -> None:
        self._open: dict[object, _Connection] = {}  # by aiohttp's protocol
        self._strangers: dict[_Connection, asyncio.Timeout] = {}  # oldest first
        self._held_bytes: dict[asyncio.Transport, int] = {}  # the longest unread first

    async def serve(
        self,
        protocol: Callable[[], asyncio.Protocol],
        host: str,
        port: int,
        tls: ssl.SSLContext | None,
    ) -> None:
        """It accepts by itself, as a server of asyncio shows no connection before its handshake."""
        loop = asyncio.get_running_loop()
        family, *_, address = (await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM))[0]
        with socket.create_server(address, family=family, backlog=BACKLOG) as listener:
            listener.setblocking(False)
            log.info("serving %s://%s:%d", "https" if tls else "http", host, port)
            async with asyncio.TaskGroup() as tasks:
                while True:
                    await self._make_room()
                    try:
                        accepted, (peer, *_) = await loop.sock_accept(listener)
                    except OSError as error:  # such as a lack of descriptors
                        log.warning("cannot accept a client: %s", error)
                        await asyncio.sleep(1)
                        continue
                    if len(self._open) < MOST_CONNECTIONS:
                        tasks.create_task(self._keep(accepted, peer, protocol(), tls))
                    else:
                        accepted.close()
                    await asyncio.sleep(0)

    def trust(self, request: web.Request) -> None:
        if connection := self._open.get(request.protocol):
            connection.request_bytes = 0
            if (deadline := self._strangers.pop(connection, None)) and not deadline.expired():
                deadline.reschedule(None)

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

    async def _make_room(self) -> None:
        """Puts out the oldest stranger of the address that has the most."""
        while len(self._strangers) >= MOST_STRANGERS:
            [(peer, _)] = Counter(each.peer for each in self._strangers).most_common(1)
            oldest = next(each for each in self._strangers if each.peer == peer)
            if time.monotonic() - oldest.accepted_s < SAFE_S:
                await asyncio.sleep(RETRY_S)
            elif not (deadline := self._strangers.pop(oldest)).expired():
                deadline.reschedule(0)

    async def _keep(
        self, accepted: socket.socket, peer: str, http: asyncio.Protocol, tls: ssl.SSLContext | None
    ) -> None:
        loop = asyncio.get_running_loop()
        connection = self._open[http] = _Connection(http, peer)
        try:
            with suppress(OSError):  # its time has run out, or its handshake has failed
                async with asyncio.timeout(STRANGER_S) as deadline:
                    self._strangers[connection] = deadline
                    accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
                    await loop.connect_accepted_socket(lambda: connection, accepted, ssl=tls)
                    await connection.closed.wait()
        finally:
            del self._open[http]
            self._strangers.pop(connection, None)
            connection.abort()


CONNECTIONS = web.AppKey("connections", Connections)

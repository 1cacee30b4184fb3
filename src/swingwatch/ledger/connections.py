"""HTTP requests to etcd's members, on connections that are kept.

Cancelling a request closes its connection, and the next one then costs a slow member a handshake.
So a request that nobody waits for any more is left to finish, unless its answer is large: that
would take the link from the answers that are wanted.
"""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Iterable
from functools import partial
from math import inf
from typing import Any

import aiohttp

from swingwatch.config import Node, NodeContext
from swingwatch.ledger.chain import Unavailable
from swingwatch.net.addresses import dialling_from, https_url
from swingwatch.net.tls import refusing, tls_context

LINGER_S = 12.0  # etcd gives up on a request after 5 s and twice its own election timer
MAX_ABANDONED = 48
SILENT_STREAM_S = 6.0
LARGE_BYTES = 16 << 10  # more than a handshake costs
LONGEST_ANSWER_S = 120.0


class Attempt:
    """One request to one member, and how much of its answer has come."""

    def __init__(self, member: Node, request: Callable[[], Any], timeout_s: float) -> None:
        self.member, self.is_abandoned = member, False
        self.began_s, self.heard_s, self.received_bytes = inf, -inf, 0  # of the answer
        self.task = asyncio.create_task(self._answer(request, max(timeout_s, LINGER_S)))

    async def _answer(self, request: Callable[[], Any], silence_s: float) -> bytes | Unavailable:
        pieces, now_s = [], asyncio.get_running_loop().time
        last_s = now_s() + silence_s + LONGEST_ANSWER_S
        try:
            async with asyncio.timeout(silence_s) as patience, request() as response:
                async for piece in response.content.iter_any():
                    pieces.append(piece)
                    self.heard_s = time.monotonic()
                    self.began_s = min(self.began_s, self.heard_s)
                    self.received_bytes += len(piece)
                    patience.reschedule(min(now_s() + silence_s, last_s))
                    is_large = self.received_bytes > LARGE_BYTES
                    if self.is_abandoned and is_large and not response.content.is_eof():
                        raise ConnectionAbortedError
        except (aiohttp.ClientError, OSError) as error:
            return Unavailable(f"{self.member.name}: {str(error) or 'no answer'}")
        answer = b"".join(pieces)
        if response.ok:
            return answer
        return Unavailable(f"{self.member.name}: {answer[:200].decode(errors='replace').strip()}")


class Connections:
    def __init__(self, context: NodeContext) -> None:
        tls = tls_context(context.credentials("ledger"), server=False)
        tls.sslobject_class = refusing(lambda: context.config.revoked)
        progress = aiohttp.TraceConfig()
        progress.on_request_headers_sent.append(self._note_connected)
        hosts = (node.host for node in context.config.nodes if node.name == context.name)
        sockets = next(map(dialling_from, hosts), None)  # the operator has no host
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=tls, limit=0, keepalive_timeout=3600, socket_factory=sockets
            ),
            timeout=aiohttp.ClientTimeout(),
            trace_configs=[progress],
            skip_auto_headers=["Accept"],  # with it, etcd logs a warning for every request
        )
        self._dialling: dict[object, str] = {}
        self._abandoned: list[Attempt] = []

    @property
    def is_closed(self) -> bool:
        return self._session.closed

    async def close(self) -> None:
        for attempt in self._abandoned:
            attempt.task.cancel()
        await self._session.close()

    def send(self, member: Node, path: str, payload: bytes, timeout_s: float) -> Attempt:
        request = partial(self._request, member, path, payload)
        attempt = Attempt(member, request, timeout_s)
        self._dialling[attempt.task] = member.name
        attempt.task.add_done_callback(self._note_done)
        return attempt

    def is_dialling(self, member: Node) -> bool:
        return member.name in self._dialling.values()

    def abandon(self, attempts: Iterable[Attempt]) -> None:
        self._abandoned = [each for each in (*self._abandoned, *attempts) if not each.task.done()]
        for each in self._abandoned:
            each.is_abandoned = True
        while len(self._abandoned) > MAX_ABANDONED:
            self._abandoned.pop(0).task.cancel()

    async def stream(self, member: Node, path: str, payload: bytes) -> AsyncGenerator[bytearray]:
        """Lines of any length. Raises OSError or aiohttp.ClientError if it breaks or stalls."""
        patience = aiohttp.ClientTimeout(sock_connect=SILENT_STREAM_S, sock_read=SILENT_STREAM_S)
        async with self._request(member, path, payload, timeout=patience) as response:
            unread = bytearray()
            async for chunk in response.content.iter_any():
                unread += chunk
                if b"\n" in chunk:
                    *lines, unread = unread.split(b"\n")
                    for line in lines:
                        yield line

    def _request(self, member: Node, path: str, payload: bytes, **options: Any) -> Any:
        url = f"{https_url(member.host, member.port)}/{path}"
        return self._session.post(url, data=payload, server_hostname=member.name, **options)

    def _note_done(self, task: asyncio.Task[bytes | Unavailable]) -> None:
        self._dialling.pop(task, None)
        if self.is_closed and not task.cancelled():
            task.exception()  # closing fails a request not yet begun, and nobody may be waiting

    async def _note_connected(self, *_: object) -> None:
        self._dialling.pop(asyncio.current_task(), None)

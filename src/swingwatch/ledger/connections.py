"""HTTP requests to etcd's members, on connections that are kept.

Cancelling a request closes its connection, and the next one then costs a slow member a handshake.
So a request that nobody waits for any more is left to finish.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable
from functools import partial
from typing import Any

import aiohttp

from swingwatch.config import Node, NodeContext
from swingwatch.ledger.chain import Unavailable
from swingwatch.net.addresses import https_url
from swingwatch.net.tls import tls_context

LINGER_S = 12.0  # etcd gives up on a request after 5 s and twice its own election timer
MAX_ABANDONED = 48
SILENT_STREAM_S = 6.0

Attempt = asyncio.Task[bytes | Unavailable]


class Connections:
    def __init__(self, context: NodeContext) -> None:
        tls = tls_context(context.credentials("ledger"), server=False)
        progress = aiohttp.TraceConfig()
        progress.on_request_headers_sent.append(self._note_connected)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls, limit=0, keepalive_timeout=3600),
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
            attempt.cancel()
        await self._session.close()

    def send(
        self, member: Node, path: str, payload: bytes, timeout_s: float, headers: Any = None
    ) -> Attempt:
        request = partial(self._request, member, path, payload, headers=headers)
        attempt = asyncio.create_task(_answer(member, request, timeout_s))
        self._dialling[attempt] = member.name
        attempt.add_done_callback(lambda done: self._dialling.pop(done, None))
        return attempt

    def is_dialling(self, member: Node) -> bool:
        return member.name in self._dialling.values()

    def abandon(self, attempts: Iterable[Attempt]) -> None:
        self._abandoned = [each for each in (*self._abandoned, *attempts) if not each.done()]
        while len(self._abandoned) > MAX_ABANDONED:
            self._abandoned.pop(0).cancel()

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

    async def _note_connected(self, *_: object) -> None:
        self._dialling.pop(asyncio.current_task(), None)


async def _answer(
    member: Node, request: Callable[[], Any], timeout_s: float
) -> bytes | Unavailable:
    try:
        async with asyncio.timeout(max(timeout_s, LINGER_S)), request() as response:
            answer: bytes = await response.read()
    except (aiohttp.ClientError, OSError) as error:
        return Unavailable(f"{member.name}: {str(error) or 'no answer'}")
    if not response.ok:
        return Unavailable(f"{member.name}: {answer[:200].decode(errors='replace').strip()}")
    return answer

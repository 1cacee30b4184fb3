"""Long answers, sent as they are made. Few run at once, and a slow reader gives up its place."""

import asyncio
import logging
import tempfile
import time
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from dataclasses import dataclass, field
from socket import IPPROTO_TCP

from aiohttp import HttpVersion11, web

from swingwatch.errors import UserError
from swingwatch.gateway.api.routes import Problem
from swingwatch.gateway.delivery import STALLED_S
from swingwatch.gateway.disk import DiskTrouble, FailingDisk, on_disk
from swingwatch.gateway.spools import closed_aside
from swingwatch.ledger.client import BrokenChain, Unavailable
from swingwatch.system.linux import TCP_NOTSENT_LOWAT

log = logging.getLogger(__name__)

MOST_DOWNLOADS = 8  # each holds a worker process and two minutes of an area's samples
LONGEST_WAIT_S = 1.0  # for its reader to take CHUNK_BYTES, before a newcomer may have its place
MOST_SPOOLED_BYTES, SPOOLED_IN_MEMORY = 64 << 20, 4 << 20
CHUNK_BYTES = 64 << 10
NEEDS_ROOM_OR_HTTP_1_1 = (
    "this gateway's temporary folder has too little room to make that download whole, as HTTP/1.0"
    " needs: use HTTP/1.1 (in nginx, set `proxy_http_version 1.1`), or ask for a shorter span"
)
NEEDS_HTTP_1_1 = (
    "over HTTP/1.0, a download this large could be cut short and still look whole: use HTTP/1.1"
    " (in nginx, set `proxy_http_version 1.1`), or ask for a shorter span"
)


@dataclass(eq=False)
class _Download:
    transport: asyncio.Transport
    last_wait_s: float = 0.0
    waiting_since_s: float | None = None

    def wait_s(self) -> float:
        since_s = self.waiting_since_s
        return max(self.last_wait_s, 0.0 if since_s is None else time.monotonic() - since_s)

    async def send(self, response: web.StreamResponse, chunk: bytes) -> None:
        """In pieces, so that a reader is judged by its progress, and not by the chunk's size."""
        for at in range(0, len(chunk), CHUNK_BYTES):
            self.waiting_since_s = since_s = time.monotonic()
            async with asyncio.timeout(STALLED_S):
                await response.write(chunk[at : at + CHUNK_BYTES])
            self.last_wait_s, self.waiting_since_s = time.monotonic() - since_s, None


@dataclass
class Downloads:
    running: set[_Download] = field(default_factory=set)

    def admit(self, transport: asyncio.Transport) -> _Download:
        if len(self.running) >= MOST_DOWNLOADS:
            slowest = max(self.running, key=_Download.wait_s)
            if slowest.wait_s() < LONGEST_WAIT_S:
                raise Problem(503, "too many downloads are under way")
            log.warning("cut the slowest download short, to make room for another")
            self.running.remove(slowest)
            slowest.transport.abort()
        self.running.add(download := _Download(transport))
        return download


DOWNLOADS = web.AppKey("downloads", Downloads)


async def download(
    request: web.Request,
    name: str,
    content_type: str,
    chunks: AsyncGenerator[bytes],
    found_headers: Mapping[str, str] | None = None,
) -> web.StreamResponse:
    """A failure after the first chunk breaks the connection, so a part never looks whole.
    `found_headers` may be filled in until that chunk is made."""
    headers = {
        "Content-Type": content_type,
        "Content-Disposition": f'attachment; filename="{name}"',
    }
    response, downloads = web.StreamResponse(headers=headers), request.app[DOWNLOADS]
    if (transport := request.transport) is None or transport.is_closing():
        raise ConnectionResetError
    # Large buffers would hide a slow reader's progress.
    transport.get_extra_info("socket").setsockopt(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 2 * CHUNK_BYTES)
    transport.set_write_buffer_limits(CHUNK_BYTES)
    this = downloads.admit(transport)
    if request.version < HttpVersion11:
        chunks = _of_known_length(chunks, response)
    try:
        async with aclosing(chunks):
            first = await anext(chunks, b"")
            response.headers.update(found_headers or {})
            await response.prepare(request)
            try:
                await this.send(response, first)
                async for chunk in chunks:
                    await this.send(response, chunk)
            except (Unavailable, BrokenChain, DiskTrouble, UserError, OSError) as error:
                log.warning("the download of %s was cut short: %r", name, error)
                this.transport.abort()
    finally:
        downloads.running.discard(this)
    return response


async def _of_known_length(
    chunks: AsyncGenerator[bytes], response: web.StreamResponse
) -> AsyncGenerator[bytes]:
    """Over HTTP/1.0, only its length tells a whole answer from one whose connection broke."""

    def write(chunk: bytes) -> None:
        spool.write(chunk)
        spool.flush()

    spool = tempfile.SpooledTemporaryFile(SPOOLED_IN_MEMORY)  # noqa: SIM115
    with closed_aside(spool.close):
        async with aclosing(chunks):
            async for chunk in chunks:
                if spool.tell() + len(chunk) > MOST_SPOOLED_BYTES:
                    raise Problem(505, NEEDS_HTTP_1_1)
                try:
                    await on_disk(write, chunk)
                except FailingDisk:
                    raise Problem(507, NEEDS_ROOM_OR_HTTP_1_1) from None
        response.content_length = spool.tell()
        await on_disk(spool.seek, 0)
        while chunk := await on_disk(spool.read, CHUNK_BYTES):
            yield chunk

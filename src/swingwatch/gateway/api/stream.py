"""The event stream."""

import asyncio
import socket
from contextlib import suppress

from aiohttp import HttpVersion11, web

from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.common import STALLED_S, Problem, gateway_of, whole_number
from swingwatch.gateway.events import heartbeat, overdue_event, record_event
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.subscribers import MOST_SUBSCRIBERS, MOST_UNSENT_BYTES, Subscriber
from swingwatch.ledger.client import BrokenChain, Unavailable

routes = web.RouteTableDef()

KERNEL_BUFFER_BYTES = 128 << 10  # left alone, each stalled reader would hold megabytes
CHECK_POSITION_S = 0.25


@routes.get("/v1/stream", allow_head=False)
async def stream(request: web.Request) -> web.StreamResponse:
    feed = gateway_of(request).feed
    after = await _position(request, feed)
    transport = request.transport
    if len(feed.subscribers.all) >= MOST_SUBSCRIBERS or transport is None:
        raise Problem(503, f"this gateway has its limit of {MOST_SUBSCRIBERS} subscribers")
    connection = transport.get_extra_info("socket")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, KERNEL_BUFFER_BYTES)
    # Catching up must wait well before it counts as stalled, and TLS alone would wait after.
    transport.set_write_buffer_limits(MOST_UNSENT_BYTES // 4)
    headers = {"Content-Type": "text/event-stream", "X-Accel-Buffering": "no"}
    response = web.StreamResponse(headers=headers)
    await response.prepare(request)
    subscriber = Subscriber(transport, request.version >= HttpVersion11, after)
    try:
        late = feed.late()
        await response.write(heartbeat(feed.clock.now_s()) + (overdue_event(late) if late else b""))
        feed.subscribers.all[subscriber] = None
        await _catch_up(feed, subscriber, response)
        await request.app[ACCESS].while_admitted(request)  # from here on the feed writes to it
    except (TimeoutError, ConnectionError, Problem, BrokenChain):
        transport.abort()
    finally:
        feed.subscribers.all.pop(subscriber, None)
    return response


async def _position(request: web.Request, feed: Feed) -> int | None:
    text = request.headers.get("Last-Event-ID") or request.query.get("after")
    if not text:
        return None
    after = whole_number("Last-Event-ID", text)
    if after > feed.sequence:  # either we lag, or the client followed another cluster
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(CHECK_POSITION_S):
                if after > (await feed.head()).sequence:
                    raise Problem(409, f"the ledger has no record {after}")
    return after


async def _catch_up(feed: Feed, subscriber: Subscriber, response: web.StreamResponse) -> None:
    await feed.started.wait()
    while subscriber.sequence is not None and subscriber.sequence < feed.sequence:
        for entry in await feed.page(subscriber.sequence):
            subscriber.sequence = entry.sequence
            async with asyncio.timeout(STALLED_S):
                await response.write(record_event(entry.sequence, entry.body))
        await asyncio.sleep(0)

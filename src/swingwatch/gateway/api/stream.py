"""The event stream."""

import asyncio
import socket
from contextlib import suppress

from aiohttp import HttpVersion11, web

from swingwatch.gateway.api.access import ACCESS
from swingwatch.gateway.api.routes import STALLED_S, Problem, Routes, Whole, parsed
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.events import heartbeat, overdue_event, record_event
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.overdue import past_a_near_deadline
from swingwatch.gateway.service import Gateway
from swingwatch.gateway.subscribers import MOST_SUBSCRIBERS, Subscriber
from swingwatch.ledger.client import BrokenChain, Unavailable
from swingwatch.linux import TCP_NOTSENT_LOWAT

routes = Routes()

QUEUED_BYTES = 16 << 10  # in the kernel and again in our own buffer, before catching up waits
UNDELIVERED_MS = 3000  # then TCP gives up, rather than deliver an old record once a cut heals
CHECK_POSITION_S = 0.25


@routes.add("/v1/stream", "text/event-stream")
async def stream(gateway: Gateway, request: web.Request, after: str = "") -> object:
    """Server-sent events: `record` (a Record, with its sequence as id), `late` (the same, for an
    estimate that is not current) and `overdue` (an Overdue). To resume after a record, give its id
    as the header Last-Event-ID or as `after`."""
    feed, transport = gateway.feed, request.transport
    if transport is None or transport.is_closing():
        raise ConnectionResetError
    connection = transport.get_extra_info("socket")
    position = await _position(request.headers.get("Last-Event-ID") or after, feed)
    if len(feed.subscribers.all) >= MOST_SUBSCRIBERS:
        raise Problem(503, f"this gateway has its limit of {MOST_SUBSCRIBERS} subscribers")
    headers = {"Content-Type": "text/event-stream", "X-Accel-Buffering": "no"}
    response = web.StreamResponse(headers=headers)
    await response.prepare(request)
    subscriber = Subscriber(transport, request.version >= HttpVersion11, position)
    try:
        connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, QUEUED_BYTES)
        transport.set_write_buffer_limits(QUEUED_BYTES)
        due = feed.overdue()
        await response.write(heartbeat(feed.clock.now_s()) + (overdue_event(due) if due else b""))
        feed.subscribers.all[subscriber] = None
        await feed.started.wait()
        while subscriber.sequence is not None and subscriber.sequence < feed.sequence:
            await _catch_up(feed, subscriber, subscriber.sequence)
            async with asyncio.timeout(STALLED_S):
                await request.writer.drain()
            await asyncio.sleep(0)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNDELIVERED_MS)
        await request.app[ACCESS].while_admitted(request)  # from here on the feed writes to it
    except (OSError, Problem, BrokenChain):
        transport.abort()
    finally:
        feed.subscribers.all.pop(subscriber, None)
    return response


async def _position(text: str, feed: Feed) -> int | None:
    if not text:
        return None
    after: int = parsed(text, Whole)
    if after > feed.sequence:  # either we lag, or the client followed another cluster
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(CHECK_POSITION_S):
                if after > (await feed.head()).sequence:
                    raise Problem(409, f"the ledger has no record {after}")
    return after


async def _catch_up(feed: Feed, subscriber: Subscriber, after: int) -> None:
    """Writes what fits, and lets go of the rest, so that a stalled reader holds no page."""
    transport = subscriber.transport
    entries = await feed.page(after)
    await past_a_near_deadline(feed.clock)
    for entry in entries:
        if transport.is_closing():
            raise ConnectionResetError
        is_late = feed.is_late(decode_record(entry.body))
        subscriber.sequence = entry.sequence
        subscriber.write(record_event(entry.sequence, entry.body, is_late=is_late))
        if transport.get_write_buffer_size() > QUEUED_BYTES:
            return

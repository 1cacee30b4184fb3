"""Whole messages over mutual TLS, with a bound on every size, rate and queue."""

import asyncio
import logging
import random
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass
from typing import Any, Protocol, cast

from swingwatch.config import ClusterConfig, Node, NodeContext
from swingwatch.net import tcp
from swingwatch.net.porter import QUEUED_S, SERVICE, Porter
from swingwatch.net.spare import Yielding
from swingwatch.net.stripes import PIECE_BYTES, Stripes
from swingwatch.net.tls import RECORD_BYTES, Session, tls_context

log = logging.getLogger(__name__)

HEADER_BYTES = 4
_PART = 1 << 31  # in a header: these are the next bytes of the messages that others may overtake
LARGE_BYTES = 1 << 18  # a buffer that grew to this size would be copied several times
BURST_S = 4.0  # a peer may spend this many seconds of its allowance at once
MESSAGE_COST_BYTES = 256  # so that a flood of tiny messages runs out of allowance too
# A message can be cut into TLS records or pieces of one byte, each of which costs time. So a peer's
# wrapping may only take so many bytes for each message, this share of its bytes, and some slack.
WRAPPING_BYTES, WRAPPING_SHARE, WRAPPING_SLACK_BYTES = 128, 1 / 32, 1 << 16
PIECE_COST_BYTES = 22  # as much as a record adds
DIAL_TIMEOUT_S = 5.0
REDIAL_S = (0.1, 1.0)
DEAD_PEER_S = 3
LONG_S = 0.005  # a round trip from which a link counts as long, even within a site
OFFENDER_PAUSE_S = 5.0
_admitted: dict["Link", "Gate"] = {}  # this process's open links
Keeps = Callable[["Link", "Link"], bool]  # whether an area's open link stays, in place of a new one


@dataclass(frozen=True)
class Limits:
    """What one peer may send us, and how much may wait for it to read."""

    message_bytes: int
    bytes_per_s: float
    unsent_bytes: int


class Handler(Protocol):
    def link_up(self, link: "Link") -> None: ...

    def received(self, link: "Link", payload: bytes, /) -> None: ...

    def link_down(self, link: "Link") -> None: ...


@dataclass
class Receiver:
    """A handler for those who do not care when links open or close."""

    received: Callable[["Link", bytes], None]

    def link_up(self, link: "Link") -> None: ...

    def link_down(self, link: "Link") -> None: ...


class Gate:
    """Decides which certified peers may hold a link, and within what limits."""

    def __init__(
        self, context: NodeContext, limits_by_role: Mapping[str, Limits], only: Collection[str] = ()
    ) -> None:
        self._context, self._limits_by_role, self._only = context, limits_by_role, only
        self._config: ClusterConfig | None = None
        self._barred_until_s: dict[str, float] = {}
        self.links: dict[str, Link] = {}
        self.keeps: Keeps = lambda *_: False

    def role_of(self, link: "Link") -> str:
        """Empty if the present settings do not know that peer, or have revoked its key."""
        if (config := self._context.config) is not self._config:
            nodes = [node for node in config.nodes if not self._only or node.name in self._only]
            roles: dict[str, str] = {node.name: node.acts_as for node in nodes}
            self._config, self._roles = config, roles | {"operator": "operator"}
            self._revoked = {int(serial, 16) for serial in config.revoked}
        return "" if link.serial in self._revoked else self._roles.get(link.peer, "")

    def admit(self, link: "Link") -> Limits | None:
        link.role = self.role_of(link)
        limits = self._limits_by_role.get(link.role)
        if limits is None or time.monotonic() < self._barred_until_s.get(link.peer, 0):
            return None
        if link.role == "area":  # one link each, or an area could multiply its allowance
            if older := self.links.get(link.peer):
                if older.is_open and self.keeps(older, link):
                    return None
                link.spent_bytes, link.charged_at_s = older.spent_bytes, older.charged_at_s
                older.close()
            self.links[link.peer] = link
        return limits

    def bar(self, peer: str) -> None:
        self._barred_until_s[peer] = time.monotonic() + OFFENDER_PAUSE_S


class Link(asyncio.Protocol):
    """One connection. `peer` is the name in its certificate, never one that it claims."""

    def __init__(
        self, gate: Gate, handler: Handler, session: Session, is_queued: bool = False
    ) -> None:
        """`is_queued` if the peer's `Porter` may keep it waiting."""
        self._is_queued = is_queued
        self.peer, self.role, self.serial = "", "", 0
        self.is_open = self._connected = False
        self.spent_bytes = self._wrapping_bytes = 0.0
        self.stripes: Stripes | None = None  # its transport, if it is a long link
        self._gate, self._handler, self._session = gate, handler, session
        self._greeted = asyncio.Event()
        self._failure: OSError = ConnectionResetError("it closed the connection")
        self._unread = bytearray()
        self._room: memoryview | None = None  # the part of it that a large message has yet to fill
        self._waiting, self._unread_parts = bytearray(), bytearray()  # of messages that can wait
        self.charged_at_s = self.heard_at_s = time.monotonic()  # heard: any byte, of any message
        self._closed, self._writable = asyncio.Event(), asyncio.Event()
        self._writable.set()

    def send(self, payload: bytes) -> bool:
        """Never waits. Drops the message, and says so, if the peer is not reading."""
        if not self.is_open or not self._writable.is_set() or self._transport.is_closing():
            return False
        sealed = self._session.seal(len(payload).to_bytes(HEADER_BYTES) + payload)
        try:
            self._transport.write(sealed)
        except RuntimeError:  # uvloop has shut the socket, and will not say so
            asyncio.get_running_loop().call_soon(self.close)
            return False
        return True

    def send_spare(self, payload: bytes, yielding: Yielding) -> bool:
        """As `send`. But on a long link it takes only spare room, and other messages overtake."""
        if not self.stripes:
            return self.send(payload)
        if not self.is_open or len(self._waiting) > self._limits.unsent_bytes:
            return False
        self._waiting += len(payload).to_bytes(HEADER_BYTES) + payload
        self.stripes.fill_with(self._next_part, yielding)
        return True

    @property
    def is_long(self) -> bool:
        """A busy machine can make a first round trip slow, so a link with stripes may be short."""
        return self.stripes is not None and tcp.round_trips_s(self.stripes)[1] >= LONG_S

    def waiting_bytes(self) -> int:
        """What `send_spare` has yet to send."""
        return len(self._waiting)

    def _next_part(self) -> bytes:
        if not (part := self._waiting[:PIECE_BYTES]):
            return b""
        del self._waiting[:PIECE_BYTES]
        return self._session.seal((_PART | len(part)).to_bytes(HEADER_BYTES) + part)

    async def send_when_ready(self, payload: bytes) -> bool:
        """Waits for room, for bulk transfers. False if the link closed first."""
        while self.is_open and not self._writable.is_set():
            await self._writable.wait()
        return self.send(payload)

    async def hold_off(self, for_s: float) -> None:
        """Reads nothing for so long, and TCP then makes the peer wait."""
        if self.is_open and not self._transport.is_closing():
            self._transport.pause_reading()
            await asyncio.sleep(for_s)
        if self.is_open and not self._transport.is_closing():
            self._transport.resume_reading()

    def undelivered_bytes(self) -> int:
        """What was sent and is not known to have reached the peer's machine."""
        if self.stripes:
            return self.stripes.undelivered_bytes()
        return tcp.undelivered_bytes(self._transport)

    def unsent_bytes(self) -> int:
        """What waits for room in TCP's window. Only a slow link has much, however long it is."""
        if self.stripes:
            return self.stripes.get_write_buffer_size()
        return tcp.unsent_bytes(self._transport)

    def close(self) -> None:
        if self._connected:
            self._transport.abort()
            self.connection_lost(None)

    def expel(self, why: str) -> None:
        log.warning("dropped %s: %s", self.peer, why)
        self._gate.bar(self.peer)
        self.close()

    async def wait_closed(self) -> None:
        await self._closed.wait()

    async def wait_greeted(self) -> None:
        """Raises OSError unless the peer proves its name."""
        await self._greeted.wait()
        if self._session.certificate is None:
            raise self._failure

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self._connected = cast(asyncio.Transport, transport), True
        self.stripes = transport if isinstance(transport, Stripes) else None
        patience_s = QUEUED_S if self._is_queued else DIAL_TIMEOUT_S
        self._impatience = asyncio.get_running_loop().call_later(patience_s, self.close)
        if self._is_queued:
            tcp.notice_dead_peer(self._transport, DEAD_PEER_S)
        self._greet(b"")

    def data_received(self, data: bytes) -> None:
        self._wrapping_bytes += len(data) + (PIECE_COST_BYTES if self.stripes else 0)
        if not self.is_open:
            self._greet(data)
            return self.close() if self._wrapping_bytes > WRAPPING_SLACK_BYTES else None
        self.heard_at_s, had_bytes = time.monotonic(), self._unsealed_bytes()
        try:
            self._unseal(data)
        except ssl.SSLError:
            return self.close()
        self._wrapping_bytes -= (1 + WRAPPING_SHARE) * (self._unsealed_bytes() - had_bytes)
        if self._room is None:
            self._deliver(self._unread)
        self._wrapping_bytes = max(self._wrapping_bytes, -WRAPPING_SLACK_BYTES)
        if self.is_open and self._wrapping_bytes > WRAPPING_SLACK_BYTES:
            self.expel("it cuts its messages into tiny parts")
        return None

    def _unsealed_bytes(self) -> int:
        return len(self._unread) - len(self._room or b"")

    def _unseal(self, data: bytes) -> None:
        if self._room is not None:
            self._room, data = self._session.unseal_into(data, self._room), b""
            if (left := len(self._room)) > RECORD_BYTES:
                return
            self._room = None
            del self._unread[len(self._unread) - left :]
        self._session.unseal(data, self._unread)

    def _greet(self, data: bytes) -> None:
        if self._closed.is_set():
            return
        try:
            self._session.shake_hands(data)
        except ssl.SSLError as error:
            self._failure = error
            self._transport.write(self._session.take_output())
            self.close()
            return
        self._transport.write(self._session.take_output())
        if self._session.certificate is not None:
            self._impatience.cancel()
            self._greeted.set()
            self._open(self._session.certificate)

    def _open(self, certificate: dict[str, Any]) -> None:
        self.peer = dict(part[0] for part in certificate["subject"]).get("commonName", "")
        self.serial = int(certificate["serialNumber"], 16)
        if (limits := self._gate.admit(self)) is None:
            self.close()
            return
        self._limits = limits
        self._transport.set_write_buffer_limits(limits.unsent_bytes)
        tcp.notice_dead_peer(self._transport, DEAD_PEER_S)
        self.is_open, _admitted[self] = True, self._gate
        self._handler.link_up(self)
        self.data_received(b"")  # messages may have come with the handshake's end

    def _deliver(self, unread: bytearray) -> None:
        while self.is_open and len(unread) >= HEADER_BYTES:
            size = int.from_bytes(unread[:HEADER_BYTES])
            if self.stripes and unread is self._unread and 0 < size - _PART <= PIECE_BYTES:
                if len(unread) < (end := HEADER_BYTES + size - _PART):
                    break
                self._unread_parts += unread[HEADER_BYTES:end]
                del unread[:end]
                self._wrapping_bytes += PIECE_COST_BYTES
                self._deliver(self._unread_parts)
                continue
            if size > self._limits.message_bytes:
                return self.expel(f"a message of {size} bytes is too large")
            if (had := len(unread)) < HEADER_BYTES + size:
                if size - had > LARGE_BYTES and unread is self._unread:
                    self._unread = bytearray(HEADER_BYTES + size + RECORD_BYTES)
                    self._unread[:had], self._room = unread, memoryview(self._unread)[had:]
                break
            if not self._within_allowance(size):
                return self.expel("it sends too much")
            payload = bytes(memoryview(unread)[HEADER_BYTES : HEADER_BYTES + size])
            del unread[: HEADER_BYTES + size]
            self._wrapping_bytes -= WRAPPING_BYTES
            self._handler.received(self, payload)
        return None

    def connection_lost(self, exc: Exception | None) -> None:
        was_open, self.is_open = self.is_open, False
        self._impatience.cancel()
        self._greeted.set()
        self._closed.set()
        self._writable.set()
        if was_open:
            del _admitted[self]
            self._handler.link_down(self)

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def _within_allowance(self, size: int) -> bool:
        now_s, rate = time.monotonic(), self._limits.bytes_per_s
        left_over = max(0.0, self.spent_bytes - rate * (now_s - self.charged_at_s))
        self.spent_bytes, self.charged_at_s = left_over + size + MESSAGE_COST_BYTES, now_s
        return self.spent_bytes <= rate * BURST_S + self._limits.message_bytes


def close_unwelcome_links() -> None:
    """After a change of settings, which may have removed a node or revoked a key."""
    for link in [link for link, gate in _admitted.items() if not gate.role_of(link)]:
        link.close()


async def serve(
    context: NodeContext,
    port: int,
    handler: Handler,
    limits_by_role: Mapping[str, Limits],
    only: Collection[str] = (),
    keeps: Keeps | None = None,
    takes_stripes: bool = False,
) -> Porter:
    """Accepts the listed roles only, and `only` these nodes if any are named.

    Commands have the role `operator`.
    """
    gate = Gate(context, limits_by_role, only)
    gate.keeps = keeps or gate.keeps
    tls = tls_context(context.credentials(), server=True)

    def new_link() -> Link:
        return Link(gate, handler, Session(tls, None))

    porter = Porter(new_link, takes_stripes)
    await porter.open(context.node.host, port)
    return porter


async def dial(
    context: NodeContext,
    node: Node,
    handler: Handler,
    limits: Limits,
    port: int | None = None,
    may_stripe: bool = False,
) -> Link:
    """Raises OSError (TimeoutError is one) if `node` cannot be reached.

    With `may_stripe`, a link that is long or leaves the site runs over stripes.
    """
    gate = Gate(context, {node.acts_as: limits}, {node.name})
    tls = tls_context(context.credentials(), server=False)
    if context.name == "operator" or context.node.acts_as != "area":
        tls.set_alpn_protocols([SERVICE])
    is_queued, loop = node.role == "store", asyncio.get_running_loop()
    link = Link(gate, handler, Session(tls, node.name), is_queued)
    try:
        async with asyncio.timeout(DIAL_TIMEOUT_S) as patience:
            first = _Striper(link, node.site != context.node.site) if may_stripe else link
            await loop.create_connection(lambda: first, node.host, port or node.port)
            if is_queued:  # dialling again would only lose its place
                patience.reschedule(loop.time() + QUEUED_S - DIAL_TIMEOUT_S)
            await link.wait_greeted()
    except BaseException:
        link.close()  # on a busy loop it may have opened before `create_connection` returned
        raise
    return link


class _Striper(asyncio.Protocol):
    """Gives a new connection to its link, as the first of its stripes if it needs any."""

    def __init__(self, link: Link, leaves_site: bool) -> None:
        self._link, self._leaves_site = link, leaves_site

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport = cast(asyncio.Transport, transport)
        if self._leaves_site or tcp.round_trips_s(transport)[1] >= LONG_S:
            Stripes.begin(self._link, transport)
        else:
            transport.set_protocol(self._link)
            self._link.connection_made(transport)


@asynccontextmanager
async def conversation(
    context: NodeContext,
    node: Node,
    limits: Limits,
    port: int | None = None,
    may_stripe: bool = False,
) -> AsyncIterator[tuple[Link, asyncio.Queue[bytes]]]:
    """A brief link, and the messages that come over it. Raises as `dial` does."""
    inbox: asyncio.Queue[bytes] = asyncio.Queue()
    receiver = Receiver(lambda _, payload: inbox.put_nowait(payload))
    with closing(await dial(context, node, receiver, limits, port, may_stripe)) as link:
        yield link, inbox


async def keep_linked(
    context: NodeContext,
    node: Node,
    handler: Handler,
    limits: Limits,
    pause: Callable[[float], Awaitable[None]] = asyncio.sleep,
    may_stripe: bool = False,
) -> None:
    """Dials `node` again whenever the link drops, until cancelled.

    `pause` is given the seconds to wait before each redial, and may take longer.
    """
    pause_s = REDIAL_S[0]
    while True:
        started_s = time.monotonic()
        try:
            with closing(await dial(context, node, handler, limits, None, may_stripe)) as link:
                await link.wait_closed()
        except OSError as error:
            log.debug("cannot reach %s: %s", node.name, error)
        lasted = time.monotonic() - started_s > REDIAL_S[1]
        pause_s = REDIAL_S[0] if lasted else min(2 * pause_s, REDIAL_S[1])
        await pause(pause_s * random.uniform(0.5, 1.5))

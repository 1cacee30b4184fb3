"""One stream of bytes over several TCP connections, for long links: journal/long-links.md.

At 100 ms and 1% loss, one connection carries 0.17 MB/s however wide the link is. So the stream is
cut into numbered pieces, and each goes on whichever connection, or **stripe**, has room. TLS runs
on top, so a stripe needs no handshake, and a forged piece only breaks the link.
"""

import asyncio
import secrets
import struct
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, cast

from swingwatch.net import tcp
from swingwatch.net.spare import (
    COUNT_S,
    DOWNLOAD_BYTES_PER_S,
    LEAST_BYTES_PER_S,
    Pace,
    QueueGauge,
    Yielding,
)

MOST_STRIPES = 64
PIECE_BYTES = 8 << 10
EARLY_BYTES = 4 << 20  # of pieces that wait for an earlier one. Beyond that, TCP holds them back
DEAL_S = 0.02  # between looks for a stripe with room
PROBE_S = 0.05  # between probes of the network's queue, while samples are sent
# Probes and their echoes: in a second, which is twice what a peer sends, and after a long pause.
PROBES_PER_S, PROBES_AT_ONCE = 4 / PROBE_S, 4096
JOIN_S = 5.0
STALLED_S = 10  # a further stripe may be silent for this long. The first notices a dead peer sooner

# A stripe begins with one of these, and with its stream's random name. TLS begins with neither.
FIRST, FURTHER, NAME_BYTES = b"S", b"J", 16
# A piece's place in the stream, and its size. The three sizes below come with no piece.
_HEADER = struct.Struct(">qH")
_WELCOME = 0  # to a further stripe
_PROBE, _ECHO = 0xFFFF, 0xFFFE  # with the sender's time, and back with the delay, in microseconds


class Stripes(asyncio.Transport):
    """The transport of `protocol`. If any stripe breaks, the whole stream does."""

    def __init__(self, protocol: asyncio.Protocol, name: bytes) -> None:
        self.name, self._protocol = name, protocol
        self.on_close: Callable[[], object] = lambda: None
        self._stripes: list[_Stripe] = []
        self._joining: set[asyncio.Task[None]] = set()
        self._is_closed = self._has_dialled = False
        self._unsent = bytearray()  # not on any stripe yet
        self._dealt = 0  # the place in the stream of its first byte
        self._dealing: asyncio.TimerHandle | None = None
        # Gives the next bytes of what can wait, or none. It is asked only while `_yielding` is set.
        self._waiting: Callable[[], bytes] = bytes
        self._yielding: Yielding | None = None
        self.gauge, self._probed_at_s, self._counted_at_s = QueueGauge(), 0.0, 0.0
        self.spare = Pace()  # of what can wait
        self._pace: Pace | None = None  # of all else, on a link that carries new samples
        self._most_unsent, self._is_writable = PIECE_BYTES, True
        self._read = 0  # the place of the next byte that the protocol gets
        self._most_early, self._is_reading = 0, True
        self._headers_left, self._heard_at_s = 4.0 * MOST_STRIPES, time.monotonic()

    @classmethod
    def begin(cls, protocol: asyncio.Protocol, first: asyncio.Transport) -> None:
        """On a connection that this side has dialled."""
        stripes = cls(protocol, secrets.token_bytes(NAME_BYTES))
        stripes._has_dialled = True
        first.write(FIRST + stripes.name)
        stripes.add(first)

    def add(self, transport: asyncio.Transport, data: bytes = b"") -> None:
        """`data` has been read from it already."""
        if self._is_closed or len(self._stripes) >= MOST_STRIPES:
            return transport.abort()
        self._stripes.append(stripe := _Stripe(self, transport))
        transport.set_protocol(stripe)
        if len(self._stripes) == 1:
            self._protocol.connection_made(self)
        else:
            tcp.notice_dead_peer(transport, STALLED_S)
            transport.write(_HEADER.pack(0, _WELCOME))
        return stripe.data_received(data)

    def widen(self, count: int) -> None:
        """Dials further stripes, up to that many in all. Only the side that began may."""
        lacking = min(count, MOST_STRIPES) - len(self._stripes) - len(self._joining)
        for _ in range(0 if self._is_closed else lacking):
            self._joining.add(task := asyncio.create_task(self._join()))
            task.add_done_callback(self._joining.discard)

    async def _join(self) -> None:
        """It carries nothing until the other side has welcomed it, so a failure costs nothing."""
        host, port, *_ = self.get_extra_info("peername")
        opening = Opening(lambda data: len(data) >= _HEADER.size, self.add)
        with suppress(OSError):
            async with asyncio.timeout(JOIN_S):
                loop = asyncio.get_running_loop()
                transport, _ = await loop.create_connection(lambda: opening, host, port)
            transport.write(FURTHER + self.name)
            await opening.ended.wait()

    def write(self, data: Any) -> None:
        self._unsent += data
        self._deal()

    def keep_pace(self, least_bytes_per_s: float) -> None:
        """What is written then goes no faster than this while the network has a queue."""
        self._pace = self._pace or Pace()
        self._pace.least_bytes_per_s = max(LEAST_BYTES_PER_S, least_bytes_per_s)

    def fill_with(self, waiting: Callable[[], bytes], yielding: Yielding) -> None:
        """Sends what that gives, at the rate that the link has to spare, until it gives nothing."""
        self._waiting, self._yielding = waiting, yielding
        if yielding is Yielding.DOWNLOAD:
            self.spare.least_bytes_per_s = DOWNLOAD_BYTES_PER_S
        self._deal()

    def _deal(self) -> None:
        """A stripe is given little at a time, so that a slow one holds up little."""
        if self._dealing:
            self._dealing.cancel()
        if self._is_closed:
            return
        try:
            if self._pace:
                self._deal_at(self._pace)
            else:
                for stripe in self._in_turn(self._stripes):
                    self._give(stripe, PIECE_BYTES)
            if self._yielding:
                self._deal_waiting(self._yielding)
        except RuntimeError:  # uvloop has shut a socket, and will not say so
            asyncio.get_running_loop().call_soon(self.abort)
            return
        if self._unsent or self._yielding:
            self._dealing = asyncio.get_running_loop().call_later(DEAL_S, self._deal)
        if self._is_writable != (len(self._unsent) <= self._most_unsent):
            self._is_writable = not self._is_writable
            if self._is_writable:
                self._protocol.resume_writing()
            else:
                self._protocol.pause_writing()

    def _in_turn(self, stripes: list["_Stripe"]) -> Iterator["_Stripe"]:
        """Those that have room, round and round, while anything is unsent."""
        turns = deque(stripes)
        while self._unsent and turns:
            if (stripe := turns.popleft()).has_room():
                yield stripe
                turns.append(stripe)

    def _deal_at(self, pace: Pace) -> None:
        now_s = asyncio.get_running_loop().time()
        for stripe in self._in_turn(self._for_samples()):
            if not pace.allows(now_s, self.gauge.queue_s, Yielding.NEW):
                break
            if len(self._unsent) > PIECE_BYTES:
                self._probe(now_s)
            pace.spend(self._give(stripe, PIECE_BYTES))
        if not self._unsent:
            pace.rest()

    def _deal_waiting(self, yielding: Yielding) -> None:
        """On as few stripes as it needs. The stream is in order, so each piece joins its end, and
        takes as many bytes off its front. What keeps a pace is thus not held up."""
        self._probe(now_s := asyncio.get_running_loop().time())
        for stripe in self._for_samples():
            while self.spare.allows_spare(now_s, self.gauge, yielding) and stripe.has_room():
                if not (piece := self._waiting()):
                    self._yielding = None
                    self.spare.rest()
                    return
                self._unsent += piece
                self.spare.spend(self._give(stripe, len(piece)))

    def _for_samples(self) -> list["_Stripe"]:
        """The first is kept free for the probes."""
        return self._stripes[1:] or self._stripes

    def _probe(self, now_s: float) -> None:
        if now_s >= self._probed_at_s + PROBE_S and (first := self._stripes[0]).has_room():
            self._probed_at_s = now_s
            # The loop's own time stands still during a turn, which in a busy process is long.
            first.write(_HEADER.pack(round(1e6 * time.monotonic()), _PROBE))
            self.gauge.note_kernel(tcp.queue_s(first.transport))
        if now_s >= self._counted_at_s + COUNT_S:
            self._counted_at_s = now_s
            counts = [tcp.packet_counts(each.transport) for each in self._stripes]
            self.gauge.note_packets(time.time(), *map(sum, zip(*counts, strict=True)))
            if self._has_dialled and self.gauge.is_lossy and self._lacks_stripes():
                self.widen(len(self._stripes) + 1)

    def _lacks_stripes(self) -> bool:
        """The more a line loses, the less each connection carries, however much room there is."""
        is_free = self._yielding is not None and self.gauge.lasting_queue_s < self._yielding.value
        return is_free and not any(each.has_room() for each in self._for_samples())

    def _give(self, stripe: "_Stripe", most_bytes: int) -> int:
        """The next of the unsent bytes. Gives their number."""
        if piece := self._unsent[:most_bytes]:
            stripe.write(_HEADER.pack(self._dealt, len(piece)) + piece)
            self._dealt += len(piece)
            del self._unsent[:most_bytes]
        return len(piece)

    def takes_header(self) -> bool:
        """For one that comes with no piece, which no link's allowance sees. A flood of them breaks
        the stream."""
        earned = PROBES_PER_S * ((now_s := time.monotonic()) - self._heard_at_s)
        self._headers_left = min(PROBES_AT_ONCE, self._headers_left + earned) - 1
        self._heard_at_s = now_s
        if self._headers_left < 0:
            self.abort()
        return not self._is_closed

    def pass_on(self, data: bytes) -> bytes:
        """The usual case, in which whole pieces come in order and none waits. Gives the rest."""
        for each in self._stripes:
            if each.unread:
                return data
        at = 0
        while len(data) >= (start := at + _HEADER.size) and not self._is_closed:
            place, size = _HEADER.unpack_from(data, at)
            if place != self._read or not 0 < size <= min(PIECE_BYTES, len(data) - start):
                break
            at, self._read = start + size, place + size
            self._protocol.data_received(data[start:at])
        return data[at:]

    def gather(self) -> None:
        """Passes on the pieces that are next. Each stripe's own come in order."""
        waiting = {each.place: each for each in self._stripes if each.place is not None}
        while not self._is_closed and (stripe := waiting.pop(self._read, None)):
            piece = stripe.take()
            self._read += len(piece)
            if stripe.place is not None:
                waiting[stripe.place] = stripe
            self._protocol.data_received(piece)
        self._regulate()

    def _regulate(self) -> None:
        """The next piece can only be on a stripe that has none waiting, so those are read on."""
        is_full = sum(len(each.unread) for each in self._stripes) > self._most_early
        for each in self._stripes:
            each.read(self._is_reading and not (is_full and each.place is not None))

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        """A link calls this once its peer has proved who it is, and so has earned some memory."""
        self._most_unsent, self._most_early = high or 0, EARLY_BYTES

    def pause_reading(self) -> None:
        self._is_reading = False
        self._regulate()

    def resume_reading(self) -> None:
        self._is_reading = True
        self._regulate()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._stripes[0].transport.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def undelivered_bytes(self) -> int:
        on_stripes = sum(tcp.undelivered_bytes(each.transport) for each in self._stripes)
        return len(self._unsent) + on_stripes

    def is_closing(self) -> bool:
        return self._is_closed

    def abort(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            for task in self._joining:
                task.cancel()
            for each in self._stripes:
                each.transport.abort()
            self.on_close()
            self._protocol.connection_lost(None)


class _Stripe(asyncio.Protocol):
    def __init__(self, stripes: Stripes, transport: asyncio.Transport) -> None:
        self._stripes, self.transport = stripes, transport
        self.unread = bytearray()
        self.place: int | None = None  # of the first piece in `unread`, once that is whole
        self._size, self._is_reading, self._most_unsent = 0, True, 0

    def data_received(self, data: bytes) -> None:
        if not self.unread and not (data := self._stripes.pass_on(data)):
            return
        self.unread += data
        self._find_piece()
        self._stripes.gather()

    def _find_piece(self) -> None:
        self.place = None
        while len(self.unread) >= _HEADER.size:
            place, self._size = _HEADER.unpack_from(self.unread)
            if self._size not in (_WELCOME, _PROBE, _ECHO):
                self.place = place if len(self.unread) >= _HEADER.size + self._size else None
                return
            del self.unread[: _HEADER.size]
            if not self._stripes.takes_header():
                return
            if self._size == _ECHO:
                self._stripes.gauge.note_delay(asyncio.get_running_loop().time(), place / 1e6)
            elif self._size == _PROBE and place >= 0 and self.has_room():
                # In this order, a stall cannot shorten the delay. That would count for minutes.
                ago_s = tcp.heard_ago_s(self.transport)
                delay_us = round(1e6 * (time.monotonic() - ago_s)) - place
                with suppress(RuntimeError):
                    self.write(_HEADER.pack(delay_us, _ECHO))

    def has_room(self) -> bool:
        """It asks the kernel only once enough has been written to fill that room."""
        if self._most_unsent >= PIECE_BYTES:
            self._most_unsent = tcp.unsent_bytes(self.transport)
        return self._most_unsent < PIECE_BYTES

    def write(self, data: bytes) -> None:
        self._most_unsent += len(data)
        self.transport.write(data)

    def take(self) -> bytes:
        piece = bytes(self.unread[_HEADER.size : _HEADER.size + self._size])
        del self.unread[: _HEADER.size + self._size]
        self._find_piece()
        return piece

    def read(self, is_wanted: bool) -> None:
        if is_wanted != self._is_reading and not self.transport.is_closing():
            self._is_reading = is_wanted
            if is_wanted:
                self.transport.resume_reading()
            else:
                self.transport.pause_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stripes.abort()


class Opening(asyncio.Protocol):
    """Hands a connection on once its first bytes have come, or closes it if they do not."""

    def __init__(
        self,
        is_enough: Callable[[bytes], bool],
        hand_on: Callable[[asyncio.Transport, bytes], None],
    ) -> None:
        self._is_enough, self._hand_on, self._data = is_enough, hand_on, b""
        self.ended = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._impatience = asyncio.get_running_loop().call_later(JOIN_S, self._transport.abort)

    def data_received(self, data: bytes) -> None:
        self._data += data
        if self._is_enough(self._data):
            self.connection_lost(None)
            self._hand_on(self._transport, self._data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._impatience.cancel()
        self.ended.set()

"""Writes each event to every stream client. This is on the delay's critical path, so an event is
encoded once and goes straight to the sockets: no task wakes, and nobody waits for a slow reader."""

import asyncio
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache, lru_cache
from typing import NamedTuple

MOST_SUBSCRIBERS = 4096
# Streams, in one turn of the event loop. That is more than catch up, as a client that has had no
# answer for 5 s comes back with a new handshake.
OPENED_AT_ONCE = 32
MOST_UNSENT_BYTES = 256 << 10  # for one client
MOST_UNSENT_BYTES_IN_ALL = 128 << 20  # above one write of 1,000 areas' records for each client
NOT_PLACED = -1  # in place of a sequence, until the gateway knows where a new client begins
LABEL_LASTS_S = 0.001  # an estimate turns late if the gateway is paused while it writes
GZIP_HEADER = bytes.fromhex("1f8b08000000000000ff")  # RFC 1952: deflate, with no name or date


class Framing(NamedTuple):
    """How a client's events are put on its connection."""

    is_chunked: bool  # HTTP/1.0 has no chunks
    is_gzipped: bool = False

    @property
    def opening(self) -> bytes:
        return self._chunk(GZIP_HEADER) if self.is_gzipped else b""

    def frame(self, *events: bytes) -> bytes:
        return self._chunk(b"".join(map(_deflated, events) if self.is_gzipped else events))

    def _chunk(self, content: bytes) -> bytes:
        return b"%x\r\n%b\r\n" % (len(content), content) if self.is_chunked else content


@lru_cache(maxsize=64)
def _deflated(event: bytes) -> bytes:
    """Blocks that refer to nothing before them, so the same bytes continue any client's stream."""
    bits = min(max(9, len(event).bit_length()), zlib.MAX_WBITS)  # a heartbeat needs no big tables
    packer = zlib.compressobj(zlib.Z_BEST_SPEED, wbits=-bits, memLevel=bits - 7)
    return packer.compress(event) + packer.flush(zlib.Z_SYNC_FLUSH)


@dataclass(eq=False, slots=True)
class Subscriber:
    transport: asyncio.Transport
    framing: Framing
    sequence: int | None  # the last record that it has. None: it wants whatever comes next
    is_brief: bool = False
    has_time: bool = False  # a record has brought the time since the last heartbeat was due
    told_end: int = 0  # while it catches up: the newest window whose record it may have
    overdue_end: int = 0  # the last window that it alone was told is overdue
    fell_behind: asyncio.Event = field(default_factory=asyncio.Event)  # it must catch up again


class Subscribers:
    def __init__(self) -> None:
        self.all: dict[Subscriber, None] = {}  # in order of arrival
        self.untimed: dict[Subscriber, None] = {}  # these connected while the time was not known
        self.opening = asyncio.Semaphore(OPENED_AT_ONCE)
        self.dropped = 0
        self.last_fan_out_s = 0.0

    def publish(self, sequence: int, event: Callable[[bool], Sequence[bytes]]) -> None:
        """Skips those that are still catching up, or that another gateway took further. `event`
        gives the whole or the brief form, and a heartbeat.

        A client whose link has not taken the last record catches up at its own pace. So when this
        gateway gets a backlog from the ledger, no client's buffer overflows."""
        started_s, places = time.perf_counter(), (None, sequence - 1)

        def ready() -> Iterator[Subscriber]:
            """In one pass with the writes, as a connection's state is not in the CPU's cache."""
            for subscriber in self.all:
                if subscriber.sequence not in places or subscriber.transport.is_closing():
                    continue
                if subscriber.transport.get_write_buffer_size():
                    subscriber.sequence = sequence - 1
                    subscriber.fell_behind.set()
                else:
                    subscriber.sequence, subscriber.has_time = sequence, True
                    yield subscriber

        _write(ready(), event)
        self.last_fan_out_s = time.perf_counter() - started_s

    def announce(self, event: bytes) -> None:
        _write(self._keeping_up(self.all), lambda _: [event])

    def announce_to_laggards(
        self, end: int, lacks: Callable[[Subscriber], bool], event: bytes
    ) -> None:
        """For those that are still catching up, and have not got that window's record."""
        behind = self._keeping_up(filter(lacks, self.all))
        _write(behind, lambda _: [event])
        for subscriber in behind:
            subscriber.overdue_end = end

    def beat(self, heartbeat: bytes) -> None:
        """Only for those that got none with a record, as even a small write is costly."""
        _write(
            self._keeping_up(each for each in self.all if not each.has_time), lambda _: [heartbeat]
        )
        for subscriber in self.all:
            subscriber.has_time = False

    def disconnect_untimed(self) -> None:
        """A client takes a stream's first time for the answer to its request, so these ask anew."""
        while self.untimed:
            self.untimed.popitem()[0].transport.abort()

    def disconnect_all(self) -> None:
        for subscriber in self.all:
            subscriber.transport.abort()

    def _keeping_up(self, among: Iterable[Subscriber]) -> list[Subscriber]:
        """Drops those furthest behind. They resume by Last-Event-ID, and lose nothing."""
        connected = [each for each in among if not each.transport.is_closing()]
        unsent = {s: size for s in connected if (size := s.transport.get_write_buffer_size())}
        total = sum(unsent.values())
        for subscriber in sorted(unsent, key=unsent.__getitem__, reverse=True):
            if total <= MOST_UNSENT_BYTES_IN_ALL and unsent[subscriber] <= MOST_UNSENT_BYTES:
                break
            total -= unsent[subscriber]
            self.dropped += not subscriber.fell_behind.is_set()  # such a one counts as it ends
            connected.remove(subscriber)
            subscriber.transport.abort()
        return connected


def _write(subscribers: Iterable[Subscriber], event: Callable[[bool], Sequence[bytes]]) -> None:
    @cache
    def framed(is_brief: bool, framing: Framing) -> bytes:
        return framing.frame(*event(is_brief))

    asked_s = 0.0
    for subscriber in subscribers:
        # The wall's clock is used, as the monotonic one does not show a suspend.
        if abs((now_s := time.time()) - asked_s) > LABEL_LASTS_S:
            asked_s = now_s
            framed.cache_clear()
        subscriber.transport.write(framed(subscriber.is_brief, subscriber.framing))

"""Writes each event to every stream client. This is on the delay's critical path, so an event is
encoded once and goes straight to the sockets: no task wakes, and nobody waits for a slow reader."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

MOST_SUBSCRIBERS = 4096
MOST_UNSENT_BYTES = 256 << 10  # for one client
MOST_UNSENT_BYTES_IN_ALL = 16 << 20
NOT_PLACED = -1  # in place of a sequence, until the gateway knows where a new client begins


@dataclass(eq=False, slots=True)
class Subscriber:
    transport: asyncio.Transport
    chunked: bool  # HTTP/1.0 has no chunks
    sequence: int | None  # the last record that it has. None: it wants whatever comes next

    def write(self, event: bytes) -> None:
        self.transport.write(_chunk(event) if self.chunked else event)


class Subscribers:
    def __init__(self) -> None:
        self.all: dict[Subscriber, None] = {}  # in order of arrival
        self.dropped = 0
        self.last_fan_out_s = 0.0

    def publish(self, sequence: int, event: Callable[[], bytes]) -> None:
        """Skips those that are still catching up, or that another gateway took further. `event` is
        asked before each write, as an estimate turns late if the gateway is paused meanwhile."""
        started_s = time.perf_counter()
        ready = [each for each in self._keeping_up() if each.sequence in (None, sequence - 1)]
        for subscriber in ready:
            subscriber.sequence = sequence
        _write(ready, event)
        self.last_fan_out_s = time.perf_counter() - started_s

    def announce(self, event: bytes) -> None:
        _write(self._keeping_up(), lambda: event)

    def disconnect_all(self) -> None:
        for subscriber in self.all:
            subscriber.transport.abort()

    def _keeping_up(self) -> list[Subscriber]:
        """Drops those furthest behind. They resume by Last-Event-ID, and lose nothing."""
        unsent = {
            each: each.transport.get_write_buffer_size()
            for each in self.all
            if not each.transport.is_closing()
        }
        total = sum(unsent.values())
        for subscriber in sorted(filter(unsent.get, unsent), key=unsent.__getitem__, reverse=True):
            if total <= MOST_UNSENT_BYTES_IN_ALL and unsent[subscriber] <= MOST_UNSENT_BYTES:
                break
            total -= unsent.pop(subscriber)
            self.dropped += 1
            subscriber.transport.abort()
        return list(unsent)


def _write(subscribers: list[Subscriber], event: Callable[[], bytes]) -> None:
    chunk = cache(_chunk)
    for subscriber in subscribers:
        subscriber.transport.write(chunk(event()) if subscriber.chunked else event())


def _chunk(event: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(event), event)

"""Writes each event to every stream client. This is on the delay's critical path, so an event is
encoded once and goes straight to the sockets: no task wakes, and nobody waits for a slow reader."""

import asyncio
import time
from dataclasses import dataclass

from swingwatch.gateway.events import record_event

MOST_SUBSCRIBERS = 4096
MOST_UNSENT_BYTES = 256 << 10


@dataclass(eq=False, slots=True)
class Subscriber:
    transport: asyncio.Transport
    chunked: bool  # HTTP/1.0 has no chunks
    sequence: int | None  # the last record that it has. None: it wants whatever comes next


class Subscribers:
    def __init__(self) -> None:
        self.all: dict[Subscriber, None] = {}  # in order of arrival
        self.dropped = 0
        self.last_fan_out_s = 0.0

    def publish(self, sequence: int, body: bytes) -> None:
        """Skips those that are still catching up, or that another gateway took further."""
        started_s = time.perf_counter()
        ready = [each for each in self.all if each.sequence in (None, sequence - 1)]
        for subscriber in ready:
            subscriber.sequence = sequence
        self._write(ready, record_event(sequence, body))
        self.last_fan_out_s = time.perf_counter() - started_s

    def announce(self, event: bytes) -> None:
        self._write(list(self.all), event)

    def disconnect_all(self) -> None:
        for subscriber in self.all:
            subscriber.transport.abort()

    def _write(self, subscribers: list[Subscriber], event: bytes) -> None:
        chunk = b"%x\r\n%b\r\n" % (len(event), event)
        for subscriber in subscribers:
            transport = subscriber.transport
            if transport.is_closing():
                continue
            if transport.get_write_buffer_size() > MOST_UNSENT_BYTES:
                self.dropped += 1
                transport.abort()  # it resumes by Last-Event-ID, and loses nothing
            else:
                transport.write(chunk if subscriber.chunked else event)

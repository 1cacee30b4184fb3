"""Writes to many sockets at once.

Most of a write's time is the kernel's, and it holds no Python lock, so a few threads share it.
"""

import asyncio
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

HELPERS = 2  # more only queue for the interpreter's lock
WRITES_A_HELPER = 32

_helpers = ThreadPoolExecutor(HELPERS, "burst")

Write = tuple[asyncio.Transport, int, bytes]  # an open transport, its bare socket, and what to send


def write_together(writes: Sequence[Write]) -> None:
    """As `transport.write` on each, of which none may be listed twice."""
    clear = []
    for write in writes:
        transport, _, data = write
        if transport.get_write_buffer_size():
            transport.write(data)
        else:
            clear.append(write)
    queue = iter(clear)
    helpers = min(HELPERS, len(clear) // WRITES_A_HELPER, len(os.sched_getaffinity(0)) - 1)
    shares = [_helpers.submit(_write_some, queue) for _ in range(helpers)]
    unwritten = _write_some(queue)
    for share in shares:
        if not share.cancel():  # one that never got a core is not waited for
            unwritten += share.result()
    for transport, rest in unwritten:
        transport.write(rest)


def _write_some(queue: Iterator[Write]) -> list[tuple[asyncio.Transport, bytes]]:
    """Returns what the kernel did not take. The transport will queue it, or meet the same error."""
    unwritten = []
    for transport, descriptor, data in queue:
        try:
            written = os.write(descriptor, data)
        except OSError:
            written = 0
        if written < len(data):
            unwritten.append((transport, data[written:]))
    return unwritten

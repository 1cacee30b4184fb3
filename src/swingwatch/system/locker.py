"""Connections that outlast the process which opened them, so that what they hold is not lost.

A locker is a pair of sockets that the supervisor keeps open. A descriptor that is on its way
through it stays open too. journal/wakes.md has the reasons.
"""

import os
import socket
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from swingwatch.system.linux import memory_file
from swingwatch.system.recent_reads import RecentReads

IN_A_MESSAGE = 250  # descriptors. Linux allows 253
Note = tuple[str, bytes, int]  # a stream, its configuration, and its tries that are left for CFG-3


class Locker:
    def __init__(self) -> None:
        self._ends = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self.reads = RecentReads()  # which its holder may not have passed on yet

    def put(self, connections: Sequence[tuple[Note, socket.socket]]) -> None:
        """In place of what it held."""
        for _, connection in self.take():
            connection.close()
        for at in range(0, len(connections), IN_A_MESSAGE):
            notes, some = zip(*connections[at : at + IN_A_MESSAGE], strict=True)
            with suppress(OSError), os.fdopen(memory_file("notes"), "wb", buffering=0) as file:
                file.write(msgspec.msgpack.encode(notes))
                file.seek(0)
                socket.send_fds(self._ends[0], [b"."], [each.fileno() for each in (file, *some)])

    def take(self) -> list[tuple[Note, socket.socket]]:
        found: list[tuple[Note, socket.socket]] = []
        with suppress(BlockingIOError):
            while descriptors := socket.recv_fds(self._ends[1], 1, 1 + IN_A_MESSAGE)[1]:
                with os.fdopen(descriptors.pop(0), "rb") as file:
                    notes = msgspec.msgpack.decode(file.read(), type=list[Note])
                found += zip(notes, (socket.socket(fileno=n) for n in descriptors), strict=False)
        return found

    def close(self) -> None:
        self.reads.close()
        for end in self._ends:
            end.close()

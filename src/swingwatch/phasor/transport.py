"""Non-blocking sockets that are read when asked, so that no frame wakes the process."""

import asyncio
import mmap
import socket
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

READ_BYTES = 1 << 20
MAX_READS = 8  # in one go, so that a flood cannot starve the area's other work
MAX_DATAGRAMS = 2048
BUFFER_BYTES = 4 << 20  # asked of the kernel for each socket
DATAGRAM_COST_BYTES = 4096  # of that room, besides its content
FULLEST = 1 / 4  # of it, before a UDP port must be read
BURST_S = 0.45  # datagrams that came within so long share an arrival, so that gaps still show
SO_TIMESTAMPNS, TIMESPEC = 35, struct.Struct("@ll")
NOTE_BYTES = socket.CMSG_SPACE(TIMESPEC.size)

Address = tuple[Any, ...]
Receiver = Callable[[bytes, float | None], None]  # what came, and when
_room = memoryview(mmap.mmap(-1, READ_BYTES, flags=mmap.MAP_PRIVATE))


async def resolve(host: str, port: int) -> tuple[socket.AddressFamily, Address]:
    try:  # the loop's resolver starts threads, which a numeric address does not need
        found = socket.getaddrinfo(host.encode(), port, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        try:
            found = await asyncio.get_running_loop().getaddrinfo(host, port)
        except UnicodeError:
            raise OSError("that is not a host name") from None
    family, *_, address = min(found, key=lambda entry: entry[0] != socket.AF_INET)
    return family, address


async def connect(connection: socket.socket, address: Address) -> None:
    connection.setblocking(False)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    await asyncio.get_running_loop().sock_connect(connection, address)
    # Linux then makes room for so much, and still lets the buffer grow, as SO_RCVBUF would not.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, BUFFER_BYTES)


@contextmanager
def watching(connection: socket.socket, for_bytes: int, tell: Callable[[], None]) -> Iterator[None]:
    """Tells for as long as so much waits to be read, or the connection has ended."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, for_bytes)
    (loop := asyncio.get_running_loop()).add_reader(connection.fileno(), tell)
    try:
        yield
    finally:
        loop.remove_reader(connection.fileno())


def read_connection(connection: socket.socket, receive: Receiver) -> None:
    """Hands over what has come. Raises OSError once the connection has ended."""
    with suppress(BlockingIOError):
        for _ in range(MAX_READS):
            size, notes, *_ = connection.recvmsg_into([_room], NOTE_BYTES)
            if not size:
                raise ConnectionError("the device closed the connection")
            receive(bytes(_room[:size]), _arrival_s(notes))
            if size < READ_BYTES:
                return


def read_by_frames(
    connection: socket.socket, lacking_bytes: int, frame_bytes: int
) -> tuple[bytes, list[tuple[int, float | None]]]:
    """What has come, and the arrivals of some of its frames, by where those start. The last
    arrival is that of its end. An error is left for the next `read_connection` to find.

    The kernel merges the packets that wait, 17 at most, and keeps the last one's arrival. So each
    read ends on the first byte of a frame, and a new arrival shows that a group ended in that
    frame. `lacking_bytes` complete the frame that was last read.
    """
    read, groups, last_notes = connection.recvmsg_into, [], None
    start, end = 0, lacking_bytes + 1
    with suppress(OSError):
        while end <= READ_BYTES:
            size, notes, _, _ = read([_room[start:end]], NOTE_BYTES)
            if size and notes != last_notes:
                groups.append((start - 1, last_notes := notes))
            if (start := start + size) < end:
                break
            end += frame_bytes
    ends = [*(at for at, _ in groups[1:]), start]
    return bytes(_room[:start]), [(ends[n], _arrival_s(own)) for n, (_, own) in enumerate(groups)]


def peek_end(connection: socket.socket, count: int) -> tuple[bytes, float | None]:
    """The last bytes that wait to be read, and when they came. All stay in the kernel."""
    try:
        size, notes, *_ = connection.recvmsg_into([_room], NOTE_BYTES, socket.MSG_PEEK)
    except OSError:  # none wait, or it has ended, which the next read finds
        return b"", None
    return bytes(_room[:size][-count:]), _arrival_s(notes)


def _arrival_s(notes: list[tuple[int, int, bytes]]) -> float | None:
    """When the kernel got the last of those bytes, by the monotonic clock."""
    if not notes:
        return None
    seconds, nanoseconds = TIMESPEC.unpack(notes[0][2])
    return float(seconds + nanoseconds / 1e9 - time.time() + time.monotonic())


@dataclass
class _Burst:
    host: str
    first_s: float
    last_s: float
    datagrams: list[bytes]


class DatagramPort:
    """A UDP port that several streams may share. Each hears its own device's address only, which
    may send to any address of this machine."""

    def __init__(self, family: socket.AddressFamily, port: int) -> None:
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        self.listeners: dict[tuple[str, int], Receiver] = {}
        try:
            self.socket.setblocking(False)
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
            self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            if family == socket.AF_INET6:
                self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            self.offer(port > 0)  # both sides must, so a port that is in use is still refused
            self.socket.bind(("", port))
            self.offer(False)
        except OSError:
            self.socket.close()
            raise
        self._room_bytes = self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        self._read_at_s, self.filling_s = time.monotonic(), 0.0  # for how long it may go unread

    @contextmanager
    def listening(self, host: str, idcode: int, receive: Receiver) -> Iterator[None]:
        if (host, idcode) in self.listeners:
            raise OSError("another stream has the same address, IDCODE and `listen_port`")
        self.listeners[host, idcode] = receive
        try:
            yield
        finally:
            del self.listeners[host, idcode]

    def offer(self, is_offered: bool) -> None:
        """Lets another process open this port. The kernel then gives that one the datagrams."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_offered)

    def read(self) -> None:
        """Hands over each sender's datagrams together, as far as they came together."""
        came, cost_bytes = list[_Burst](), 0
        newest: dict[str, _Burst] = {}
        with suppress(BlockingIOError):
            for _ in range(MAX_DATAGRAMS):
                size, notes, _, (host, *_) = self.socket.recvmsg_into([_room], NOTE_BYTES)
                at_s, own = _arrival_s(notes) or time.monotonic(), newest.get(host)
                if not own or at_s > own.first_s + BURST_S:
                    came.append(own := _Burst(host, at_s, at_s, []))
                own.datagrams.append(bytes(_room[:size]))
                newest[host], own.last_s = own, at_s
                cost_bytes += size + DATAGRAM_COST_BYTES
        if came:
            since_s, self._read_at_s = self._read_at_s, time.monotonic()
            took_s = self._read_at_s - since_s
            filling_s = FULLEST * self._room_bytes / cost_bytes * took_s
            self.filling_s = min(filling_s, self.filling_s + min(took_s, 1) / 10)  # wary of a lull
        for (host, _), receive in self.listeners.items():
            for own in (own for own in came if own.host == host):
                receive(b"".join(own.datagrams), own.last_s)


class DatagramPorts:
    """An area's UDP ports."""

    def __init__(self) -> None:
        self._open: dict[tuple[socket.AddressFamily, object], DatagramPort] = {}

    def opened(self, family: socket.AddressFamily, port: int, user: object) -> DatagramPort:
        """Port 0 is any free one, which only this `user` gets."""
        if (key := (family, port or user)) not in self._open:
            self._open[key] = DatagramPort(family, port)
        return self._open[key]

    def close_unused(self) -> None:
        """Another process may need them."""
        for key in [key for key, port in self._open.items() if not port.listeners]:
            self._open.pop(key).socket.close()

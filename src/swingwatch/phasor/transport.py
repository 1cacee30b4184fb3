"""Non-blocking sockets that are read when asked, so that no frame wakes the process."""

import asyncio
import socket
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

READ_BYTES = 65536
MAX_READS = 64  # in one go, so that a flood cannot starve the area's other work
MAX_DATAGRAMS = 2048
DATAGRAM_BUFFER_BYTES = 4 << 20
SO_TIMESTAMPNS, TIMESPEC = 35, struct.Struct("@ll")
NOTE_BYTES = socket.CMSG_SPACE(TIMESPEC.size)

Address = tuple[Any, ...]
Receiver = Callable[[bytes, float | None], None]  # what came, and when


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


def read_connection(connection: socket.socket, receive: Receiver) -> None:
    """Hands over what has come. Raises OSError once the connection has ended."""
    with suppress(BlockingIOError):
        for _ in range(MAX_READS):
            received, notes, *_ = connection.recvmsg(READ_BYTES, NOTE_BYTES)
            if not received:
                raise ConnectionError("the device closed the connection")
            receive(received, _arrival_s(notes))


def _arrival_s(notes: list[tuple[int, int, bytes]]) -> float | None:
    """When the kernel got the last of those bytes, by the monotonic clock."""
    if not notes:
        return None
    seconds, nanoseconds = TIMESPEC.unpack(notes[0][2])
    return float(seconds + nanoseconds / 1e9 - time.time() + time.monotonic())


def address_facing(family: socket.AddressFamily, device: Address, port: int) -> Address:
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.connect(device)  # sends nothing, but picks the route
        host, _, *scope = probe.getsockname()
    return host, port, *scope


class DatagramPort:
    """A UDP port that several streams may share. Each hears its own device's address only."""

    def __init__(self, family: socket.AddressFamily, address: Address) -> None:
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        self.listeners: dict[tuple[str, int], Receiver] = {}
        try:
            self.socket.setblocking(False)
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, DATAGRAM_BUFFER_BYTES)
            self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            self.socket.bind(address)
        except OSError:
            self.socket.close()
            raise

    @contextmanager
    def listening(self, host: str, idcode: int, receive: Receiver) -> Iterator[None]:
        if (host, idcode) in self.listeners:
            raise OSError("another stream has the same address, IDCODE and `listen_port`")
        self.listeners[host, idcode] = receive
        try:
            yield
        finally:
            del self.listeners[host, idcode]

    def read(self) -> None:
        with suppress(BlockingIOError):
            for _ in range(MAX_DATAGRAMS):
                datagram, notes, _, source = self.socket.recvmsg(READ_BYTES, NOTE_BYTES)
                for (host, _), receive in self.listeners.items():
                    if host == source[0]:
                        receive(datagram, _arrival_s(notes))


class DatagramPorts:
    """An area's UDP ports. They listen only on the interface that leads to the device."""

    def __init__(self) -> None:
        self._open: dict[tuple[Address, object], DatagramPort] = {}

    def facing(
        self, family: socket.AddressFamily, device: Address, port: int, user: object
    ) -> DatagramPort:
        """Port 0 is any free one, which only this `user` gets."""
        address = address_facing(family, device, port)
        if (key := (address, None if port else user)) not in self._open:
            self._open[key] = DatagramPort(family, address)
        return self._open[key]

    def close_unused(self) -> None:
        """Another process may need them."""
        for key in [key for key, port in self._open.items() if not port.listeners]:
            self._open.pop(key).socket.close()

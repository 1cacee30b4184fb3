"""How many packets etcd has had to send again to each member, by Linux's own counters."""

import socket
import struct
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field

LOOKS = 6  # that are remembered
LOSSY_LOOKS = 4  # of those. A sudden long round trip makes TCP send again too, but only briefly
LEAST_LOSS = 0.05
SEARCH_EVERY = 10  # looks, for new connections. It also searches when one has ended
STRANDED_RESENDS = 5  # of one packet. TCP then waits over 6 s before the next

# From Linux's sock_diag.h, inet_diag.h and tcp.h. No privilege is needed.
_SOCK_DIAG, _BY_FAMILY, _ONE, _DUMP, _INFO, _ESTABLISHED = 4, 20, 1, 0x301, 2, 1
_REQUEST = struct.Struct("IHH8xBBBxI48s")
_RESENDS, _ID = 3, slice(4, 52)
_HEADER, _ATTRIBUTE = struct.Struct("IH10x"), struct.Struct("HH")
_SOCKET = struct.Struct("=24x16s4xQ20x")  # the remote host, and a number that is never used again
_COUNTS = struct.Struct("100xI32xI")  # tcpi_total_retrans, tcpi_segs_out


class PacketLoss:
    """On the connections that a local port has accepted, on which a leader sends to the others."""

    def __init__(self, port: int) -> None:
        self._port = _Port(port)
        self._totals: dict[int, tuple[int, int]] = {}
        self._looks: deque[tuple[Counter[bytes], Counter[bytes]]] = deque(maxlen=LOOKS)

    def lossy_hosts(self) -> int:
        """Takes another look. Call it at a steady pace."""
        resent, sent, before, self._totals = Counter[bytes](), Counter[bytes](), self._totals, {}
        for host, number, totals in _connections(self._port):
            self._totals[number] = totals
            resent[host] += totals[0] - before.get(number, totals)[0]
            sent[host] += totals[1] - before.get(number, totals)[1]
        self._looks.append((resent, sent))
        return sum(
            sum(again[host] > 0 for again, _ in self._looks) >= LOSSY_LOOKS
            and sum(again[host] - LEAST_LOSS * every[host] for again, every in self._looks) > 0
            for host in sent
        )


def stranded_hosts(port: int) -> set[str]:
    """The addresses to which a connection of this port waits long for its next retransmission."""
    hosts = set()
    for message in _search(port):
        if message[_RESENDS] >= STRANDED_RESENDS:
            family, (host, _) = message[0], _SOCKET.unpack_from(message)
            hosts.add(socket.inet_ntop(family, host[:4] if family == socket.AF_INET else host))
    return hosts


@dataclass
class _Port:
    number: int
    known: list[tuple[int, bytes]] = field(default_factory=list)  # each connection's family and id
    looks: int = 0


def _connections(port: _Port) -> Iterator[tuple[bytes, int, tuple[int, int]]]:
    """A search walks the kernel's whole table, for many ms. So it mostly asks for known ones."""
    messages = [each for family, known in port.known for each in _asked(_ONE, family, known)]
    if port.looks % SEARCH_EVERY == 0 or not 0 < len(messages) == len(port.known):
        messages = _search(port.number)
    port.known, port.looks = [(each[0], each[_ID]) for each in messages], port.looks + 1
    for message in messages:
        with suppress(struct.error):
            at = _SOCKET.size
            while (attribute := _ATTRIBUTE.unpack_from(message, at))[1] != _INFO:
                at += -(-attribute[0] // 4) * 4
            host, number = _SOCKET.unpack_from(message)
            yield host, number, _COUNTS.unpack_from(message, at + _ATTRIBUTE.size)


def _search(port: int) -> list[bytes]:
    families = socket.AF_INET, socket.AF_INET6
    return [each for family in families for each in _asked(_DUMP, family, port.to_bytes(2))]


def _asked(flags: int, family: int, wanted: bytes) -> Iterator[bytes]:
    """The established connections. None where the kernel or a sandbox does not tell."""
    with (
        suppress(OSError),
        socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _SOCK_DIAG) as kernel,
    ):
        about = socket.IPPROTO_TCP, 1 << (_INFO - 1), 1 << _ESTABLISHED, wanted
        kernel.send(_REQUEST.pack(_REQUEST.size, _BY_FAMILY, flags, family, *about))
        while reply := kernel.recv(1 << 16, socket.MSG_DONTWAIT):  # it answers as it is asked
            while reply:
                size, kind = _HEADER.unpack_from(reply)
                if kind == _BY_FAMILY and reply[_HEADER.size + 1] == _ESTABLISHED:
                    yield reply[_HEADER.size : size]
                reply = reply[size:]

"""What Linux knows of a TCP connection. One that is closing gives zeros."""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
import time

_SIOCOUTQNSD = 0x894B  # from Linux's sockios.h
_ROUND_TRIPS = struct.Struct("68xI76xI")  # tcpi_rtt and tcpi_min_rtt of its tcp.h, in microseconds
_PACKETS = struct.Struct("100xI52xI")  # tcpi_total_retrans and tcpi_data_segs_out
_HEARD = struct.Struct("52xI")  # tcpi_last_data_recv, in milliseconds
_TICK_S = time.clock_getres(6)  # of CLOCK_MONOTONIC_COARSE
_STATE = struct.Struct("B")  # tcpi_state
_CLOSED_STATES = 7, 8  # TCP_CLOSE and TCP_CLOSE_WAIT
_CLOSING = OSError, AttributeError, ValueError


def undelivered_bytes(transport: asyncio.Transport) -> int:
    """What was written and is not known to have reached the peer's machine."""
    return _queued_bytes(transport, termios.TIOCOUTQ)


def unsent_bytes(transport: asyncio.Transport) -> int:
    """What waits for room in TCP's window. Only a slow link has much, however long it is."""
    return _queued_bytes(transport, _SIOCOUTQNSD)


def _queued_bytes(transport: asyncio.Transport, request: int) -> int:
    try:
        queued = fcntl.ioctl(transport.get_extra_info("socket").fileno(), request, bytes(4))
    except _CLOSING:
        return 0
    return transport.get_write_buffer_size() + int.from_bytes(queued, sys.byteorder)


def _tcp_info(transport: asyncio.Transport, fields: struct.Struct) -> tuple[int, ...] | None:
    try:
        connection = transport.get_extra_info("socket")
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size)
    except _CLOSING:
        return None
    return fields.unpack(info)


def round_trips_s(transport: asyncio.Transport) -> tuple[float, float]:
    """The recent mean, and the shortest of the last five minutes."""
    recent_us, shortest_us = _tcp_info(transport, _ROUND_TRIPS) or (0, 0)
    return recent_us / 1e6, shortest_us / 1e6


def packet_counts(transport: asyncio.Transport) -> tuple[int, int]:
    """How many it has sent again, and in all."""
    resent, sent = _tcp_info(transport, _PACKETS) or (0, 0)
    return resent, sent


def heard_ago_s(transport: asyncio.Transport) -> float:
    """Since its newest bytes reached this machine, however long the process took to read them.
    It may be too short by two of the kernel's ticks, and is never too long."""
    (ago_ms,) = _tcp_info(transport, _HEARD) or (0,)
    return max(0.0, ago_ms / 1000 - _TICK_S)


def is_abandoned(transport: asyncio.Transport) -> bool:
    """Whether either side has closed it, even if its last bytes are still unread."""
    state = _tcp_info(transport, _STATE)
    return state is None or transport.is_closing() or state[0] in _CLOSED_STATES


def queue_s(transport: asyncio.Transport) -> float:
    """How long its packets have lately waited in the network's queues."""
    recent_s, shortest_s = round_trips_s(transport)
    return recent_s - shortest_s


def notice_dead_peer(transport: asyncio.Transport, after_s: int) -> None:
    """TCP's own back-off would keep a link useless long after a partition has healed.

    An idle connection is probed at least twice in that time, so one lost packet does not end it.
    """
    connection = transport.get_extra_info("socket")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, after_s // 2)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * after_s)

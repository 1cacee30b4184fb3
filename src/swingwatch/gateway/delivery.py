"""TCP delivers what it holds once a cut heals, however old. These end the connection instead."""

import asyncio
import socket

UNDELIVERED_S = 3.0  # for a figure that is sent as current
STALLED_S = 30.0  # for anything else


def drop_if_undelivered(transport: asyncio.BaseTransport, after_s: float) -> None:
    if not transport.is_closing():
        connection = transport.get_extra_info("socket")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * after_s))

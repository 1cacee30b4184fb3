"""Serves the stream to a bounded number of allowed clients."""

import asyncio
import ipaddress
import logging
import math
from collections.abc import Callable, Sequence

from swingwatch.config import C37Output, NamedMode
from swingwatch.gateway.c37.frames import ResultFrames, Snapshot
from swingwatch.gateway.delivery import UNDELIVERED_S, drop_if_undelivered
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.framing import Command, Kind, encode_frame
from swingwatch.phasor.server import CONFIGURATION_KINDS, StreamClient

log = logging.getLogger(__name__)

LOOPBACK = ipaddress.ip_network("127.0.0.0/8"), ipaddress.ip_network("::1")
MAX_CLIENTS = 16
LONGEST_HELD_S = 0.1  # of a frame that is made, as the gateway may be paused between two receivers
HEADER_TEXT = b"swingwatch: oscillation modes and alarms. The values are in the analog channels."


class _Client(StreamClient):
    def __init__(self, server: "ResultServer") -> None:
        super().__init__()
        self._server, self.started = server, False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        drop_if_undelivered(transport, UNDELIVERED_S)
        self._server.admit(self)

    def connection_lost(self, error: Exception | None) -> None:
        self._server.clients.pop(self, None)

    def obey(self, idcode: int, command: int) -> None:
        configuration, second = self._server.frames.configuration, int(self._server.now_s())
        if idcode != configuration.idcode:
            return
        if command in (Command.START, Command.STOP):
            self.started = command == Command.START
        elif command == Command.SEND_HEADER:
            self.send(encode_frame(Kind.HEADER, idcode, HEADER_TEXT, second))
        elif kind := CONFIGURATION_KINDS.get(command):
            self.send(encode_configuration(configuration, kind, second))


class ResultServer:
    def __init__(
        self,
        output: C37Output,
        named: Sequence[NamedMode],
        now_s: Callable[[], float],
        snapshot: Callable[[], Snapshot],
    ) -> None:
        self.frames, self.now_s = ResultFrames(output, named), now_s
        self.clients: dict[_Client, None] = {}  # oldest first
        self._output, self._snapshot = output, snapshot
        self._allowed = [*LOOPBACK, *map(ipaddress.ip_network, output.allow)]

    def admit(self, client: _Client) -> None:
        """When all places are taken, the oldest client that asked for no data gives way."""
        peer = client.transport.get_extra_info("peername")
        idle = next((other for other in self.clients if not other.started), None)
        full = len(self.clients) >= MAX_CLIENTS
        if not (peer and self.allows(peer[0])) or (full and idle is None):
            client.transport.abort()
            return
        if full and idle:
            del self.clients[idle]
            idle.transport.abort()
        self.clients[client] = None

    def allows(self, address: str) -> bool:
        return any(ipaddress.ip_address(address) in network for network in self._allowed)

    def listening_hosts(self, own_host: str) -> list[str]:
        """C37.118 has no authentication, so it stays on this machine unless others are allowed."""
        if not own_host.startswith("127."):
            return [own_host if self._output.allow else "127.0.0.1"]
        return [own_host, *self._output.open_addresses()]

    async def run(self, own_host: str) -> None:
        hosts, port, rate = self.listening_hosts(own_host), self._output.port, self._output.rate
        # One server's gateways share its own addresses, so a receiver gets whichever is running.
        listener = await asyncio.get_running_loop().create_server(
            lambda: _Client(self), hosts, port, reuse_port=len(hosts) > 1
        )
        log.info("serving C37.118 on port %d of %s", port, " and ".join(hosts))
        sent = 0
        try:
            while True:
                await asyncio.sleep(-self.now_s() % (1 / rate))
                tick = math.floor(self.now_s() * rate)
                started = [client for client in self.clients if client.started]
                if started and tick != sent:  # after a stall there is a gap, and nothing made up
                    sent, frame = tick, self.frames.frame(tick, self._snapshot())
                    for client in started:
                        if self.now_s() - (tick + 1) / rate < LONGEST_HELD_S:
                            client.send(frame)
        finally:
            listener.close()
            for client in list(self.clients):
                client.transport.abort()

"""The simulated sensors: a C37.118 server in which a command's IDCODE, less one, picks a stream."""

import asyncio
import math
import time

from swingwatch.arrays import RATE_HZ
from swingwatch.config import NodeContext
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.framing import Command, Kind, encode_frame
from swingwatch.phasor.server import CONFIGURATION_KINDS, StreamClient
from swingwatch.simulator.dynamics import BLOCK
from swingwatch.simulator.outbox import Outbox
from swingwatch.simulator.setup import Simulation, load_simulation

# Blocks end on a window's end, so this starts the encoding 0.6 s after one, clear of the solve.
AHEAD_TICKS = round(3.4 * RATE_HZ)
TICK_MARGIN_S = 0.003
MAX_BACKLOG_TICKS = 30 * RATE_HZ  # after a longer stall, or a step of the clock, frames are lost
MAX_CLIENTS_PER_AREA = 4
CACHE_MIB = 64


class Client(StreamClient):
    def __init__(self, server: "SensorServer") -> None:
        super().__init__()
        self._server = server
        self.stream = 0
        self.outbox: Outbox | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.admit(self)

    def connection_lost(self, error: Exception | None) -> None:
        self._server.clients.pop(self, None)

    def obey(self, idcode: int, command: int) -> None:
        simulation, second, stream = self._server.simulation, int(time.time()), idcode - 1
        if not 0 <= stream < self._server.streams or self.transport.is_closing():
            return
        if command == Command.START and (self.outbox is None or stream != self.stream):
            self.stream, self.outbox = stream, Outbox(simulation, stream, self._server.tick() + 1)
        elif command == Command.STOP:
            self.outbox = None
        elif command == Command.SEND_HEADER:
            text = b"swingwatch: " + (b"a replay" if simulation.replay else b"a simulated grid")
            self.send(encode_frame(Kind.HEADER, stream + 1, text, second))
        elif kind := CONFIGURATION_KINDS.get(command):
            self.send(encode_configuration(simulation.layout(stream).configuration, kind, second))


class SensorServer:
    """Sends on each tick, and encodes only in the time left before the next."""

    def __init__(self, simulation: Simulation) -> None:
        self.simulation = simulation
        self.streams = len(simulation.stream_areas)
        self.clients: dict[Client, None] = {}  # served in the order in which they came

    def tick(self) -> int:
        return math.floor((time.time() - self.simulation.origin_s) * RATE_HZ)

    def admit(self, client: Client) -> None:
        """When all places are taken, the oldest client that asked for no frames gives way. Its
        machine may have lost power, which only a write to it would show."""
        self.clients[client] = None
        if len(self.clients) > MAX_CLIENTS_PER_AREA * self.streams:
            idle = next(each for each in self.clients if each.outbox is None)
            del self.clients[idle]
            idle.transport.abort()

    async def serve(self, host: str, port: int) -> None:
        Outbox(self.simulation, 0, self.tick() + BLOCK).prepare_block()  # the first is the slowest
        listener = await asyncio.get_running_loop().create_server(
            lambda: Client(self), host, port, backlog=self.streams + 100
        )
        try:
            while True:
                tick = self.tick()
                self._send(tick)
                await asyncio.sleep(0)  # uvloop writes at the end of a turn of the loop
                next_s = self.simulation.origin_s + (tick + 1) / RATE_HZ
                self._prepare(tick, next_s - TICK_MARGIN_S)
                await asyncio.sleep(min(max(next_s - time.time(), 0.001), 1 / RATE_HZ))
        finally:
            listener.close()
            for client in list(self.clients):
                client.transport.abort()

    def _send(self, tick: int) -> None:
        for client in self.clients:
            if client.outbox is None:
                continue
            if abs(tick - client.outbox.next_tick) > MAX_BACKLOG_TICKS:
                client.outbox = Outbox(self.simulation, client.stream, tick)
            client.send(client.outbox.take(tick))

    def _prepare(self, tick: int, deadline_s: float) -> None:
        outboxes = [client.outbox for client in self.clients if client.outbox]
        short = [outbox for outbox in outboxes if outbox.ready_until < tick + AHEAD_TICKS]
        for outbox in sorted(short, key=lambda outbox: outbox.ready_until):
            outbox.prepare_block()
            if time.time() > deadline_s:
                break


async def run(context: NodeContext) -> None:
    server = SensorServer(load_simulation(context.root, CACHE_MIB))
    await server.serve(context.node.host, context.node.port)

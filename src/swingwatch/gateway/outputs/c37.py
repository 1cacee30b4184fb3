"""The points as an IEEE C37.118 stream, for a bounded number of allowed clients.

C37.118 marks data as invalid for a whole station, so each group of points is a station.
FREQ means the grid's own frequency to every receiver, so it is always 0 Hz, as from a
PMU without a voltage. NaN would be plainer, but pypmu and its forks drop a frame that has it there.
"""

import asyncio
import logging
import math
import struct
from binascii import crc_hqx
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from swingwatch.config import C37Output, NamedMode
from swingwatch.gateway.delivery import UNDELIVERED_S, drop_if_undelivered
from swingwatch.gateway.outputs.ems import is_among
from swingwatch.gateway.outputs.points import ALARM_BITS, Group, Snapshot, alarm_bits, groups
from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.codec.framing import Command, Kind, encode_frame
from swingwatch.phasor.server import CONFIGURATION_KINDS, StreamClient

log = logging.getLogger(__name__)

STAT_CHANGED, CHANGED_S = 0x0400, 60  # "configuration change", and how long the standard shows it
STAT_ABSENT = 0x8000  # "absent data tags have been inserted: do not use values"
CLOCK_FAILURE = 0xF << 24  # the time quality, above the fraction: "time not reliable"
# Receivers count stations, so each kind keeps the place that it had when it was added.
PLACES = {"ALARMS": 0, "SWING": 1, "W": 2, "A": 2, "SWING VOLTAGE": 3, "N": 4, "HEARTBEAT": 5}
LOOPBACK = "127.0.0.0/8", "::1"
MAX_CLIENTS = 16
LONGEST_HELD_S = 0.1  # of a frame that is made, as the gateway may be paused between two receivers
HEADER_TEXT = b"swingwatch: oscillation modes and alarms. The values are in the analog channels."


class ResultFrames:
    def __init__(self, output: C37Output, named: Sequence[NamedMode]) -> None:
        self._named, self.changed_at_s = named, -math.inf
        listed = [group[:2] for group in self._groups(Snapshot(None, None, []), 0)]
        # All gateways must give one count, whenever they started, so it comes from the layout.
        count = crc_hqx(repr([listed, output.rate, output.nominal_hz]).encode(), 0)
        own = {"nominal_hz": output.nominal_hz, "change_count": count}
        stations = [
            replace(Station(name, idcode, phasors=(), analogs=channels), **own)
            for idcode, (name, channels) in enumerate(listed, 1)
        ]
        stations[0] = replace(stations[0], digital_words=1, bit_names=ALARM_BITS)
        self.configuration = Configuration(output.idcode, tuple(stations), output.rate)

    def follow(self, earlier: "ResultFrames", now_s: float) -> None:
        """A receiver that dials again may keep the configuration that it had."""
        is_same = earlier.configuration == self.configuration
        self.changed_at_s = earlier.changed_at_s if is_same else now_s

    def _groups(self, now: Snapshot, time_s: float) -> list[Group]:
        """STATE is the digital word of ALARMS."""
        analog = (group for group in groups(self._named, now, time_s) if group.name != "STATE")
        return sorted(analog, key=lambda g: PLACES[g.name if g.name in PLACES else g.name[0]])

    def frame(self, tick: int, now: Snapshot) -> bytes:
        """`tick` counts frames since 1970."""
        configuration = self.configuration
        time_s = tick / configuration.rate
        status = STAT_CHANGED * (time_s < self.changed_at_s + CHANGED_S)
        blocks = [_block(group, status) for group in self._groups(now, time_s)]
        blocks[0] += sum(is_set << bit for bit, is_set in enumerate(alarm_bits(now))).to_bytes(2)
        second, step = divmod(tick, configuration.rate)
        fraction = round(step * configuration.time_base / configuration.rate)
        fraction |= CLOCK_FAILURE * now.is_time_in_doubt
        return encode_frame(Kind.DATA, configuration.idcode, b"".join(blocks), second, fraction)


def _block(group: Group, status: int) -> bytes:
    numbers = [0, 0, *(group.values or [None] * len(group.channels))]
    floats = (math.nan if number is None else number for number in numbers)
    return struct.pack(f">H{len(numbers)}f", status | STAT_ABSENT * (not group.values), *floats)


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
        return is_among(address, self._output.allow or LOOPBACK)

    def listening_hosts(self, own_host: str) -> list[str]:
        """C37.118 has no authentication, so it stays on this machine unless others are allowed."""
        if not own_host.startswith("127."):
            own = [own_host] * bool(self._output.allow)
            return own + ["127.0.0.1"] * self.allows("127.0.0.1")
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

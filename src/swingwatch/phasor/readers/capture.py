"""C37.118 in pcap and pcapng captures, over TCP or UDP on any port."""

import logging
import struct
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any

import dpkt

from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.readers.frames import sources_of
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import BadFile, SensorSource, open_binary

CAPTURE_MAGICS = {
    bytes.fromhex(magic)[::order]
    for magic in ("a1b2c3d4", "a1b23c4d", "0a0d0d0a")
    for order in (1, -1)
}
MAX_FLOWS = 4096
MAX_EARLY_SEGMENTS = 64  # after so many, the one they wait for was not captured
SEQUENCE_SPAN = 1 << 32
_DAMAGE = (dpkt.Error, struct.error, ValueError, IndexError)

log = logging.getLogger(__name__)


def _bare_ip(packet: bytes) -> Any:
    return dpkt.ip6.IP6(packet) if packet[0] >> 4 == 6 else dpkt.ip.IP(packet)


_IP_IN_LINK: dict[int, Callable[[bytes], Any]] = {
    1: lambda packet: dpkt.ethernet.Ethernet(packet).data,
    113: lambda packet: dpkt.sll.SLL(packet).data,
    276: lambda packet: dpkt.sll2.SLL2(packet).data,
    **dict.fromkeys([0, 108], lambda packet: _bare_ip(packet[4:])),
    **dict.fromkeys([12, 101, 228, 229], _bare_ip),
}


def read_capture(path: Path, scratch: Scratch) -> list[SensorSource]:
    return sources_of(path.name, frames_in_capture(path), scratch, heeds_change_bit=True)


def frames_in_capture(path: Path) -> Iterator[tuple[str, list[bytes]]]:
    """(sender, frames). A device may send its configuration by TCP and its data by UDP."""
    flows: dict[tuple[Any, ...], _Flow] = {}
    with open_binary(path) as file:
        for ip in _ip_packets(path.name, file):
            segment = ip.data
            is_tcp = isinstance(segment, dpkt.tcp.TCP)
            if is_tcp:
                key = ip.src, ip.dst, segment.sport, segment.dport
            elif getattr(ip, "p", None) == dpkt.ip.IP_PROTO_UDP:
                key = ip.src, ip.dst, None, None  # later fragments of a datagram have no ports
            else:
                continue
            flow = flows[key] = flows.pop(key) if key in flows else _Flow()
            if len(flows) > MAX_FLOWS:
                del flows[next(iter(flows))]
            payload = segment if isinstance(segment, bytes) else bytes(segment.data)
            if frames := flow.on_segment(segment) if is_tcp else flow.splitter.feed(payload):
                yield ip.src.hex(), frames
    for key, flow in flows.items():
        yield key[0].hex(), flow.finish()


class _Flow:
    """Puts TCP segments back in order, and drops what was sent twice."""

    def __init__(self) -> None:
        self.splitter = FrameSplitter()
        self._expected = -1
        self._early: dict[int, bytes] = {}

    def on_segment(self, segment: Any) -> list[bytes]:
        frames = []
        if segment.flags & dpkt.tcp.TH_SYN:
            frames = self.finish()
            self._expected = segment.seq + 1
        elif segment.data:
            self._expected = segment.seq if self._expected < 0 else self._expected
            half = SEQUENCE_SPAN // 2
            start = self._expected + (segment.seq - self._expected + half) % SEQUENCE_SPAN - half
            self._early[start] = max(segment.data, self._early.get(start, b""), key=len)
        return frames + self._deliver(MAX_EARLY_SEGMENTS)

    def finish(self) -> list[bytes]:
        return self._deliver(0) + self.splitter.finish()

    def _deliver(self, patience: int) -> list[bytes]:
        frames = []
        while self._early and (min(self._early) <= self._expected or len(self._early) > patience):
            start = min(self._early)
            payload = self._early.pop(start)
            frames += self.splitter.feed(payload[max(self._expected - start, 0) :])
            self._expected = max(self._expected, start + len(payload))
        return frames


def _ip_packets(name: str, file: IO[bytes]) -> Iterator[Any]:
    try:
        reader = dpkt.pcap.UniversalReader(file)
    except _DAMAGE:
        raise BadFile("its capture header is damaged") from None
    if reader.datalink() not in _IP_IN_LINK:
        raise BadFile(f"its link type {reader.datalink()} is not Ethernet, loopback or raw IP")
    ip_in = _IP_IN_LINK[reader.datalink()]
    try:
        for _, packet in reader:
            try:
                ip = ip_in(packet)
            except _DAMAGE:
                continue
            if isinstance(ip, dpkt.ip.IP | dpkt.ip6.IP6):
                yield ip
    except (*_DAMAGE, MemoryError):
        log.warning("%s: the capture is cut short or damaged; read as far as it goes", name)

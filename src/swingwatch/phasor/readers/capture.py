"""C37.118 in pcap and pcapng captures, over TCP or UDP on any port."""

import logging
import struct
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any

import dpkt

from swingwatch.phasor.codec.framing import UNREAD_VERSION, FrameSplitter
from swingwatch.phasor.readers.source import BadFile, open_binary

CAPTURE_MAGICS = {
    bytes.fromhex(magic)[::order]
    for magic in ("a1b2c3d4", "a1b23c4d", "0a0d0d0a")
    for order in (1, -1)
}
MAX_FLOWS = 4096
MAX_EARLY_SEGMENTS = 64  # after so many, the one they wait for was not captured
FRAGMENTS_WITHIN = 4096  # packets, from the first of a datagram to its last
MAX_BLOCK_BYTES = 64 << 20
SEQUENCE_SPAN = 1 << 32
VLAN, HSR = b"\x81\x00", b"\x89\x2f"  # Ethernet types
ERSPAN_2, ERSPAN_3, BRIDGED = 0x88BE, 0x22EB, 0x6558  # GRE types. ERSPAN 1 is 2 without a count
_SECTION = bytes.fromhex("0a0d0d0a")
_PACKET_HEADS = {dpkt.pcapng.PCAPNG_BT_EPB: "I8xI", dpkt.pcapng.PCAPNG_BT_PB: "H10xI"}
_DAMAGE = (dpkt.Error, struct.error, ValueError, IndexError, RecursionError)

log = logging.getLogger(__name__)


def _bare_ip(packet: bytes) -> Any:
    return dpkt.ip6.IP6(packet) if packet[0] >> 4 == 6 else dpkt.ip.IP(packet)


def _in_ethernet(packet: bytes) -> Any:
    """Also under an HSR tag, or inside the GRE packet in which a switch has mirrored it."""
    type_at = 12 + 4 * (packet[12:14] == VLAN)
    if packet[type_at : type_at + 2] == HSR:
        packet = packet[:type_at] + packet[type_at + 6 :]
    ip = dpkt.ethernet.Ethernet(packet).data
    if getattr(ip, "p", None) != dpkt.ip.IP_PROTO_GRE:
        return ip
    flags, kind = struct.unpack_from(">HH", gre := bytes(ip.data))
    inner = gre[4 + 4 * (flags & 0xB000).bit_count() :]  # a checksum, a key and a count may follow
    tag_bytes = {ERSPAN_2: 8 * bool(flags & 0x1000), ERSPAN_3: 12 + 8 * (inner[11] & 1), BRIDGED: 0}
    return _in_ethernet(inner[tag_bytes[kind] :]) if kind in tag_bytes else ip


_IP_IN_LINK: dict[int, Callable[[bytes], Any]] = {
    1: _in_ethernet,
    113: lambda packet: dpkt.sll.SLL(packet).data,
    276: lambda packet: dpkt.sll2.SLL2(packet).data,
    **dict.fromkeys([0, 108], lambda packet: _bare_ip(packet[4:])),
    **dict.fromkeys([12, 101, 228, 229], _bare_ip),
}


def frames_in_capture(path: Path) -> Iterator[tuple[str, list[bytes]]]:
    """(sender, frames), where a sender is an address and a port, as in 7f000001:4712."""
    udp_ports: dict[tuple[Any, ...], int] = {}
    flows: dict[tuple[Any, ...], _Flow] = {}
    with open_binary(path) as file:
        for ip in _fragments_in_order(_ip_packets(path.name, file)):
            segment = ip.data
            is_tcp = isinstance(segment, dpkt.tcp.TCP)
            if is_tcp:
                key = ip.src, ip.dst, segment.sport, segment.dport
            elif getattr(ip, "p", None) == dpkt.ip.IP_PROTO_UDP:
                datagram = ip.src, ip.dst, getattr(ip, "id", 0)  # its later fragments have no ports
                udp_ports[datagram] = getattr(segment, "sport", None) or udp_ports.get(datagram, 0)
                key = ip.src, ip.dst, udp_ports[datagram], None
                if len(udp_ports) > MAX_FLOWS:
                    del udp_ports[next(iter(udp_ports))]
            else:
                continue
            flow = flows[key] = flows.pop(key) if key in flows else _Flow()
            if len(flows) > MAX_FLOWS:
                del flows[next(iter(flows))]
            payload = segment if isinstance(segment, bytes) else bytes(segment.data)
            if frames := flow.on_segment(segment) if is_tcp else flow.splitter.feed(payload):
                yield f"{ip.src.hex()}:{key[2]}", frames
    for key, flow in flows.items():
        yield f"{key[0].hex()}:{key[2]}", flow.finish()
    if any(flow.splitter.has_version_3 for flow in flows.values()):
        log.warning("%s: its %s", path.name, UNREAD_VERSION)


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


def _fragments_in_order(packets: Iterator[Any]) -> Iterator[Any]:
    """Holds back each IPv4 datagram's fragments until all have come, and gives each once."""
    waiting: dict[tuple[Any, ...], tuple[int, dict[int, Any]]] = {}
    for count, ip in enumerate(packets):
        # One that lacks a fragment is dropped, as its id will be used again.
        while waiting and waiting[oldest := next(iter(waiting))][0] < count - FRAGMENTS_WITHIN:
            del waiting[oldest]
        if not isinstance(ip, dpkt.ip.IP) or not (ip.mf or ip.offset):
            yield ip
            continue
        _, parts = waiting.setdefault(key := (ip.src, ip.dst, ip.p, ip.id), (count, {}))
        parts[8 * ip.offset] = ip
        chain, at = [], 0
        while (part := parts.get(at)) is not None and len(part.data):
            chain.append(part)
            at += len(part.data)
        if chain and not chain[-1].mf:
            del waiting[key]
            yield from chain


def _ip_packets(name: str, file: IO[bytes]) -> Iterator[Any]:
    is_next_generation, unknown, count = file.read(4) == _SECTION, Counter[int](), 0
    file.seek(0)
    try:
        for link, packet in (_pcapng_packets if is_next_generation else _pcap_packets)(file):
            count += 1
            if link not in _IP_IN_LINK:
                unknown[link] += 1
                continue
            try:
                ip = _IP_IN_LINK[link](packet)
            except _DAMAGE:
                continue
            if isinstance(ip, dpkt.ip.IP | dpkt.ip6.IP6):
                yield ip
    except (*_DAMAGE, MemoryError):
        if not count:
            raise BadFile("its capture header is damaged") from None
        log.warning("%s: the capture is cut short or damaged; read as far as it goes", name)
    for link, lost in unknown.items():
        cause = f"link type {link} is not Ethernet, loopback or raw IP"
        if unknown.total() == count:
            raise BadFile(f"its {cause}")
        log.warning("%s: left out %d packets whose %s", name, lost, cause)


def _pcap_packets(file: IO[bytes]) -> Iterator[tuple[int, bytes]]:
    reader = dpkt.pcap.Reader(file)
    return ((reader.datalink(), packet) for _, packet in reader)


def _pcapng_packets(file: IO[bytes]) -> Iterator[tuple[int, bytes]]:
    """Each with its own interface's link type. dpkt's reader knows only the first interface."""
    order, links = "<", list[int]()
    while head := file.read(12):
        if head[:4] == _SECTION:
            order, links = "<" if head[8] == 0x4D else ">", []
        kind, size = struct.unpack_from(order + "II", head)
        if (
            not 12 <= size <= MAX_BLOCK_BYTES
            or len(body := head[8:] + file.read(size - 12)) < size - 8
        ):
            raise ValueError("a block is cut short")
        if kind == dpkt.pcapng.PCAPNG_BT_IDB:
            links.append(struct.unpack_from(order + "H", body)[0])
        elif kind in _PACKET_HEADS:
            interface, length = struct.unpack_from(order + _PACKET_HEADS[kind], body)
            yield links[interface], body[20 : 20 + length]
        elif kind == dpkt.pcapng.PCAPNG_BT_SPB:
            yield links[0], body[4:-4]

"""A capture's IP fragments are joined by their offsets."""

import dpkt
import pytest
from support.forms import pcapng

from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.readers.capture import frames_in_capture


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0), (0, 0, 1, 1, 2, 2)])
def test_ct14_fragments_may_come_twice_or_in_any_order(tmp_path, order):
    station = Station("ASH", 1, phasors=(Phasor("V1"), Phasor("I1", True)))
    frame = encode_configuration(Configuration(1, (station,)))
    datagram = bytes(dpkt.udp.UDP(sport=4713, dport=4713, ulen=len(frame) + 8, data=frame))
    packets = [dpkt.ip.IP(id=1, p=17, data=datagram[40 * n :][:40]) for n in order]
    for n, packet in zip(order, packets, strict=True):
        packet.mf, packet.offset = n < 2, 5 * n
    found = frames_in_capture(pcapng(tmp_path / "a.pcapng", [list(map(bytes, packets))]))
    assert [each for *_, own in found for each in own] == [frame]

"""OS13: frames inside other protocols' packets, and frames of a version that is not read."""

import shutil
import struct
import subprocess

import dpkt
import numpy as np
import pytest
from support.forms import EPOCH, SWING_HZ, packets
from support.recordings import all_samples

from swingwatch.errors import UserError
from swingwatch.phasor.codec.framing import FrameSplitter, checksum
from swingwatch.phasor.recording import open_recording

ADDRESSES, IP = bytes(12), b"\x08\x00"


def hsr(packet):
    return ADDRESSES + struct.pack(">3H", 0x892F, len(packet) + 6, 7) + IP + packet


def mirrored(head):
    def wrap(packet):
        gre = bytes.fromhex(head) + ADDRESSES + IP + packet
        return ADDRESSES + IP + bytes(dpkt.ip.IP(src=bytes(4), dst=bytes(4), p=47, data=gre))

    return wrap


WRAPPERS = {
    "hsr": hsr,
    "hsr in a vlan": lambda packet: ADDRESSES + b"\x81\x00\x00\x05" + hsr(packet)[12:],
    "erspan 1": mirrored("000088be"),
    "erspan 2": mirrored("100088be 00000001 10000001 00000000"),
    "erspan 3": mirrored("100022eb 00000001 20000001 00000000 00000000"),
    "erspan 3, long": mirrored("100022eb 00000001 20000001 00000000 00000001 0c000000 00000000"),
}


def captured(path, wrap, ip_packets):
    with path.open("wb") as file:
        dpkt.pcap.Writer(file).writepkts((0, wrap(packet)) for packet in ip_packets)
    return path


@pytest.mark.parametrize("name", WRAPPERS)
def test_os13_a_wrapped_capture_is_read(tmp_path, name):
    recording = open_recording([captured(tmp_path / "a", WRAPPERS[name], packets(1, 4712, [0]))])
    np.testing.assert_allclose(all_samples(recording, EPOCH, 60), 60.01 + SWING_HZ[:1], atol=1e-5)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("tshark"), reason="TShark is not installed")
@pytest.mark.parametrize("name", WRAPPERS)
def test_tshark_finds_the_same_frames_in_those_wrappers(tmp_path, name):
    path = captured(tmp_path / "a.pcap", WRAPPERS[name], packets(1, 4712, [0])[:5])
    shown = subprocess.run(
        ["tshark", "-r", path, "-Y", "synphasor"], capture_output=True, check=True
    )
    assert len(shown.stdout.splitlines()) == 5


@pytest.mark.parametrize("kind", [0x03, 0x83])
def test_os13_version_3_is_named_and_damage_is_not_taken_for_it(tmp_path, caplog, kind):
    body = bytes([0xAA, kind, 0, 30]) + bytes(24)
    (path := tmp_path / "a.c37").write_bytes(9 * (body + checksum(body).to_bytes(2)))
    with pytest.raises(UserError):
        open_recording([path])
    assert "version 3" in caplog.text
    (splitter := FrameSplitter()).feed(9 * (body + b"no"))
    assert splitter.skipped_bytes and not splitter.has_version_3

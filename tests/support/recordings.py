"""One small recording, and ways to save it."""

import io

import dpkt
import numpy as np
from support.pmu import ORIGIN_S, swing

from swingwatch.phasor.recording import open_recording

SECONDS = 6
TIMES_S = np.arange(SECONDS * 30) / 30
DEVIATION_HZ, ANGLE_RAD = swing(TIMES_S)
FREQUENCY_HZ = 60 + DEVIATION_HZ
STATIONS = ["North", "Süd", "West 2"]


def table(head, *columns, delimiter=","):
    """Text with these header lines. A column is a list of strings, or an array of numbers."""
    cells = [[f"{value:.7f}" for value in c] if isinstance(c, np.ndarray) else c for c in columns]
    return "\n".join([*head, *map(delimiter.join, zip(*cells, strict=True))]) + "\n"


def save(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def all_samples(recording, start_s=0, seconds=SECONDS):
    spans = (recording.samples(area, start_s, start_s + seconds) for area in recording.area_ids)
    return np.concatenate(list(spans))


def assert_reads_as(paths, expected=FREQUENCY_HZ, start_s=0, names=STATIONS, hz=1e-5, hints=None):
    recording = open_recording(paths, hints=hints)
    assert list(recording.area_names.values()) == names
    assert abs(recording.start_s - start_s) < 1e-3
    assert abs(recording.end_s - start_s - SECONDS) < 1e-3
    np.testing.assert_allclose(all_samples(recording, start_s), expected, rtol=0, atol=hz)


def tcp_segments(content, size=700, first=2**32 - 2000):
    return [
        dpkt.tcp.TCP(sport=4712, dport=5000, seq=(first + at) % 2**32, flags=16, data=part)
        for at in range(0, len(content), size)
        for part in [content[at : at + size]]
    ]


def udp_segments(datagrams):
    return [dpkt.udp.UDP(sport=4713, dport=4713, ulen=8 + len(d), data=d) for d in datagrams]


def capture(segments, writer=dpkt.pcap.Writer):
    """A capture file's bytes."""
    file = io.BytesIO()
    packets = writer(file, snaplen=262144)
    for segment in segments:
        protocol = 6 if isinstance(segment, dpkt.tcp.TCP) else 17
        ip = dpkt.ip.IP(src=b"\x7f\0\0\2", dst=b"\x7f\0\0\1", p=protocol, data=segment)
        packets.writepkt(bytes(dpkt.ethernet.Ethernet(data=ip)), ts=ORIGIN_S)
    return file.getvalue()


def ringdown(hz=0.5, damping_pct=6.0, amplitude_hz=0.03, areas=10, seconds=26, onset_s=1):
    """[area, sample]: the same amplitude everywhere, half the areas against the other half."""
    ratio = damping_pct / 100
    pole = 2 * np.pi * hz * (1j - ratio / np.sqrt(1 - ratio**2))
    elapsed_s = (np.arange(seconds * 30) / 30 - onset_s).clip(0)
    sides = np.resize([1, -1], areas)[:, None]
    noise = np.random.default_rng(0).normal(0, 2e-5, (areas, seconds * 30))
    return 60 + sides * amplitude_hz * np.exp(pole * elapsed_s).imag + noise

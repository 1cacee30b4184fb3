"""Made-up recordings with known answers, the forms that they are saved in."""

import json
import re
import socket
import struct
import subprocess
import sys
from dataclasses import dataclass

import dpkt
import numpy as np
import pandas as pd
import pytest

from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.codec.data import Layout

NAMES = "Ash Beech Cedar Elm Fir Hazel Larch Maple Oak Pine Rowan Yew".split()  # noqa: SIM905
EPOCH = 1_700_000_040  # a whole minute
MODE_HZ, MODE_PCT = 0.4, 6.0


def times(seconds=60, rate=30):
    return np.arange(round(seconds * rate)) / rate


def ringdown(t, count=12, peak_hz=0.02, start_s=25, seed=0, noise_hz=5e-5):
    """[station, sample]: deviations in Hz, of one mode at MODE_HZ and MODE_PCT."""
    rng, since = np.random.default_rng(seed), np.clip(t - start_s, 0, None)
    omega, zeta = 2 * np.pi * MODE_HZ, MODE_PCT / 100
    swing = np.exp(-zeta * omega / np.sqrt(1 - zeta**2) * since) * np.sin(omega * since)
    shape = np.linspace(1, 0.6, count) * np.where(np.arange(count) % 2, -1, 1)
    return peak_hz * np.outer(shape, swing) + noise_hz * rng.standard_normal((count, len(t)))


def forced(t, count=6, source=2, mw=60.0, hz=0.7, start_s=15, seed=0):
    """One station drives a swing that the others absorb.

    Gives [station, sample] of the deviation in Hz, the voltage's angle in radians, and the
    complex power in MVA that the station sends out.
    """
    rng = np.random.default_rng(seed)
    swing = np.clip((t - start_s) / 2, 0, 1) * np.sin(2 * np.pi * hz * t)
    noise = rng.standard_normal((3, count, len(t)))
    deviation_hz = 0.01 * np.outer(np.linspace(1, 0.7, count), swing)
    steps = (deviation_hz[:, 1:] + deviation_hz[:, :-1]) * np.pi * (t[1] - t[0])
    angle_rad = np.c_[np.zeros(count), steps.cumsum(axis=1)] + 1e-5 * noise[0]
    shares = np.where(np.arange(count) == source, 1, -1 / (count - 1))
    power = 400 + 50j + mw * np.outer(shares, swing) + 0.05 * noise[1]
    return deviation_hz + 5e-5 * noise[2], angle_rad, power


def write_csv(path, columns):
    """`columns` maps headings to values. The first holds the times."""

    def cell(value, form):
        return value if isinstance(value, str) else "" if np.isnan(value) else format(value, form)

    cells = [
        [cell(value, ".10g" if at else ".6f") for value in own]
        for at, own in enumerate(columns.values())
    ]
    path.write_text("\n".join(map(",".join, [list(columns), *zip(*cells, strict=True)])) + "\n")
    return path


STATIONS = NAMES[:6]
T = times()
SWING_HZ = ringdown(T, len(STATIONS))
PEAK_MHZ, PEAK_MW, SOURCE = 18.4, 60, 2  # of SWING_HZ, and of `metered`


@dataclass
class Result:
    code: int
    said: str  # standard error
    events: list[dict]

    @property
    def areas(self):
        assert self.code == 0, self.said
        return int(re.search(r"^areas: (\d+)", self.said, re.M)[1])

    def is_refusal_naming(self, *words):
        """Whether it is a refusal whose message has one of these words, outside a file's name."""
        if self.code != 1 or "Traceback" in self.said:
            return False
        return any(word in self.said.splitlines()[-1].split(": ", 2)[-1] for word in words)


def analyze(*arguments):
    command = [sys.executable, "-m", "swingwatch", "analyze", *map(str, arguments)]
    command += ["--events", "--json", "--jobs", "1"]
    done = subprocess.run(command, capture_output=True, text=True)
    return Result(done.returncode, done.stderr, list(map(json.loads, done.stdout.splitlines())))


def assert_ringdown(found):
    """The one event is the ringdown made here."""
    assert found.areas == len(STATIONS), found.said
    seen = [(e["kind"], e["frequency_hz"], e["damping_pct"], e["peak_mhz"]) for e in found.events]
    hz, pct = pytest.approx(MODE_HZ, abs=0.005), pytest.approx(MODE_PCT, abs=0.3)
    assert seen == [("ringdown", hz, pct, pytest.approx(PEAK_MHZ, rel=0.1))], found.said


def assert_forced(found):
    """The one event in MW is the forced swing made here, with its size and its source."""
    assert found.areas == len(STATIONS), found.said
    seen = [
        (e["frequency_hz"], e["peak_mw"], (e["source"] or {}).get("area"))
        for e in found.events
        if e["peak_mw"] is not None
    ]
    hz, mw = pytest.approx(0.7, abs=0.03), pytest.approx(PEAK_MW, rel=0.05)
    assert seen == [(hz, mw, SOURCE)], found.said


def stamps(t, epoch=EPOCH):
    moments = pd.to_datetime(np.round((epoch + t) * 1000).astype(np.int64), unit="ms")
    return [text[:-3] for text in moments.strftime("%Y-%m-%d %H:%M:%S.%f")]


def wide(path, names=STATIONS, time=T, heading="time", hz=60 + SWING_HZ):
    return write_csv(path, {heading: time, **dict(zip(names, hz, strict=True))})


def by_station(columns_of):
    """`columns_of(number, name)` gives one station's columns."""
    return {k: v for n, name in enumerate(STATIONS) for k, v in columns_of(n, name).items()}


def metered(number, offset_deg=30.0):
    """One station of the forced swing, in Hz, V, A, degrees, MW and Mvar."""
    deviation_hz, angle_rad, power = (part[number] for part in forced(T))
    noise = np.random.default_rng(number).standard_normal((2, len(T)))
    angle_rad = angle_rad + np.radians(offset_deg)
    current = np.conj(power * 1e6 / 3 / (132_800 * np.exp(1j * angle_rad)))
    return {
        "f": 60 + deviation_hz,
        "vm": 132_800 + 20 * noise[0],
        "va": np.degrees(angle_rad),
        "im": np.abs(current),
        "ia": np.degrees(np.angle(current)),
        "mw": power.real,
        "mvar": power.imag + 0.05 * noise[1],
    }


def power_csv(path, offset_deg=30.0, rows=slice(None), **changed):
    """A keyword gives a quantity another heading, and a factor for its values."""
    forms = {"f": "F", "vm": "VM (V)", "va": "VA (deg)", "im": "IM (A)", "ia": "IA (deg)"}
    forms = {key: (heading, 1) for key, heading in forms.items()} | changed

    def columns_of(number, name):
        values = metered(number, offset_deg)
        return {f"{name}:{head}": values[key][rows] * by for key, (head, by) in forms.items()}

    return write_csv(path, {"time": T[rows], **by_station(columns_of)})


def frequency_channels(hz=60 + SWING_HZ):
    return [(f"{name}:Frequency", "F", "Hz", own) for name, own in zip(STATIONS, hz, strict=True)]


def comtrade(path, channels, t=T, rate=30, rows=slice(None), line_hz=60, station="Ash"):
    """The 2013 revision in ASCII. A channel is its name, `ph` field, unit and values."""
    kept = np.arange(len(t))[rows]
    start = "14/11/2023,22:14:00.000000"
    lines = [f"{station},recorder,2013", f"{len(channels)},{len(channels)}A,0D"]
    lines += [
        f"{number},{name},{ph},,{unit},1,0,0,-999999,999999,1,1,P"
        for number, (name, ph, unit, _) in enumerate(channels, 1)
    ]
    lines += [str(line_hz), str(int(rate > 0)), f"{rate},{len(kept)}", start, start]
    path.write_text("\r\n".join([*lines, "ASCII", "1", "0,0", "0,0", ""]))
    data = (
        ",".join([str(number), f"{t[at] * 1e6:.0f}", *(f"{c[3][at]:.10g}" for c in channels)])
        for number, at in enumerate(kept, 1)
    )
    path.with_suffix(".dat").write_text("\r\n".join([*data, ""]))
    return path


def packets(host, port, numbers, idcode=1, status=0):
    """One TCP connection, as IP packets: a CFG-2 frame, then the data of these stations."""
    configuration = Configuration(idcode, tuple(Station(STATIONS[n], n + 1) for n in numbers))
    layout, deviation_hz = Layout(configuration), 0.01 + SWING_HZ[list(numbers)]
    angle_rad = deviation_hz.cumsum(axis=1) * 2 * np.pi / 30
    data = layout.encode(EPOCH + T, 60 + deviation_hz, angle_rad, status=status)
    size, found, sequence = layout.frame_bytes, [], 1000
    frames = [data[at : at + size] for at in range(0, len(data), size)]
    for frame in [encode_configuration(configuration), *frames]:
        segment = dpkt.tcp.TCP(sport=port, dport=50000, seq=sequence, flags=24, data=frame)
        source, target = map(socket.inet_aton, (f"192.0.2.{host}", "192.0.2.100"))
        found.append(bytes(dpkt.ip.IP(src=source, dst=target, p=6, data=segment)))
        sequence += len(frame)
    return found


ETHERNET, LOOPBACK, RAW_IP = 1, 0, 101
_LINK_HEADS = {ETHERNET: bytes(12) + b"\x08\x00", LOOPBACK: struct.pack("<I", 2), RAW_IP: b""}


def pcapng(path, connections, links=None):
    """`links` gives each connection's link type. Each type is one interface."""

    def block(kind, body):
        size = len(body := body + bytes(-len(body) % 4)) + 12
        return struct.pack("<II", kind, size) + body + struct.pack("<I", size)

    links = links or [ETHERNET] * len(connections)
    interfaces = list(dict.fromkeys(links))
    blocks = [block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))]
    blocks += [block(1, struct.pack("<HHI", link, 0, 65535)) for link in interfaces]
    for together in zip(*connections, strict=True):
        for link, packet in zip(links, together, strict=True):
            size = len(packet := _LINK_HEADS[link] + packet)
            head = struct.pack("<5I", interfaces.index(link), 0, 0, size, size)
            blocks.append(block(6, head + packet))
    path.write_bytes(b"".join(blocks))
    return path

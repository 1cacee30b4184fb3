"""Our decoder against TShark's reading of real devices, and TShark against our encoder."""

import csv
import gzip
import re
import shutil
import subprocess
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest
from support.pmu import ORIGIN_S
from support.recordings import all_samples, capture, save, udp_segments

from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind, encode_command
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.raw import ruled
from swingwatch.phasor.readers.capture import frames_in_capture
from swingwatch.phasor.recording import open_recording

CAPTURES = Path(__file__).parents[4] / "shared/data/captures"
needs_captures = pytest.mark.skipif(not CAPTURES.is_dir(), reason=f"{CAPTURES} is absent")
needs_tshark = pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")
PHASOR = re.compile(r'Phasor #1: "[^"]*", +([\d.]+)V ∠ *(-?[\d.]+)°')


def decode_capture(path):
    sent = [frame for _, frames in frames_in_capture(path) for frame in frames]
    runs = ruled(*StreamDecoder().feed(sent))
    return layout_of(runs[0].configuration), b"".join(run.frames for run in runs)


def tshark(path):
    command = ["tshark", "-n", "-r", path, "-O", "synphasor"]
    return subprocess.run(command, capture_output=True, check=True, encoding="utf-8").stdout


@needs_captures
@pytest.mark.parametrize(("name", "count"), [("1PMU", 252), ("4in1PMU", 1342)])
def test_device_captures_decode_to_tsharks_values(name, count):
    layout, frames = decode_capture(CAPTURES / f"C37.118_{name}_TCP.pcap")
    with gzip.open(CAPTURES / f"C37.118_{name}_TCP.tshark.csv.gz", "rt") as file:
        rows = list(csv.DictReader(file))

    def column(field):
        return [value for row in rows for value in row[f"synphasor.{field}"].split(";")]

    seconds = [
        datetime.strptime(stamp[:-14], "%b %d, %Y %H:%M:%S").replace(tzinfo=UTC).timestamp()
        for stamp in column("soc")
    ]
    times_s = seconds + np.array(column("fracsec_raw"), float) / layout.configuration.time_base
    deviations_mhz = np.array(column("frequency_deviation_from_nominal"), float).reshape(count, -1)
    np.testing.assert_array_equal(layout.times_s(frames), times_s)
    np.testing.assert_allclose(layout.decode(frames).frequency_hz.T, 50 + deviations_mhz / 1000)


@needs_captures
def test_dead_stations_with_a_good_status_and_the_gap_are_missing():
    recording = open_recording([CAPTURES / "C37.118_4in1PMU_TCP.pcap"])
    samples = all_samples(recording, int(recording.start_s) + 1, 29)
    assert np.isnan(samples[1:]).all()
    assert np.isnan(samples[0]).sum() / 30 == pytest.approx(3.56, abs=0.2)
    assert np.nanmax(np.abs(samples[0] - 50)) < 0.005


@needs_captures
@needs_tshark
def test_a_devices_phasors_decode_to_tsharks_values():
    path = CAPTURES / "C37.118_1PMU_TCP.pcap"
    layout, frames = decode_capture(path)
    ours = layout.decode(frames)
    volts, degrees = np.array(PHASOR.findall(tshark(path)), float).T
    np.testing.assert_allclose(ours.magnitude_v[0], volts, atol=0.01)
    np.testing.assert_allclose(np.degrees(ours.angle_rad[0]), degrees, atol=0.001)


@needs_tshark
@pytest.mark.parametrize(("kind", "nominal_hz"), [(Kind.CFG2, 60), (Kind.CFG3, 50)])
def test_tshark_decodes_what_we_send_in_every_number_format(tmp_path, kind, nominal_hz):
    phasors = Phasor("V1"), Phasor("I1", is_current=True)
    stations = (Station(f"S{n}", n, nominal_hz, n, phasors, ("MW",), n % 2) for n in range(16))
    config = Configuration(7, tuple(stations))
    deviation_mhz, angle_rad = 10 * np.arange(16) - 75, np.linspace(-3, 3, 16)
    frames = Layout(config).encode(
        [ORIGIN_S + 0.5], nominal_hz + deviation_mhz[:, None] / 1000, angle_rad[:, None], 230e3
    )
    sent = encode_command(7, Command.START) + encode_configuration(config, kind) + frames
    report = tshark(save(tmp_path / "a.pcap", capture(udp_segments(FrameSplitter().feed(sent)))))
    assert report.count("Checksum Status: Good") == 3 and "Malformed" not in report
    assert "Fraction of second: 500" in report
    hz = re.findall(r"(?:actual frequency: |Actual frequency value: )([\d.]+)", report)
    np.testing.assert_allclose(np.array(hz, float), nominal_hz + deviation_mhz / 1000, atol=1e-4)
    volts, degrees = np.array(PHASOR.findall(report), float).T
    np.testing.assert_allclose(volts, 230e3, rtol=1e-4)
    np.testing.assert_allclose(degrees, np.degrees(angle_rad), atol=0.01)

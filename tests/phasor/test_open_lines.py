"""A station's lines are read, although the voltage of one of them is dead."""

import numpy as np
import pytest
from support.forms import EPOCH, SOURCE, T, analyze, assert_forced, by_station, metered, write_csv

from swingwatch.offline.study import Options, Study
from swingwatch.phasor.codec.configuration import (
    Component,
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import HEADER, Kind, checksum

NOISE = np.random.default_rng(9).standard_normal((4, len(T)))
DEAD = {
    "zero": np.zeros(len(T), complex),
    "missing": np.full(len(T), np.nan, complex),
    "noise": 40 * (NOISE[0] + 1j * NOISE[1]),
    "induced": (3000 + 5 * NOISE[0]) * np.exp(1j * (2 + 1e-3 * NOISE[1])),
}
NO_CURRENT = 0.1 * (NOISE[2] + 1j * NOISE[3])
ASH = metered(SOURCE)


def live(values):
    """Its voltage and its current."""
    return (values[f"{q}m"] * np.exp(1j * np.radians(values[f"{q}a"])) for q in "vi")


def first_line_open(values, dead, from_s=0):
    """Both voltages, and then both currents."""
    volts, amperes = live(values)
    return np.where(from_s <= T, DEAD[dead], volts), volts, NO_CURRENT, amperes


def as_frames(folder, names, phasors, component=None):
    """The currents are the last two."""
    own = [Phasor(n, at >= len(phasors) - 2, component=component) for at, n in enumerate(names)]
    configuration = Configuration(1, (Station("Ash", 1, phasors=tuple(own)),))
    content = Layout(configuration).encode(EPOCH + T, ASH["f"])
    frames = np.frombuffer(content, np.uint8).reshape(len(T), -1).copy()
    polar = np.stack([np.abs(phasors).T, np.angle(phasors).T], axis=2).astype(">f4", order="C")
    frames[:, HEADER.size + 2 :][:, : 8 * len(own)] = polar.view(np.uint8).reshape(len(T), -1)
    bodies = (frame[:-2].tobytes() for frame in frames)
    content = b"".join(body + checksum(body).to_bytes(2) for body in bodies)
    kind = Kind.CFG3 if component else Kind.CFG2
    (path := folder / "a.c37").write_bytes(encode_configuration(configuration, kind) + content)
    return path


def columns(station, values, names, phasors, volts=" (V)"):
    found = {f"{station}:F": values["f"]}
    for at, (name, phasor) in enumerate(zip(names, phasors, strict=True)):
        letter, unit = ("I", " (A)") if at >= len(phasors) - 2 else ("V", volts)
        found[f"{station}:{name} {letter}M{unit}"] = np.abs(phasor)
        found[f"{station}:{name} {letter}A (deg)"] = np.degrees(np.angle(phasor))
    return found


def as_table(folder, names, phasors, volts=" (V)"):
    return write_csv(folder / "a.csv", {"time": T, **columns("Ash", ASH, names, phasors, volts)})


def last_mw_and_hz(path):
    recording = Study([path], Options()).recording
    span = recording.start_s, recording.start_s + 60
    return recording.terminals(0, *span).mw[-1], recording.samples(0, *span)[0]


def assert_last_line_is_read(path, hz=ASH["f"]):
    found_mw, found_hz = last_mw_and_hz(path)
    np.testing.assert_allclose(found_mw, ASH["mw"], atol=0.5)
    np.testing.assert_allclose(found_hz, hz, atol=1e-4)


@pytest.mark.parametrize("from_s", [0, 20])
@pytest.mark.parametrize("dead", DEAD)
@pytest.mark.parametrize(
    "names",
    [
        "NORTH V,SOUTH V,NORTH I,SOUTH I",
        "LINE 1 V,LINE 2 V,LINE 1 I,LINE 2 I",
        "L1 V1,L2 V1,L1 I1,L2 I1",
        "V1,V2,I1,I2",
        "V1YPM,V1ZPM,I1WPM,I1XPM",
    ],
)
def test_cl54_frames_with_an_open_first_line(tmp_path, names, dead, from_s):
    phasors = first_line_open(ASH, dead, from_s)
    hz = np.where(phasors[0] == 0, np.nan, ASH["f"])  # CL72: it was measured on that voltage
    assert_last_line_is_read(as_frames(tmp_path, names.split(","), phasors), hz)


def test_cl54_frames_whose_components_are_stated(tmp_path):
    names, phasors = ["VA", "VB", "IA", "IB"], first_line_open(ASH, "noise")
    assert_last_line_is_read(as_frames(tmp_path, names, phasors, Component.POSITIVE))


@pytest.mark.parametrize("volts", [" (V)", ""], ids=["unit", "bare"])
@pytest.mark.parametrize("from_s", [0, 20])
@pytest.mark.parametrize("dead", DEAD)
def test_cl54_a_table_with_an_open_first_line(tmp_path, dead, from_s, volts):
    names, phasors = ["East", "West", "North", "South"], first_line_open(ASH, dead, from_s)
    assert_last_line_is_read(as_table(tmp_path, names, phasors, volts))


@pytest.mark.parametrize("form", ["frames", "table"])
@pytest.mark.parametrize("own", ["live", "unwired", "low"])
def test_cl54_a_line_has_the_voltage_of_its_name_unless_that_is_dead(tmp_path, form, own):
    volts, amperes = live(ASH)
    phasors = {
        "live": (2.2 * volts, volts, NO_CURRENT, amperes),
        "unwired": (volts, DEAD["noise"], NO_CURRENT, amperes),
        "low": (volts, volts / 55, NO_CURRENT, amperes * 55),
    }[own]
    if form == "frames":
        path = as_frames(
            tmp_path, ["HV VOLTAGE", "LV VOLTAGE", "HV CURRENT", "LV CURRENT"], phasors
        )
    else:
        path = as_table(tmp_path, ["High", "Low", "High", "Low"], phasors)
    assert_last_line_is_read(path)


@pytest.mark.parametrize(("names", "share"), [("V1,V2,I1,I2", 0.03), ("GEN,GRID,NORTH,SOUTH", 55)])
def test_a_live_first_voltage_gives_way_to_no_other(tmp_path, names, share):
    volts, amperes = live(ASH)
    volts, amperes = volts / 17, amperes * 17  # a generator's 13.5 kV
    phasors = volts, share * volts, NO_CURRENT, amperes
    assert_last_line_is_read(as_frames(tmp_path, names.split(","), phasors))


@pytest.mark.parametrize("form", ["frames", "table"])
@pytest.mark.parametrize("lost", [np.nan, 0, 4990])
@pytest.mark.parametrize("lost_s", [0.5, 1])
def test_cl70_voltages_that_take_turns_make_no_steps(tmp_path, form, lost, lost_s):
    volts, amperes = live(ASH)
    is_lost = lost_s > T % 4
    phasors = np.where(is_lost, lost * volts / abs(volts), volts), 2.2 * volts, NO_CURRENT, amperes
    write = as_frames if form == "frames" else as_table
    mw, _ = last_mw_and_hz(write(tmp_path, ["BUS", "HIGH", "WEST", "EAST"], phasors))
    np.testing.assert_allclose(mw, np.where(is_lost, np.nan, ASH["mw"]), atol=0.5)


@pytest.mark.parametrize("line", ["EAST", "LOWELL", "230KV EAST"])
def test_cl71_what_is_left_of_a_lines_own_voltage_is_dead(tmp_path, line):
    volts, amperes = live(ASH)
    names = ["BUS V1", f"{line} V1", "WEST I1", f"{line} I1"]
    assert_last_line_is_read(as_frames(tmp_path, names, (volts, volts / 88, NO_CURRENT, amperes)))


@pytest.mark.slow
def test_cl54_the_swing_and_its_source_are_named(tmp_path):
    def columns_of(number, name):
        values, names = metered(number), ["East", "West", "North", "South"]
        return columns(name, values, names, first_line_open(values, "noise"))

    assert_forced(analyze(write_csv(tmp_path / "a.csv", {"time": T, **by_station(columns_of)})))

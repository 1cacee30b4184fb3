"""A current is read only with the voltage that its name or the map gives it."""

import numpy as np
import pytest
from support.forms import EPOCH, SOURCE, T, analyze, assert_forced, by_station, metered, write_csv

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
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


def last_mw_and_hz(path, *map_lines):
    (signal_map := path.with_name("map.csv")).write_text("\n".join(map_lines))
    recording = Analyzer([path], Options(map=signal_map if map_lines else None)).recording
    span = recording.start_s, recording.start_s + 60
    return recording.terminals(0, *span).mw[-1], recording.samples(0, *span)[0]


def assert_last_line_is_read(path, *map_lines, hz=ASH["f"]):
    found_mw, found_hz = last_mw_and_hz(path, *map_lines)
    np.testing.assert_allclose(found_mw, ASH["mw"], atol=0.5)
    np.testing.assert_allclose(found_hz, hz, atol=1e-4)


def written(folder, form, places, phasors):
    """Two voltages and two currents, whose phasors are named as in `East V` and `East I`."""
    if form == "table":
        return as_table(folder, places, phasors)
    return as_frames(folder, [f"{p} {q}" for p, q in zip(places, "VVII", strict=True)], phasors)


FORMS = pytest.mark.parametrize("form", ["frames", "table"])


@pytest.mark.parametrize("from_s", [0, 20])
@pytest.mark.parametrize("dead", DEAD)
@pytest.mark.parametrize(
    "names",
    [
        "NORTH V,SOUTH V,NORTH I,SOUTH I",
        "LINE 1 V,LINE 2 V,LINE 1 I,LINE 2 I",
        "L1 V1,L2 V1,L1 I1,L2 I1",
        "V1,V2,I1,I2",
    ],
)
def test_cl54_frames_with_an_open_first_line(tmp_path, names, dead, from_s):
    phasors = first_line_open(ASH, dead, from_s)
    hz = np.where(phasors[0] == 0, np.nan, ASH["f"])  # CL72: it was measured on that voltage
    assert_last_line_is_read(as_frames(tmp_path, names.split(","), phasors), hz=hz)


def test_cl54_frames_whose_components_are_stated(tmp_path):
    names, phasors = ["VA", "VB", "IA", "IB"], first_line_open(ASH, "noise")
    assert_last_line_is_read(as_frames(tmp_path, names, phasors, Component.POSITIVE))


@pytest.mark.parametrize("volts", [" (V)", ""], ids=["unit", "bare"])
@pytest.mark.parametrize("from_s", [0, 20])
@pytest.mark.parametrize("dead", DEAD)
def test_cl54_a_table_with_an_open_first_line(tmp_path, dead, from_s, volts):
    names, phasors = ["East", "West", "East", "West"], first_line_open(ASH, dead, from_s)
    assert_last_line_is_read(as_table(tmp_path, names, phasors, volts))


@FORMS
@pytest.mark.parametrize("share", [0.001, 0.1, 1.05, 500 / 230], ids=str)
def test_cl54_in97_a_current_that_may_have_either_voltage_needs_the_map(
    tmp_path, caplog, form, share
):
    volts, amperes = live(ASH)
    phasors = share * volts, volts, NO_CURRENT, amperes
    path = written(tmp_path, form, ["East", "West", "North", "South"], phasors)
    if form == "table":
        with pytest.raises(UserError, match=r"North IM.*East V, West V.*`channel,voltage`"):
            last_mw_and_hz(path)
    else:
        found = Analyzer([path], Options()).recording.terminals(0, EPOCH, EPOCH + 60)
        assert np.isnan([found.voltage_kv, found.angle_rad]).all()  # so it names no source
        expected = min(share, 1) * ASH["mw"] if share > 0.04 else np.nan
        np.testing.assert_allclose(last_mw_and_hz(path)[0], expected, atol=0.5)
        assert "no map says which is theirs: 'Ash/North I', 'Ash/South I'" in caplog.text
    assert_last_line_is_read(path, "channel,voltage", "*th I*,West V")


@FORMS
def test_voltages_that_agree_leave_nothing_to_choose(tmp_path, form):
    volts, amperes = live(ASH)
    phasors = volts, volts * np.where(T < 45, 1.005, 1.1), NO_CURRENT, amperes
    mw, _ = last_mw_and_hz(written(tmp_path, form, ["East", "West", "North", "South"], phasors))
    in_table = np.where(T < 45, ASH["mw"], np.nan)
    expected = in_table if form == "table" else ASH["mw"]
    np.testing.assert_allclose(mw, expected, atol=0.5)


@FORMS
def test_a_line_has_the_voltage_of_its_name(tmp_path, form):
    volts, amperes = live(ASH)
    phasors = 2.2 * volts, volts, NO_CURRENT, amperes
    assert_last_line_is_read(written(tmp_path, form, ["High", "Low"] * 2, phasors))


@FORMS
@pytest.mark.parametrize("dead", DEAD)
def test_cl71_a_line_whose_voltage_is_dead_is_named_or_has_its_second(tmp_path, caplog, form, dead):
    volts, amperes = live(ASH)
    path = written(
        tmp_path, form, ["Bus", "East", "Bus", "East"], (volts, DEAD[dead], amperes, amperes)
    )
    assert np.isnan(last_mw_and_hz(path)[0]).all()
    assert "dead" in caplog.text and "East I" in caplog.text
    caplog.clear()
    assert_last_line_is_read(path, "channel,second_voltage", "*East I*,Bus V")
    assert "unwatched" not in caplog.text


@FORMS
@pytest.mark.parametrize("lost", [np.nan, 0, 0.03])
def test_cl80_one_voltage_serves_the_whole_span_while_the_other_comes_and_goes(
    tmp_path, caplog, form, lost
):
    volts, amperes = live(ASH)
    own = np.where(is_lost := T % 2 < 0.5, lost, 1.03) * volts
    path = written(tmp_path, form, ["Bus", "East"] * 2, (volts, own, NO_CURRENT, amperes))
    assert (np.isnan(last_mw_and_hz(path)[0]) == is_lost).all() and "East I" in caplog.text
    assert_last_line_is_read(path, "channel,second_voltage", "*East I*,Bus V")


@FORMS
def test_cl81_a_low_voltage_is_live_once_the_map_rates_it(tmp_path, caplog, form):
    volts, amperes = live(ASH)
    phasors = volts, volts / 55, NO_CURRENT, amperes * 55
    path = written(tmp_path, form, ["Bus", "Motor"] * 2, phasors)
    assert np.isnan(last_mw_and_hz(path)[0]).all() and "Motor I" in caplog.text
    assert_last_line_is_read(path, "channel,rated_kv", "*Motor V*,4.16")
    assert np.isnan(last_mw_and_hz(path, "channel,rated_kv", "*Motor V*,230")[0]).all()


def test_a_generators_voltage_is_live_beside_a_high_one(tmp_path):
    volts, amperes = live(ASH)
    phasors = 3 * volts, volts / 17, NO_CURRENT, amperes * 17  # 13.5 kV
    assert_last_line_is_read(written(tmp_path, "frames", ["GRID", "GEN"] * 2, phasors))


@pytest.mark.slow
def test_cl54_the_swing_and_its_source_are_named(tmp_path):
    def columns_of(number, name):
        values, names = metered(number), ["East", "West", "East", "West"]
        return columns(name, values, names, first_line_open(values, "noise"))

    assert_forced(analyze(write_csv(tmp_path / "a.csv", {"time": T, **by_station(columns_of)})))


WAVE = np.sin(2 * np.pi * 0.7 * T)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("mva", [600 + 30j + 0 * T, 5j + 80 * WAVE, 150j + 15 * WAVE, 15j * WAVE])
@pytest.mark.parametrize("other", [1, 1 + 0.02 * WAVE, np.exp(0.02j * WAVE), np.exp(9j * T)])
def test_vi3_vi4_an_unclear_line_has_its_own_swing_at_the_lower_level(tmp_path, order, mva, other):
    volts = [132e3 + 0 * T, 66e3 * other + 0 * T][::order]
    phasors = *volts, NO_CURRENT, np.conj(mva) / 3e-6 / 132e3
    path = written(tmp_path, "frames", ["East", "West", "North", "South"], phasors)
    (found,) = Analyzer([path], Options()).recording.readings(0, EPOCH, EPOCH + 60)
    found_mva = found.mw[-1] + 1j * found.mvar[-1]
    swing, true_swing = found_mva - found_mva.mean(), (mva - mva.mean()) / 2
    assert swing.std() < true_swing.std() + 0.01
    assert (swing - true_swing).std() < 0.25 * true_swing.std() + 0.01
    assert "Ash" in found.lacking

"""Sound recordings that look like those which the readers must correct or refuse."""

import numpy as np
import pytest
from support import pmu
from support.forms import SOURCE, T, metered, stamps, write_csv
from support.namesakes import levels_hz, namesakes

from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.recording import open_recording

ASH = metered(SOURCE)
PLAIN = {"time": T, "Ash Freq": ASH["f"]}
BUS = ASH["vm"] / np.median(ASH["vm"])  # per unit


def read(folder, columns):
    return open_recording([write_csv(folder / "a.csv", columns)])


def read_text(folder, lines):
    (path := folder / "a.csv").write_text("\n".join(lines))
    return open_recording([path])


def phasor(name, size, angle="va"):
    return {f"Ash {name} Mag": size, f"Ash {name} Ang": ASH[angle]}


def beside_a_bus(folder, bus, written, kv):
    """A line at `kv`, whose voltage's column is about `written`."""
    amperes = ASH["im"] * np.median(ASH["vm"]) / (1000 * kv)
    voltages = phasor("Bus Voltage", bus * BUS) | phasor("Gen Voltage", written * BUS)
    return read(folder, PLAIN | voltages | phasor("Gen Current", amperes, "ia"))


def test_a_generators_voltage_beside_a_bus_in_kv(tmp_path):
    mw = beside_a_bus(tmp_path, 288.7, 7.97, 7.97).terminals(0, 0, 60).mw
    np.testing.assert_allclose(mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(("bus", "kv"), [(132_790, 7.97), (132_790, 66.4), (7967, 132.79)])
def test_in120_a_steady_small_voltage_beside_volts_needs_its_unit(tmp_path, bus, kv):
    with pytest.raises(UserError, match=r"Gen Voltage Mag.*V or kV.*`channel,unit`"):
        beside_a_bus(tmp_path, bus, kv, kv)
    (signal_map := tmp_path / "map.csv").write_text("channel,unit\nAsh Gen Voltage Mag,kV")
    recording = open_recording([tmp_path / "a.csv"], hints=Hints(map=signal_map))
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(
    "flags",
    [
        {"Valid": 1 * (T < 50), "TimeQuality": 4 * (T < 20)},
        {"Ash Invalid": 1 * (T >= 50), "Ash Quality": 192 + 0 * T},
        {"Data Valid": np.where(T < 50, "Yes", "No")},
        {"Ash:Data.Valid": 0 * T, "Time Quality": 15 * (T >= 50)},
    ],
    ids=["beside a time quality", "beside OPC", "words", "a point"],
)
def test_in121_each_flag_has_a_code_of_its_own(tmp_path, flags):
    assert (np.isnan(read(tmp_path, PLAIN | flags).samples(0, 0, 60)[0]) == (T >= 50)).all()


def with_commas(folder, heading, frequency, mw):
    rows = zip(1000 * T, frequency, mw, strict=True)
    lines = (f"{ms:.0f};{f:.3f};".replace(".", ",") + power for ms, f, power in rows)
    return read_text(folder, [f"time (ms);{heading};Ash MW", *lines])


@pytest.mark.parametrize("level_mw", [5, 40])
def test_in122_a_mark_that_may_be_for_thousands_is_not_guessed(tmp_path, level_mw):
    mw = level_mw + np.sin(T)
    with pytest.raises(UserError, match=r"thousands.*or decimals.*`channel,scale`"):
        with_commas(tmp_path, "Ash Freq", ASH["f"], [f"{value:.3f}" for value in mw])
    (signal_map := tmp_path / "map.csv").write_text("channel;scale\nAsh MW;0,001")
    recording = open_recording([tmp_path / "a.csv"], hints=Hints(map=signal_map))
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [mw], atol=0.01)


def test_in143_a_load_that_no_station_uses_may_have_any_mark(tmp_path):
    rows = (f'{t:.4f},{hz:.5f},"{39000 + t:,.0f}"' for t, hz in zip(T, ASH["f"], strict=True))
    recording = read_text(tmp_path, ["time,Ash F,System Load MW", *rows])
    np.testing.assert_allclose(recording.samples(0, 0, 60), [ASH["f"]], atol=1e-4)


def test_in122_deviations_show_the_decimal_mark(tmp_path):
    mw = 40 + np.sin(T)
    cells = [f"{value:.3f}".replace(".", ",") for value in mw]
    recording = with_commas(tmp_path, "Ash Freq (mHz)", 10 + np.sin(4 * T), cells)
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [mw], atol=0.01)


@pytest.mark.parametrize(
    "statuses",
    [{"CB12 Status": 1 * (T < 25)}, {"CB1 Status": 1 + 0 * T, "CB2 Status": 0 * T, "STAT": 0 * T}],
    ids=["opens", "constant"],
)
def test_in123_a_breakers_status_marks_no_sample(tmp_path, statuses):
    assert np.isfinite(read(tmp_path, PLAIN | statuses).samples(0, 0, 60)).all()


def test_in141_t_and_f_are_true_and_false(tmp_path):
    recording = read(tmp_path, PLAIN | {"data_valid": np.where(T < 50, "t", "f")})
    assert (np.isnan(recording.samples(0, 0, 60)[0]) == (T >= 50)).all()


def test_in142_the_status_of_a_line_that_trips_is_no_flag(tmp_path):
    line = {"Ash Line1 MW": ASH["mw"], "Ash Line1 Status": 1 * (T < 25)}
    recording = read(tmp_path, PLAIN | line)
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [ASH["mw"]], atol=0.5)


def test_in123_a_flag_of_0_and_1_beside_stat_is_refused(tmp_path):
    with pytest.raises(UserError, match="'Flag' has only 0 and 1"):
        read(tmp_path, PLAIN | {"STAT": 0 * T, "Flag": 1 * (T > 50)})


@pytest.mark.parametrize("head", [["Time, 'Ash Freq'"], ["Time,Ash", "Time,F"]], ids=str)
def test_in124_joined_exports_with_one_header(tmp_path, head):
    _, *rows = write_csv(tmp_path / "a.csv", PLAIN).read_text().splitlines()
    recording = read_text(tmp_path, [*head, *rows[:300], *head, *rows[300:]])
    np.testing.assert_allclose(recording.samples(0, 0, 60), [ASH["f"]], atol=1e-5)


@pytest.mark.parametrize("mapped", ["ASH", "ASH 500"])
@pytest.mark.parametrize("files", ["0000", "0112"])
def test_in125_a_renamed_station_goes_by_either_name(tmp_path, files, mapped):
    for at, name in enumerate(["ASH", "ASH", "ASH 500", "ASH 500"]):
        config = Configuration(1, (Station(name, 1, phasors=(Phasor(), Phasor("I", True))),))
        with (tmp_path / f"{files[at]}.c37").open("ab") as file:
            file.write(encode_configuration(config) + pmu.frames(config, 5 * at, 5 * at + 5))
    (area_map := tmp_path / "areas.csv").write_text(f"{mapped},4\n")
    paths = sorted(tmp_path.glob("*.c37"))
    assert len(open_recording(paths).area_ids) == 1
    recording = open_recording(paths, area_map)
    assert len(recording.sensor_names(4)) == len(recording.terminal_names(4)) == 1


@pytest.mark.parametrize("share", [230 / 500, 13.8 / 500])
def test_in126_a_second_line_has_its_own_voltage(tmp_path, share):
    voltages = phasor("V1", ASH["vm"] / share) | phasor("V2", ASH["vm"])
    currents = phasor("I1", ASH["im"] * share, "ia") | phasor("I2", ASH["im"], "ia")
    mw = read(tmp_path, PLAIN | voltages | currents).terminals(0, 0, 60).mw
    np.testing.assert_allclose(mw, [ASH["mw"]] * 2, atol=0.5)


@pytest.mark.parametrize("names", [["VA", "VB", "VC"], ["V1", "V2", "I1", "I2"]], ids=str)
def test_in126_a_bus_of_angles_is_one_station(tmp_path, names):
    columns = {"time": T}
    for at, name in enumerate(names):
        unit, size = ("V", ASH["vm"]) if "V" in name else ("A", ASH["im"])
        columns |= {f"Ash:{name} (deg)": ASH["va"] - 120 * at, f"Ash:{name} ({unit})": size}
    assert len(read(tmp_path, columns).area_ids) == 1


def test_in126_tenths_after_a_colon(tmp_path):
    times = [f"{stamp[:19]}:{stamp[20]}" for stamp in stamps(T[::3])]
    recording = read(tmp_path, {"time": times, "Ash Freq": ASH["f"][::3]})
    assert recording.end_s - recording.start_s == pytest.approx(60, abs=1)


def test_in127_a_replays_status_is_a_stat_word(tmp_path):
    columns = {"time": T, "Ash:Frequency (Hz)": ASH["f"], "Ash:VoltageMag (V)": ASH["vm"]}
    columns |= {"Ash:VoltageAng (deg)": ASH["va"], "Ash:Status": 1 * (T > 50)}
    assert np.isfinite(read(tmp_path, columns).samples(0, 0, 60)).all()


@pytest.mark.parametrize("files", ["00", "01"])
def test_in128_a_concentrator_may_renumber_its_stations(tmp_path, files):
    for at, names in enumerate([["ASH", "BEECH", "CEDAR"], ["BEECH", "CEDAR"]]):
        config = Configuration(1, tuple(Station(name, n) for n, name in enumerate(names, 1)))
        with (tmp_path / f"{files[at]}.c37").open("ab") as file:
            file.write(encode_configuration(config) + pmu.frames(config, 5 * at, 5 * at + 5))
    assert len(open_recording(sorted(tmp_path.glob("*.c37"))).area_ids) == 3


async def test_in128_two_forms_of_one_replay_are_one_area(tmp_path):
    files = [(await namesakes(tmp_path, suffix, (7, 7), ["a"]))[0] for suffix in ("csv", "c37")]
    assert len(open_recording(files).area_ids) == 1


@pytest.mark.parametrize("suffix", ["csv", "cfg"])
async def test_op51_namesakes_with_two_idcodes_of_which_each_table_has_one(tmp_path, suffix):
    files = await namesakes(tmp_path, suffix, (7, 8), ("a", "b", "a"))
    assert levels_hz(open_recording(files)) == [[60.01], [60.02]]

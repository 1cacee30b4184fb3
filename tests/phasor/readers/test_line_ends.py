"""A station's power is read whole, however its lines are spread over files and named."""

import numpy as np
import pytest
from support.forms import SWING_HZ, T, write_csv

from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

NOISE = np.random.default_rng(0).standard_normal((4, len(T))).clip(-2, 2)
ASH = {"time": T, "Ash Freq": 60 + SWING_HZ[0] + 1e-4 * NOISE[3]}
MW = {"North": 400 + NOISE[0] + 60 * np.sin(4 * T), "South": 400 + NOISE[1], "East": 90 + NOISE[2]}


def read(*given):
    return Analyzer(given, Options()).recording


def export(path, lines, rows=slice(None), heading="Ash {} MW"):
    columns = ASH | {heading.format(line): MW[line] for line in lines}
    return write_csv(path, {name: values[rows] for name, values in columns.items()})


def assert_has(recording, *wanted):
    (area,) = recording.area_ids
    found = recording.terminals(area, 0, 60).mw
    assert len(found) == len(wanted)
    for mw in wanted:
        assert any(np.allclose(own, mw, atol=0.01, equal_nan=True) for own in found)


@pytest.mark.parametrize(
    "later", [["South", "North"], ["North"], ["East", "North", "South"], ["East"], []], ids=str
)
def test_in77_a_later_file_may_list_other_lines(tmp_path, later):
    first, is_late = ["North", "South"], T >= 30
    files = export(tmp_path / "a.csv", first, ~is_late), export(tmp_path / "b.csv", later, is_late)
    is_listed = {line: np.where(is_late, line in later, line in first) for line in {*first, *later}}
    assert_has(read(*files), *(np.where(own, MW[line], np.nan) for line, own in is_listed.items()))


@pytest.mark.parametrize("first", [[], ["South"], ["North"], ["South", "East"]], ids=str)
@pytest.mark.parametrize("rows", [slice(None), slice(1200)], ids=["same_span", "overlapping"])
def test_in78_exports_of_one_span_add_their_lines_up(tmp_path, first, rows):
    files = export(tmp_path / "a.csv", first, rows), export(tmp_path / "b.csv", ["North"])
    is_covered = np.isin(T, T[rows])
    others = [np.where(is_covered, MW[line], np.nan) for line in first if line != "North"]
    for given in files, files[::-1]:
        assert_has(read(*given), MW["North"], *others)


def test_in78_two_lines_under_one_heading_are_told_apart_by_their_power(tmp_path):
    files = [export(tmp_path / f"{line}.csv", [line], heading="Ash MW") for line in MW]
    assert_has(read(*files), *MW.values())


@pytest.mark.parametrize("headings", [("Ash G1 MW", "Ash G2 MW"), ("Ash MW", "Ash MW")])
def test_in87_two_units_at_one_set_point_stay_two(tmp_path, headings):
    powers = 300 + NOISE[0] / 10, 300 + NOISE[1] / 10 + 60 * np.sin(4 * T) * (abs(T - 15) < 3)
    files = [
        write_csv(tmp_path / f"{n}.csv", ASH | {heading: mw})
        for n, (heading, mw) in enumerate(zip(headings, powers, strict=True))
    ]
    np.testing.assert_allclose(read(*files).terminals(0, 0, 60).mw, powers, atol=3)


@pytest.mark.parametrize("names", [("L1", "L2", "L3"), ("Line 1", "Line 2", "Line 3")])
def test_in79_three_unequal_lines_are_no_phases(names):
    deg = 10 + NOISE[0] / 100
    columns = ASH | {"Ash VM (kV)": 200 + NOISE[1] / 100, "Ash VA (deg)": deg}
    wanted = []
    for name, amperes, lag in zip(names, (1000, 700, 300), (-20, 110, -135), strict=True):
        columns |= {f"Ash {name} IM (A)": amperes + NOISE[2], f"Ash {name} IA (deg)": deg - lag}
        wanted.append(0.6 * amperes * np.cos(np.radians(lag)))
    found = read(columns).terminals(0, 0, 60).mw
    np.testing.assert_allclose(np.nanmean(found, axis=1), wanted, rtol=0.01)


@pytest.mark.parametrize("name", ["Plant U12", "UCA", "Vry"])
def test_in84_a_stations_name_is_no_voltage_between_phases(name):
    own = {"VM (kV)": 200, "VA (deg)": 10, "IM (A)": 500, "IA (deg)": 10}
    columns = {f"{name} {heading}": level + NOISE[0] / 100 for heading, level in own.items()}
    found = read({"time": T, f"{name} Freq": ASH["Ash Freq"]} | columns).terminals(0, 0, 60)
    np.testing.assert_allclose(np.nanmean(found.mw), 300, rtol=0.01)


@pytest.mark.parametrize("ending", ["P", "Q", "I", "Amps", "Load", "MVA", "kW"])
def test_in80_a_feeders_other_quantity_is_no_frequency(ending):
    columns = {"time": T}
    for number, level in enumerate([58.5, 20, 30, 75, 90, 100], 1):
        own = {"Freq": 60 + SWING_HZ[number - 1], ending: level + NOISE[0] / 10}
        columns |= {f"F{number}_{name}": values for name, values in own.items()}
    assert list(read(columns).area_names.values()) == [f"F{number}" for number in range(1, 7)]


@pytest.mark.parametrize(
    "name", ["Ash Temp F", "Ash P/F", "Freq Bias", "Freq Setpoint", "Scheduled Frequency"]
)
def test_in49_a_temperature_or_a_setting_is_no_station(name):
    assert list(read(ASH | {name: 59 + 0.3 * np.sin(7 * T)}).area_names.values()) == ["Ash"]


def test_in49_a_second_frequency_of_a_station_stays():
    in_mhz = {"time": T, "Ash Freq": 1000 * SWING_HZ[0], "Ash North F": 1000 * SWING_HZ[1]}
    assert len(Analyzer([in_mhz], Options(unit="mhz")).recording.area_ids) == 2
    assert len(read(ASH | {"Ash North F": ASH["Ash Freq"] + 1e-4 * NOISE[0]}).area_ids) == 2


@pytest.mark.parametrize("is_frozen", [False, True])
def test_in82_a_still_voltage_does_not_spoil_metered_power(is_frozen):
    is_held = (abs(T - 30) < 5) & is_frozen
    mw = np.where(is_held, 400.5, MW["North"])
    still = {"Ash VM (kV)": 200 + 0 * T, "Ash VA (deg)": 0 * T}
    found = read(ASH | still | {"Ash MW": mw}).terminals(0, 0, 60).mw[0]
    is_sure = abs(abs(T - 30) - 5) > 0.2
    np.testing.assert_allclose(found[is_sure], np.where(is_held, np.nan, mw)[is_sure], atol=0.01)

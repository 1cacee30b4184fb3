"""A table's lines get their own power, whatever tells their phases and rates apart."""

import numpy as np
import pandas as pd
import pytest
from support.forms import EPOCH, T, comtrade, metered

from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

TURNS = np.exp(-2j * np.pi / 3 * np.arange(3))
NOISE = np.random.default_rng(0).normal(0, 1e-4, (2, len(T)))
FREQUENCY = "ASH Frequency", "F", "Hz", 60 + NOISE[0]


def phasor(name, value, phase=""):
    """A voltage is per unit, and a current in MVA at 1 per unit."""
    unit, scale = ("kV", 100) if "Voltage" in name else ("A", 1 / 0.3)
    value = value * scale * (1 + NOISE[0] + 1j * NOISE[1])
    angle = f"ASH {name} Angle", phase, "deg", np.angle(value, deg=True)
    return [(f"ASH {name} Magnitude", phase, unit, abs(value)), angle]


def mw_in(path):
    recording = Analyzer([path], Options()).recording
    ((start_s, _),) = recording.spans
    found = recording.terminals(0, start_s + 40, start_s + 50)
    return np.round(found.mw.mean(1)).tolist() if found else []


def table(folder, *currents):
    channels = [FREQUENCY, *phasor("Voltage", 1), *(half for c in currents for half in phasor(*c))]
    headings = ["time", *(f"{name} ({unit})" for name, _, unit, _ in channels)]
    rows = np.transpose([EPOCH + T, *(each[3] for each in channels)])
    pd.DataFrame(rows, columns=headings).to_csv(path := folder / "a.csv", index=False)
    return path


@pytest.mark.parametrize(("mva", "mw"), [([300, 200, 100], [300, 200, 100]), (300 * TURNS, [300])])
def test_ya2_three_currents_with_one_heading(tmp_path, mva, mw):
    assert mw_in(table(tmp_path, *(("Current", each) for each in mva))) == mw


def test_ya2_six_powers_with_one_heading_are_six_lines(tmp_path):
    powers = [("ASH P", "", "MW", 100 * n * (1 + NOISE[1])) for n in range(1, 7)]
    assert mw_in(comtrade(tmp_path / "a.cfg", [FREQUENCY, *powers])) == [*range(100, 700, 100)]


def test_ya7_an_open_pole_under_load_does_not_outvote_a_light_load(tmp_path):
    loads = (np.where(T < 6, *each) for each in zip([300, 5, -280], 8 * TURNS, strict=True))
    currents = ((f"LINE {mark} Current", each) for mark, each in zip("ABC", loads, strict=True))
    assert mw_in(table(tmp_path, *currents)) == [8]


@pytest.mark.parametrize(
    ("word", "mva", "mw"),
    [
        ("FEEDER", [200, -150 + 110j, -50 - 110j], [200, -150, -50]),
        ("LINE", [200, -150 + 110j, -50 - 110j], [200, -150, -50]),
        ("LINE", [np.where(T < 35, 5, 300 * turn) for turn in TURNS], [300]),
    ],
)
def test_ya5_a_table_tells_lines_from_phases_as_a_stream_does(tmp_path, word, mva, mw):
    currents = ((f"{word} {mark} Current", each) for mark, each in zip("ABC", mva, strict=True))
    assert mw_in(table(tmp_path, *currents)) == mw


@pytest.mark.parametrize(
    ("voltages", "currents", "mw"),
    [
        ("A", "ABC", [300]),
        ("ABC", "ABC", [300]),
        ("B", "B", [300]),
        ("A", "B", []),
        (["AB"], "A", []),
    ],
)
def test_ya3_comtrades_phase_field_counts(tmp_path, caplog, voltages, currents, mw):
    turns = dict(zip("ABC", TURNS, strict=True)) | {"AB": 1 - TURNS[1]}
    phasors = [phasor("Voltage", turns[each], each) for each in voltages]
    phasors += [phasor("Current", 300 * turns[each], each) for each in currents]
    channels = [FREQUENCY, *(half for each in phasors for half in each)]
    assert mw_in(comtrade(tmp_path / "a.cfg", channels)) == mw
    assert ("has no voltage" in caplog.text) == (not mw)


def test_ya6_six_nines_are_a_missing_value(tmp_path):
    power = "ASH MW", "", "MW", np.where(T // 0.2 == 222, 999999, 600_000 * (1 + NOISE[1]))
    path = comtrade(tmp_path / "a.cfg", [FREQUENCY, power])
    path.write_text(path.read_text().replace("MW,1,", "MW,0.0005,"))
    recording = Analyzer([path], Options()).recording
    ((start_s, _),) = recording.spans
    assert np.nanmax(recording.terminals(0, start_s + 40, start_s + 50).mw) < 301


def test_xi8_a_faster_power_off_the_grid_gains_no_slow_swing(tmp_path):
    noise = np.random.default_rng(0).normal(0, 1, len(T))
    mw = 300 + noise / 10 + 40 * np.sin(2 * np.pi * 9.3 * T)
    parts = (
        pd.DataFrame({"time": EPOCH + T, "tag": "Ash:Frequency", "value": 60 + noise / 1e3})[::3],
        pd.DataFrame({"time": EPOCH + T + 0.012, "tag": "Ash:MW", "value": mw}),
    )
    pd.concat(parts).sort_values("time").to_csv(path := tmp_path / "a.csv", index=False)
    (found,) = Analyzer([path], Options()).recording.terminals(0, EPOCH + 10, EPOCH + 30).mw
    assert 2 * abs(np.mean((found - 300) * np.exp(2j * np.pi * 0.7 * T[:600]))) < 2


def test_ya4_mvar_in_more_rows_than_its_mw_gains_no_slow_swing():
    mw = np.where(np.arange(len(T)) % 3, np.nan, 300 + 1e3 * NOISE[1])
    mvar = 50 + 1e3 * NOISE[0] + 15 * np.sin(2 * np.pi * 9.3 * T)
    columns = {"time": T, "Ash F": 60 + NOISE[0], "Ash MW": mw, "Ash Mvar": mvar}
    (found,) = Analyzer([columns], Options()).recording.terminals(0, 10, 30).mvar
    waves = np.exp(2j * np.pi * np.outer([0.7, 9.3], T[:600]))
    assert 2 * abs(np.mean((found - 50) * waves, axis=1)) == pytest.approx([0, 15], abs=1)


def test_ye2_a_line_whose_namesakes_are_switched_off_is_read(tmp_path):
    currents = zip(
        ("Line A Current", "Line B Current", "Line C Current"), (0.1, 200 + 200j, 0.1), strict=True
    )
    assert 200 in mw_in(table(tmp_path, *currents))


@pytest.mark.parametrize(("marks", "fields"), [("ABC", "ABC"), ("RYB", "RYB"), ("123", "ABC")])
def test_ye3_phases_that_their_names_tell_apart_stay_one_line(tmp_path, marks, fields):
    phases = zip(marks, TURNS, fields, strict=True)
    currents = (phasor(f"Current {mark}", 300 * turn, field) for mark, turn, field in phases)
    channels = [FREQUENCY, *phasor("Voltage", 1, "A"), *(half for own in currents for half in own)]
    assert mw_in(comtrade(tmp_path / "a.cfg", channels)) == [300]


def test_ye4_lightly_loaded_numbered_phases_are_one_line(tmp_path):
    currents = ((f"Current {n + 1}", 2 * turn) for n, turn in enumerate(TURNS))
    assert mw_in(table(tmp_path, *currents)) == [2]


@pytest.mark.parametrize(
    "fields", ["L1 L2 L3", "a b c", "R S T", "R Y B", "L1-N L2-N L3-N", "An Bn Cn", "am bm cm"]
)
def test_ya3_phases_have_many_spellings(tmp_path, fields):
    def mw(voltages, currents):
        own = fields.split()
        phasors = [phasor("Voltage", TURNS[at], own[at]) for at in voltages]
        phasors += [phasor("Current", 300 * TURNS[at], own[at]) for at in currents]
        channels = [FREQUENCY, *(half for each in phasors for half in each)]
        return mw_in(comtrade(tmp_path / "a.cfg", channels))

    assert mw([0], [1]) == mw([1], [2]) == []
    assert mw([2], [2]) == mw([2], [0, 1, 2]) == mw([0, 1, 2], [1]) == [300]


@pytest.mark.parametrize(
    ("voltage", "currents", "mw"),
    [
        ("A", {"North Current": "A", "South Current": "B"}, [300]),
        ("B", {f"Current {mark}": mark for mark in "ABC"}, [300]),
        ("L1-L2", {f"Current {mark}": mark for mark in "ABC"}, []),
    ],
)
def test_ya3_the_field_counts_where_the_voltage_lacks_a_phase(tmp_path, voltage, currents, mw):
    turns = dict(zip("ABC", TURNS, strict=True)) | {"L1-L2": 1 - TURNS[1]}
    channels = [FREQUENCY, *phasor("Voltage", turns[voltage], voltage)]
    for name, field in currents.items():
        channels += phasor(name, 300 * turns[field], field)
    assert mw_in(comtrade(tmp_path / "a.cfg", channels)) == mw


def test_xi8_a_faster_current_gains_no_slow_swing(tmp_path):
    ash = metered(0)
    ash["im"] = 800 + 100 * np.sin(2 * np.pi * 9.7 * T)
    tags = {"f": "F", "vm": "VM (V)", "va": "VA (deg)", "im": "IM (A)", "ia": "IA (deg)"}
    parts = (
        pd.DataFrame({"time": EPOCH + T, "tag": f"Ash {tag}", "value": ash[key]})[
            :: 1 if "i" in key else 3
        ]
        for key, tag in tags.items()
    )
    pd.concat(parts).sort_values("time").to_csv(path := tmp_path / "a.csv", index=False)
    (found,) = Analyzer([path], Options()).recording.terminals(0, EPOCH + 10, EPOCH + 30).mw
    assert 2 * abs(np.mean((found - found.mean()) * np.exp(2j * np.pi * 0.3 * T[:600]))) < 5


def test_xi5_currents_that_are_named_as_phases_may_be_unbalanced(tmp_path):
    currents = zip(
        (f"Current {mark}" for mark in "ABC"), (200, -150 + 110j, -50 - 110j), strict=True
    )
    assert mw_in(table(tmp_path, *currents)) == [200]

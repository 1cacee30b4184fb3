"""Tables whose headings and flags were misread without a word."""

import numpy as np
import pandas as pd
import pytest
from support import pmu
from support.forms import SOURCE, SWING_HZ, T, metered, stamps, write_csv

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.recording import open_recording

ASH, OTHER = metered(SOURCE), metered(0)
TWO = {"time": T, "Ash Freq": 60.01 + SWING_HZ[0], "Beech Freq": 60.01 + SWING_HZ[1]}
IS_BAD = (T >= 10) & (T < 50)


def read(folder, columns):
    return Analyzer([write_csv(folder / "a.csv", columns)], Options()).recording


def mw_of(folder, phasors):
    """Each phasor is a magnitude and an angle."""
    columns = {"time": T, "Ash Freq": ASH["f"]}
    for name, (size, angle_deg) in phasors.items():
        columns |= {f"Ash {name} Mag": size, f"Ash {name} Ang": angle_deg}
    return read(folder, columns).terminals(0, 0, 60).mw


def volts(share=1, turn_deg=0):
    return share * ASH["vm"], ASH["va"] + turn_deg


def amperes(line=ASH, share=1, turn_deg=0):
    return share * line["im"], line["ia"] + turn_deg


@pytest.mark.parametrize("second", [{}, {"V2": volts()}], ids=["one voltage", "two"])
def test_in105_i2_may_be_a_second_line(tmp_path, second):
    mw = mw_of(tmp_path, {"V1": volts(), **second, "I1": amperes(OTHER), "I2": amperes()})
    assert len(mw) == 2
    np.testing.assert_allclose(mw[1], ASH["mw"], atol=0.5)


@pytest.mark.parametrize(
    "others",
    [
        {"I2": amperes(share=0.01), "V2": volts(0.01)},
        {"I2": amperes(share=0.2), "I0": amperes(share=0.01)},
        {"I2": amperes(turn_deg=-120), "I3": amperes(turn_deg=120)},
    ],
    ids=["beside V2", "beside I0", "phases"],
)
def test_in105_i2_may_be_part_of_the_first_line(tmp_path, others):
    mw = mw_of(tmp_path, {"V1": volts(), "I1": amperes(), **others})
    np.testing.assert_allclose(mw[np.isfinite(mw).any(axis=1)], [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(
    ("high", "low", "line"),
    [
        ("500kV", "230kV", "230kV Line2"),
        ("East", "West", "West L2"),
        ("500 kV", "230 kV", "L 230kV"),
    ],
)
def test_in97_a_line_takes_the_voltage_of_its_level(tmp_path, high, low, line):
    voltages = {f"{high} Voltage": volts(500 / 230), f"{low} Voltage": volts()}
    mw = mw_of(tmp_path, voltages | {f"{line} Current": amperes()})
    np.testing.assert_allclose(mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize("mark", ["", "\ufeff"])
@pytest.mark.parametrize("second", [["Beech", "Ash"], ["Ash", "Cedar"], ["Ash", "Beech"]], ids=str)
def test_in96_joined_exports_need_one_header(tmp_path, second, mark):
    head, *rows = write_csv(tmp_path / "a.csv", TWO).read_text().splitlines()
    later = mark + "time" + "".join(f",{name} Freq" for name in second)
    (path := tmp_path / "a.csv").write_text("\n".join([head, *rows[:300], later, *rows[300:]]))
    if later == mark + head:
        assert len(open_recording([path]).area_ids) == 2
    else:
        with pytest.raises(UserError, match="line 302 is a header"):
            open_recording([path])


@pytest.mark.parametrize("heading", ["Flag", "Status"])
def test_in98_a_status_of_0_and_1_is_refused_until_it_is_explained(tmp_path, heading):
    with pytest.raises(UserError, match="only 0 and 1"):
        read(tmp_path, TWO | {heading: 1 * IS_BAD})
    recording = open_recording([tmp_path / "a.csv"], hints=Hints(status="decimal"))
    assert np.isfinite(recording.samples(0, 0, 60)).all()


@pytest.mark.parametrize("heading", ["DataValid", "Data Valid", "Quality"])
@pytest.mark.parametrize("good", [0, 1])
def test_in99_the_map_says_which_of_0_and_1_is_good(tmp_path, heading, good):
    with pytest.raises(UserError, match=f"either may mean good.*`channel,good` and `{heading},"):
        read(tmp_path, TWO | {heading: np.where(IS_BAD, 1 - good, good)})
    (signal_map := tmp_path / "map.csv").write_text(f"channel,good\n{heading},{good}")
    recording = open_recording([tmp_path / "a.csv"], hints=Hints(map=signal_map))
    assert (np.isnan(recording.samples(1, 0, 60)[0]) == IS_BAD).all()


@pytest.mark.parametrize(
    ("heading", "values"), [("Valid", ~IS_BAD), ("Ash IsGood", ~IS_BAD), ("Invalid", IS_BAD)]
)
def test_in99_a_heading_says_which_quality_is_good(tmp_path, heading, values):
    recording = read(tmp_path, TWO | {heading: 1 * values})
    assert (np.isnan(recording.samples(0, 0, 60)[0]) == IS_BAD).all()


@pytest.mark.parametrize("word", ["Locked", "Online", "In Service", "No Error", "Trigger"])
def test_in100_words_for_a_sound_sample(tmp_path, word):
    recording = read(tmp_path, TWO | {"Status": np.where(T < 50, word, "Unlocked")})
    assert (np.isnan(recording.samples(0, 0, 60)[0]) == (T >= 50)).all()


def test_in101_frame_numbers_are_no_hundredths(tmp_path):
    times = [f"{stamp[:19]}:{at % 30:02d}" for at, stamp in enumerate(stamps(T))]
    with pytest.raises(UserError, match="number of its frame"):
        read(tmp_path, TWO | {"time": times})


@pytest.mark.slow
def test_in102_a_sheet_of_powers_holds_no_stations(tmp_path):
    with pd.ExcelWriter(path := tmp_path / "a.xlsx") as book:
        for title, values in ("Frequency", ASH["f"]), ("MW", 59.5 + 0.3 * np.sin(2 * T)):
            pd.DataFrame({"time": T, "Ash": values}).to_excel(book, sheet_name=title, index=False)
    assert len(open_recording([path]).area_ids) == 1


@pytest.mark.parametrize(
    ("heading", "values", "areas"),
    [
        ("Mode Frequency (Hz)", 0.25 + SWING_HZ[2] / 9, 2),
        ("Upper Limit (Hz)", 60.036 + 0 * T, 2),
        ("Ash Frequency Error (Hz)", 0.01 + SWING_HZ[0], 2),
        ("Cedar (mHz)", 10 + 1000 * SWING_HZ[2], 3),
    ],
    ids=["mode", "limit", "error", "a station"],
)
def test_in103_other_columns_in_hz_are_no_stations(tmp_path, heading, values, areas):
    assert len(read(tmp_path, TWO | {heading: values}).area_ids) == areas


def test_in104_three_phases_of_angles_are_one_station(tmp_path):
    angles = {
        f"{name} Phase {phase} Voltage Angle (deg)": values["va"] - 120 * at
        for name, values in (("Ash", ASH), ("Beech", OTHER))
        for at, phase in enumerate("ABC")
    }
    assert len(read(tmp_path, {"time": T, **angles}).area_ids) == 2


def test_in105_v2_stands_in_for_a_dead_v1(tmp_path):
    lines = {"V1": volts(0), "V2": volts(), "I1": amperes(share=0), "I2": amperes()}
    np.testing.assert_allclose(mw_of(tmp_path, lines)[-1], ASH["mw"], atol=0.5)


@pytest.mark.parametrize("later", ["ASH FREQ (HZ)", "Ash Freq"])
def test_in106_a_heading_may_be_spelt_otherwise_in_the_next_file(tmp_path, later):
    files = [
        write_csv(tmp_path / f"{n}.csv", {"time": T[rows], heading: ASH["f"][rows]})
        for n, (heading, rows) in enumerate([("Ash Freq (Hz)", T < 30), (later, T >= 30)])
    ]
    recording = open_recording(files)
    assert len(recording.area_ids) == 1
    np.testing.assert_allclose(recording.samples(0, 0, 60), [ASH["f"]], atol=1e-5)


def test_in106_a_station_that_is_renamed_among_its_frames(tmp_path):
    content = b""
    for name, start_s in ("ASH", 0), ("ASH 500", 5):
        config = Configuration(1, (Station(name, 1, phasors=(Phasor(), Phasor("I", True))),))
        content += encode_configuration(config) + pmu.frames(config, start_s, start_s + 5)
    (path := tmp_path / "a.c37").write_bytes(content)
    recording = open_recording([path])
    assert len(recording.area_ids) == 1
    assert recording.terminal_names(0) == ("ASH 500/I",)

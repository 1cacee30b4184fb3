import gzip
from datetime import UTC, datetime, timedelta, timezone

import numpy as np
import pytest
from support.pmu import ORIGIN_S, swing
from support.recordings import (
    ANGLE_RAD,
    DEVIATION_HZ,
    FREQUENCY_HZ,
    STATIONS,
    TIMES_S,
    all_samples,
    assert_reads_as,
    save,
    table,
)

from swingwatch.errors import UserError
from swingwatch.phasor.readers import csv_text, files
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.recording import open_recording

HEAD = "time,North,Süd,West 2"
CLEAN = table([HEAD], TIMES_S, *FREQUENCY_HZ)
LINES = CLEAN.splitlines()
KILOVOLTS = np.full(len(TIMES_S), 60.2)  # as near 60 as a frequency
DEGREES = np.degrees(np.angle(np.exp(1j * (ANGLE_RAD + 3))))
TYPED = [c for row in range(3) for c in (KILOVOLTS, DEGREES[row], FREQUENCY_HZ[row])]


@pytest.fixture(autouse=True)
def several_chunks(monkeypatch):
    monkeypatch.setattr(csv_text, "block_rows", lambda width: 70)


def text(*lines):
    return "\n".join(lines) + "\n"


def stamps(form, zone=UTC):
    origin = datetime.fromtimestamp(ORIGIN_S, zone)
    return [form(origin + timedelta(seconds=round(time_s, 3))) for time_s in TIMES_S]


def each_station(*names):
    return "Time," + ",".join(name.format(station) for station in STATIONS for name in names)


SHAPES = {
    "clean": CLEAN,
    "gzip": gzip.compress(CLEAN.encode()),
    "windows": ("\ufeff" + CLEAN.replace("\n", "\r\n") + "\x1a"),
    "old mac": CLEAN.replace("\n", "\r"),
    "title": text("Event 17, exported by the historian", "", *LINES),
    "padded title": text("Report,,,", "Date,2024-05-01,,", "Rate,30,,", ",,,", *LINES),
    "footer and blank rows": text(*LINES[:9], "", ",,,", *LINES[9:], "End of data"),
    "semicolons and decimal commas": CLEAN.replace(",", ";").replace(".", ","),
    "quoted decimal commas": text(
        *(",".join(f'"{c}"' for c in line.replace(".", "|").split(",")) for line in LINES)
    ).replace("|", ","),
    "a heading on two lines": table([each_station('"{}\n(Hz)"')], TIMES_S, *FREQUENCY_HZ),
    "negatives in brackets": table(
        [each_station("{} (mHz)")],
        TIMES_S,
        *([f"({-v:.4f})" if v < 0 else f"{v:.4f}" for v in row] for row in DEVIATION_HZ * 1e3),
    ),
    "thousands": table(
        [each_station("{} (mHz)")],
        TIMES_S,
        *([f'"{v:,.4f}"' for v in r] for r in FREQUENCY_HZ * 1e3),
    ),
    "tabs": CLEAN.replace(",", "\t"),
    "spaces, and quoted names that hold some": table(
        ["'time' 'North' \"Süd\"  'West 2'"], TIMES_S, *FREQUENCY_HZ, delimiter=" "
    ),
    "numpy's savetxt": table(["# time North Süd 'West 2'"], TIMES_S, *FREQUENCY_HZ, delimiter=" "),
    "names in single quotes": CLEAN.replace(HEAD, "'time','North','Süd','West 2'"),
    "full-width brackets": table([each_station("{}\uff08Hz\uff09")], TIMES_S, *FREQUENCY_HZ),
    "trailing delimiters": CLEAN.replace("\n", ",\n"),
    "newest first": text(HEAD, *LINES[:0:-1]),
    "repeated rows": text(*LINES, *LINES[50:120]),
    "times rounded to 0.033 and 0.034": table([HEAD], TIMES_S.round(3), *FREQUENCY_HZ),
    "times rounded to 0.03 and 0.04": table([HEAD], TIMES_S.round(2), *FREQUENCY_HZ),
    "milliseconds": table([HEAD.replace("time", "time (ms)")], TIMES_S * 1e3, *FREQUENCY_HZ),
    "an index column": table(["," + HEAD], [str(n) for n in range(180)], TIMES_S, *FREQUENCY_HZ),
    "remarks": table([HEAD + ",Remarks"], TIMES_S, *FREQUENCY_HZ, ["fine"] * 180),
    "duplicate channels": table(
        [HEAD + ",North,Süd.1,West 2 (copy)"], TIMES_S, *FREQUENCY_HZ, *FREQUENCY_HZ
    ),
    "name, type and unit rows": table(
        [each_station("{}", "{}", "{}"), "T" + ",VM,VA,F" * 3, "s" + ",kV,deg,Hz" * 3],
        *(TIMES_S, *TYPED),
    ),
    "a title over merged names and types": table(
        ["Export,,", each_station("{}", "", ""), "" + ",VPM,VPA,F" * 3], TIMES_S, *TYPED
    ),
    "types in the names": table([each_station("{}:VM", "{}.V1.ANG", "{}_Freq")], TIMES_S, *TYPED),
    "types before the names": table([each_station("VM {}", "VA {}", "F {}")], TIMES_S, *TYPED),
    "units in the names": table([each_station("{} (kV)", "{} [deg]", "{} (Hz)")], TIMES_S, *TYPED),
    "deviations": table([each_station("{} F (Hz)")], TIMES_S, *DEVIATION_HZ),
    "deviations in mHz": table([each_station("{} (mHz)")], TIMES_S, *DEVIATION_HZ * 1e3),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_each_shape_gives_the_clean_files_samples(tmp_path, shape):
    assert_reads_as([save(tmp_path / "a.csv", SHAPES[shape])])


TIME_FORMS = {
    "iso": stamps(lambda at: at.isoformat(timespec="milliseconds").replace("+00:00", "Z")),
    "iso without zone or needless fraction": stamps(lambda at: str(at.replace(tzinfo=None))),
    "iso with an offset": stamps(datetime.isoformat, timezone(timedelta(hours=-5.5))),
    "month first": stamps(lambda at: at.strftime("%m/%d/%Y %I:%M:%S.%f %p")),
    "a.m. and p.m.": stamps(
        lambda at: at.strftime("%Y-%m-%d %I:%M:%S.%f p.m.+12:00"), timezone(timedelta(hours=12))
    ),
    "an offset and its name": stamps(lambda at: at.strftime("%Y-%m-%dT%H:%M:%S.%f%z[UTC]")),
    "day first": stamps(lambda at: at.strftime("%d.%m.%Y %H:%M:%S.%f")),
    "month by name": stamps(lambda at: at.strftime("%d-%b-%y %H:%M:%S.%f")),
    "unix": ORIGIN_S + TIMES_S,
    "unix milliseconds": [f"{(ORIGIN_S + time_s) * 1e3:.0f}" for time_s in TIMES_S],
    "spreadsheet days": [f"{25569 + (ORIGIN_S + time_s) / 86400:.9f}" for time_s in TIMES_S],
}


@pytest.mark.parametrize("form", TIME_FORMS)
def test_each_form_of_time(tmp_path, form):
    path = save(tmp_path / "a.csv", table([HEAD], TIME_FORMS[form], *FREQUENCY_HZ))
    assert_reads_as([path], start_s=ORIGIN_S)


def test_date_and_time_in_two_columns(tmp_path):
    times = stamps(lambda at: at.strftime("%Y/%m/%d,%H:%M:%S.%f"))
    path = save(tmp_path / "a.csv", table(["Date," + HEAD], times, *FREQUENCY_HZ))
    assert_reads_as([path], start_s=ORIGIN_S)


def test_a_time_of_day_runs_on_past_midnight(tmp_path):
    origin = datetime(2020, 1, 1, 23, 59, 58)
    times = [(origin + timedelta(seconds=time_s)).strftime("%H:%M:%S.%f") for time_s in TIMES_S]
    assert_reads_as([save(tmp_path / "a.csv", table([HEAD], times, *FREQUENCY_HZ))], start_s=86398)


def test_a_leap_second_leaves_a_gap_and_no_hidden_jump(tmp_path):
    labels = [f"2016-12-31 23:59:{s:02d}" for s in range(61)] + ["2017-01-01 00:00:00"]
    times = [f"{label}.{round(n / 0.03):03d}Z" for label in labels for n in range(30)]
    content = table(["time,North"], times, 60 + swing(np.arange(62 * 30) / 30)[0][1])
    recording = open_recording([save(tmp_path / "a.csv", content)])
    [samples] = recording.samples(0, recording.end_s - 3, recording.end_s)
    assert np.isnan(samples).tolist() == [False] * 30 + [True] * 30 + [False] * 30


def test_one_terminal_a_file_and_a_terminal_continued_in_another_folder(tmp_path):
    head = ["Timestamp,TermID,CurrentAng,VoltageMag,VoltageAng,Frequency,DFDT,Status"]
    status = np.zeros((3, 180))
    status[1, 100:110] = 0x8000
    paths = []
    for folder, rows in (("first", slice(0, 90)), ("second", slice(90, 180))):
        (tmp_path / folder).mkdir()
        for row, station in enumerate(STATIONS):
            columns = TIMES_S, np.full(180, 60), DEGREES[0], *TYPED[3 * row :][:3], DEVIATION_HZ[0]
            content = table(head, *(column[rows] for column in (*columns, status[row])))
            paths.append(save(tmp_path / folder / f"{station}.csv", content))
    assert_reads_as(paths, np.where(status, np.nan, FREQUENCY_HZ))


def test_two_files_with_the_same_names_and_times_are_different_stations(tmp_path):
    paths = [
        save(tmp_path / f"{row}.csv", table(["t,bus"], TIMES_S, FREQUENCY_HZ[row % 3]))
        for row in range(4)
    ]
    assert_reads_as(paths, names=["bus", "bus (2)", "bus (3)"])


def test_absent_rows_zeros_marks_and_clashing_rows_are_missing(tmp_path, caplog):
    cells = [line.split(",") for line in LINES]
    for row, mark in enumerate(["0", "", "NaN", "#N/A", "65.536", "6o.01", "inf"], 101):
        cells[row][2] = mark
    lines = [",".join(row) for row in cells]
    clash = lines[151].replace(cells[151][1], "60.1")
    path = save(tmp_path / "a.csv", text(*lines[:31], *lines[41:], clash))
    expected = FREQUENCY_HZ.copy()
    expected[:, 30:40] = expected[1, 100:107] = expected[0, 150] = np.nan
    assert_reads_as([path], expected)
    assert "line 97 has '6o.01' for 'Süd'" in caplog.text


def test_a_flawed_row_is_named_by_its_line(tmp_path, caplog):
    lines = [f"{HEAD},remark", *(f"{line},fine" for line in LINES[1:])]
    lines[70] = lines[70].replace("fine", '"a remark on\n3,60,60,60,two lines"')
    lines[150:150] = ["", "soon,60,60,60,fine"]
    recording = open_recording([save(tmp_path / "a.csv", text(*lines))])
    clean = open_recording([save(tmp_path / "clean.csv", CLEAN)])
    assert np.array_equal(all_samples(recording), all_samples(clean))
    assert "left out 1 rows; line 153 has 'soon' for its time" in caplog.text


@pytest.mark.parametrize("rows", [[1], [3, 4, 100], [180]])
@pytest.mark.parametrize("extra", [",60.01", ",60.01,60.02,60.03"])
def test_rows_with_more_values_than_the_header_are_left_out_and_named(
    tmp_path, caplog, rows, extra
):
    lines = [line.replace(",", extra + ",", n in rows) for n, line in enumerate(LINES)]
    expected = FREQUENCY_HZ.copy()
    expected[:, np.array(rows) - 1] = np.nan
    recording = open_recording([save(tmp_path / "a.csv", text(*lines))])
    np.testing.assert_allclose(all_samples(recording), expected)
    assert f"left out {len(rows)} rows; line {rows[0] + 1} has" in caplog.text


def test_spaces_between_the_columns_and_inside_the_stamps(tmp_path):
    times = stamps(lambda at: at.strftime("%Y-%m-%d %H:%M:%S.%f"))
    content = table(["time North Süd 'West 2'"], times, *FREQUENCY_HZ, delimiter=" ")
    assert_reads_as([save(tmp_path / "a.txt", content)], start_s=ORIGIN_S)


def test_a_station_may_be_named_like_a_quantity(tmp_path):
    names = ["Richmond VA", "Green Power", "North"]
    path = save(tmp_path / "a.csv", CLEAN.replace(HEAD, ",".join(["time", *names])))
    assert_reads_as([path], names=names)


def test_a_dead_station_keeps_its_area_if_its_heading_says_what_it_is(tmp_path):
    head = [each_station("{} (Hz)")]
    path = save(tmp_path / "a.csv", table(head, TIMES_S, 0 * TIMES_S, *FREQUENCY_HZ[1:]))
    assert_reads_as([path], FREQUENCY_HZ * [[np.nan], [1], [1]])


@pytest.mark.parametrize("heading", ["Unlocked time", "Spare", "Satellites"])
@pytest.mark.parametrize("values", [0 * TIMES_S, TIMES_S // 1 % 4, [""] * 180], ids="zmb")
@pytest.mark.parametrize("unit", [None, "hz"])
def test_a_column_that_is_not_understood_is_no_sensor(tmp_path, heading, values, unit):
    content = table([f"{HEAD},{heading}"], TIMES_S, *FREQUENCY_HZ, values)
    assert_reads_as([save(tmp_path / "a.csv", content)], hints=Hints(unit=unit))


def test_stray_stamps_are_left_out_with_a_warning(tmp_path, caplog):
    lines = table([HEAD], ORIGIN_S + TIMES_S, *FREQUENCY_HZ).splitlines()
    strays = "0.0,60.1,60.1,60.1", "2085978496.0,60.1,60.1,60.1"
    assert_reads_as([save(tmp_path / "a.csv", text(*lines, *strays))], start_s=ORIGIN_S)
    assert "left out 2 samples" in caplog.text


def test_names_in_a_legacy_encoding_stay_distinct(tmp_path):
    content = CLEAN.replace(HEAD, "time,Юг,Яр,Уж").encode("cp1251")
    recording = open_recording([save(tmp_path / "a.csv", content)])
    np.testing.assert_allclose(all_samples(recording), FREQUENCY_HZ)
    assert recording.area_ids == [0, 1, 2]


def test_a_50_hz_grid_at_50_a_second(tmp_path):
    times_s = np.arange(300) / 50
    path = save(tmp_path / "a.csv", table([HEAD], times_s, *50 + swing(times_s)[0]))
    assert_reads_as([path], FREQUENCY_HZ - 10, hz=1e-4)


def test_a_slower_station_on_every_other_row_is_kept(tmp_path):
    times_s = np.arange(960) / 60
    hz = 60 + swing(times_s)[0]
    hz[1, ::2] = np.nan
    recording = open_recording([save(tmp_path / "a.csv", table([HEAD], times_s, *hz))])
    assert list(recording.area_names.values()) == STATIONS


def test_a_rate_that_doubles_is_read_throughout(tmp_path):
    times_s = np.r_[np.arange(60) / 30, np.arange(120, 360) / 60]
    path = save(tmp_path / "a.csv", table([HEAD], times_s, *60 + swing(times_s)[0]))
    assert_reads_as([path], hz=1e-4)


def test_angles_stand_in_for_coarse_or_absent_frequencies(tmp_path):
    coarse = [c for row in range(3) for c in (DEGREES[row], FREQUENCY_HZ[row].round(3))]
    both = table([each_station("{}:VA", "{}:F")], TIMES_S, *coarse)
    assert_reads_as([save(tmp_path / "a.csv", both)], hz=1.6e-4)
    only = table([each_station("{} VA (deg)")], TIMES_S, *DEGREES)
    assert_reads_as([save(tmp_path / "b.csv", only)], hz=1.6e-4)


UNEVEN_S = np.cumsum(np.random.default_rng(0).uniform(0.02, 0.05, 180))
REFUSED = {
    "it is empty": "",
    "no rows with a time": HEAD + "\n",
    "no column holds times": table(["North,Süd,West 2"], *FREQUENCY_HZ),
    "not UTF-8 text": CLEAN.encode("utf-16"),
    "decimal commas need semicolons": CLEAN.replace(".", ","),
    "no phasor data": table(["time,P (%),Q"], TIMES_S, TIMES_S, TIMES_S + 1),
    "1 samples a second": table([HEAD], TIMES_S * 30, *FREQUENCY_HZ),
    "repeat a time with other values": table([HEAD], TIMES_S[::3].repeat(3) / 3, *FREQUENCY_HZ),
    "as after a spreadsheet": table([HEAD], [f"25:{s:04.1f}" for s in TIMES_S], *FREQUENCY_HZ),
    "which is not Hz": table(["time,North F"], TIMES_S, FREQUENCY_HZ[0] * 1000),
    "for a deviation is hz": table(["time,North F"], TIMES_S, DEVIATION_HZ[0]),
    "5 values under a header of 4; give each column a name": table(
        [HEAD], TIMES_S, TIMES_S, *FREQUENCY_HZ
    ),
    "give their --unit": table([HEAD], TIMES_S, *DEVIATION_HZ + np.c_[[48.9, 60.0, 71.0]]),
    "'F' holds no plain numbers": table(
        ["t,F,VM,VA"], TIMES_S, ["60 Hz"] * 180, KILOVOLTS, DEGREES[0]
    ),
    "4 values under a header of 5": CLEAN.replace(",", " "),
    "has no unit": table(["time,North VA"], TIMES_S, DEGREES[0]),
    "line 2 has '60.0330000 Hz'": text("t,F", *(f"{s},60.0330000 Hz" for s in TIMES_S)),
    "damaged or cut short": gzip.compress(CLEAN.encode())[:-200],
}


@pytest.mark.parametrize("cause", REFUSED)
def test_a_file_that_cannot_be_read_gets_one_line_naming_the_cause(tmp_path, cause):
    with pytest.raises(UserError, match=cause) as refusal:
        open_recording([save(tmp_path / "a.csv", REFUSED[cause])])
    assert "a.csv" in str(refusal.value) and "\n" not in str(refusal.value)


def test_limits_on_size(tmp_path, monkeypatch):
    with (tmp_path / "huge.csv").open("wb") as sparse:
        sparse.truncate(17 << 30)
    with pytest.raises(UserError, match="more than 16 GiB"):
        open_recording([tmp_path / "huge.csv"])
    with pytest.raises(UserError, match="line longer than"):
        open_recording([save(tmp_path / "a.csv.gz", gzip.compress(b"1" * (9 << 20), 1))])
    later = table([HEAD], ORIGIN_S + TIMES_S, *FREQUENCY_HZ)
    with pytest.raises(UserError, match="the limit is 7 days"):
        open_recording([save(tmp_path / "a.csv", CLEAN), save(tmp_path / "b.csv", later)])
    monkeypatch.setattr(files, "MAX_FILE_BYTES", 100_000)
    with pytest.raises(UserError, match="split it"):
        open_recording([save(tmp_path / "c.csv.gz", gzip.compress(CLEAN.encode() * 20))])


@pytest.mark.parametrize(
    ("content", "names"),
    [
        ("North,7\nSüd,3\nWest 2,7\n", {7: "7", 3: "3"}),
        ("Areas\nArea;Station\nHill;north\nDale;SÜD\nhill ; West 2\n", {0: "Hill", 1: "Dale"}),
    ],
)
def test_an_area_map_groups_stations(tmp_path, content, names):
    area_map = save(tmp_path / "map.csv", content)
    recording = open_recording([save(tmp_path / "a.csv", CLEAN)], area_map)
    assert recording.area_names == names
    np.testing.assert_allclose(recording.samples(next(iter(names)), 0, 6), FREQUENCY_HZ[::2])


def test_an_area_map_that_does_not_fit_says_so(tmp_path, caplog):
    paths = [save(tmp_path / "a.csv", CLEAN)]
    assert open_recording(paths, save(tmp_path / "map.csv", "North,1\nSouth,2\n")).area_ids == [1]
    assert "the area map lacks: 'Süd', 'West 2'" in caplog.text
    for content, cause in (("East,1\n", "names none"), ("North,1\nNorth,2\n", "line 2 puts")):
        with pytest.raises(UserError, match=cause):
            open_recording(paths, save(tmp_path / "map.csv", content))

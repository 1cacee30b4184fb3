"""Tables as historians, simulators and spreadsheets lay them out."""

import zipfile
from datetime import UTC, datetime, timedelta
from itertools import chain, zip_longest
from zoneinfo import ZoneInfo

import numpy as np
import openpyxl
import pandas as pd
import pytest
from scipy.io import savemat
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
from swingwatch.phasor.readers import csv_text
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.recording import open_recording

HEAD = "time,North,Süd,West 2"
DEGREES = np.degrees(np.angle(np.exp(1j * (ANGLE_RAD + 3))))
HZ = [[f"{value:.7f}" for value in row] for row in FREQUENCY_HZ]


@pytest.fixture(autouse=True)
def several_blocks(monkeypatch):
    monkeypatch.setattr(csv_text, "block_rows", lambda width: 50)


def stamps(form="%Y-%m-%d %H:%M:%S.%f", start_s=ORIGIN_S, zone=UTC, times_s=TIMES_S):
    return [datetime.fromtimestamp(start_s + t, zone).strftime(form) for t in times_s]


STAMPS = stamps()


def lines(*rows):
    return "".join(",".join(row) + "\n" for row in rows)


def each(*names):
    return ",".join(name.format(station) for station in STATIONS for name in names)


def read(tmp_path, content, **hints):
    return open_recording([save(tmp_path / "a.csv", content)], hints=Hints(**hints))


def check(tmp_path, content, expected=FREQUENCY_HZ, start_s=ORIGIN_S, hz=1e-5, **hints):
    path = save(tmp_path / "a.csv", content)
    assert_reads_as([path], expected, start_s, hz=hz, hints=Hints(**hints))


HOLED = FREQUENCY_HZ.copy()
HOLED[1, :50] = HOLED[2, 70:75] = np.nan
PRESENT = [np.flatnonzero(np.isfinite(row)) for row in HOLED]


@pytest.mark.parametrize(
    "head",
    [
        [each("Timestamp", "{}.FREQ")],
        [each("{} Time", "{} Value")],
        [each("{}", ""), each("Timestamp", "Value")],
        [each("", "{}"), each("Timestamp", "Hz")],
    ],
)
def test_a_time_column_for_each_tag(tmp_path, head):
    tags = [[(STAMPS[n], HZ[row][n]) for n in PRESENT[row]] for row in range(3)]
    rows = (chain(*pairs) for pairs in zip_longest(*tags, fillvalue=("", "")))
    check(tmp_path, "\n".join([*head, lines(*rows)]), HOLED)


@pytest.mark.parametrize("by_time", [False, True])
@pytest.mark.parametrize(
    ("head", "row"),
    [
        ("time,tag,value", "{time},{station}:F,{hz}"),
        ("Tag Name,Value,Timestamp", "{station},{hz},{time}"),
        ("timestamp,pmu,frequency,angle (deg)", "{time},{station},{hz},{deg}"),
        ("time,station,signal,value,unit", "{time},{station},F,{hz},Hz"),
        ("time,Messstelle,value", "{time},{station},{hz}"),
        ("time,Ort,Frequenz", "{time},{station},{hz}"),
        (",result,table,_time,_value,_field,host", ",_result,0,{time},{hz},freq,{station}"),
        (
            "time,tag,value",
            "{time},{station}.VA,{deg}\n{time},{station}.F,{hz}\n{time},{station}.DFDT,0.1",
        ),
    ],
)
def test_rows_of_time_tag_and_value(tmp_path, head, row, by_time):
    places = [(n, at) for at in range(3) for n in PRESENT[at]]
    rows = (
        row.format(time=STAMPS[n], station=STATIONS[at], hz=HZ[at][n], deg=DEGREES[at, n])
        for n, at in (sorted(places) if by_time else places)
    )
    recording = read(tmp_path, "\n".join([head, *rows]))
    found = {name: area for area, name in recording.area_names.items()}
    assert set(found) == set(STATIONS)
    order = [found[station] for station in STATIONS]
    np.testing.assert_allclose(all_samples(recording, ORIGIN_S)[order], HOLED, atol=1e-5, rtol=0)


@pytest.mark.parametrize("heading", ["quality", "Status", "OPCQuality", "valid"])
@pytest.mark.parametrize(
    ("good", "bad"),
    [("Good", "Bad"), ("OK", "Questionable"), ("192", "0"), ("0", "32768"), ("True", "False")],
)
def test_a_quality_column_rules_out_its_rows(tmp_path, heading, good, bad):
    rows = (
        (STAMPS[n], station, *((HZ[at][n], good) if n in PRESENT[at] else ("60.2", bad)))
        for at, station in enumerate(STATIONS)
        for n in range(180)
    )
    check(tmp_path, lines(["time", "tag", "value", heading], *rows), HOLED)


@pytest.mark.parametrize(
    "names",
    [
        ("[1] {}:FLAG", "[2] {}:FREQ", "[3] {}-PM1:VPHM", "[4] {}-PA1:VPHA"),
        ("{}:S", "{}:F", "{}-PM1:V", "{}-PA1:VH"),
        ("{}-SF", "{}-FQ", "{}-PM1", "{}-PA1"),
    ],
)
def test_a_historians_status_columns_are_flags_and_no_stations(tmp_path, names):
    status = np.where(np.isnan(HOLED), 0x8000, 0x0800)
    columns = ((status[n], FREQUENCY_HZ[n], 0 * TIMES_S + 1e5, DEGREES[n]) for n in range(3))
    check(tmp_path, table([f"Timestamp,{each(*names)}"], STAMPS, *chain(*columns)), HOLED)


def test_a_station_whose_first_cells_are_words_is_kept(tmp_path):
    cells = [
        [HZ[at][n] if n in PRESENT[at] else "I/O Timeout" for n in range(180)] for at in (1, 2)
    ]
    check(tmp_path, table([HEAD], STAMPS, HZ[0], *cells), HOLED)


@pytest.mark.parametrize(
    ("variable", "values"),
    [
        ("Electrical Frequency in Hz", FREQUENCY_HZ),
        ("m:fehz in Hz", FREQUENCY_HZ),
        ("Speed in p.u.", FREQUENCY_HZ / 60),
        ("s:xspeed in p.u.", FREQUENCY_HZ / 60),
        ("m:fe in p.u.", FREQUENCY_HZ / 60),
        ("Frequency, Deviation in Hz", DEVIATION_HZ),
        ("Speed Deviation in p.u.", DEVIATION_HZ / 60),
    ],
)
def test_a_row_of_objects_over_a_row_of_variables(tmp_path, variable, values):
    head = [f"All calculations,{each('{}', '{}')}", "Time in s"]
    head = [head[0].replace(",", ";"), head[1] + f';"{variable}";"Loading in %"' * 3]
    columns = chain(*((row, 0 * row + 60) for row in values))
    hints = {"nominal": 60} if "p.u." in variable else {}
    check(tmp_path, table(head, TIMES_S, *columns, delimiter=";"), start_s=0, **hints)


@pytest.mark.parametrize(
    ("name", "values", "hints"),
    [
        ("{} speed", FREQUENCY_HZ / 60, {"nominal": 60}),
        ("SPD {}", DEVIATION_HZ / 60, {"nominal": 60}),
        ("{} freq (pu)", DEVIATION_HZ / 60, {"nominal": 60}),
        ("{} df (pu)", DEVIATION_HZ / 60, {"nominal": 60}),
        ("{} omega", FREQUENCY_HZ * 2 * np.pi, {}),
        ("{} speed (rad/s)", DEVIATION_HZ * 2 * np.pi, {}),
        ("FREQ {}", DEVIATION_HZ / 60, {"unit": "pu", "nominal": 60}),
        ("{}", FREQUENCY_HZ / 60, {"unit": "pu", "nominal": 60}),
        ("{}", FREQUENCY_HZ * 1000, {"unit": "mhz"}),
        ("{} speed", 1 + DEVIATION_HZ / 50, {"nominal": 50}),
    ],
)
def test_a_simulators_units(tmp_path, name, values, hints):
    expected = hints.get("nominal", 60) + DEVIATION_HZ
    check(tmp_path, table([f"time,{each(name)}"], TIMES_S, *values), expected, 0, **hints)


@pytest.mark.parametrize(
    ("name", "values"), [("FREQ {}", DEVIATION_HZ / 60), ("{}", FREQUENCY_HZ / 60)]
)
def test_values_that_may_be_per_unit_are_refused_until_told(tmp_path, name, values):
    with pytest.raises(UserError, match="--unit"):
        read(tmp_path, table([f"time,{each(name)}"], TIMES_S, *values))


CHICAGO = ZoneInfo("America/Chicago")


@pytest.mark.parametrize(
    ("heading", "suffix", "hints"),
    [
        ("time", " UTC-06:00", {}),
        ("time", " GMT-0600", {}),
        ("time", "-06", {}),
        ("time", " America/Chicago", {}),
        ("time", "-06:00", {"timezone": "Europe/Oslo"}),
        ("time", " CST", {"timezone": "America/Chicago"}),
        ("Time (UTC-06:00)", "", {}),
        ("Time [America/Chicago]", "", {}),
        ("Timestamp_MDT", "", {}),
        ("# Time zone: UTC-06:00\nTime", "", {}),
        ("time", "", {"timezone": "UTC-6"}),
    ],
)
def test_zones(tmp_path, heading, suffix, hints):
    times = [stamp + suffix for stamp in stamps(zone=CHICAGO)]
    check(tmp_path, table([HEAD.replace("time", heading)], times, *FREQUENCY_HZ), **hints)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("change", ["2024-03-10 08:00Z", "2024-11-03 07:00Z"])
def test_local_times_over_a_change_of_daylight_saving(tmp_path, change, order):
    start_s = datetime.fromisoformat(change).timestamp() - 3
    for form, hints in (("", {"timezone": "America/Chicago"}), ("%z", {})):
        times = stamps("%Y-%m-%d %H:%M:%S.%f" + form, start_s, CHICAGO)
        content = table([HEAD], times[::order], *FREQUENCY_HZ[:, ::order])
        check(tmp_path, content, start_s=start_s, **hints)
    with pytest.raises(UserError, match="--timezone"):
        read(tmp_path, table([HEAD], [time[:-5] for time in times][::order], *FREQUENCY_HZ))


@pytest.mark.parametrize("form", ["%d/%m/%Y", "%m/%d/%Y", "%d.%m.%y", "%m-%d-%Y"])
@pytest.mark.parametrize("day", ["03-12", "03-04", "01-31", "02-01", "12-31"])
def test_dates_that_cross_midnight_show_their_own_order(tmp_path, form, day):
    start_s = datetime.fromisoformat(f"2024-{day} 23:59:57Z").timestamp()
    times = stamps(form + " %H:%M:%S.%f", start_s)
    check(tmp_path, table([HEAD], times, *FREQUENCY_HZ), start_s=start_s)


def test_a_date_that_reads_both_ways_is_pointed_out_and_can_be_settled(tmp_path):
    start_s = datetime(2024, 2, 1, 8, tzinfo=UTC).timestamp()
    content = table([HEAD], stamps("%d/%m/%Y %H:%M:%S.%f", start_s), *FREQUENCY_HZ)
    assert "01/02/2024 is read month first (--day-first)" in read(tmp_path, content).describe()[0]
    check(tmp_path, content, start_s=start_s, day_first=True)


@pytest.mark.parametrize("rate", [25, 30, 50, 60, 120])
@pytest.mark.parametrize(
    ("rounding", "decimals"),
    [(np.floor, 0), (np.floor, 1), (np.rint, 1), (np.floor, 2), (np.rint, 2)],
)
def test_rounded_stamps(tmp_path, rate, rounding, decimals):
    times_s = np.arange(8, 10 * rate + 3) / rate
    written = rounding(times_s * 10**decimals + 1e-6) / 10**decimals
    recording = read(tmp_path, table([HEAD], ORIGIN_S + written, *60 + swing(times_s)[0]))
    # Rounding up cannot be told from rounding down, so all may be late by half a tick.
    lags_s = np.arange(-1, 9) / rate if rounding is np.rint else [0]
    found = all_samples(recording, ORIGIN_S + 2)
    assert min(np.abs(found - 60 - swing(2 + TIMES_S - lag)[0]).max() for lag in lags_s) < 1e-4


@pytest.mark.parametrize("first", [0, 8, 30, 44])
def test_seconds_rounded_to_even(tmp_path, first):
    times_s = np.arange(first, 400) / 30
    recording = read(tmp_path, table([HEAD], np.rint(times_s), *60 + swing(times_s)[0]))
    found = all_samples(recording, 4)
    np.testing.assert_allclose(found, 60 + swing(3.5 + TIMES_S)[0], atol=1e-5, rtol=0)


@pytest.mark.parametrize("start_s", [0, 90_000])
def test_a_workbooks_elapsed_times(tmp_path, start_s):
    book = openpyxl.Workbook()
    book.active.append(HEAD.split(","))
    for time_s, values in zip(TIMES_S, FREQUENCY_HZ.T, strict=True):
        book.active.append([timedelta(seconds=start_s + time_s), *values])
    book.save(tmp_path / "a.xlsx")
    assert_reads_as([tmp_path / "a.xlsx"], start_s=start_s)


def test_times_inside_the_hour_that_repeats_need_their_offset(tmp_path):
    start_s = datetime.fromisoformat("2024-11-03 07:30Z").timestamp()
    content = table([HEAD], stamps(start_s=start_s, zone=CHICAGO), *FREQUENCY_HZ)
    with pytest.raises(UserError, match="give their offset"):
        read(tmp_path, content, timezone="America/Chicago")
    check(tmp_path, content, start_s=start_s, timezone="UTC-06:00")


def test_stations_in_one_column_are_not_taken_for_rounded_stamps(tmp_path):
    times_s, numbers = np.tile(np.arange(60) / 10, 3), np.repeat(["11", "12", "13"], 60).tolist()
    values = (60 + swing(times_s[:60])[0]).ravel()
    assert read(tmp_path, table(["t,Bus No,F"], times_s, numbers, values)).area_ids == [11, 12, 13]
    with pytest.raises(UserError, match="repeat a time"):
        read(tmp_path, table(["t,F"], times_s, values))


def test_a_second_that_lacks_rows_is_missing_and_shifts_no_other(tmp_path):
    kept, expected = np.r_[:70, 75:180], FREQUENCY_HZ.copy()
    expected[:, 60:90] = np.nan
    check(tmp_path, table([HEAD], TIMES_S[kept] // 1, *FREQUENCY_HZ[:, kept]), expected, 0)


@pytest.mark.parametrize(
    "times_s",
    [
        np.cumsum(np.random.default_rng(0).uniform(0.001, 0.05, 400)),
        np.sort(np.r_[np.arange(150) * 0.0542, 21 * 0.0542]),
        np.r_[np.arange(200) / 100, 2 + np.arange(70) / 10],
        np.r_[np.arange(120) / 30, 4 + np.arange(200) / 50],
        np.arange(2000) * 0.004167,
        np.arange(900) / 29.97,
    ],
    ids=["random", "a repeated time", "adaptive", "a change of rate", "quarter cycles", "29.97"],
)
def test_uneven_steps(tmp_path, times_s):
    recording = read(tmp_path, table([HEAD], times_s, *60 + swing(times_s)[0]))
    np.testing.assert_allclose(
        all_samples(recording, 1), 60 + swing(1 + TIMES_S)[0], atol=2e-4, rtol=0
    )


@pytest.mark.parametrize("jitter_s", [0, 1e-3])
def test_a_fast_tone_is_filtered_out_and_not_folded_into_the_band(tmp_path, jitter_s):
    times_s = np.arange(4000) / 500 + np.random.default_rng(0).uniform(0, jitter_s, 4000) * 1.9
    recording = read(
        tmp_path, table(["t,A"], times_s, 60 + 0.02 * np.sin(2 * np.pi * 29.5 * times_s))
    )
    assert np.abs(all_samples(recording, 1)[:, 5:-5] - 60).max() < 2e-4


def test_no_time_column(tmp_path):
    check(tmp_path, table([HEAD[5:]], *FREQUENCY_HZ), start_s=0, rate=30)
    check(tmp_path, table([HEAD[5:]], *DEGREES), start_s=0, hz=1.6e-4, rate=30, unit="deg")
    check(tmp_path, table([f"sample{HEAD[4:]}"], TIMES_S * 30, *FREQUENCY_HZ), start_s=0, rate=30)
    for content in (table([], *FREQUENCY_HZ), table(["PMU,PMU,PMU"], *FREQUENCY_HZ)):
        recording = read(tmp_path, content, rate=30)
        assert len(recording.area_ids) == 3
        np.testing.assert_allclose(all_samples(recording), FREQUENCY_HZ)
    np.testing.assert_allclose(
        all_samples(read(tmp_path, table(["F"], HZ[0]), rate=30))[0], FREQUENCY_HZ[0]
    )


FRAME = pd.DataFrame(
    {"time": pd.to_datetime(STAMPS)} | dict(zip(STATIONS, FREQUENCY_HZ, strict=True))
)


def zipped(path):
    with zipfile.ZipFile(path, "w") as bundle:
        bundle.writestr("../README.txt", "An event")
        for station in STATIONS:
            bundle.writestr(f"event/{station}.csv", FRAME[["time", station]].to_csv())


def a_sheet_each(path):
    with pd.ExcelWriter(path) as book:
        pd.DataFrame({"item": ["rate", "stations", "rows"], "": [30, 3, 180]}).to_excel(book)
        for station in STATIONS:
            FRAME[["time", station]].to_excel(book, sheet_name=station, header=["time", "F"])


WRITERS = {
    "c.xlsx": a_sheet_each,
    "a.xlsx": lambda path: FRAME.to_excel(path, index=False, startrow=2, startcol=1),
    "b.xlsx": lambda path: FRAME.assign(
        date=FRAME.time.dt.date, clock=FRAME.time.dt.time, time=None
    ).to_excel(path),
    "a.parquet": lambda path: (
        FRAME.set_index("time").tz_localize("UTC").tz_convert(CHICAGO).to_parquet(path)
    ),
    "b.parquet": lambda path: FRAME.melt("time").to_parquet(path),
    "a.zip": zipped,
}


@pytest.mark.parametrize("name", WRITERS)
def test_workbooks_parquet_and_zip(tmp_path, name):
    WRITERS[name](path := tmp_path / name)
    assert_reads_as([path], start_s=ORIGIN_S)
    with pytest.raises(UserError, match=r"damaged|cannot be read"):
        open_recording([save(path, path.read_bytes()[:-300])])


def test_matlab(tmp_path):
    arrays = {"t": TIMES_S, "freq": FREQUENCY_HZ.T, "Va": DEGREES, "fs": 30, "note": "x"}
    for variables in (arrays, {"event": arrays}, {"data": np.c_[TIMES_S, FREQUENCY_HZ.T]}):
        savemat(tmp_path / "a.mat", variables)
        recording = open_recording([tmp_path / "a.mat"])
        assert len(recording.area_ids) == 3
        np.testing.assert_allclose(all_samples(recording), FREQUENCY_HZ)


MW, MVAR = 300 + 20 * np.sin(2 * np.pi * TIMES_S), 50 + 0 * TIMES_S
AMPERES, LAG_DEG = np.hypot(MW, MVAR) / 3 / 0.2, np.degrees(np.arctan2(MVAR, MW))
KV, VOLTAGE_DEG = 200 + 0 * TIMES_S, DEGREES[0]
CURRENT = AMPERES, VOLTAGE_DEG - LAG_DEG


@pytest.mark.parametrize(
    ("head", "columns", "names"),
    [
        (
            ["t,A,A,A,A,A", "T,F,VM,VA,IM,IA", "s,Hz,kV,deg,A,deg"],
            (KV, VOLTAGE_DEG, *CURRENT),
            ["A"],
        ),
        (
            ["t,Frequency,VoltageMag,VoltageAng,CurrentMag,CurrentAng"],
            (1000 * KV, VOLTAGE_DEG, *CURRENT),
            ["a"],
        ),
        (
            ["t,A:F,A-PM1:V,A-PA1:VH,A-PM2:I,A-PA2:IH,A-PM3:I,A-PA3:IH"],
            (1000 * KV, VOLTAGE_DEG, *CURRENT, *CURRENT),
            ["A-P2", "A-P3"],
        ),
        (["t,A F,A VM,A VA,A:Line 1 MW,A:Line 1 Mvar"], (KV, VOLTAGE_DEG, MW, MVAR), ["A:Line 1"]),
    ],
)
def test_voltages_and_currents_give_each_terminals_power(tmp_path, head, columns, names):
    recording = read(tmp_path, table(head, TIMES_S, FREQUENCY_HZ[0], *columns))
    found = recording.terminals(0, -1, 6)
    assert list(found.names) == names and np.isnan(found.mw[:, :30]).all()
    for values, expected in zip(
        (found.mw, found.mvar, found.voltage_kv, found.angle_rad),
        (MW, MVAR, KV, np.radians(VOLTAGE_DEG)),
        strict=True,
    ):
        np.testing.assert_allclose(values[-1, 30:], expected, atol=1e-3)
    assert read(tmp_path, table([HEAD], TIMES_S, *FREQUENCY_HZ)).terminals(0, 0, 6) is None


def test_what_is_not_used_is_named_and_power_needs_its_unit(tmp_path):
    head = "t,A:F,B:F,A:DFDT,A Real Power (pu)"
    recording = read(tmp_path, table([head], TIMES_S, FREQUENCY_HZ[0], 0 * MW, MVAR, 1e6 * MW))
    assert recording.terminals(0, 0, 6) is None
    first, *_, last = recording.describe()
    assert "not used (2): 'A:DFDT', 'A Real Power (pu)'" in first and last.endswith("(1): 'B'")

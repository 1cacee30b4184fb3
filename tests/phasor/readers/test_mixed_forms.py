"""One ringdown in many forms. Each is read as it was written, or refused with the remedy."""

import random
from zipfile import ZipFile

import numpy as np
import pandas as pd
import pytest
from support.pmu import ORIGIN_S
from support.recordings import all_samples, ringdown, save

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

SECONDS = 12
NAMES = ["Ash", "Beech", "Cedar", "Elm"]
SWING_HZ = ringdown(areas=len(NAMES), seconds=SECONDS) - 60 + 0.013
TIMES_S = np.arange(SECONDS * 30) / 30
SOME = np.random.default_rng(1).random(len(TIMES_S)) > 0.08
SOME[[0, -1]] = True
IS_SWINGING, IS_BAD = (TIMES_S > 2) & (TIMES_S < 9), (TIMES_S > 9.5) & (TIMES_S < 11)


def read(given, **options):
    return Analyzer([given], Options(**options)).recording


def assert_holds(recording, hz, present=True, start_s=0):
    found = all_samples(recording, start_s, SECONDS)
    present = np.broadcast_to(present, hz.shape)
    assert found.shape == hz.shape
    np.testing.assert_allclose(found[present], hz[present], rtol=0, atol=2e-5)
    assert np.isnan(found[~present]).all()


def csv(folder, columns, rows=slice(None), second_line=None):
    head, *lines = pd.DataFrame(columns)[rows].to_csv(index=False).splitlines()
    return save(folder / "a.csv", "\n".join([head, *filter(None, [second_line]), *lines, ""]))


def comtrade(folder, channels, stamps_us, rows=slice(None), numbers=None, line_hz=60, rate=30):
    """`channels` maps "name,unit" to values."""
    stamps_us, start = np.asarray(stamps_us)[rows], "15/01/2027,08:00:00.000000"
    lines = ["Ash,recorder,2013", f"{len(channels)},{len(channels)}A,0D"]
    lines += [f"{n},{c.replace(',', ',,,')},1,0,0,-9,9,1,1,P" for n, c in enumerate(channels, 1)]
    lines += [
        str(line_hz),
        "1",
        f"{rate},{len(stamps_us)}",
        start,
        start,
        "ASCII",
        "1",
        "0,0",
        "0,0",
    ]
    numbers = np.arange(len(stamps_us)) + 1 if numbers is None else numbers[rows]
    data = np.c_[numbers, np.rint(stamps_us), np.array(list(channels.values())).T[rows]]
    np.savetxt(folder / "a.dat", data, "%.12g", ",")
    return save(folder / "a.cfg", "\n".join([*lines, ""]))


def stamps(times_s):
    return pd.to_datetime(np.rint((ORIGIN_S + times_s) * 1e3), unit="ms").astype(str)


STATUSES = {
    "none": None,
    "hex": np.select([IS_BAD, IS_SWINGING], ["8000", "800"], "0"),
    "lettered hex": np.select([IS_BAD, IS_SWINGING], ["a0e0", "0e0"], "0e0"),
    "decimal": np.select([IS_BAD, IS_SWINGING], [0x2000, 0x800], 0),
    "prefixed": np.select([IS_BAD, IS_SWINGING], ["0x8000", "0x800"], "0x0"),
    "opc": np.where(IS_BAD, 0, 192),
}
TIMES = {
    "time": TIMES_S,
    "Timestamp": stamps(TIMES_S),
    "time_ms": np.rint((ORIGIN_S + TIMES_S) * 1e3).astype(np.int64),
    "Time (min)": TIMES_S / 60,
    "sample": np.arange(len(TIMES_S)) + 1,
}


@pytest.mark.parametrize("seed", range(150))
def test_any_mix_of_forms_gives_the_same_samples(tmp_path, seed):
    pick = random.Random(seed).choice
    layout, nominal = pick(["wide", "wide", "long", "frame", "comtrade"]), pick([50, 60])
    time, status = pick(list(TIMES)), pick(list(STATUSES))
    rows, options = pick([SOME, np.ones_like(SOME)]), pick([{}, {"rate": 30}])
    hz, present = nominal + SWING_HZ, np.tile(rows, (len(NAMES), 1))
    name, unit, values = pick(
        [("Frequency", "Hz", hz.copy()), ("F", "Hz", hz.copy()), ("speed", "pu", hz / nominal)]
    )
    values[1, 100:130], present[1, 100:130] = pick([np.nan, 0]) if unit == "Hz" else np.nan, False
    more = random.Random(-seed).choice
    names = more([NAMES, NAMES, ["Latimer", "Flag Creek", "Richmond VA", "S_Bend"]])
    if layout != "comtrade" and more([True, False]):
        values[2, 40:45], present[2, 40:45] = more([-9999, values[2, 40] * 1.01]), False
    if layout == "comtrade":
        time, status = "Timestamp", "none"
    own = [{f"{name} ({unit})": row} for row in values]
    if STATUSES[status] is not None:
        present &= ~IS_BAD
        own = [columns | {"Status": STATUSES[status]} for columns in own]
    if layout == "comtrade":
        channels = {f"{n} {name},{unit}": row for n, row in zip(names, values, strict=True)}
        given = comtrade(tmp_path, channels, TIMES_S * 1e6, rows, line_hz=nominal)
    elif layout == "long":
        time = time.replace("sample", "time")
        heading, ids = (
            pick(["station", "stream_id", "Unit"]),
            pick([names, [7.0, 9.0, 23.0, 601.0]]),
        )
        parts = [
            pd.DataFrame({time: TIMES[time], heading: tag} | columns)[rows]
            for tag, columns in zip(ids, own, strict=True)
        ]
        given = csv(tmp_path, pd.concat(parts).sort_index(kind="stable"))
    else:
        if unit == "Hz" and (level := pick([None, 49.2, 57.7, 50, 60])):
            own = [columns | {"P": level + 20 * SWING_HZ[0]} for columns in own]
        wide = {f"{n}_{k}": v for n, c in zip(names, own, strict=True) for k, v in c.items()}
        table = pd.DataFrame({time: TIMES[time]} | wide)[rows]
        table = table.assign(Heartbeat=table.index // 15 % 2) if more([True, False]) else table
        table = table[:: more([1, -1])]
        given = table.set_index(time) if layout == "frame" else csv(tmp_path, table)
        if layout == "wide" and time != "sample" and more([True, False]):  # a second export
            (tmp_path / "again").mkdir()
            given = [given, csv(tmp_path / "again", table[20:250])]
    if layout in ("long", "comtrade") and more([True, False]):
        with ZipFile(tmp_path / "a.zip", "w") as bundle:
            bundle.writestr("notes.txt", "14:02 Unit 2 tripped.\n14:05 It was reclosed.\n")
            for path in sorted(tmp_path.glob("a.[cd]*")):
                bundle.write(path, path.name)
        given = tmp_path / "a.zip"
    unsaid = {"rate": 30} if time == "sample" else {}
    unsaid |= {"nominal": nominal} if unit == "pu" and layout != "comtrade" else {}
    for option in unsaid.keys() - options.keys():
        with pytest.raises(UserError, match=f"--{option}"):
            read(given, **{k: v for k, v in (unsaid | options).items() if k != option})
    start_s = ORIGIN_S * (time in ("Timestamp", "time_ms"))
    assert_holds(read(given, **unsaid | options), hz, present, start_s)


CHANNELS = {f"{name} F,Hz": 60 + row for name, row in zip(NAMES, SWING_HZ, strict=True)}
COUNT = np.arange(len(TIMES_S))


@pytest.mark.parametrize(
    ("stamps_us", "numbers", "rows"),
    [
        (TIMES_S * 1e6, None, SOME),
        (COUNT * 33_000, None, SOME),
        (TIMES_S * 1e3, None, SOME),
        ((TIMES_S * 1e6 - 5e6) % 2**32, None, SOME),
        (0 * COUNT, COUNT + 1, SOME),
        (TIMES_S // 1 * 1e6, None, COUNT >= 0),
    ],
    ids=["true", "rounded step", "milliseconds", "wrapping", "numbers alone", "whole seconds"],
)
def test_comtrade_rows_that_are_absent_stay_gaps(tmp_path, stamps_us, numbers, rows):
    path = comtrade(tmp_path, CHANNELS, stamps_us, rows, numbers)
    assert_holds(read(path), 60 + SWING_HZ, rows, ORIGIN_S)


def test_comtrade_stamps_that_contradict_its_rate_are_refused_until_told(tmp_path):
    path = comtrade(tmp_path, CHANNELS, TIMES_S * 1e6, SOME, rate=60)
    with pytest.raises(UserError, match="--rate"):
        read(path)
    assert_holds(read(path, rate=30), 60 + SWING_HZ, SOME, ORIGIN_S)


WIDE = dict(zip(NAMES, 60 + SWING_HZ, strict=True))


@pytest.mark.parametrize(
    "times",
    [np.rint(TIMES_S * 1e3), [f"14:{time_s:06.3f}" for time_s in TIMES_S]],
    ids=["milliseconds", "no hours"],
)
def test_a_rate_settles_the_form_of_times_and_keeps_their_gaps(tmp_path, times):
    assert_holds(read(csv(tmp_path, {"time": times} | WIDE, SOME), rate=30), 60 + SWING_HZ, SOME)


def test_a_rate_that_the_times_contradict_is_refused(tmp_path):
    with pytest.raises(UserError, match="30 rows a second, and not 60"):
        read(csv(tmp_path, {"time": TIMES_S} | WIDE), rate=60)


def test_rows_that_were_dropped_from_a_frame_stay_gaps():
    assert_holds(read(pd.DataFrame(WIDE)[SOME], rate=30), 60 + SWING_HZ, SOME)


def test_an_index_of_time_and_station():
    table = pd.DataFrame(WIDE, pd.Index(TIMES_S, name="time")).rename_axis(columns="station")
    assert_holds(read(table.stack().to_frame("frequency")), 60 + SWING_HZ)


@pytest.mark.parametrize(
    "columns",
    [
        {"Frequency": 50 + SWING_HZ[0], "P": 49.2 + SWING_HZ[0]},
        {"Ash": 50 + SWING_HZ[0], "Ash_V": 57.7 + SWING_HZ[0]},
        {"Frequency": 50 + SWING_HZ[0], "Frame rate": 50, "Nominal Frequency": 50, "Mode": 50},
    ],
)
def test_another_quantity_near_50_or_60_is_no_station(tmp_path, columns):
    assert_holds(read(csv(tmp_path, {"time": TIMES_S} | columns)), 50 + SWING_HZ[:1])


def test_an_unlabelled_frequency_joins_the_labelled_ones(tmp_path):
    columns = {"time": TIMES_S, "Oak F": 60.013 + (SWING_HZ[1] - 0.013) / 10} | WIDE
    assert len(read(csv(tmp_path, columns)).area_ids) == 5


def slow_rows(**tag):
    times = np.repeat(stamps(TIMES_S[::3]), len(NAMES))
    tags = {heading: np.resize(ids, len(times)) for heading, ids in tag.items()}
    return {"time": times, **tags, "frequency": 60 + SWING_HZ[:, ::3].T.ravel()}


@pytest.mark.parametrize(
    ("tag", "second_line"), [({"stream_id": [61, 62, 70, 89]}, None), ({"station": NAMES}, "-,,-")]
)
def test_stations_at_10_a_second_are_not_one_fast_sensor(tmp_path, tag, second_line):
    assert len(read(csv(tmp_path, slow_rows(**tag), second_line=second_line)).area_ids) == 4


def test_stations_that_nothing_names_are_refused(tmp_path):
    with pytest.raises(UserError, match="several stations"):
        read(csv(tmp_path, slow_rows()))


@pytest.mark.parametrize(("good", "bad"), [("0", "8,000"), ("0", "32.768"), ("0.000", "8192.000")])
def test_a_status_is_a_whole_number_whatever_its_separators(tmp_path, good, bad):
    path = csv(tmp_path, {"time": TIMES_S, "Status": np.where(IS_BAD, bad, good)} | WIDE)
    assert_holds(read(path), 60 + SWING_HZ, ~IS_BAD)


def test_a_count_of_frames_within_the_second_names_no_station(tmp_path):
    columns = {"time": stamps(TIMES_S // 1), "n": COUNT % 30, "frequency": 60 + SWING_HZ[0]}
    assert_holds(read(csv(tmp_path, columns)), 60 + SWING_HZ[:1], start_s=ORIGIN_S)


@pytest.mark.parametrize(
    ("statuses", "code", "present"),
    [(2240 * IS_SWINGING, "decimal", True), (64 + 128 * IS_BAD, "opc", IS_BAD)],
)
def test_statuses_in_doubt_are_refused_until_told(tmp_path, statuses, code, present):
    path = csv(tmp_path, {"time": TIMES_S, "Status": statuses} | WIDE)
    with pytest.raises(UserError, match=f"--status {code}"):
        read(path)
    assert_holds(recording := read(path, status=code), 60 + SWING_HZ, present)
    assert f"good by {code.replace('decimal', 'STAT').upper()}" in recording.describe()[0]


@pytest.mark.parametrize("names", ["ABCF", "FGPQ", ["2", "3", "4", "F"]])
def test_stations_that_swing_more_than_one_named_f_are_kept(tmp_path, names):
    hz = np.array(
        [
            60.013 + (row - 0.013) / (30 if n == "F" else 1)
            for n, row in zip(names, SWING_HZ, strict=True)
        ]
    )
    columns = {f"PMU {name}": row for name, row in zip(names, hz, strict=True)}
    assert_holds(read(csv(tmp_path, {"time": TIMES_S} | columns)), hz)


def test_a_column_that_may_be_a_second_frequency_of_its_station_is_refused_until_named(tmp_path):
    columns = {"time": TIMES_S, "Ash F": 60.013 + (SWING_HZ[1] - 0.013) / 30}
    with pytest.raises(UserError, match="add its unit"):
        read(csv(tmp_path, columns | {"Ash North": WIDE["Ash"]}))
    assert len(read(csv(tmp_path, columns | {"Ash North (Hz)": WIDE["Ash"]})).area_ids) == 2


LATE_S = 55 + TIMES_S  # over the end of a minute
POOR_TIMES = {
    "step of 0.03": ((COUNT * 0.03).round(2), 0),
    "step of 33 ms": (COUNT * 33, 0),
    "hhmmss": ((221400 + LATE_S // 60 * 100 + LATE_S % 60).round(3), 80095),
    "sample number": (COUNT + 60, 2),
    "second of the minute": ((LATE_S % 60).round(3), 55),
    "minutes": (TIMES_S / 60, 0),
    "fraction of a day": (0.5 + TIMES_S / 86400, 43200),
}


@pytest.mark.parametrize("rows", [SOME, COUNT >= 0], ids=["some", "all"])
@pytest.mark.parametrize("form", POOR_TIMES)
def test_a_rate_rescues_poor_times(tmp_path, form, rows):
    times, start_s = POOR_TIMES[form]
    path = csv(tmp_path, {"Time": times} | WIDE, rows)
    assert_holds(read(path, rate=30), 60 + SWING_HZ, rows, start_s)


@pytest.mark.parametrize("decimals", [5, 6, 7])
@pytest.mark.parametrize(("day", "start_s"), [(45000.5, (45000.5 - 25569) * 86400), (0.5, 43200)])
def test_a_rate_rescues_rounded_day_numbers(tmp_path, decimals, day, start_s):
    path = csv(tmp_path, {"Time": (day + TIMES_S / 86400).round(decimals)} | WIDE)
    assert_holds(read(path, rate=30), 60 + SWING_HZ, start_s=start_s)


def test_a_rounded_step_that_contradicts_the_rate_is_refused(tmp_path):
    with pytest.raises(UserError, match="33 rows a second, and not 60"):
        read(csv(tmp_path, {"time": (COUNT * 0.03).round(2)} | WIDE), rate=60)


@pytest.mark.parametrize("name", ["time", "k"])
@pytest.mark.parametrize(("times", "options"), [({"t": TIMES_S}, {}), ({}, {"rate": 30})])
def test_a_name_on_a_frames_default_index_changes_nothing(name, times, options):
    table = pd.DataFrame(times | {"Ash": WIDE["Ash"]}).rename_axis(name)
    assert_holds(read(table, **options), 60 + SWING_HZ[:1])


KEPT = np.flatnonzero(SOME)


@pytest.mark.parametrize(
    ("numbers", "rows"),
    [
        (COUNT, np.insert(KEPT, 100, KEPT[100])),
        (COUNT, np.r_[KEPT[:150], KEPT[151], KEPT[150], KEPT[152:]]),
        ((COUNT + 65536 - KEPT[np.flatnonzero(np.diff(KEPT) == 1)[150] + 1]) % 65536, KEPT),
    ],
    ids=["repeated", "swapped", "wrapping"],
)
def test_one_odd_sample_number_closes_no_gap(tmp_path, numbers, rows):
    path = csv(tmp_path, pd.DataFrame({"sample": numbers} | WIDE).iloc[rows])
    assert_holds(read(path, rate=30), 60 + SWING_HZ, SOME)


def test_a_wild_sample_number_costs_its_own_row(tmp_path):
    is_wild = np.isin(COUNT, KEPT[200])
    path = csv(tmp_path, {"sample": np.where(is_wild, 999_999, COUNT)} | WIDE, SOME)
    assert_holds(read(path, rate=30), 60 + SWING_HZ, SOME & ~is_wild)


def test_one_missing_comtrade_stamp_closes_no_gap(tmp_path):
    is_missing = np.isin(COUNT, KEPT[100])
    path = comtrade(tmp_path, CHANNELS, np.where(is_missing, 2**32 - 1, TIMES_S * 1e6), SOME)
    assert_holds(read(path), 60 + SWING_HZ, SOME & ~is_missing, ORIGIN_S)


@pytest.mark.parametrize("options", [{}, {"rate": 30}])
def test_repeated_comtrade_rows_count_once(tmp_path, options):
    path = comtrade(tmp_path, CHANNELS, TIMES_S * 1e6, np.sort(np.r_[COUNT, COUNT[::12]]))
    assert_holds(read(path, **options), 60 + SWING_HZ, start_s=ORIGIN_S)


def test_comtrade_stamps_of_whole_seconds_keep_their_gaps_with_a_rate(tmp_path):
    path = comtrade(tmp_path, CHANNELS, TIMES_S // 1 * 1e6, (TIMES_S < 4.5) | (TIMES_S >= 5))
    assert_holds(read(path, rate=30), 60 + SWING_HZ, TIMES_S // 1 != 4, ORIGIN_S)


@pytest.mark.parametrize("count", [60, 150])
def test_many_stations_in_order_of_arrival_are_not_one_fast_sensor(tmp_path, count):
    hz = ringdown(areas=count, seconds=SECONDS)[:, ::3]
    columns = {"stream_id": np.resize(np.arange(count) + 61, hz.size), "frequency": hz.T.ravel()}
    table = pd.DataFrame({"time": np.repeat(stamps(TIMES_S[::3]), count)} | columns)
    table = table.sample(frac=1, random_state=0).sort_values("time", kind="stable")
    assert len(read(csv(tmp_path, table)).area_ids) == count


@pytest.mark.parametrize("order", [["time"], ["time", "stream_id"]])
def test_ids_under_whole_seconds_are_refused_until_headed(tmp_path, order):
    table = pd.DataFrame(slow_rows(stream_id=[61, 62, 70, 89]))
    table = table.assign(time=table["time"].str[:19]).sort_values(order, kind="stable")
    with pytest.raises(UserError, match=r"stream_id.*head it 'station'"):
        read(csv(tmp_path, table))
    assert len(read(csv(tmp_path, table.rename(columns={"stream_id": "station"}))).area_ids) == 4


@pytest.mark.parametrize("values", [2, 3, 30])
def test_noise_of_a_few_values_under_whole_seconds_names_no_station(tmp_path, values):
    noise = np.random.default_rng(0).integers(values, size=len(COUNT))
    columns = {"time": stamps(TIMES_S // 1), "rocof": noise, "frequency": 60 + SWING_HZ[0]}
    assert_holds(read(csv(tmp_path, columns)), 60 + SWING_HZ[:1], start_s=ORIGIN_S)


@pytest.mark.parametrize("best", [0, 64])
def test_a_guess_of_opc_costs_no_live_station(tmp_path, best):
    statuses = {f"{name}_Status": best if name == "Elm" else 192 for name in NAMES}
    path = csv(tmp_path, {"time": TIMES_S} | WIDE | statuses)
    with pytest.raises(UserError, match="--status decimal"):
        read(path)
    assert_holds(read(path, status="decimal"), 60 + SWING_HZ)


@pytest.mark.parametrize("space", " '\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}")
def test_a_status_may_have_a_space_for_thousands(tmp_path, space):
    statuses = np.select([IS_BAD, IS_SWINGING], [f"8{space}192", f"2{space}048"], "0")
    path = csv(tmp_path, {"time": TIMES_S, "Status": statuses} | WIDE)
    assert_holds(read(path), 60 + SWING_HZ, ~IS_BAD)


@pytest.mark.parametrize(("row", "stamp", "start"), [(0, 3e9, 0), (90, 3e9, 0), (90, 0, 3e9)])
def test_one_wild_comtrade_stamp_is_no_wrap(tmp_path, row, stamp, start):
    path = comtrade(tmp_path, CHANNELS, np.where(row == COUNT, stamp, start + TIMES_S * 1e6))
    assert_holds(read(path), 60 + SWING_HZ, start_s=ORIGIN_S)


@pytest.mark.parametrize("options", [{}, {"rate": 30}])
@pytest.mark.parametrize("order", [1, -1])
def test_seconds_of_the_day_run_on_past_midnight(tmp_path, order, options):
    table = pd.DataFrame({"time": ((86395 + TIMES_S) % 86400).round(3)} | WIDE)[::order]
    assert_holds(read(csv(tmp_path, table), **options), 60 + SWING_HZ, start_s=86395)


def test_a_guess_of_opc_costs_no_station_most_of_its_samples(tmp_path):
    statuses = {f"{n}_Status": np.where((TIMES_S > 1) & (n == "Elm"), 64, 192) for n in NAMES}
    with pytest.raises(UserError, match="--status decimal"):
        read(csv(tmp_path, {"time": TIMES_S} | WIDE | statuses))


def test_a_frame_number_that_goes_round_in_a_gap(tmp_path):
    rows = (COUNT < 200) | (COUNT >= 220)
    path = csv(tmp_path, {"sample": COUNT % 30} | WIDE, rows)
    assert_holds(read(path, rate=30), 60 + SWING_HZ, rows)


def test_a_rate_that_leaves_no_room_for_the_rows_is_refused(tmp_path):
    table = pd.DataFrame(slow_rows(stream_id=[61, 62, 70, 89]))
    with pytest.raises(UserError, match="too many for --rate 10"):
        read(csv(tmp_path, table.assign(time=table["time"].str[:19])), rate=10)

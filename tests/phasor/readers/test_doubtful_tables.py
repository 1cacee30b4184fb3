"""Ordinary tables that a guess must leave alone, and doubtful ones that it must not settle."""

from zipfile import ZipFile

import numpy as np
import pandas as pd
import pytest
from support.forms import EPOCH, STATIONS, SWING_HZ, T, metered, stamps, wide, write_csv
from support.recordings import all_samples

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

HZ, COUNT = 60 + SWING_HZ, np.arange(len(T))
WIDE = dict(zip(STATIONS, HZ, strict=True))
LABELLED = {f"{name} Freq": hz for name, hz in WIDE.items()}
NOISE = np.random.default_rng(0).standard_normal((3, len(T)))
OWN = metered(2, offset_deg=0)


def read(*given, **options):
    return Analyzer(given, Options(**options)).recording


def assert_holds(recording, hz=HZ, start_s=0):
    np.testing.assert_allclose(all_samples(recording, start_s, 60), hz, rtol=0, atol=1e-5)


def with_power(columns):
    return read({"time": T, "Ash F": OWN["f"]} | columns)


@pytest.mark.parametrize("heading", ["F1 MW", "F1_IM", "F1 Current", "F7_IM", "F_1_VA"])
def test_in65_a_feeder_is_no_frequency(heading):
    feeders = {f"F{n} Freq": hz for n, hz in enumerate(HZ, 1)}
    assert_holds(read({"time": T} | feeders | {heading: 58.5 + NOISE[0] / 10}))


@pytest.mark.parametrize(("off_mw", "decimals"), [(12, 0), (2.4, 1), (60, 0), (-40, 0), (300, 0)])
def test_in66_a_load_that_rests_on_one_level_is_no_filler(off_mw, decimals):
    mw = np.where((T % 2 < 1) | (T < 20), 110 + NOISE[0], off_mw).round(decimals)
    np.testing.assert_allclose(with_power({"Ash MW": mw}).terminals(0, 0, 60).mw[0], mw, atol=1e-4)


@pytest.mark.parametrize(
    ("rate", "steps_hz", "loss"),
    [
        (50, (1e-4, 1e-6), 0),
        (60, (1e-3, 1e-4), 0),
        (25, (1e-6, 1e-6), 0.05),
        (30, (1e-2, 1e-4), 0),
        (30, (2e-4, 3.3e-4), 0),
    ],
)
def test_in67_overlapping_exports_are_one_station(tmp_path, caplog, rate, steps_hz, loss):
    rng = np.random.default_rng(0)
    hz = HZ + rng.normal(0, 5e-4, HZ.shape)

    def export(name, hz, rows, step_hz):
        rows = rows & (rng.random(len(T)) >= loss)
        hz = np.rint(hz[:, rows] / step_hz) * step_hz
        return wide(tmp_path / f"{name}.csv", time=COUNT[rows] / rate, hz=hz)

    early = export("a", hz, COUNT < 1200, steps_hz[0])
    assert len(read(early, export("b", hz, COUNT > 700, steps_hz[1])).area_ids) == 6
    assert "count apart" not in caplog.text
    assert len(read(early, export("c", 120 - hz, COUNT > 700, steps_hz[1])).area_ids) > 6
    assert "count apart" in caplog.text


def test_in67_an_export_of_every_other_row_is_the_same_station(tmp_path):
    hz = HZ + 5e-4 * NOISE[0]
    early = wide(tmp_path / "a.csv", time=T[:1200], hz=hz[:, :1200])
    for values, count in ((hz, 6), (hz + 5e-4 * NOISE[1], 12)):
        late = wide(tmp_path / "b.csv", time=T[700::2], hz=values[:, 700::2])
        assert len(read(early, late).area_ids) == count


@pytest.mark.parametrize("heading", ["Tie MW", "Tie_Mvar", "MW Tie"])
@pytest.mark.parametrize("others", [WIDE, LABELLED], ids=["bare", "labelled"])
def test_in68_a_unit_of_power_names_no_place(heading, others):
    hz = all_samples(read({"time": T} | others | {heading: 60 + 0.3 * np.sin(7 * T)}), 0, 60)
    np.testing.assert_allclose(hz[~np.isnan(hz).all(axis=1)], HZ, rtol=0, atol=1e-5)


def test_in68_noise_does_not_bring_a_far_column_near():
    with pytest.raises(UserError, match=r"'Tie'.*--unit hz"):
        read({"time": T} | WIDE | {"Tie": 59 + 0.3 * NOISE[0]})
    assert len(read({"time": T} | WIDE | {"Oak": 60 + 0.3 * NOISE[0]}).area_ids) == 7


@pytest.mark.parametrize("filler", [0, -1, -32768, -3276.8, 65535, -5000, 1e6])
@pytest.mark.parametrize("noise_mw", [0.3, 20])
def test_in69_long_fillers_in_a_rounded_column(filler, noise_mw):
    is_lost = (abs(T - 15) < 4) | (abs(T - 41) < 3)
    mw = (400 + noise_mw * np.sin(T) + NOISE[0] / 3).round()
    recording = with_power({"Ash MW": np.where(is_lost, filler, mw)})
    found = np.concatenate([recording.terminals(0, s, s + 2).mw[0] for s in range(0, 60, 2)])
    np.testing.assert_allclose(found, np.where(is_lost, np.nan, mw), atol=1)


def phasors(names, letter, unit, size=1, first_deg=0):
    return {
        f"Ash:{name} ({part})": values
        for n, name in enumerate(names.split())
        for part, values in (
            (unit, size * OWN[f"{letter}m"]),
            ("deg", OWN[f"{letter}a"] + first_deg - 120 * n),
        )
    }


@pytest.mark.parametrize(
    "columns",
    [
        phasors("UL1 UL2 UL3", "v", "V") | phasors("IL1 IL2 IL3", "i", "A"),
        phasors("UL1N UL2N UL3N", "v", "V") | phasors("IL1 IL2 IL3", "i", "A"),
        phasors("UR US UT", "v", "V") | phasors("IR IS IT", "i", "A"),
        phasors("VR VY VB", "v", "V") | phasors("IR IY IB", "i", "A"),
        phasors("U_L1 U_L2 U_L3", "v", "V") | phasors("I_L1 I_L2 I_L3", "i", "A"),
        phasors("V1", "v", "V") | phasors("IL1 IL2 IL3", "i", "A"),
        phasors("UL1 UL2 UL3", "v", "V") | phasors("IL2", "i", "A", first_deg=-120),
        phasors("VAB", "v", "V", 3**0.5, 30) | phasors("VA", "v", "V") | phasors("IA", "i", "A"),
    ],
)
def test_in70_phases_under_other_names_give_their_power_once(columns):
    found = with_power(columns).terminals(0, 0, 60)
    np.testing.assert_allclose([found.mw, found.mvar], [[OWN["mw"]], [OWN["mvar"]]], atol=0.3)


def test_in70_lines_named_like_phases_stay_lines():
    lines = phasors("IL1", "i", "A") | phasors("IL2", "i", "A") | phasors("IL3", "i", "A", 1, 180)
    assert len(with_power(phasors("V1", "v", "V") | lines).terminal_names(0)) == 3


@pytest.mark.parametrize("names", ["VAB", "VAB VBC VCA", "U12 U23 U31", "UL1L2"])
def test_in70_a_voltage_between_phases_gives_no_power(names, caplog):
    columns = phasors(names, "v", "V", 3**0.5, 30) | phasors("IA IB IC", "i", "A")
    assert not with_power(columns).terminal_names(0) and "phase-to-neutral" in caplog.text


@pytest.mark.parametrize("size", [120, 230, 277, 690])
def test_in71_a_low_voltage_needs_its_unit(size):
    rest = {"Ash VA (deg)": OWN["va"], "Ash IM": OWN["im"], "Ash IA (deg)": OWN["ia"]}
    voltage = size * OWN["vm"] / 132_800
    with pytest.raises(UserError, match=r"'Ash VM'.*V or kV"):
        with_power({"Ash VM": voltage} | rest)
    assert with_power({"Ash VM (V)": voltage} | rest).terminal_names(0)
    assert with_power({"Ash VM": OWN["vm"] / 1000} | rest).terminal_names(0)


def dated(path, start, rows=slice(None), form="%d/%m/%Y"):
    times = pd.Timestamp(start) + pd.to_timedelta(T, unit="s")
    return wide(path, time=times.strftime(f"{form} %H:%M:%S.%f")[rows], hz=HZ[:, rows])


@pytest.mark.parametrize(
    ("start", "later_form"),
    [
        ("2024-03-12 23:59:30", "%d/%m/%Y"),
        ("2024-03-10 23:59:30", "%d/%m/%Y"),
        ("2024-03-05 10:00:00", "%Y-%m-%d"),
    ],
)
def test_in72_a_guessed_date_does_not_part_files(tmp_path, start, later_form):
    paths = dated(tmp_path / "a.csv", start, T < 30), tmp_path / "b.csv"
    dated(paths[1], start, T >= 30, later_form)
    with pytest.raises(UserError, match="--day-first"):
        read(*paths)
    assert len(read(*paths, day_first=True).spans) == 1
    american = [dated(paths[n], start, (T >= 30) == n, "%m/%d/%Y") for n in (0, 1)]
    assert len(read(*american).spans) == 1


def test_in72_zones_that_are_spelled_out(tmp_path):
    def start_s(zone, **options):
        path = wide(tmp_path / "a.csv", time=stamps(T), heading=f"Time ({zone})")
        return round(read(path, **options).start_s - EPOCH)

    for zone in ("Eastern Standard Time", "Pacific Time", "Central European Time", "Eastern"):
        with pytest.raises(UserError, match="--timezone"):
            start_s(zone)
    assert start_s("Eastern Standard Time", timezone="EST") == 5 * 3600
    assert (start_s("utc+1"), start_s("Coordinated Universal Time")) == (-3600, 0)


@pytest.mark.parametrize(
    "other",
    [
        {"Time Error": 1 + T / 3000},
        {"Processing time (ms)": 40 + 9 * NOISE[0]},
        {"Trip time (ms)": 0},
    ],
)
def test_in73_the_only_clock_may_be_one_of_arrival(other):
    assert_holds(read({"Logged at": stamps(T)} | other | LABELLED), start_s=EPOCH)
    assert_holds(read({"Logged at": stamps(T // 2 * 2), "time": T} | LABELLED))


@pytest.mark.parametrize(
    ("head", "name", "count"),
    [("station,latitude", "Bus ", 40), ("station,y", "Bus ", 400), ("id,latitude", "", 400)],
)
def test_in74_a_list_of_northern_stations_in_a_zip_file(tmp_path, caplog, head, name, count):
    rows = "".join(f"{name}{n * n + 7},{48 + n / count:.14f},500\n" for n in range(count))
    with ZipFile(path := tmp_path / "a.zip", "w") as bundle:
        bundle.write(wide(tmp_path / "a.csv"), "a.csv")
        bundle.writestr("stations.csv", f"{head},kV\n{rows}")
    assert_holds(read(path))
    assert "left out 'stations.csv'" in caplog.text
    with ZipFile(path, "a") as bundle:
        bundle.write(write_csv(tmp_path / "b.csv", {"Oak": HZ[0], "Yew": HZ[1]}), "b.csv")
    with pytest.raises(UserError, match=r"b\.csv.*--rate"):
        read(path)


def test_in85_zones_in_small_letters_and_londons(tmp_path):
    path = wide(tmp_path / "a.csv", time=stamps(T), heading="timestamp_edt")
    assert round(read(path).start_s - EPOCH) == 4 * 3600
    with pytest.raises(UserError, match="--timezone"):
        read(wide(path, time=stamps(T), heading="Time (GMT Standard Time)"))


def test_in85_a_list_of_stations_is_skipped_with_a_rate_too(tmp_path):
    rows = "".join(f"Bus {n},{49.9 + n / 370:.4f},-122\n" for n in range(40))
    named_rows = {"note": [f"R{n}x" for n in COUNT]} | WIDE
    with ZipFile(path := tmp_path / "a.zip", "w") as bundle:
        bundle.write(write_csv(tmp_path / "a.csv", named_rows), "a.csv")
        bundle.writestr("stations.csv", f"station,lat,lon\n{rows}")
    assert_holds(read(path, rate=30))


def test_in85_a_pump_that_rests_on_one_level_is_no_filler():
    mw = np.where(T % 2 < 1, -500 + NOISE[0] / 3, -1200).round()
    np.testing.assert_allclose(with_power({"Ash MW": mw}).terminals(0, 0, 60).mw[0], mw, atol=1)


def test_in75_only_a_sample_number_turns_the_rows_round():
    with pytest.raises(UserError, match=r"'Remaining' counts down.*'sample'"):
        read({"Remaining": COUNT[::-1]} | WIDE, rate=30)
    with pytest.raises(UserError, match=r"'Remaining' counts down.*'time'"):
        read({"Remaining": T[::-1]} | WIDE)
    assert_holds(read({"Remaining": COUNT} | WIDE, rate=30))
    for heading in ("Frame", "Record no.", "n"):
        recording = read(
            pd.DataFrame({heading: COUNT} | WIDE)[::-1].reset_index(drop=True), rate=30
        )
        assert_holds(recording)
        assert "newest first" in recording.describe()[0]


def switched(period_s=2, mvar=50 + NOISE[1], hz=OWN["f"]):
    mw = np.where(T % period_s < period_s / 2, 110 + NOISE[0], 0).round()
    return mw, {"time": T, "Ash F": hz, "Ash MW": mw, "Ash Mvar": mvar}


@pytest.mark.parametrize("period_s", [1, 2, 12])
@pytest.mark.parametrize("has_mvar_left", [True, False])
def test_in47_a_load_that_is_switched_off_and_on_needs_a_word(period_s, has_mvar_left):
    is_on = T % period_s < period_s / 2
    mw, table = switched(period_s, (50 + NOISE[1]) * (is_on | has_mvar_left))
    with pytest.raises(UserError, match=r"Ash MW.*--zeros measured.*--zeros lost"):
        read(table)
    for zeros, wanted in ("measured", mw), ("lost", np.where(is_on, mw, np.nan)):
        found = read(table, zeros=zeros).terminals(0, 0, 60).mw[0]
        np.testing.assert_allclose(found, wanted, rtol=0.05)  # the largest noise is mended


@pytest.mark.parametrize("filler", [0, np.nan])
def test_in47_zeros_are_lost_samples_if_the_frequency_is_lost_with_them(filler):
    mw, table = switched(hz=np.where(T % 2 < 1, OWN["f"], filler))
    np.testing.assert_allclose(read(table).terminals(0, 0, 60).mw[0], np.where(mw, mw, np.nan))


def test_in47_zeros_at_no_even_pace_are_no_swing_either_way():
    is_lost = np.isin(T.astype(int), [3, 5, 20, 24, 40, 43, 55])
    mw = np.where(is_lost, 0, 110 + NOISE[0])
    found = with_power({"Ash MW": mw}).terminals(0, 0, 60).mw[0]
    assert (np.isnan(found) == is_lost).all()


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("level_mw", [0.5, 110])
def test_in86_zeros_that_come_at_random_refuse_no_file(seed, level_mw):
    slow = np.convolve(np.random.default_rng(seed).standard_normal(len(T)), np.ones(30), "same")
    assert with_power({"Ash MW": np.where(slow > 0, level_mw + NOISE[0] / 50, 0)}).area_ids


FILTERS = {
    "pairs_averaged": lambda hz: ((hz + np.roll(hz, -1, axis=1)) / 2, 2),
    "threes_averaged": lambda hz: (sum(np.roll(hz, n, axis=1) for n in range(3)) / 3, 3),
    "moving_mean": lambda hz: (sum(np.roll(hz, n, axis=1) for n in range(-2, 3)) / 5, 1),
}


@pytest.mark.parametrize("name", FILTERS)
@pytest.mark.parametrize("swing_hz", [SWING_HZ, 0 * SWING_HZ], ids=["ringdown", "quiet"])
@pytest.mark.parametrize("is_one_station", [True, False])
def test_in48_a_filtered_export_is_known_by_its_noise(tmp_path, name, swing_hz, is_one_station):
    hz, others = 60 + swing_hz + np.random.default_rng(1).normal(0, 5e-4, (2, *swing_hz.shape))
    filtered, step = FILTERS[name](hz if is_one_station else others)
    early = wide(tmp_path / "a.csv", time=T[:1200], hz=hz[:, :1200])
    late = wide(tmp_path / "b.csv", time=T[702:-9:step], hz=filtered[:, 702:-9:step])
    for files in (early, late), (late, early):
        assert len(read(*files).area_ids) == (6 if is_one_station else 12)

"""Open bugs in studies."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from support import archives
from support.archives import HOUR, table
from support.known import xfail_always
from support.records import record, withheld

from swingwatch import make_study
from swingwatch.gateway.history.digest import readings_in
from swingwatch.offline.options import Options
from swingwatch.phasor.readers import line_ends
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.listing import find_files, look_into
from swingwatch.study.recipe import Recipe
from swingwatch.study.reel import Reel

EXAMPLES = Path(__file__).parents[2] / "examples"


def catalogue_of(folder, **options):
    recipe = Recipe.of(Options(**options))
    return Catalogue([look_into(folder, recipe, *e) for e in find_files(folder).items()], recipe)


@pytest.mark.slow
@xfail_always(reason="NU6: each hour of a study forgets which voltages were live")
def test_nu6_a_switched_out_line_raises_no_alarm_on_the_hour(tmp_path):
    rows = table(-840, 40)
    times_s, noise = rows["Time"] - HOUR, np.random.default_rng(1).normal(size=len(rows))
    induced = 2 * (1 + 5e-4 * noise + 0.03 * np.sin(2 * np.pi * 1.1 * times_s))
    rows["Beech voltage (kV)"] = np.where(times_s > -720, induced, 132 * (1 + 1e-4 * noise))
    (folder := tmp_path / "archive").mkdir()
    for minute, own in rows.groupby(times_s // 120):
        own.to_parquet(folder / f"{minute:.0f}.parquet")
    alarms = make_study(folder, tmp_path / "study", jobs=1).alarms()
    assert alarms.query("frequency_hz > 0").empty


@xfail_always(reason="NU11: each file is placed alone, so one in a repeated hour has no place")
def test_nu11_a_file_in_the_repeated_hour_continues_the_one_before_it(tmp_path):
    for name, start in {"a": "00:59:50", "b": "01:00:00"}.items():
        times = pd.Timestamp(f"2026-11-01 {start}") + pd.to_timedelta(np.arange(300) / 30, "s")
        rows = table(0, 10).assign(Time=times.strftime("%Y-%m-%d %H:%M:%S.%f"))
        rows.to_csv(tmp_path / f"{name}.csv", index=False)
    files = catalogue_of(tmp_path, timezone="America/Chicago").files
    assert [each.name for each in files] == ["a.csv", "b.csv"]


@xfail_always(reason="NU15: the readers join a file's spans that are under 60 s apart")
def test_nu15_a_hole_within_a_file_is_a_span_without_samples(tmp_path):
    pd.concat([table(0, 10), table(23, 33)]).to_parquet(tmp_path / "a.parquet")
    assert len(catalogue_of(tmp_path).spans) == 2


@xfail_always(reason="NU16: each short file that opens has the long ones compared again")
def test_nu16_a_long_file_is_compared_with_its_copy_once(tmp_path, monkeypatch):
    for name in "long", "copy":
        rows = table(0, 50, ["Ash"]).assign(**{"Ash Line 1 MW": 100 + np.arange(1500) / 100})
        rows.to_parquet(tmp_path / f"{name}.parquet")
    for from_s in range(0, 50, 10):
        archives.write(tmp_path / f"{from_s}.parquet", from_s, from_s + 10, stations=["Beech"])
    own, hints = catalogue_of(tmp_path), Recipe.of(Options()).reading_hints()
    compared, pieces = [], line_ends.shared_pieces
    monkeypatch.setattr(line_ends, "shared_pieces", lambda *a: compared.append(a) or pieces(*a))
    reel = Reel(tmp_path, own.files, hints, own.area_names, own.spans[0])
    for from_s in range(HOUR, HOUR + 50, 10):
        reel.samples(0, from_s + 1, from_s + 9)
    assert len(compared) <= 1


@xfail_always(reason="NP9: a column that is only in the folders' names is not read")
def test_np9_an_archive_that_is_partitioned_by_station_has_each_station(tmp_path):
    one = table(0, 10, ["Ash"]).set_axis(["Time", "Frequency (Hz)"], axis=1)
    rows = pd.concat(one.assign(station=name) for name in archives.STATIONS)
    rows.to_parquet(tmp_path, partition_cols=["station"], basename_template="part-{i}.parquet")
    assert sorted(catalogue_of(tmp_path).area_names.values()) == [*archives.STATIONS]


@xfail_always(reason="NW5: the only example has no dates")
def test_nw5_an_example_has_a_place_in_a_study(tmp_path):
    assert catalogue_of(EXAMPLES).spans


@xfail_always(reason="NJ29: a gateway's baselines have only certified figures")
def test_nj29_a_period_keeps_a_mode_that_was_withheld_throughout():
    poor = withheld(backed=(1, 4))
    records = [record(HOUR + after_s, poor, series="ambient") for after_s in range(10, 600, 10)]
    assert len(readings_in(HOUR, records)) == 1

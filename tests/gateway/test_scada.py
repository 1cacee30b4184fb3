"""SCADA tables as people and spreadsheets save them."""

import numpy as np
import pandas as pd
import pytest

from swingwatch.gateway.associations.signals import HOUR_S, Signals

START = 1_780_272_000
TIMES = pd.date_range(pd.Timestamp(START, unit="s", tz="UTC"), periods=288, freq="10min")
HOURLY = np.random.default_rng(1).uniform([100, 700], [500, 1500], (48, 2)).round(1)
TABLE = pd.DataFrame(HOURLY.repeat(6, 0), TIMES.tz_convert("CET"), ["Flag Creek", "Maritime Dam"])
TABLE.index.name = "Time"
TEXT = TABLE.to_csv()
LONG = TABLE.rename_axis(columns="Tag").stack().rename("Value").reset_index(level=1)


def read(folder, **files):
    for name, text in files.items():
        (folder / f"{name}.csv").write_text(text)
    (known := Signals(START, START + 48 * HOUR_S, 1)).add_scada(folder)
    mw = known.hourly(slice(len(known.listed)), START // HOUR_S + np.arange(48))
    return pd.DataFrame(mw, columns=[each.name for each in known.listed]), known.problems


FORMS = {
    "nd2_rows_end_in_a_comma": TEXT.replace("\n", ",\n").replace(",\n", "\n", 1),
    "ni8_tags": LONG.to_csv(),
    "ni8_thousands": TABLE.to_csv(float_format="{:,.1f}".format),
    "ni8_hourly": TABLE[::6].to_csv(),
    "ni9_semicolons": TABLE.to_csv(sep=";", decimal=","),
    "ni9_empty_row": TEXT + ",,\n",
    "title": "Plant outputs\n\n" + TEXT,
    "minutes": TEXT.replace(":00+", "+"),
    "unix_seconds": TABLE.set_axis(pd.Index(START + 600 * np.arange(288), name="Time")).to_csv(),
    "zone_in_heading": TABLE.tz_convert(None).rename_axis("Time (UTC)").to_csv(),
    "newest_first": TABLE[::-1].to_csv(),
}


@pytest.mark.parametrize("form", FORMS)
def test_each_form_gives_each_plant_its_own_megawatts(tmp_path, form):
    mw, problems = read(tmp_path, a=FORMS[form])
    np.testing.assert_allclose(mw[TABLE.columns], HOURLY, rtol=1e-6)
    assert not problems


@pytest.mark.parametrize("heading", ["Value", "MW"])
def test_ni8_a_file_for_one_tag_is_named_by_the_file(tmp_path, heading):
    files = {f"{name} 2026-06": TABLE[name].rename(heading).to_csv() for name in TABLE}
    np.testing.assert_allclose(read(tmp_path, **files)[0][TABLE.columns], HOURLY, rtol=1e-6)


@pytest.mark.parametrize("filler", [-99, -999, -9999, -32768, 65535, 99999, 0])
def test_ni7_a_filler_is_missing_but_a_plant_may_be_off(tmp_path, filler):
    (table := TABLE.copy()).iloc[60:72, 1] = filler
    mw, _ = read(tmp_path, a=table.to_csv())
    np.testing.assert_equal(mw["Maritime Dam"][10:12].tolist(), [np.nan if filler else 0] * 2)
    assert mw.isna().sum().sum() == 2 * bool(filler)


def test_each_column_that_is_not_used_is_named(tmp_path):
    daily = np.where(np.arange(288) % 144, np.nan, 5.5)
    more = {"Breaker": "closed", "Tie (Mvar)": 5.5, "Daily": daily, "Solar (kW)": 2500.5}
    mw, problems = read(tmp_path, a=TABLE.assign(**more).to_csv())
    assert all(name in "".join(problems) for name in ("Breaker", "Tie (Mvar)", "Daily"))
    assert mw["Solar (kW)"][0] == pytest.approx(2.5005)


def test_two_files_that_give_one_column_other_values_are_named(tmp_path):
    a, b = (TABLE[name].rename("Output").to_csv() for name in TABLE)
    [problem] = read(tmp_path, a=a, b=b)[1]
    assert all(word in problem for word in ("a.csv", "b.csv", "Output"))


def test_rows_that_share_a_time_are_not_averaged(tmp_path):
    mw, [problem] = read(tmp_path, a=LONG["Value"].to_csv())
    assert mw.empty and "times repeat" in problem

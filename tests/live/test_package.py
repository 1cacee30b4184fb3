"""An event's package, from real stores."""

import json
import zipfile

import comtrade
import numpy as np
import pandas as pd
import pytest
from support.waiting import wait_until

import swingwatch
from swingwatch.cli.main import dispatch

from .test_gateway import fetch


@pytest.fixture(scope="module")
def event(cluster, published):
    found = wait_until(lambda: json.loads(fetch(f"{cluster.urls[0]}/v1/events"))["events"])
    return found[0]


def pack(cluster, event_id, out, *more):
    dispatch(["download", "package", event_id, f"--url={cluster.urls[0]}", f"--out={out}", *more])


@pytest.mark.slow
def test_a_package_has_the_chosen_areas_currents_and_power(cluster, event, tmp_path):
    pack(cluster, event["id"], out := tmp_path / "event.zip", "--areas=0,3")
    zipfile.ZipFile(out).extractall(folder := tmp_path / "unzipped")
    assert {path.name for path in folder.iterdir()} == {
        *("area-0.zip", "area-3.zip", "README.txt", "report.html", "records.jsonl"),
        *("signal-map.csv", "swingwatch-event.json"),
    }
    records = map(json.loads, (folder / "records.jsonl").read_text().splitlines())
    assert event["start"] in [record["window"]["end"] for record in records]
    assert set(pd.read_csv(folder / "signal-map.csv")["area"]) == {0, 3}
    zipfile.ZipFile(folder / "area-0.zip").extractall(tmp_path)
    table = pd.read_csv(tmp_path / "area-0.csv")
    line = next(name for name in table if name.endswith(":MW (MW)")).removesuffix(":MW (MW)")
    station = line.partition(":")[0]
    lag = np.radians(table[f"{station}:VoltageAng (deg)"] - table[f"{line}:CurrentAng (deg)"])
    mva = 3e-6 * table[f"{station}:VoltageMag (V)"] * table[f"{line}:CurrentMag (A)"]
    known = (mw := table[f"{line}:MW (MW)"]).notna()
    assert known.mean() > 0.5
    np.testing.assert_allclose(mw[known], (mva * np.cos(lag))[known], atol=1e-3)
    pair = comtrade.load(str(tmp_path / "area-0.cfg"))
    np.testing.assert_allclose(
        pair.analog[pair.analog_channel_ids.index(f"{line}:MW")], mw, atol=1e-3
    )

    assert list(swingwatch.analyze(folder, pooled=True).areas) == [0, 3]
    (folder / "area-3.zip").unlink()
    with pytest.raises(swingwatch.UserError, match="No such file"):
        swingwatch.analyze(folder)
    out.write_bytes(out.read_bytes()[:100_000])
    with pytest.raises(swingwatch.UserError, match="cut short"):
        swingwatch.analyze(out)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("more", "message"),
    [
        (["--areas=99"], "no area 99"),
        (["--from=1000", "--to=9000"], "at most 30 minutes long"),
        (["--from=1000", "--to=1100", "--areas=0"], "no samples"),
    ],
)
def test_a_package_that_cannot_be_made_leaves_the_file_alone(
    cluster, event, tmp_path, more, message
):
    (out := tmp_path / "event.zip").write_text("earlier")
    with pytest.raises(swingwatch.UserError, match=message):
        pack(cluster, event["id"], out, *more)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]

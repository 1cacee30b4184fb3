import json
import zipfile
from urllib.request import urlopen

import pytest
from support.waiting import wait_until

import swingwatch
from swingwatch.cli.main import dispatch

pytestmark = pytest.mark.slow


def test_a_package_alone_gives_the_same_event_and_source(cluster, tmp_path):
    def ended():
        with urlopen(f"{cluster.urls[0]}/v1/events?kinds=forced,sustained") as answer:
            return next((event for event in json.load(answer)["events"] if event["end"]), None)

    live, out = wait_until(ended, 180), tmp_path / "event.zip"
    dispatch(["package", live["id"], f"--url={cluster.urls[0]}", f"--out={out}"])
    found = swingwatch.analyze(out)
    (again,) = (event for event in found.events if event.kind == live["kind"])
    assert again.source_areas == live["source_areas"] != []
    for field, slack in {"start": 2, "frequency_hz": 0.005, "peak_mhz": 0.5}.items():
        assert again[field] == pytest.approx(live[field], abs=slack)
    assert found.areas[0] == "=<b>0</b>"
    report = zipfile.ZipFile(out).read("report.html").decode()
    assert "&lt;b&gt;" in report and "<b>" not in report

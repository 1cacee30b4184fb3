import json
import zipfile
from urllib.request import urlopen

import pytest
from support.waiting import wait_until

import swingwatch
from swingwatch.cli.main import dispatch

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def event(cluster):
    def ended():
        with urlopen(f"{cluster.urls[0]}/v1/events?kinds=forced,sustained") as answer:
            return next((event for event in json.load(answer)["events"] if event["end"]), None)

    return wait_until(ended, 180)


def test_the_consoles_button_gives_the_chosen_areas(cluster, event, browser):
    (page := browser.new_page()).goto(f"{cluster.urls[0]}/#events/{event['id']}")
    page.fill("#package-areas", "1, 2")
    with page.expect_download(timeout=120_000) as saved:
        page.get_by_text("Download the package").click()
    assert zipfile.ZipFile(saved.value.path()).namelist()[:3] == [
        "area-1.zip",
        "area-2.zip",
        "report.html",
    ]


def test_a_package_alone_gives_the_same_event_and_source(cluster, event, tmp_path):
    live, out = event, tmp_path / "event.zip"
    dispatch(["download", "package", live["id"], f"--url={cluster.urls[0]}", f"--out={out}"])
    found = swingwatch.analyze(out)
    (again,) = (event for event in found.events if event.kind == live["kind"])
    assert again.source_areas == live["source_areas"] != []
    for field, slack in {"start": 2, "frequency_hz": 0.005, "peak_mhz": 0.5}.items():
        assert again[field] == pytest.approx(live[field], abs=slack)
    assert found.areas[0] == "=<b>0</b>"
    report = zipfile.ZipFile(out).read("report.html").decode()
    assert "&lt;b&gt;" in report and "<b>" not in report

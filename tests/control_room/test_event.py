import json
import zipfile
from operator import itemgetter
from statistics import median
from urllib.request import urlopen

import pytest
from support.waiting import wait_until

import swingwatch
from swingwatch.cli.main import dispatch
from swingwatch.signals.swing import same_swing

pytestmark = pytest.mark.slow
SETTLING_S = 8  # as the tone begins, and as it dies away


@pytest.fixture(scope="module")
def event(cluster):
    def ended():
        with urlopen(f"{cluster.urls[0]}/v1/events?kinds=forced,sustained") as answer:
            return next((event for event in json.load(answer)["events"] if event["end"]), None)

    return wait_until(ended, 300)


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


def notices_of(event, records):
    """By window, in its newest version."""
    return {
        end: [n for n in record["notices"] if same_swing(n["frequency_hz"], event["frequency_hz"])]
        for record in sorted(records, key=itemgetter("version"))
        if record["series"] == "window"
        and event["start"] <= (end := record["window"]["end"]) < event["end"]
    }


def check_sizes(*runs):
    """A tone's peak leaves out what no area had warned of yet. When an area warns depends on the
    ambient level that it has learnt, which no package holds. The sizes do not depend on that."""
    (live, published), (again, found) = runs
    steady = []
    for end in range(live["start"] + SETTLING_S, live["end"] - SETTLING_S, 2):
        one, other = (max(n["amplitude_mhz"] for n in each[end]) for each in (published, found))
        assert one == pytest.approx(other, abs=0.5)
        steady.append(one)
    assert steady and again["peak_mhz"] >= median(steady) - 0.5
    one, other = (
        {end: sorted(n["areas"]) for end in each for n in each[end] if n["kind"] != "oscillating"}
        for each in (published, found)
    )
    if any(one.get(end) != other.get(end) for end in (live["peak_at"], again["peak_at"])):
        sizes = [n["amplitude_mhz"] for end in published for n in published[end]]
        assert min(abs(size - again["peak_mhz"]) for size in sizes) <= 0.5
    else:
        assert again["peak_mhz"] == pytest.approx(live["peak_mhz"], abs=0.5)


def test_a_package_alone_gives_the_same_event_and_source(cluster, event, tmp_path):
    live, out = event, tmp_path / "event.zip"
    dispatch(["download", "package", live["id"], f"--url={cluster.urls[0]}", f"--out={out}"])
    found = swingwatch.analyze(out)
    (again,) = (event for event in found.events if event.kind == live["kind"])
    assert again.source_areas == live["source_areas"] != []
    for field, slack in {"start": 2, "frequency_hz": 0.005}.items():
        assert again[field] == pytest.approx(live[field], abs=slack)
    published = map(json.loads, zipfile.ZipFile(out).read("records.jsonl").splitlines())
    check_sizes((live, notices_of(live, published)), (again, notices_of(live, found.records)))
    assert found.areas[0] == "=<b>0</b>"
    report = zipfile.ZipFile(out).read("report.html").decode()
    assert "&lt;b&gt;" in report and "<b>" not in report

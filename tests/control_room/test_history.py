"""Flows and availability, from real stores."""

import json
import re
import time
from datetime import UTC, datetime
from urllib.parse import quote
from urllib.request import urlopen

import numpy as np
import pytest
from playwright.sync_api import expect
from support.waiting import wait_until

from swingwatch.cli.main import dispatch

pytestmark = pytest.mark.slow


def get(cluster, path):
    time.sleep(0.5)
    with urlopen(f"{cluster.urls[0]}/v1/{path}", timeout=60) as answer:
        return json.load(answer)


@pytest.fixture(scope="module")
def modes(cluster):
    return wait_until(lambda: get(cluster, f"flows?path={quote('<b>Tie</b>')}")["modes"], 240)


def test_a_paths_flow_is_the_sum_of_its_terminals_and_never_of_some(cluster, modes):
    total_mw, to_s = 0, int(time.time()) - 5
    for end in cluster.context.config.gateway.paths[0].terminals:
        lines = get(cluster, f"areas/{end.area}/waveforms?from={to_s - 600}&to={to_s}")["lines"]
        (line,) = (line for line in lines if line["name"] == end.terminal)
        total_mw += end.sign * np.array(line["mw"], float)
    assert np.nanmin(total_mw) <= modes[0]["series"]["window"][0][1] <= np.nanmax(total_mw)
    misspelt = get(cluster, "flows?path=Misspelt")
    assert (misspelt["modes"], misspelt["unread"]) == ([], "X in area 1")


def test_the_console_plots_damping_against_flow(cluster, modes, browser):
    page, faults = browser.new_page(), []
    page.on("pageerror", lambda error: faults.append(error))
    page.goto(f"{cluster.urls[0]}/#baselines")
    expect(page.locator("#flows canvas").first).to_be_visible()
    expect(page.locator("#flow-controls")).to_contain_text(
        re.compile("not certified.*<b>Tie</b>", re.S)
    )
    page.fill("#report-day", f"{datetime.now(UTC):%F}")
    with page.expect_download() as saved:
        page.click("#day-report")
    assert "Oscillations on" in saved.value.path().read_text() and not faults


def test_the_daily_report_has_the_modes_events_alarms_and_pmus(cluster, modes, tmp_path):
    wait_until(lambda: get(cluster, "alarms/log")["events"])
    hours = 12 - datetime.now(UTC).hour  # so that the day does not end during the test
    day, zone, out = f"{datetime.now(UTC):%F}", f"UTC{hours:+03}:00", tmp_path / "day.html"
    dispatch(
        [
            "download",
            "report",
            day,
            f"--timezone={zone}",
            f"--url={cluster.urls[1]}",
            f"--out={out}",
        ]
    )
    page = out.read_text()
    for words in ("&lt;i&gt;Any", "Ringdown at", "<td>raised", "<td>SIM 0.0</td><td>100.0%"):
        assert words in page
    assert "<b>" not in page and "<i>" not in page

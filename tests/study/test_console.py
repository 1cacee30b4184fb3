"""A study's routes, and its console in headless Chromium."""

import re
import shutil

import pytest
from aiohttp.test_utils import TestClient, TestServer
from playwright.async_api import async_playwright, expect
from support.archives import HOUR, RATE, table
from support.records import record

from swingwatch import open_study
from swingwatch.gateway.history.digest import ranges_in
from swingwatch.record import Withheld
from swingwatch.study.console.app import SHARED, make_app
from swingwatch.study.courses import courses

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")


@pytest.fixture
async def client(study):
    async with TestClient(TestServer(make_app(study), host="127.0.0.1")) as client:
        yield client


async def got(client, path):
    response = await client.get(path)
    assert response.status == 200, await response.text()
    is_json = response.content_type == "application/json"
    return await (response.json() if is_json else response.text())


@pytest.mark.slow
async def test_each_of_a_gateways_routes_that_it_shares_tells_of_the_study(client, study):
    [event], span = study.findings.events, f"from={HOUR - 4}&to={HOUR + 4}"
    told = {
        "/v1/events": event.id,
        "/v1/events/{id}": study.findings.alarms[0].id,
        "/v1/events/{id}/report": "data:image/svg",
        "/v1/windows": f"'end': {HOUR + 4}",
        "/v1/export.csv": "2026-06-01T09:00:04Z",
        "/v1/alarms/log.csv": "raised",
        "/v1/areas/{area}/waveforms": "Beech",
    }
    assert set(told) == set(SHARED)
    for path, words in told.items():
        assert words in str(await got(client, f"{path.format(id=event.id, area=1)}?{span}"))
    assert "Oscillations on 2026-06-01" in await got(client, "/v1/report")
    assert (await got(client, f"/v1/associations?until={HOUR}"))["end"] == HOUR


async def test_no_route_tells_of_the_present(client):
    for path in (
        "/v1/windows/latest",
        "/v1/stream",
        "/v1/alarms",
        "/v1/modes",
        "/healthz",
        "/metrics",
    ):
        assert (await client.get(path)).status == 404
    overview = await got(client, "/v1/overview")
    assert (overview["window"], overview["alarms"], overview["time"]) == (None, [], HOUR + 70)


async def test_a_page_from_elsewhere_cannot_read_it(client):
    assert (await client.get("/v1/events", headers={"Host": "example.invalid"})).status == 403


async def test_waveforms_are_the_files_own_samples_across_two_files(client):
    read = await got(client, f"/v1/areas/1/waveforms?from={HOUR + 15}&to={HOUR + 25}")
    before, after = (table(*s, swing_s=(-30, 30)).iloc[:, 2] for s in ((-10, 20), (20, 70)))
    written = [*before[-5 * RATE :], *after[: 5 * RATE]]
    assert read["stations"][0]["frequency_hz"] == pytest.approx(written, abs=1e-5)


async def test_files_that_have_moved_are_named(study, tmp_path):
    async with TestClient(TestServer(make_app(study, tmp_path), host="127.0.0.1")) as client:
        response = await client.get(f"/v1/areas/0/waveforms?from={HOUR + 30}&to={HOUR + 40}")
        assert response.status == 503
        assert re.search(r"b\.csv.*--files", (await response.json())["error"])


def test_a_fall_shows_in_a_modes_course_although_it_was_withheld():
    falling = Withheld(frequency_hz=0.25, reason="changing", damping_range_pct=(1.0, 4.0))
    records = [record(HOUR + 8 * n, series="ambient", withheld=[falling]) for n in range(1, 9)]
    certified = [(HOUR - 600, 1, 0.245, 9.0, 1.0)]
    [course] = courses(certified, ranges := ranges_in(HOUR, records), [], HOUR - 600, 600)
    assert course.lowest() == (1.0, 4.0, HOUR)
    [never_certified] = courses([], ranges, [], HOUR - 600, 600)
    assert never_certified.ranges == [(HOUR, 1.0, 4.0)]


@pytest.mark.slow
@pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on PATH")
async def test_a_user_finds_the_swing_and_no_view_looks_live(study, tmp_path):
    (strict := tmp_path / "strict.toml").write_text("[gateway]\nlarge_swing_mhz = 6")
    app = make_app(open_study(study.store.folder, strict))
    async with TestServer(app, host="127.0.0.1") as server, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page, faults = await browser.new_page(), []
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda said: faults.append(said.text))
        await page.goto(str(server.make_url("/")))
        await expect(page.locator("#study-changes")).to_contain_text("emergency", timeout=30_000)
        await page.locator("#study-alarms a").click()
        await expect(page.locator("#events-detail")).to_contain_text("0.70 Hz", timeout=30_000)
        await page.locator("#events-detail").get_by_role("link", name="Waveforms").click()
        await expect(page.locator("#wave-lack")).to_be_empty(timeout=30_000)
        for link in await page.locator("nav a:visible").all():
            await link.click()
            await expect(page.locator("main")).not_to_contain_text(
                "Loading", use_inner_text=True, timeout=30_000
            )
            banner, shown = [await page.inner_text(each) for each in ("#study-banner", "body")]
            assert "NOT LIVE" in banner and "2026-06-01 08:59:00" in banner
            present = r"(?i)\b(live|now|acknowledge|sign in|still going|ago|cannot)\b"
            assert re.findall(present, shown.replace(banner, "")) == []
        await browser.close()
    assert faults == []

"""The console shows nothing old or wrong as the present. It runs in headless Chromium."""

import io
import re
import shutil

import pytest
from matplotlib.image import imread
from playwright.async_api import async_playwright
from support.alarms import book, post
from support.gateway import until
from support.records import mode, notice, record
from support.site import fetch, patiently
from support.starving import paused

from swingwatch.archive.remarks import Remarks
from swingwatch.config import NamedMode
from swingwatch.gateway.tokens import add_token
from swingwatch.phasor.raw import RawRun
from swingwatch.protocol.status import AreaStatus
from swingwatch.record import Exclusion, Source

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
REDRAWN_MS = 3000

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not CHROMIUM, reason="needs chromium on PATH")]


@pytest.fixture
async def page():
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        yield await browser.new_page(viewport={"width": 1366, "height": 768})
        await browser.close()


async def text_of(page, selector):
    """Once it is there, and the page has had time to follow the gateway."""
    await page.locator(selector).first.wait_for()
    await page.wait_for_timeout(REDRAWN_MS)
    return await page.locator(selector).first.inner_text()


async def test_cn2_windows_that_were_missed_and_revised_later_are_not_drawn_as_measured(rig, page):
    await rig.start(0)
    rig.publish(mode())
    await rig.settled()
    await rig.stop(0)
    missed = range(rig.end + 2, rig.end + 12, 2)
    rig.publish(reason="missed_deadline", count=len(missed))
    rig.publish()
    rig.now_s += 2
    rig.shared.append(*(record(end, mode(), version=2, decided_at=rig.now_s) for end in missed))
    rig.publish()
    await rig.start(0)
    await rig.settled()
    await page.goto(rig.urls[0])
    await text_of(page, "#strip i.quiet")
    drawn = await page.locator("#strip i").evaluate_all("all => all.map((i) => i.className)")
    assert drawn[-7:-2] == ["unseen"] * len(missed)


@pytest.fixture
async def advice(rig, page):
    """The page, with "What to do" open on an alert."""
    await rig.start(0)
    rig.publish(mode(damping=4.0), count=3)
    await page.goto(rig.urls[0])
    await page.get_by_role("button", name="What to do").click()
    await page.locator("#advice", has_text="4.0%").wait_for()
    return page


async def test_cn5_an_open_panel_follows_its_alarm(rig, advice):
    rig.publish(mode(damping=1.0), count=3)
    await text_of(advice, ".alarm.emergency")
    assert "damping 1.0%" in await advice.locator("#advice").inner_text()
    rig.publish(mode(damping=9.0), count=60)
    await advice.locator("#advice", has_text="ended at").wait_for()
    assert "Logged as emergency" in await advice.locator("#advice").inner_text()
    await advice.keyboard.press("Escape")
    assert not await advice.locator("#advice").is_visible()


async def test_cn5_not_live_can_be_read_over_an_open_panel(rig, advice):
    await rig.stop(0)
    await text_of(advice, "body.lost")
    words = await advice.locator("#not-live h2").bounding_box()
    pixels = imread(io.BytesIO(await advice.screenshot(clip=words)))
    assert (pixels > 0.9).all(axis=2).mean() > 0.5, "the words are black on white"


async def test_cn12_ambient_records_are_not_counted_as_an_areas_excluded_windows(rig, page):
    out = {"contributing": [0, 1, 2], "excluded": [Exclusion(3, "poor_reputation")]}
    for _ in range(3):
        rig.publish(mode(), count=4, **out)
        rig.shared.append(record(rig.end, mode(), series="ambient", **out))
    await rig.start(0)
    await page.goto(f"{rig.urls[0]}/#areas/3")
    assert await text_of(page, "#area-exclusions tbody td:nth-child(3)") == "12"


async def test_cn13_a_hung_areas_streams_are_not_shown_as_good(site, page):
    url = f"http://127.0.0.1:{site.port}"
    site.up("--areas", 4)
    assert patiently(lambda: (got := fetch(f"{url}/v1/areas")) and got["areas"][1].get("streams"))
    await page.goto(f"{url}/#areas/1")
    await page.locator("#area-streams", has_text="100.0%").wait_for(timeout=15_000)
    with paused(site, "area-1"):
        await page.wait_for_timeout(17_000)
        await text_of(page, "#area-detail")
        rows = await page.locator("#area-streams").all_inner_texts()
        assert "has said nothing for" in await page.locator("#area-detail").inner_text()
        changes = fetch(f"{url}/v1/cluster/changes")["changes"]
    assert [row for row in rows if "100.0%" in row and not re.search("ago|old", row)] == []
    assert ("lost", ["area-1"]) in [(each["change"], each["nodes"]) for each in changes]
    await page.locator("#area-streams").wait_for()


async def test_cn14_a_band_that_holds_two_modes_shows_the_worse_damping(rig, page):
    rig.config.gateway.modes = [NamedMode(name="North", from_hz=0.35, to_hz=0.55)]
    rig.publish(mode(0.38, 7.2), mode(0.52, 5.6), count=10)
    await rig.start(0)
    await page.goto(f"{rig.urls[0]}/#baselines")
    assert "latest 5.6%" in await text_of(page, ".baseline .legend")


async def test_cn16_a_wrong_event_number_is_refused_in_words(rig, page):
    await rig.start(0)
    rig.publish()
    await page.goto(f"{rig.urls[0]}/#events/123")
    assert "[0-9]" not in await text_of(page, "#events-detail")


async def test_cn16_the_overview_says_that_a_band_is_shelved(rig, page):
    await rig.start(0)
    rig.publish()
    await rig.settled()
    token = add_token(rig.root, "day", "operator")
    await post(rig, "/v1/alarms/shelve?from_hz=0.2&to_hz=0.3&seconds=3600", token)
    await until(lambda: book(rig).bands_at(rig.now_s))
    await page.goto(rig.urls[0])
    assert "shelved" in (await text_of(page, "body")).lower()


async def test_cn19_an_emergency_that_nobody_saw_is_listed_at_its_gravest(rig, page):
    source = Source(area=2, terminal="Unit 4", margin=6, corroborated=True)
    loud = {"amplitude_mw": 54, "areas": (2, 1), "source_areas": [2], "source": source}
    await rig.start(0)
    rig.publish(notice("sustained", 0.7, 25, **loud), count=20)
    rig.publish(notice("sustained", 0.7, 3.8, (3, 0), amplitude_mw=4), count=10)
    rig.publish(count=40)
    await page.goto(f"{rig.urls[0]}/#alarms")
    await page.locator("#alarm-log", has_text="emergency").wait_for()
    assert "54 MW" in await text_of(page, ".alarm.ended")


async def test_gw50_an_ended_alarm_does_not_give_a_milder_figure_as_its_gravest(rig, page):
    await rig.start(0)
    for damping in (4.2, 3.3, 8):
        rig.publish(mode(damping=damping), count=40)
    await page.goto(f"{rig.urls[0]}/#alarms")
    said = await text_of(page, ".alarm.ended")
    assert "3.3%" in said or ("gravest" not in said and "may have been worse" in said), said


async def test_cn20_the_headline_gives_the_age_of_a_figure_that_is_a_minute_old(rig, page):
    await rig.start(0)
    rig.publish(mode(damping=2.0), count=5)
    rig.publish(count=30)
    await page.goto(rig.urls[0])
    await page.locator(".alarm").wait_for()
    said = await text_of(page, "#status")
    assert "2.0%" not in said or re.search(r"\b(ago|old)\b", said), said
    assert "old" in await page.locator(".alarm p").inner_text()
    assert (await rig.get("/v1/swings")).json["headline"].endswith("2.0% (60 s ago)")
    rig.publish(mode(damping=2.0), count=3)
    assert not re.search(
        r"\b(ago|old)\b", await text_of(page, "#top") + await text_of(page, "#status")
    )


async def test_cn16_a_bad_time_does_not_lose_the_click_and_an_export_ends_now(rig, page):
    await rig.start(0)
    rig.publish(mode(), count=3)
    await page.goto(f"{rig.urls[0]}/#history")
    await page.locator("#history-table tr").first.wait_for()
    await page.locator("#history-to").fill("soon")
    await page.locator("#history-export").click()
    await page.locator("#failure", has_text="write a time as").wait_for(timeout=10_000)
    await page.locator("#history-to").fill("2200-01-01 00:00:00")
    async with page.expect_download() as download:
        await page.locator("#history-export").click()
    assert (await download.value).suggested_filename.endswith(f"-{rig.end}.csv")


async def test_cn16_a_busy_area_still_names_its_bad_sensor(rig, page):
    await rig.start(0)
    status = AreaStatus(1, True, problems=["PMU 1 is frozen."], is_behind=True)
    rig.gateways[0].coordinators.areas = lambda: {1: status}
    rig.publish()
    await page.goto(f"{rig.urls[0]}/#areas")
    assert "processor time. PMU 1 is frozen." in await text_of(page, "#area-table table")


async def test_cn16_small_screens_have_room_for_the_overview_and_the_events(rig, page):
    source = Source(area=2, terminal="SUBSTATION 2.2/I1 TO 10", margin=6, corroborated=True)
    loud = {"amplitude_mw": 1136, "source_areas": [2], "source": source}
    shape = bytes([255, 10, 200, 12, 180, 140, 170, 138])
    modes = [mode(hz, 10.5 if hz < 1 else 1.0, shape=shape) for hz in (0.2, 0.4, 0.6, 0.8, 1.5)]
    for node in rig.config.with_role("area"):
        node.label = f"Northern Interconnection Substation {node.number}"
    await rig.start(0)
    rig.publish(
        *modes,
        notice("poorly_damped", 1.5, 169.6, damping_range_pct=(-10.5, 2.5), **loud),
        count=15,
    )
    spilling = """nodes => nodes.filter((node) => node.scrollWidth > node.clientWidth + 1
        || node.scrollHeight > node.clientHeight + 1).map((node) => node.id || node.className)"""
    for view, width, height, parts in (
        ("overview", 1366, 650, "#view-overview .panel, .beside"),
        ("events", 768, 1024, "#view-events .panel"),
    ):
        await page.set_viewport_size({"width": width, "height": height})
        await page.goto(f"{rig.urls[0]}/#{view}")
        await text_of(page, ".alarm")
        assert await page.locator(parts).evaluate_all(spilling) == []


async def test_cn16_the_named_line_does_not_change_for_a_window_or_two(rig):
    async def named(terminal, count):
        source = Source(area=2, terminal=terminal, margin=6, corroborated=True)
        rig.publish(notice("sustained", 0.7, 25, source_areas=[2], source=source), count=count)
        await rig.settled()
        return (await rig.get("/v1/swings")).json["swings"][0]["source"]["terminal"]

    await rig.start(0)
    assert [await named(*each) for each in (("A", 10), ("B", 2), ("A", 1), ("B", 6))] == list(
        "AAAB"
    )


async def test_every_screen_and_the_report_give_one_size_and_source(rig, page):
    """A voltage swing, whose source was last named 20 s ago."""
    sizes = {"amplitude_voltage_pct": 4.0, "amplitude_mvar": 300.0, "over_ambient": 50}
    await rig.start(0)
    rig.publish(notice("sustained", 0.7, 0.01, source_areas=[2], **sizes), count=5)
    rig.publish(notice("sustained", 0.7, 0.01, **sizes), count=10)
    await rig.settled()
    await page.goto(rig.urls[0])
    size = "4.00% of voltage, 300 Mvar"
    assert f"{size}, from area 2 (named 20 s ago)" in await text_of(page, "#headline")
    for place in "#active-alarms", "#cards":
        assert size in await page.locator(place).inner_text()
    assert "Last named 20 s ago" in await page.locator(".source-block").inner_text()
    (event,) = (await rig.get("/v1/events")).json["events"]
    await page.goto(f"{rig.urls[0]}/#events/{event['id']}")
    report = (await rig.get(f"/v1/events/{event['id']}/report")).body.decode()
    assert event["id"] in await text_of(page, "#events-detail dl")
    for text in await text_of(page, "#events-detail dl"), report.partition("</dl>")[0]:
        assert size in text and "area 2" in text.lower()


async def test_sn9_an_unknown_event_and_a_revised_notice_are_each_told_once(rig, page):
    await rig.start(0)
    rig.publish(first := notice("sustained", 0.7, 8))
    fuller = notice("sustained", 0.702, 9, areas=[0, 1, 2])
    rig.shared.append(record(rig.end, first, fuller, version=2))
    await rig.settled()
    await page.goto(f"{rig.urls[0]}/#events/100-250")
    assert await text_of(page, "#events-detail .empty") == "There is no such event."
    await page.goto(f"{rig.urls[0]}/#history/{rig.end}")
    assert (await text_of(page, "#history-detail dl")).count("0.70 Hz sustained") == 1


async def test_an_export_that_lacks_most_of_its_span_says_so(rig, page):
    async def check(area, from_s, to_s, side):
        (remarks := Remarks()).begin(from_s, to_s, ["pdc"])
        remarks.end()
        return remarks

    rig.stores.runs_of, rig.stores.check = lambda *_: [RawRun("b", b"", 1.0, b"?", [1.0])], check
    await rig.start(0)
    rig.publish(count=3)
    await rig.settled()
    await page.goto(f"{rig.urls[0]}/#waveforms/0?from={rig.end - 700}&to={rig.end - 100}")
    await page.click("#wave-export")
    await page.get_by_text("'pdc' has no frames for 600.00 s of the 600 s asked for").wait_for()


async def test_sn9_sn10_the_export_follows_the_span_and_its_error_covers_no_field(rig, page):
    await rig.start(0)
    rig.publish(notice(amplitude=50), count=3)
    await rig.settled()
    await page.goto(f"{rig.urls[0]}/#waveforms/0?until={rig.end - 900}&from=2000&to=1000")
    await page.click("#wave-export")
    await page.locator("#failure").wait_for()
    failure, field = [await page.locator(each).bounding_box() for each in ("#failure", "#wave-to")]
    assert failure["y"] + failure["height"] < field["y"]
    await page.click("#wave-later")
    await page.wait_for_timeout(REDRAWN_MS)
    assert "1970" not in await page.input_value("#wave-from")

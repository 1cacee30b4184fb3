"""The console in headless Chromium, against a real gateway."""

import asyncio
import base64
import io
import re
import shutil

import numpy as np
import pytest
from matplotlib.image import imread
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect
from support import pmu
from support.gateway import PATIENCE_S, tone, until
from support.records import mode, notice, record, withheld

from swingwatch.alarms.rules import RULES
from swingwatch.archive.client import ArchiveHealth
from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.messages import StoreStatus
from swingwatch.config import NamedMode
from swingwatch.gateway.tokens import add_token
from swingwatch.phasor.delivery import Delivery
from swingwatch.protocol.status import AreaStatus
from swingwatch.record import REFUSALS, Exclusion, Source

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
MARKUP = "<img src=x onerror=alert(1)>"
SHAPE = bytes([255, 10, 200, 12, 180, 140, 0, 0])
SOURCE = {
    "source_areas": [2],
    "source": Source(area=2, terminal="Unit 4", margin=6, corroborated=True),
}

LAPTOP = {"width": 1366, "height": 768}
SCREENS = [(768, 1024), (1366, 768), (1920, 1080), (3840, 2160)]

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on PATH"),
]
expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture
async def page(rig):
    """Fails the test on a script error, a breach of the page's policy or an outside request."""
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=CHROMIUM, args=["--disable-lcd-text"]
        )
        page, faults = await browser.new_page(viewport=LAPTOP, ignore_https_errors=True), []
        urls = rig.urls[0], rig.urls[0].replace("http", "https")
        own = (*urls, *(f"blob:{url}" for url in urls))
        expected = ("Failed to load resource", "Error: the gateway ")
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda said: said.text.startswith(expected) or faults.append(said.text))
        page.on("request", lambda sent: sent.url.startswith(own) or faults.append(sent.url))
        yield page
        await browser.close()
    assert faults == []


async def sign_in(rig, page):
    await page.get_by_role("button", name="Sign in").click()
    await page.get_by_label("Token").fill(add_token(rig.root, "day desk", "operator"))
    await page.get_by_role("button", name="Use").click()
    await expect(page.locator("#session")).to_contain_text("day desk")


async def refreshed(rig, page, *swings, **fields):
    """Publishes a window, and waits until the page has drawn it and all that it asked for."""
    rig.publish(*swings, **fields)
    await rig.settled()
    for _ in range(2):
        await page.wait_for_event("response", lambda reply: reply.url.endswith("/overview"))


async def coloured_share(page):
    """Of the pixels that are amber, red or violet. The page's greys are never redder than green."""
    red, green, _ = imread(io.BytesIO(await page.screenshot(full_page=True)))[..., :3].T
    return (red - green > 0.12).mean()


async def enter(control, text):
    await control.fill(text)
    await control.press("Enter")


def acknowledged(rig):
    return [a.frequency_hz for a in rig.gateways[0].alarms.listed() if a.acknowledged_at]


async def test_an_operator_reads_the_grid_acknowledges_an_alarm_and_exports(rig, page):
    rig.config.gateway.modes = [NamedMode(name=MARKUP, from_hz=0.2, to_hz=0.3)]
    rig.config.named("area-2").label = MARKUP
    token = add_token(rig.root, MARKUP, "operator")
    await rig.start(0)
    rig.publish()
    first_end = rig.end
    out = {"contributing": [0, 1, 2], "excluded": [Exclusion(3, "inconsistent_updates")]}
    rig.publish(mode(damping=4.0, shape=SHAPE), withheld(0.62, 1, (2, 9)), count=3, **out)
    await page.goto(rig.urls[0])
    await expect(page.locator("#status")).to_have_class("alert large")
    await expect(page.locator("#headline")).to_contain_text("Low damping")
    await expect(page.locator("a.card.alert h3")).to_have_text(f"Low damping{MARKUP}, 0.25 Hz")
    await expect(page.locator("a.card .figures")).to_contain_text("Damping4.0%Range3.4 to 4.6%")
    await expect(page.locator("#shape")).to_contain_text(f"against 1 areaMost: {MARKUP}")

    await page.get_by_role("button", name="Acknowledge").click()
    await page.get_by_label("Token").fill(token)
    await page.get_by_role("button", name="Use").click()
    await expect(page.locator(".alarm")).to_contain_text(f"acknowledged by {MARKUP}")

    await page.locator("#area-grid .excluded").click()
    await expect(page.locator("#area-detail")).to_contain_text("Its replies contradict each other")
    await expect(page.locator("#area-detail")).to_contain_text("4 s ago")
    await page.get_by_role("link", name="Alarms").click()
    await expect(page.locator("#alarm-log tbody tr")).to_have_count(2)
    await page.goto(f"{rig.urls[0]}/#history?from={first_end + 1}&to={rig.end - 1}")
    async with page.expect_download() as download:
        await page.get_by_role("button", name="Export records").click()
    assert len((await (await download.value).path()).read_text().splitlines()) == 1 + 2 * 2
    await expect(page.locator("main img")).to_have_count(0)

    await page.get_by_role("button", name="Sign out").click()
    await expect(page.get_by_role("button", name="Sign in")).to_be_visible()
    assert await page.evaluate("sessionStorage.length") == 0


async def test_from_alarm_to_source_to_report(rig, page):
    for node in rig.config.with_role("area"):
        node.label = f"Sub {node.number}"
        node.latitude_deg, node.longitude_deg = 42 + node.number % 2, -72 + node.number
    rig.stores.runs_of = tone
    await rig.start(0)
    named_twice = SOURCE | {"source": replace(SOURCE["source"], terminal="Sub 2/Unit 4")}
    rig.publish(notice(hz=0.7, amplitude=20, amplitude_mw=62, **named_twice), count=5)
    await page.goto(rig.urls[0])
    await expect(page.locator("#headline")).to_have_text(
        re.compile("^Growing oscillation at 0.70 Hz.*62 MW.*Sub 2")
    )
    await expect(page.locator(".alarm.emergency")).to_contain_text("source: Sub 2 (Unit 4)")
    await expect(page.locator(".source-block strong")).to_have_text("Sub 2, Unit 4")
    await expect(page.locator(".map circle.with")).to_have_count(4)
    await expect(page.locator(".map text.source")).to_have_text("Sub 2")
    await expect(page.locator("#live-spectrogram")).to_contain_text(
        re.compile(r"Sub 2\. .* 1\d\.\d mHz")
    )

    await page.get_by_role("button", name="What to do").click()
    await expect(page.locator("#advice")).to_contain_text(RULES["growing"].advice)
    await page.get_by_role("link", name="Its event and report").click()
    await expect(page.locator("#events-detail")).to_contain_text("20.0 mHz, 62 MW")
    async with page.expect_download() as download:
        await page.get_by_role("button", name="Download the report").click()
    assert "Unit 4" in (await (await download.value).path()).read_text()
    await page.locator("#events-detail").get_by_role("link", name="Waveforms").click()
    await expect(page.locator("#wave-area")).to_have_value("2")
    await expect(page.locator("#wave-frequency .legend")).to_contain_text("PMU 0PMU 1PMU 2")


async def test_a_double_click_acknowledges_one_alarm(rig, page):
    await rig.start(0)
    rig.publish(mode(0.25, 4), mode(0.6, 4), count=3)
    await page.goto(rig.urls[0])
    await sign_in(rig, page)
    box = await page.get_by_role("button", name="Acknowledge").first.bounding_box()
    for clicks in (1, 2, 1):  # slowly, so that the page is drawn again between them
        await page.mouse.move(box["x"] + box["width"] - 9, box["y"] + 9)
        await page.mouse.down(click_count=clicks)
        await page.mouse.up(click_count=clicks)
        await expect(page.locator(".alarm.acknowledged")).to_have_count(1)
    await refreshed(rig, page, mode(0.25, 4), mode(0.6, 4))
    assert acknowledged(rig) == [0.25]


async def test_an_alert_that_escalates_under_the_click_stays_unacknowledged(rig, page):
    await rig.start(0)
    rig.publish(mode(damping=4), count=3)
    await page.goto(rig.urls[0])
    await sign_in(rig, page)

    async def escalate_first(route):
        rig.publish(mode(damping=1), count=3)
        await until(lambda: rig.gateways[0].alarms.listed()[0].level == "emergency")
        await route.continue_()

    await page.route("**/acknowledge?*", escalate_first, times=1)
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("#failure")).to_contain_text("it has escalated")
    await expect(page.locator(".alarm.emergency")).to_be_visible()
    assert acknowledged(rig) == []
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator(".alarm.emergency.acknowledged")).to_be_visible()
    await expect(page.locator("#failure")).to_be_hidden()


async def test_a_click_in_the_instant_that_an_alarm_changes_is_ignored(rig, page):
    await rig.start(0)
    rig.publish(mode(damping=4), count=3)
    await page.goto(rig.urls[0])
    await sign_in(rig, page)
    await page.evaluate("""new MutationObserver((_, observer) => {
        const button = document.querySelector(".alarm.emergency button:last-child");
        if (button) { button.click(); observer.disconnect(); document.body.id = "clicked"; }
    }).observe(document.body, { subtree: true, attributes: true })""")
    rig.publish(mode(damping=1), count=3)
    await expect(page.locator("#clicked")).to_be_visible()
    await refreshed(rig, page, mode(damping=1))
    assert acknowledged(rig) == []


async def test_decoys_stay_below_a_real_alarm_and_can_be_shelved(rig, page):
    lies = [notice(hz=1.5 + area, amplitude=90, areas=[area], confirmed=False) for area in range(4)]
    await rig.start(0)
    rig.publish(mode(damping=4), *lies, count=5)
    await page.goto(rig.urls[0])
    await sign_in(rig, page)
    await expect(page.locator(".alarm")).to_contain_text(["damping", *["Unconfirmed"] * 2])
    await expect(page.locator("#active-alarms > a")).to_have_text("and 2 more unconfirmed alarms")
    await expect(page.locator("a.card h3")).to_contain_text(["Low damping", *["Unconfirmed"] * 2])
    await expect(page.locator("a.card")).to_have_count(3)
    await page.get_by_role("button", name="Shelve 1 area").first.click()
    await until(rig.gateways[0].alarms.shelved)
    rig.publish(mode(damping=4), *lies)
    await page.locator("#active-alarms > a", has_text="1 more").click()
    await page.get_by_role("button", name="Put back").click()
    await expect(page.locator("#shelved-panel")).to_be_hidden()


async def test_a_known_swing_can_be_shelved_and_put_back(rig, page):
    await rig.start(0)
    rig.publish(mode(damping=4), count=3)
    await page.goto(f"{rig.urls[0]}/#alarms")
    await sign_in(rig, page)
    await page.get_by_role("button", name="What to do").click()
    await page.get_by_role("button", name="Shelve 0.22 to 0.28 Hz for 8 h").click()
    await expect(page.locator("#shelved")).to_contain_text("0.22 Hz to 0.28 Hz")
    await page.get_by_role("button", name="Put back").click()
    await expect(page.locator("#shelved-panel")).to_be_hidden()


async def test_a_revision_takes_over_in_an_open_window_on_a_narrow_screen(rig, page):
    await page.set_viewport_size({"width": 900, "height": 600})
    await rig.start(0)
    rig.publish(count=30)
    await page.goto(f"{rig.urls[0]}/#history")
    await page.locator("#history-table a").last.click()
    await expect(page.locator("#history-detail h4")).to_have_text("Version 1, standing")
    await expect(page.locator("#history-detail h4")).to_be_in_viewport()
    rig.shared.append(record(rig.end - 58, mode(), version=2))
    rig.publish()
    versions = ["Version 2, standing", "Version 1, superseded"]
    await expect(page.locator("#history-detail h4")).to_have_text(versions)
    await expect(page.locator("#history-table tr.chosen")).to_contain_text("0.250 Hz 8.0%")


async def test_back_and_reload_restore_every_choice(rig, page):
    await rig.start(0)
    rig.publish(mode(), mode(0.6, 12), count=3)
    await page.goto(rig.urls[0])
    await page.locator("a.card").last.click()
    await page.get_by_label("Quantity").select_option("frequency_hz")
    await page.get_by_role("link", name="Areas", exact=True).click()
    await page.get_by_label("Filter").press_sequentially("area 3")
    await page.reload()
    await expect(page.locator("#area-table tbody tr")).to_contain_text(["Area 3"])
    await expect(page.get_by_label("Filter")).to_have_value("area 3")
    await page.go_back()
    await expect(page.locator("#area-table tbody tr")).to_have_count(4)
    await page.go_back()
    await expect(page.get_by_label("Quantity")).to_have_value("frequency_hz")
    await expect(page.locator('a.card[aria-current="true"]')).to_contain_text("0.60 Hz")
    for nonsense in ("history/x?until=-1&series=y", "waveforms/99?span=7&until=0", "events/x", "?"):
        await page.goto(f"{rig.urls[0]}/#{nonsense}")
        await refreshed(rig, page)


async def test_refreshes_leave_typing_and_focus_alone(rig, page):
    await rig.start(0)
    rig.publish(mode(damping=4), count=3)
    await page.goto(f"{rig.urls[0]}/#history")
    until_input = page.locator("#history-until")
    await expect(until_input).not_to_have_value("")
    await until_input.fill("2021-03")
    await refreshed(rig, page, mode(damping=4))
    await page.keyboard.type("-03 12:00\n")
    await expect(page).to_have_url(re.compile("until=1614772800"))
    await expect(page.locator("#history-table")).to_have_text("The ledger has no records here.")

    await page.get_by_role("button", name="Acknowledge").focus()
    await refreshed(rig, page, mode(damping=4), mode(0.6, 1), count=3)
    await expect(page.locator(".alarm")).to_have_count(2)
    await expect(page.locator(".alarm.alert button:last-child")).to_be_focused()


async def test_an_error_and_a_notice_go_when_their_causes_do(rig, page):
    await rig.start(0)
    rig.publish(notice("sustained", amplitude=9), count=3)
    await page.goto(rig.urls[0])
    await expect(page.locator("#folded")).to_contain_text("1.13 Hz, 9.0 mHz")
    rig.publish(count=30)
    await expect(page.locator("#view-overview")).not_to_contain_text("1.13")

    rig.links[0].cut = True
    await page.get_by_role("link", name="History").click()
    await expect(page.locator("#history-table")).to_contain_text("cannot reach the ledger")
    await page.get_by_role("button", name="Export records").click()
    await expect(page.locator("#failure")).to_contain_text("Could not export")
    rig.links[0].cut = False
    await expect(page.locator("#history-table tbody tr")).to_have_count(30)
    await page.get_by_role("link", name="Earlier").click()
    await expect(page.locator("#failure")).to_be_hidden()


async def test_the_trend_has_a_gap_at_a_refusal_and_where_records_are_lacking(rig, page):
    await rig.start(0)
    for step in "mmrmm---mm":
        rig.publish(count=4)
        if step != "-":
            rig.shared.append(record(rig.end, *[mode()] * (step == "m"), series="ambient"))
    rig.publish()
    await rig.settled()
    await page.goto(rig.urls[0])
    joined = await page.evaluate("""async () => {
        const { marksOf } = await import("./console/panels/trend.js");
        const { rows } = await (await fetch("v1/trend")).json();
        return marksOf(rows, "damping_pct").map((mark) => Boolean(mark.from));
    }""")
    assert joined == [False, True] * 3
    bands = await page.evaluate("""async () => {
        const { bandsOf, marksOf } = await import("./console/panels/trend.js");
        return bandsOf(marksOf((await (await fetch("v1/trend")).json()).rows, "damping_pct"));
    }""")
    assert [len(low) for low, _ in bands] == [2] * 3
    assert all(low[0][1] < high[0][1] for low, high in bands)


async def test_stores_sensors_and_lost_nodes_are_shown(rig, page):
    figures = {"stored_bytes": 3 << 30, "room_bytes": 5 << 29, "ingest_bytes_per_s": 12e3}
    rest = dict.fromkeys(("caught_up_with", "retiring", "problems"), ())
    rest |= dict.fromkeys(("linked_areas", "repaired_batches", "damaged_batches"), 0)
    store = StoreStatus(name="store-0", current=True, oldest_s=None, **figures, **rest)
    rig.stores.state, rig.stores.runs_of = ArchiveHealth([store], [], True, []), tone
    await rig.start(0)
    status = AreaStatus(1, True, sensors=3, usable_sensors=2, ailing=[("PMU 1", "frozen")])
    status.streams = [Delivery(name="pdc:4712", latency_ms=85, good_pct=99.5)]
    rig.gateways[0].coordinators.areas = lambda: {1: status}
    rig.publish()
    await page.goto(f"{rig.urls[0]}/#cluster")
    await expect(page.locator("#view-cluster")).to_contain_text(
        "answering3.0 GiB0 MiB2.5 GiB12 kB/s"
    )
    rig.stores.state = ArchiveHealth([], ["store-0"], False, [])
    await until(lambda: rig.gateways[0].health.archive.unreachable)
    await refreshed(rig, page)
    await expect(page.locator("#view-cluster")).to_contain_text("store-0stopped answering")
    await page.goto(f"{rig.urls[0]}/#areas/1")
    states = ["PMU 1frozen", "PMU 0usable", "PMU 2usable"]
    await expect(page.locator("#area-sensors tbody tr")).to_have_text(states)
    await expect(page.locator("#area-streams tbody tr")).to_have_text("pdc:471285 ms99.5%")


async def test_quiet_unseen_untrusted_late_and_frozen_each_look_different(rig, page):
    await rig.start(0)
    rig.publish(mode())
    rig.publish()
    await page.goto(rig.urls[0])
    sight, doubt = page.locator("#sight"), page.locator("#sight.blind")
    await expect(sight).to_have_text("Quiet. All 4 areas report.")
    await expect(page.locator(".card.old")).to_contain_text("Ringdown, 2 s old")
    rig.publish(unwatched_sensors=7)
    await expect(sight).to_contain_text("7 sensors not watched")
    rig.publish(contributing=[0, 1], silent=[2, 3])
    await expect(doubt).to_contain_text("2 of 4 areas, 2 silent")
    for reason in ("witnesses_disagree", "overloaded"):
        rig.publish(reason=reason)
        await expect(doubt).to_have_text(f"No trustworthy estimate. {REFUSALS[reason]}")
        await expect(page.locator("#headline")).not_to_contain_text("is well")
    rig.publish(mode())
    await expect(sight).to_have_class("")
    rig.now_s += 5.2
    await expect(doubt).to_contain_text("overdue")
    await expect(page.locator("#headline")).not_to_contain_text("is well")
    rig.publish(mode(damping=12))
    await expect(doubt).to_contain_text("came 3.7 s after its window")
    await expect(page.locator(".card.old")).to_have_count(1)

    # With no script running, only the stylesheet can cover the page.
    tools = await page.context.new_cdp_session(page)

    async def white_share():
        shot = await tools.send("Page.captureScreenshot")
        return (imread(io.BytesIO(base64.b64decode(shot["data"]))) == 1).all(axis=2).mean()

    assert await white_share() < 0.01
    await tools.send("Emulation.setScriptExecutionDisabled", {"value": True})
    async with asyncio.timeout(PATIENCE_S):
        while await white_share() < 0.04:
            await asyncio.sleep(0.5)

    await tools.send("Emulation.setScriptExecutionDisabled", {"value": False})
    await page.reload()
    await expect(page).not_to_have_title(re.compile("NOT LIVE"))
    await rig.stop(0)
    await expect(page).to_have_title("NOT LIVE · swingwatch")
    await expect(page.locator("#not-live")).to_have_css("opacity", "1")
    await rig.start(0)
    await expect(page.locator("#not-live")).to_have_css("opacity", "0")


async def test_a_healthy_grid_has_no_colour_whatever_is_withheld(rig, page):
    await rig.start(0)
    doubts = withheld(0.62, 2, (8.6, 13.6)), withheld(0.9, 1, (1.4, 9.4)), withheld(1.3, 1)
    rig.publish(mode(0.6), mode(), *doubts, notice(hz=2, confirmed=False, areas=[3]), count=3)
    await page.goto(rig.urls[0])
    await expect(page.locator("#headline")).to_have_text("The grid is well")
    await expect(page.locator("a.card h3")).to_have_text(["0.25 Hz mode", "0.60 Hz mode"])
    await expect(page).to_have_title("swingwatch")
    assert await coloured_share(page) == 0
    rig.publish(mode(0.6, 4), mode(), count=3)
    await expect(page.locator("a.card h3")).to_have_text(["Low damping0.60 Hz", "0.25 Hz mode"])
    assert await coloured_share(page) > 0.002


async def test_an_emergency_is_whole_on_the_first_screen_at_every_size(rig, page):
    await rig.start(0)
    modes = [mode(0.2 + 0.15 * at, 10.5, 2, 110.5, shape=SHAPE) for at in range(5)]
    rig.publish(*modes, notice(hz=1.5, amplitude=169.6, amplitude_mw=1136, **SOURCE), count=5)
    await page.goto(rig.urls[0])
    for width, height in SCREENS:
        await page.set_viewport_size({"width": width, "height": height})
        reason = page.get_by_text("times the energy").locator("visible=true").first
        await expect(reason).to_be_in_viewport(ratio=1)
        for part in ("#headline", ".card.emergency", ".alarm"):
            await expect(page.locator(part)).to_be_in_viewport(ratio=1)
        cut_off = """nodes => nodes.filter((node) => node.scrollWidth > node.clientWidth + 1)
            .map((node) => node.textContent)"""
        assert await page.locator("html, .card, .figures, #status").evaluate_all(cut_off) == []
        if width > height:
            bottom = await page.evaluate(
                "document.querySelector('#area-panel').getBoundingClientRect().bottom"
            )
            assert 0.95 * height < bottom <= height


async def test_an_alarm_reaches_an_operator_who_is_looking_elsewhere(rig, page):
    await page.add_init_script("""window.notes = 0;
        const { start } = OscillatorNode.prototype;
        OscillatorNode.prototype.start = function (at) { notes += 1; start.call(this, at); };""")
    await rig.start(0)
    rig.publish(count=30)
    await page.goto(f"{rig.urls[0]}/#history")
    await sign_in(rig, page)
    await page.get_by_role("button", name="Sound off").click()
    await page.get_by_role("button", name="Export records").scroll_into_view_if_needed()
    assert await page.evaluate("notes = 0; scrollY") > 100
    rig.publish(mode(damping=1), count=3)
    await expect(page.locator(".alarm.emergency")).to_be_in_viewport(ratio=1)
    await expect(page).to_have_title(re.compile(r"^\(1\) EMERGENCY · Low damping"))
    await page.wait_for_function("() => notes > 0")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title(re.compile("^EMERGENCY"))
    await page.evaluate("notes = 0")
    await page.wait_for_timeout(3500)
    assert await page.evaluate("notes") == 0
    await page.reload()
    await expect(page.locator("#sound")).to_have_text("Click for sound")


async def test_an_ambient_figure_is_as_old_as_its_samples_and_its_alarm_has_a_card(rig, page):
    rig.config.gateway.modes = [NamedMode(name="North", from_hz=0.2, to_hz=0.3)]
    await rig.start(0)
    rig.publish()
    dated = replace(mode(), describes_until=rig.end - 30, span_s=600)
    rig.shared.append(record(rig.end, dated, series="ambient"))
    await page.goto(rig.urls[0])
    await expect(page.locator(".card:not(.old)")).to_contain_text("30 s old, from 10 min of")
    rig.publish()
    rig.shared.append(record(rig.end, mode(), series="ambient"))
    await expect(page.locator(".card:not(.old)")).to_contain_text("Ambient, now")
    rig.publish(reason="too_few_areas", contributing=[], silent=[0, 1, 2, 3], count=15)
    rig.shared.append(record(rig.end, mode(), series="ambient"))
    await expect(page.locator(".card.old")).to_contain_text("Ambient, 30 s old")
    rig.publish()
    await expect(page.locator(".card.old")).to_contain_text("Ambient, 32 s old")
    fallen = replace(withheld(0.25, 0.3, (1, 4)), reason="changing")
    for _ in range(3):
        rig.publish(count=4)
        rig.shared.append(record(rig.end, fallen, series="ambient"))
    await expect(page.locator("a.card")).to_have_text(
        re.compile("^Low dampingNorth, 0.25 Hz.*1.0 to 4.0")
    )


async def test_a_time_that_is_not_one_is_refused_and_so_is_an_empty_export(rig, page):
    await rig.start(0)
    rig.publish(count=3)
    faults = {
        "2021-02-31 12:00:00": "no such date",
        "1960-01-01 12:00:00": "older than 1970",
        "2021-02-03 12:": "YYYY-MM-DD",
        "2999-01-01 00:00": "not come yet",
    }
    for view, control in {"waveforms": "wave", "events": "events", "history": "history"}.items():
        await page.goto(f"{rig.urls[0]}/#{view}")
        await refreshed(rig, page)
        for typed, fault in faults.items():
            await enter(page.locator(f"#{control}-until"), typed)
            marked = page.locator("[data-fault]")
            await expect(marked).to_have_attribute("data-fault", re.compile(fault))
            assert page.url.endswith(view)
    await enter(page.locator("#history-until"), "2021-02-03 12:00")
    await expect(page.locator("[data-fault]")).to_have_count(0)
    await page.get_by_role("button", name="Export records").click()
    await expect(page.locator("#failure")).to_contain_text("no records in that span")


async def test_a_waveform_says_what_it_lacks_recovers_and_shows_any_stations_peak(rig, page):
    def with_a_peak(area, from_s, to_s):
        config, times_s = pmu.configuration(158), np.arange(30 * from_s, 30 * to_s) / 30
        hz = np.tile(60 + 0.335 * np.exp(-(((times_s - rig.end + 30) / 0.3) ** 2)), (158, 1))
        hz += np.random.default_rng(0).normal(0, 1e-4, hz.shape)
        angle = 2 * np.pi * np.cumsum(hz - 60, axis=1) / 30
        frames = pmu.frames(config, from_s, to_s, origin_s=0, frequency_hz=hz, angle_rad=angle)
        return [pmu.run_of(config, frames)]

    async def unanswered(area, from_s, to_s):
        await answered.wait()
        raise MissingSpans(area, [(from_s, to_s)], "no answer from store-0, store-1")
        yield

    answered, rig.stores.runs_of, rig.stores.replay = asyncio.Event(), with_a_peak, unanswered
    await rig.start(0)
    rig.publish()
    await page.goto(f"{rig.urls[0]}/#waveforms/1?until={rig.end - 10}&span=60")
    lack, legend = page.locator("#wave-lack"), page.locator("#wave-frequency .legend")
    await expect(lack).to_have_text("Loading…")
    answered.set()
    await expect(lack).to_contain_text("cannot be read just now")
    del rig.stores.replay
    await expect(lack).to_be_empty()
    await page.get_by_label("Stations").select_option(label="PMU 157")
    await expect(legend).to_have_text(re.compile(r"^PMU 157[\d.]+ to 60\.3[23]\d$"))
    await page.goto(f"{rig.urls[0]}/#waveforms/999")
    await expect(lack).to_contain_text("no area 999")
    await expect(legend).to_be_hidden()


async def test_the_exclusion_alarm_leads_to_when_and_why(rig, page):
    await rig.start(0)
    out = {"contributing": [0, 1, 2], "excluded": [Exclusion(3, "inconsistent_updates")]}
    rig.publish(mode(), count=12, **out)
    rig.publish()
    await page.goto(rig.urls[0])
    await page.get_by_role("button", name="What to do").click()
    await page.locator("#advice").get_by_role("link", name="Area 3").click()
    await expect(page.locator("#area-detail dl")).to_contain_text("Recently excluded")
    spell = page.locator("#area-exclusions tbody tr")
    await expect(spell).to_contain_text("22 s12Its replies contradict each other")


async def test_another_filter_starts_from_the_newest_event(rig, page):
    await rig.start(0)
    rig.publish(notice(amplitude=30), count=5)
    rig.publish(count=40)
    await page.goto(f"{rig.urls[0]}/#events?after={rig.end - 1000}-250")
    await expect(page.locator("#events-table")).to_have_text("No such event is on record.")
    await page.get_by_label("Which events").select_option("dangers")
    await expect(page.locator("#events-table tbody tr")).to_have_count(1)


async def test_over_tls_a_viewer_signs_in_reads_the_baselines_and_exports_them(rig, page):
    rig.config.gateway.tls_certificate = "certificates/cluster/gateway-0.pem"
    rig.config.gateway.tls_key = "certificates/cluster/gateway-0.key"
    token = add_token(rig.root, "engineer", "viewer")
    rig.end -= 3 * 3600 + rig.end % 600
    for damping in range(6, 24):
        rig.publish(mode(damping=damping), count=10)
        rig.publish(count=290)
    await rig.start(0)
    await page.goto(rig.urls[0].replace("http", "https") + "/#baselines?days=30")
    await page.get_by_label("Token").fill(token)
    await page.get_by_role("button", name="Use").click()
    await expect(page.locator(".baseline")).to_contain_text(
        re.compile(r"0.25 Hz.*latest 23.0%, usually 7.7 to 21.3%")
    )
    await expect(page.locator(".baseline canvas")).to_be_visible()
    await expect(page.locator("#baseline-lack")).to_be_empty()
    async with page.expect_download() as download:
        await page.locator("#baseline-export").click()
    assert ",0.25,window," in (await (await download.value).path()).read_text()

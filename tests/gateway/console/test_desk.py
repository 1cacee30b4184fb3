"""An operator's desk in headless Chromium."""

import shutil
from itertools import pairwise
from pathlib import Path

import pytest
from playwright.async_api import expect
from support.records import mode, withheld

from swingwatch.config import NamedMode
from swingwatch.config.desk import CallOut, Guide
from swingwatch.gateway.tokens import add_token
from tests.gateway.alarms.test_limits import farm  # noqa: F401
from tests.gateway.console.test_console import CHROMIUM, MARKUP, page, sign_in  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not CHROMIUM, reason="needs chromium on PATH")]


async def write(page, words, button):  # noqa: F811
    await page.get_by_label("Reason or note").fill(words)
    await page.locator("#advice-dialog").get_by_role("button", name=button).click()
    await expect(page.get_by_label("Reason or note")).to_have_value("")


async def test_a_reason_a_note_and_the_guide_are_in_the_report_after_a_disk_is_lost(rig, page):  # noqa: F811
    rig.config.gateway.modes = [NamedMode(name="North-South", from_hz=0.2, to_hz=0.3)]
    rig.config.gateway.guides = [Guide(mode="North-South", text=f"Guide {MARKUP}", contact="2211")]
    rig.config.gateway.routes = [CallOut(name="chief", url_file="missing")]
    await rig.start(0)
    rig.publish(mode(damping=1), count=3)
    await page.goto(rig.urls[0])
    await sign_in(rig, page)
    await expect(page.locator("#shape")).to_contain_text(f"Guide {MARKUP}")
    await page.get_by_role("button", name="What to do").click()
    await expect(page.locator("#advice")).to_contain_text(f"Guide {MARKUP}Contact: 2211")
    await expect(page.locator("#advice")).not_to_contain_text("Reduce the power flow")
    await write(page, f"Reason {MARKUP}", "Acknowledge with this reason")
    rig.links[0].cut = True
    await page.get_by_label("Reason or note").fill("Kept")
    await page.get_by_role("button", name="Add this note").click()
    await expect(page.locator("#failure")).to_contain_text("Could not add the note")
    await expect(page.get_by_label("Reason or note")).to_have_value("Kept")
    rig.links[0].cut = False
    await write(page, f"Note {MARKUP}", "Add this note")
    await write(page, "A heavy transfer", "Real")
    await expect(page.locator("#deeds tbody tr")).to_have_count(3)
    await page.get_by_role("button", name="Close").click()
    folder = rig.gateways[0].context.data_dir
    await rig.stop()
    shutil.rmtree(folder)
    await rig.start(0)
    await page.get_by_role("link", name="Shift").click()
    await expect(page.locator("#shift-deeds")).to_contain_text(f"Note {MARKUP}")
    await expect(page.locator("#shift-alarms")).to_contain_text("Real: A heavy transfer")
    await expect(page.locator("#routes")).to_contain_text("Failing: cannot read missing")
    async with page.expect_download() as saving:
        await page.locator("#shift-report").click()
    report = Path(await (await saving.value).path()).read_text()
    assert all(f"{word} &lt;img" in report for word in ("Reason", "Note", "Guide"))
    await page.get_by_role("link", name="Events").click()
    await page.locator("#events-table a").first.click()
    await page.get_by_role("button", name="Add a note or a verdict").click()
    await write(page, "On the event", "Add this note")
    await expect(page.locator("#events-detail")).to_contain_text("On the event")


async def test_a_terminals_alarm_its_trend_and_the_shelving_of_its_tone(farm, page):  # noqa: F811
    await farm.start(0)
    await farm.swing(8, 15)
    await page.goto(farm.urls[0])
    await sign_in(farm, page)
    await expect(page.locator(".alarm.unconfirmed")).to_contain_text("Farm swings by 15 MW")
    await page.get_by_role("link", name="Limits").click()
    await page.get_by_role("link", name="Farm").click()
    await expect(page.locator("#limit-trends")).to_contain_text("Watched for 16 s")
    await page.get_by_role("button", name="What to do").click()
    await write(page, "The crusher", "Shelve 1.02 to 1.24 Hz at Farm")
    await farm.swing(10, 15)
    await expect(page.locator(".alarm")).to_have_count(0)
    await page.get_by_role("link", name="Alarms").click()
    await expect(page.locator("#shelved")).to_contain_text("The crusher")
    await page.get_by_role("button", name="Put back").click()
    await expect(page.locator("#shelved-panel")).to_be_hidden()


async def test_gc10_a_card_with_a_wide_range_keeps_its_figures_inside(rig, page):  # noqa: F811
    await rig.start(0)
    for hz in 0.25, 0.4, 0.55, 0.7, 0.85, 1.0:
        rig.publish(mode(hz, 14.0), series="ambient")
    wide = [withheld(hz, 0.25, (10.0, 18.9)) for hz in (0.25, 0.4, 0.55, 0.7, 0.85, 1.0)]
    rig.publish(*wide, series="ambient")
    rig.end -= 2
    rig.publish()
    await page.goto(rig.urls[0])
    await expect(page.locator(".card").first).to_contain_text("10.0 to 18.9%")
    cut_off = "nodes => nodes.filter((node) => node.scrollWidth > node.clientWidth + 1).length"
    for width in 1366, 1500, 1600, 1920:
        await page.set_viewport_size({"width": width, "height": 900})
        assert not await page.locator(".card, .figures").evaluate_all(cut_off)


async def test_the_shift_view_drops_an_acknowledgement_when_the_alarm_escalates(rig, page):  # noqa: F811
    await rig.start(0)
    rig.publish(mode(damping=4), count=3)
    await page.goto(f"{rig.urls[0]}/#shift")
    await sign_in(rig, page)
    level, seen = (page.locator(f"#shift-alarms td:nth-child({column})") for column in (3, 5))
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(seen).to_have_text("By day desk")
    rig.publish(mode(damping=1), count=3)
    await expect(level).to_have_text("emergency")
    await expect(seen).to_have_text("Not since it escalated")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(seen).to_have_text("By day desk")


async def test_the_fullest_header_fits_one_row_of_a_laptop(farm, page):  # noqa: F811
    await farm.start(0)
    await farm.swing(8, 15)
    await page.add_init_script("localStorage.setItem('sound', 'on')")
    await page.goto(farm.urls[0])
    await page.get_by_role("button", name="Sign in").click()
    name = "alexandra.konstantinopoulou@grid.example"
    await page.get_by_label("Token").fill(add_token(farm.root, name, "operator"))
    await page.get_by_role("button", name="Use").click()
    await page.reload()
    for shown in name, "Limits", "Alarms 1", "Click for sound":
        await expect(page.locator("header")).to_contain_text(shown)
    boxes = "nodes => nodes.map((node) => node.getBoundingClientRect().toJSON())"
    for width in 1366, 1500, 1920:
        await page.set_viewport_size({"width": width, "height": width * 9 // 16})
        parts = await page.locator("header :is(h1, a, button, time)").evaluate_all(boxes)
        assert max(part["top"] for part in parts) < min(part["bottom"] for part in parts)
        assert all(a["right"] <= b["left"] + 1 for a, b in pairwise(parts))
        assert await page.evaluate("document.documentElement.scrollWidth") <= width

"""What an operator has typed, and not yet sent."""

import pytest
from playwright.async_api import expect
from support.records import mode

from tests.gateway.console.test_console import CHROMIUM, page, sign_in  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not CHROMIUM, reason="needs chromium on PATH")]


async def test_nw6_each_alarm_keeps_its_own_draft(rig, page):  # noqa: F811
    await rig.start(0)
    rig.publish(mode(0.25, 1), mode(0.7, 1), count=3)
    await page.goto(rig.urls[0])
    await sign_in(rig, page)
    buttons, box = (
        page.get_by_role("button", name="What to do"),
        page.get_by_label("Reason or note"),
    )
    await expect(buttons).to_have_count(2)
    await buttons.first.click()
    await box.fill("Phoned the plant")
    for button, draft in (buttons.last, ""), (buttons.first, "Phoned the plant"):
        await button.dispatch_event("click")
        await expect(box).to_have_value(draft)

"""The modes' cards and shapes, in headless Chromium."""

from support.records import mode, record, withheld

from tests.gateway.console.test_screens import page, pytestmark, text_of  # noqa: F401


async def test_sn1_sn2_a_withheld_mode_has_a_card_and_an_unsure_area_has_no_side(rig, page):  # noqa: F811
    await rig.start(0)
    rig.publish()
    shape = {"shape": bytes([255, 0, 200, 128, 200, 128, 90, 0])}
    held = withheld(0.62, backed=(7.5, 14), side_confidence=bytes([99, 99, 70, 99]), **shape)
    rig.shared.append(record(rig.end, mode(span_s=1200), held, series="ambient"))
    rig.publish()
    await rig.settled()
    await page.goto(rig.urls[0])
    assert "7.5 to 14.0%" in await text_of(page, "#cards .card:has-text('0.62 Hz')")
    await page.locator("#cards .card", has_text="0.62 Hz").click()
    words = await text_of(page, "#shape .groups")
    for said in ("2 areas swinging", "against 1 area", "The side of 1 area is not sure"):
        assert said in words

import pytest
from support.records import notice

from tests.gateway.console.test_screens import CHROMIUM, page, text_of  # noqa: F401


@pytest.mark.slow
@pytest.mark.skipif(not CHROMIUM, reason="needs chromium on PATH")
async def test_am2_six_cards_show_their_figures_whole(rig, page):  # noqa: F811
    sizes = {"amplitude_mw": 15.0, "amplitude_mvar": 15.0, "amplitude_voltage_pct": 0.5}
    sizes |= {name.replace("amplitude", "confirmed"): size for name, size in sizes.items()}
    await rig.start(0)
    rig.publish(
        *(notice("sustained", hz, 0.22, **sizes) for hz in (0.5, 0.7, 0.9, 1.1, 1.3, 1.7)), count=15
    )
    await page.set_viewport_size({"width": 1500, "height": 900})
    await page.goto(rig.urls[0])
    await text_of(page, ".card.alarmed")
    cut_off = "nodes => nodes.filter((node) => node.scrollWidth > node.clientWidth + 1).length"
    assert not await page.locator(".card, .figures").evaluate_all(cut_off)

"""The console and `watch` should not tell the past as the present, or the other way round."""

import time

import pytest
from support.records import mode, notice, record
from yarl import URL

from swingwatch.alarms.judge import alarm_events
from swingwatch.alarms.rules import RULES
from swingwatch.cli.terminal import Terminal
from swingwatch.config import GatewaySettings
from swingwatch.gateway.follow import Published
from swingwatch.protocol.timing import latest_end
from tests.gateway.console.test_screens import CHROMIUM, page, text_of  # noqa: F401

needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="needs chromium on PATH")


def test_ot12_a_window_from_before_an_alarm_does_not_get_its_level(capsys):
    now = latest_end(time.time())
    swinging = [record(end, notice("sustained", 0.7, 50)) for end in range(now - 20, now, 2)]
    *_, change = alarm_events(swinging, GatewaySettings(), {})
    (terminal := Terminal(is_json=False)).show_alarms([change.alarm])
    terminal.show(Published(record(now - 120), b"", 1, "", 0.0))
    assert "EMERGENCY" not in capsys.readouterr().out.splitlines()[-1]


@pytest.mark.slow
@needs_chromium
async def test_wb3_a_card_does_not_call_a_certified_damping_uncertified(rig, page):  # noqa: F811
    await rig.start(0)
    rig.publish(mode(damping=8.3, error=0.1, describes_until=rig.end), count=3)
    rig.publish(mode(damping=8.5, error=0.45, describes_until=rig.end - 6), count=3)
    await page.goto(rig.urls[0])
    assert "not certified" not in await text_of(page, "a.card")


@pytest.mark.slow
@needs_chromium
async def test_wb7_the_banner_does_not_call_a_monitor_blind_that_sees(rig, page):  # noqa: F811
    rig.publish(reason="missed_deadline", count=RULES["blind"].windows)
    rig.publish(count=5)
    await rig.start(0)
    await rig.settled()
    await page.goto(rig.urls[0])
    await page.get_by_text("All 4 areas report").wait_for()
    assert "cannot see the grid" not in await text_of(page, "body")


async def test_wb8_a_mode_that_has_recovered_shows_its_damping(rig):
    await rig.start(0)
    for mhz in range(20, 75, 5):
        rig.publish(mode(0.45, -1, 0.1, mhz), notice("growing", 0.45, mhz))
    for mhz in (50, 35, 25, 18, 13, 9, 6, 4):
        rig.publish(mode(0.45, 6.3, 0.1, 70), notice("oscillating", 0.45, mhz))
    await rig.settled()
    (swing,) = (await rig.get("/v1/swings")).json["swings"]
    assert swing["damping_pct"] == 6.3


@pytest.mark.slow
@needs_chromium
async def test_wb11_the_waveforms_cover_the_span_that_their_selector_shows(rig, page):  # noqa: F811
    rig.publish()
    await rig.start(0)
    async with page.expect_request("**/v1/areas/0/waveforms?*") as asked:
        await page.goto(f"{rig.urls[0]}/#waveforms/0?until={rig.end - 10}&span=600&top=120")
    query = URL((await asked.value).url).query
    assert int(query["to"]) - int(query["from"]) == int(await page.input_value("#wave-span"))


async def test_wb6_a_swing_that_has_an_alarm_is_not_listed_again_without_one(rig):
    """These are the readings of a fault that rings a growing mode of 0.446 Hz."""
    await rig.start(0)
    fit, disturbed = mode(0.4464, -1, 0.05, 50), {"reason": "disturbance_in_progress"}
    rig.publish(notice("poorly_damped", 0.4246, 21), notice("oscillating", 0.44, 24), **disturbed)
    rig.publish(notice("poorly_damped", 0.4261, 63), **disturbed)
    rig.publish(notice("oscillating", 0.418, 94), notice("oscillating", 0.457, 76), **disturbed)
    rig.publish(fit, notice("poorly_damped", 0.4515, 67))
    rig.publish(fit, notice("sustained", 0.429, 101), notice("poorly_damped", 0.4506, 101))
    rig.publish(fit, notice("sustained", 0.448, 105))
    await rig.settled()
    assert [each["level"] for each in (await rig.get("/v1/swings")).json["swings"]] == ["emergency"]

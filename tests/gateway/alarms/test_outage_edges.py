"""Alarms as an outage of the ledger begins, and as `watch` shows them in it."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace
from support.gateway import until
from support.records import notice

from swingwatch.alarms.alarm import Statement, raised
from swingwatch.alarms.rules import Level
from swingwatch.cli.alarm_poll import AlarmPoll
from swingwatch.gateway.alarms.silence import no_records
from tests.gateway.alarms.test_restarts import impatient, receiver  # noqa: F401
from tests.gateway.alarms.test_unrecorded_swings import SWING, cut_off, heal, hear, told  # noqa: F401


async def lose_the_ledger(rig):
    rig.links[0].cut = True
    rig.now_s += 20
    await until(rig.gateways[0].alarms.silence.active)


async def test_wc1_an_alarm_that_rises_as_the_ledger_fails_is_posted(rig, told):  # noqa: F811
    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.links[0].events.add = rig.links[0]._no_answer
    rig.publish(SWING, count=8)
    await rig.settled(logged=False)
    await lose_the_ledger(rig)
    await hear(rig, SWING)
    await hear(rig, SWING, notice("sustained", 1.7, 50))  # its post shows that the rest are sent
    await until(lambda: any(each["alarm"]["frequency_hz"] == 1.7 for each in told()))
    assert any(each["alarm"]["frequency_hz"] == 0.7 for each in told())


async def levels_shown_in_an_outage(overviews):
    """By `watch`, once the last gateway has been asked 20 times."""
    shown, asked = set(), []

    async def get(url, _shape):
        await asyncio.sleep(0)
        if not url.endswith("/v1/overview"):
            raise ConnectionError
        asked.append(url[0])
        return SimpleNamespace(alarms=overviews[url[0]])

    poll = AlarmPoll(lambda alarms, _: shown.update(each.level for each in alarms), 0.001)
    is_past, poll._get = poll._is_past, get
    # A pause of this test must not pass for a gateway that has stopped answering.
    poll._is_past = lambda since_s, polls: is_past(since_s, polls if polls > 2 else 1e5)
    polling = asyncio.create_task(poll.run([*overviews], None, None))
    try:
        await until(lambda: asked.count([*overviews][-1]) >= 20)
    finally:
        polling.cancel()
        await asyncio.gather(polling, return_exceptions=True)
    return shown


def emergency():
    return raised(Statement(kind="growing", text="It grows."), Level.EMERGENCY, 1000, []).alarm


async def test_wc2_watch_shows_any_gateways_unrecorded_emergency():
    (alarm := emergency()).recorded = False
    silent = [no_records(f"gateway-{n}", 990).alarm for n in range(2)]
    overviews = {"a": [silent[0]], "b": [alarm, silent[1]]}
    assert "emergency" in await levels_shown_in_an_outage(overviews)


async def test_wc3_watch_that_starts_in_an_outage_shows_a_logged_emergency():
    overviews = {"a": [emergency(), no_records("gateway-0", 1010).alarm]}
    assert "emergency" in await levels_shown_in_an_outage(overviews)


async def test_rg3_swings_are_not_current_without_the_ledger_and_the_coordinators(rig, told):  # noqa: F811
    await cut_off(rig, 0)
    await hear(rig, SWING)
    rig.now_s += 20
    assert (await rig.get("/v1/swings")).json["current"] is False


async def test_xg1_an_unrecorded_emergency_outlasts_a_new_limit(rig, told):  # noqa: F811
    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.publish(decided_at=rig.now_s)
    await rig.settled()
    await lose_the_ledger(rig)
    await hear(rig, SWING)
    config = (gateway := rig.gateways[0]).context.config
    gateway.context.adopt(replace(config, gateway=replace(config.gateway, unseen_above_pct=19)))
    rig.links[0].cut = False
    await until(lambda: gateway.alarms.log.notes.thresholds)
    rig.publish(count=10)
    rig.publish(SWING, count=20)
    await heal(rig, told)
    assert "lapsed" not in [each["event"] for each in told()]


async def test_xg2_a_rise_is_posted_without_the_ledger_and_the_coordinators(rig, told):  # noqa: F811
    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.links[0].events.add = rig.links[0]._no_answer
    rig.publish(SWING, count=8)
    await rig.settled(logged=False)
    await lose_the_ledger(rig)
    assert await until(told)

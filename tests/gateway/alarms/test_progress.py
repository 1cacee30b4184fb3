"""Each record is judged, and by the newest limits of its own time."""

import asyncio

import pytest
from msgspec.structs import replace
from support.alarms import book, happenings
from support.gateway import until
from support.records import mode, notice

from swingwatch.gateway.alarms import service
from swingwatch.gateway.alarms.log import Notes
from swingwatch.gateway.service import Gateway

HEALTHY = mode(damping=6.4)


@pytest.fixture(autouse=True)
def eager(monkeypatch):
    monkeypatch.setattr(service, "OFFER_EVERY_S", 0.01, raising=False)


def with_limit(config, version, alert_below_pct):
    gateway = replace(config.gateway, alert_below_pct=alert_below_pct)
    return replace(config, version=version, gateway=gateway)


def limit(rig, number=0):
    return (rig.gateways[number].alarms.log.notes.thresholds or {}).get("alert_below_pct", 5)


async def start(rig, number, version, alert_below_pct):
    rig.config = with_limit(rig.config, version, alert_below_pct)
    rig.publish()
    await rig.start(number)
    await rig.settled()
    await until(lambda: f"1/presence/gateway-{number}".encode() in rig.shared.keys)


async def note_once(rig, notes, sequence=0, number=0):
    left = iter([notes])
    await rig.gateways[number].alarms.log.note(lambda: next(left, None), sequence)


@pytest.mark.parametrize("restarts", [False, True])
async def test_lf1_a_note_of_a_lost_record_does_not_stop_the_alarms(rig, restarts):
    rig.publish(notice(hz=0.6, amplitude=50), count=5)
    rig.publish(count=30)
    await start(rig, 0, 1, 5)
    rig.shared.head = replace(rig.shared.head, lost_after=rig.end)
    await note_once(rig, Notes(), 5000)
    if restarts:
        await rig.stop(0)
    rig.publish(notice(amplitude=50), count=5)
    if restarts:
        await rig.start(0)
    await rig.settled()
    assert [event for event, _ in await happenings(rig)] == ["raised", "cleared", "raised"]


async def test_lf1_a_judge_that_takes_no_records_fails_the_health_check(rig, monkeypatch):
    monkeypatch.setattr(service, "BEHIND_AFTER_S", 0.05, raising=False)
    await start(rig, 0, 1, 5)
    gateway, freed = rig.gateways[0], asyncio.Event()
    gateway.alarms.ahead.decide = lambda _: freed.wait()
    newest = rig.publish()
    await until(lambda: gateway.feed.sequence == newest.sequence)
    await asyncio.sleep(0.06)
    assert (await rig.get("/healthz")).status == 503
    freed.set()
    await rig.settled()
    assert (await rig.get("/healthz")).status == 200


@pytest.mark.parametrize("is_newer_up", [True, False])
async def test_dr1_a_gateway_with_older_settings_leaves_the_limits_alone(rig, is_newer_up):
    await start(rig, 0, 2, 12)
    if not is_newer_up:
        await rig.stop(0)
    await start(rig, 1, 1, 5)
    await asyncio.sleep(0.05)
    rig.publish(HEALTHY, count=3)
    await rig.settled()
    assert (limit(rig, 1), len(book(rig, 1).active())) == (12, 1)


async def test_dr1_limits_that_a_gateway_of_0_7_0_puts_back_are_set_right(rig):
    await start(rig, 0, 2, 12)
    await start(rig, 1, 1, 5)
    await note_once(rig, Notes(thresholds={}), number=1)
    await until(lambda: limit(rig, 1) == 12)


async def test_dr1_a_cluster_that_is_set_up_again_with_a_lower_version_gets_its_own_limits(rig):
    for number in 0, 1:
        await start(rig, number, 7, 12)
    await rig.stop()
    for number in 0, 1:
        await start(rig, number, 1, 4)
    await until(lambda: limit(rig, 0) == limit(rig, 1) == 4)


@pytest.mark.parametrize("restarts", [False, True])
async def test_uw9_a_new_limit_is_not_applied_to_the_past(rig, restarts):
    await start(rig, 0, 1, 5)
    rig.publish(notice("sustained", 0.7, 1), count=10)
    rig.publish(count=20)
    await rig.settled()
    rig.config = with_limit(rig.config, 2, 10)
    rig.config.gateway.least_uncertified_mhz = 0.5
    if restarts:
        await rig.stop(0)
        await rig.start(0)
    else:
        rig.gateways[0].context.adopt(rig.config)
    await until(lambda: limit(rig) == 10)
    rig.publish(HEALTHY, count=3)
    await rig.settled()
    assert await happenings(rig) == [("raised", "low_damping")]


async def test_uw9_what_no_gateway_has_judged_goes_by_the_limits_of_its_time(rig):
    await start(rig, 0, 1, 10)
    await rig.stop(0)
    rig.publish(HEALTHY, count=3)
    await start(rig, 0, 2, 5)
    await until(lambda: limit(rig) == 5)
    assert await happenings(rig) == [("raised", "low_damping")]


async def test_rc2_a_gateway_that_still_judges_the_past_is_not_ready(rig, monkeypatch):
    async def held(*arguments):
        await freed.wait()
        return await run(*arguments)

    run, freed = Gateway._run_alarms, asyncio.Event()
    monkeypatch.setattr(service, "BEHIND_AFTER_S", 1000)
    monkeypatch.setattr(Gateway, "_run_alarms", held)
    rig.publish(count=3)
    await rig.start(0)
    gateway = rig.gateways[0]
    await until(lambda: gateway.feed.started.is_set() and gateway.feed.lapse() is None)
    assert not gateway.is_serving() and not gateway._serves_clients()
    freed.set()
    await until(gateway._serves_clients)
    assert gateway.current("window")

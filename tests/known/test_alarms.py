"""Open bugs of the alarms."""

import asyncio
import copy
import random
import shutil
from contextlib import suppress
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from support.alarms import Shift, acknowledge, book, happenings
from support.gateway import until
from support.known import xfail_always, xfail_live
from support.records import mode, notice, record

from swingwatch.gateway.alarms import silence, webhook
from swingwatch.gateway.recent import KEPT_RECORDS
from swingwatch.gateway.tokens import add_token

FORCED = mode(0.566, 0.0, kind="forced")


class CountingShift(Shift):
    most_active = 0

    def see(self, seen, age_s=None):
        said = super().see(seen, age_s)
        self.most_active = max(self.most_active, len(self.book.active()))
        return said


def levels(shift):
    return [alarm.level for alarm in shift.book.active()]


def confirmed(kind, hz, mhz):
    return notice(kind, hz, mhz, confirmed_mhz=mhz)


@xfail_always(reason="GW10: one forced swing has two alarms")
def test_gw10_a_certified_forced_swing_keeps_one_alarm_while_its_notices_stray():
    shift = CountingShift()
    shift.windows(6, FORCED, confirmed("sustained", 0.585, 10))
    shift.windows(60, FORCED, confirmed("sustained", 0.550, 10))
    assert shift.most_active == 1, [alarm.text for alarm in shift.book.active()]


@xfail_always(reason="GW10: one forced swing has two alarms")
def test_gw10_a_certified_forced_swing_takes_over_the_alarm_of_its_rough_notice():
    shift = CountingShift()
    shift.windows(6, confirmed("sustained", 0.60, 10))
    shift.windows(30, FORCED, confirmed("sustained", 0.57, 10))
    assert shift.most_active == 1, list(shift.book.alarms)


@xfail_always(reason="GW10: one forced swing has two alarms")
def test_gw10_one_forced_swing_has_one_alarm_however_its_notices_stray():
    doubled = []
    for seed in range(40):
        chance, shift = random.Random(seed), CountingShift()
        for _ in range(60):
            rough = confirmed("sustained", 0.566 + chance.uniform(-0.024, 0.024), 10)
            shift.windows(1, rough, *[FORCED] * (chance.random() < 0.7))
        doubled += [seed] * (shift.most_active > 1)
    assert not doubled


@pytest.mark.slow
@xfail_always(reason="GW22: an alarm never lapses while windows are missed")
def test_gw22_an_alarm_lapses_although_one_window_in_ten_is_missed():
    shift = CountingShift()
    shift.windows(3, mode(damping=4.0))
    assert levels(shift) == ["alert"]
    for number in range(2700):  # 81 minutes of seeing the grid
        shift.windows(1, reason="missed_deadline" if number % 10 == 0 else "quiet")
        if shift.end % 8 == 0:
            shift.see(record(shift.end, series="ambient", reason="too_uncertain"))
    assert not levels(shift)


async def briefly_until(condition, seconds=5):
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await until(condition)


async def one_by_one(rig, count, *swings, **fields):
    for _ in range(count):
        rig.publish(*swings, **fields)
        await rig.settled()
        await asyncio.sleep(0.03)


@pytest.fixture
def impatient(monkeypatch):
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)


@pytest.fixture
async def receiver(rig, monkeypatch):
    """The webhook's, with the events that it has taken."""
    monkeypatch.setattr(webhook, "RETRY_S", (0.02, 0.02))
    monkeypatch.setattr(webhook, "TICK_S", 0.01)
    receiver = SimpleNamespace(taken=[], status_of=lambda event: 204)

    async def take(request):
        if (status := receiver.status_of(event := await request.json())) == 204:
            receiver.taken.append(event)
        return web.Response(status=status)

    app = web.Application()
    app.router.add_post("/", take)
    async with TestServer(app) as server:
        rig.config.gateway.webhook_url = str(server.make_url("/"))
        yield receiver


@pytest.mark.slow
@xfail_live(reason="GW4: two gateways fight over a long swing")
async def test_gw4_an_acknowledgement_stands_when_a_gateway_restarts_during_a_long_swing(rig):
    token, hum = add_token(rig.root, "day", "operator"), notice("sustained", 0.7, 8)
    await rig.start(0)
    rig.publish(hum, mode(0.7, 0.0, kind="forced"), count=5)
    rig.publish(hum, count=KEPT_RECORDS + 50)  # the same swing, no longer certified
    await rig.settled()
    (alarm_id,) = book(rig).alarms
    await acknowledge(rig, alarm_id, token)
    before = await happenings(rig)
    await rig.start(1)
    await rig.settled()
    await one_by_one(rig, 30, hum)
    since = (await happenings(rig))[len(before) :]
    assert book(rig).alarms[alarm_id].acknowledged_by == "day", since
    assert len(since) <= 1, since


@pytest.mark.slow
@xfail_live(reason="GW17: a lost gateway's no_records never ends")
async def test_gw17_the_alarm_of_a_gateway_that_has_left_the_cluster_ends(rig, impatient):
    rig.publish()
    await rig.start(1)
    rig.now_s += 20  # no coordinator writes
    await until(lambda: book(rig, 1).active())
    await rig.stop(1)
    rig.config.nodes.remove(rig.nodes[1])  # its machine is lost, and is taken out
    rig.publish(count=12)
    await rig.start(0)
    rig.publish(count=1500)
    await rig.settled()
    await briefly_until(lambda: not book(rig).active(), 2)
    assert [alarm.text for alarm in book(rig).active()] == []


@xfail_live(reason="GW19: events lose their alarms after damage to the history")
async def test_gw19_an_event_keeps_its_alarms_after_the_history_file_was_damaged(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.gateway.service.RESTART_AFTER_S", 0.05)
    await rig.start(0)
    rig.publish(notice("growing", amplitude=50), count=10)
    rig.publish(count=30)
    await rig.settled()
    (event,) = (await rig.get("/v1/events")).json["events"]
    path = f"/v1/events/{event['id']}"
    before = (await rig.get(path)).json["alarms"]
    assert before

    def damage(connection):
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        file = rig.root / "data" / "gateway-0" / "history.sqlite"
        file.write_bytes(b"\xff" * file.stat().st_size)
        connection.execute("PRAGMA shrink_memory")

    await rig.gateways[0].database.run(damage)
    await rig.get(path)
    await until(lambda: list(rig.root.glob("data/gateway-0/damaged-*")))
    async with asyncio.timeout(20):
        while (answer := await rig.get(path)).status != 200:
            await one_by_one(rig, 1)
    assert answer.json["alarms"] == before


@pytest.mark.slow
@xfail_live(reason="PC9: no_records is lost with its gateway's disk")
async def test_pc9_an_alarm_that_was_posted_outlives_its_gateways_disk(rig, impatient, receiver):
    posted = receiver.taken
    rig.publish()
    await rig.start(0, 1)
    await rig.settled()
    rig.links[0].cut = True
    rig.publish(count=10)
    await until(lambda: any(each["alarm"]["gateway"] == "gateway-0" for each in posted))
    alarm_id = next(e["alarm"]["id"] for e in posted if e["alarm"]["gateway"] == "gateway-0")
    await rig.stop(0)
    shutil.rmtree(rig.root / "data" / "gateway-0")
    rig.links[0].cut = False
    rig.publish(count=10)
    await rig.start(0)

    def story():
        return [each["event"] for each in posted if each["alarm"]["id"] == alarm_id]

    await briefly_until(lambda: "cleared" in story(), 3)
    assert alarm_id in book(rig).alarms
    assert "cleared" in story()


@pytest.mark.slow
@xfail_live(reason="OP26: gateways with different thresholds clear and raise in turn")
async def test_op26_gateways_do_not_fight_while_a_threshold_is_changed(rig):
    unseen = {"contributing": [0, 1, 2], "silent": [3]}
    await rig.start(0)
    rig.publish(count=30, **unseen)
    await until(lambda: [alarm for alarm in book(rig).active() if alarm.kind == "unseen"])
    before = await happenings(rig)
    rig.config = copy.deepcopy(rig.config)
    rig.config.gateway.unseen_above_pct = 40
    await rig.start(1)
    await one_by_one(rig, 60, **unseen)
    fights = [each for each in (await happenings(rig))[len(before) :] if each[0] != "updated"]
    assert len(fights) <= 2, fights


@xfail_live(reason="AL6: a receiver that recovers at one exact moment gets two events out of order")
async def test_al6_a_receiver_that_recovers_just_as_an_escalation_is_tried(rig, receiver):
    """It has never taken an event, so no repeat can tell that it is down."""
    has_recovered = False

    def status_of(event):
        nonlocal has_recovered
        has_recovered |= event["event"] != "raised"
        return 204 if has_recovered else 500

    receiver.status_of = status_of
    await rig.start(0)
    rig.publish(mode(damping=4.0), count=3)
    rig.publish(mode(damping=1.0), count=5)
    await until(lambda: len(receiver.taken) >= 2 and not book(rig).owed)
    assert receiver.taken[0]["event"] == "raised"

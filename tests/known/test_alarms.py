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
from msgspec.structs import replace
from support.alarms import Shift, acknowledge, book, happenings
from support.gateway import until
from support.known import xfail_always, xfail_live
from support.records import mode, notice, record
from support.scenes import alarms_of, records_of, swinging

from swingwatch.estimator.model import GROWING, SUSTAINED
from swingwatch.gateway.alarms import silence, webhook
from swingwatch.gateway.alarms.alarm import alarm_event
from swingwatch.gateway.alarms.book import ShelvedBand
from swingwatch.gateway.recent import KEPT_RECORDS
from swingwatch.gateway.tokens import add_token
from swingwatch.ledger.chain import Unavailable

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


@xfail_live(reason="PC24: the webhook shows an ended no_records as active")
async def test_pc24_the_last_word_on_an_ended_alarm_is_that_it_has_ended(rig, impatient, receiver):
    """It is acknowledged after `cleared` was posted, and before that is in the log."""
    token, events = add_token(rig.root, "day", "operator"), rig.links[0].events
    add, is_acknowledged, posted = events.add, False, receiver.taken

    async def add_slowly(key, value, timeout_s=None):
        if b'"cleared"' in value and not is_acknowledged:
            raise Unavailable("slow")
        return await add(key, value, timeout_s)

    events.add = add_slowly
    rig.publish()
    await rig.start(0)
    rig.now_s += 20  # no coordinator writes
    (alarm,) = await until(lambda: book(rig).active())
    rig.publish(count=12)
    await until(lambda: any(each["event"] == "cleared" for each in posted))
    await acknowledge(rig, alarm.id, token)
    is_acknowledged = True
    await until(lambda: not book(rig).active() and not book(rig).owed)
    story = [(each["event"], each["alarm"]["ended_at"]) for each in posted]
    assert story[-1][1] is not None, story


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


@xfail_live(reason="AL1: an event that gets 502 holds up its alarm's emergency")
async def test_al1_an_emergency_is_posted_although_an_earlier_event_gets_502(rig, receiver):
    receiver.status_of = lambda event: 502 if event["event"] == "acknowledged" else 204
    await rig.start(0)
    rig.publish(mode(damping=4.0), count=3)
    (alarm,) = await until(lambda: book(rig).active())
    await acknowledge(rig, alarm.id, add_token(rig.root, "day", "operator"))
    rig.publish(mode(damping=1.0), count=5)
    await until(lambda: book(rig).alarms[alarm.id].level == "emergency")

    def is_heard():
        return any(each["alarm"]["level"] == "emergency" for each in receiver.taken)

    await briefly_until(is_heard, 2)
    assert is_heard()


@xfail_live(reason="AL6: a receiver that recovers gets raised after cleared")
async def test_al6_a_receiver_that_recovers_from_500_gets_the_events_in_order(rig, receiver):
    """It recovers between two requests: after `raised` is refused, and before any later event."""
    has_recovered = False

    def status_of(event):
        nonlocal has_recovered
        has_recovered |= event["event"] != "raised"
        return 204 if has_recovered else 500

    receiver.status_of = status_of
    await rig.start(0)
    rig.publish(notice("growing", amplitude=50), count=3)
    rig.publish(count=60)
    await briefly_until(lambda: receiver.taken, 2)
    has_recovered = True
    await until(lambda: len(receiver.taken) >= 2 and not book(rig).owed)
    assert receiver.taken[-1]["event"] == "cleared", [each["event"] for each in receiver.taken]


@xfail_always(reason="AL2: a liar's copy of a tone hides a neighbouring swing")
def test_al2_a_liar_cannot_hide_a_growing_swing_behind_another_areas_tone():
    """Of ten areas, area 0 lies. It copies the tone of area 1."""
    tone = swinging([0, 1], (0.6, 22, SUSTAINED))
    windows = [tone] * 20 + [tone | swinging([2], (0.645, 300, GROWING))] * 30
    for liars_absent in (True, False):
        events = alarms_of(records_of(windows, 10, liars_absent))
        assert any(2 in event.alarm.areas for event in events), liars_absent


@xfail_always(reason="AL3: an acknowledged unconfirmed alarm grows unheard")
def test_al3_one_areas_acknowledged_swing_is_announced_again_when_it_grows():
    def lone(kind, mhz):
        return notice(kind, 0.8, mhz, areas=[0], confirmed=False)

    shift = Shift()
    shift.windows(30, lone("sustained", 25), hostile_budget=1)
    (alarm,) = shift.book.active()
    seen = replace(alarm, acknowledged_at=shift.end, acknowledged_by="day")
    shift.book.apply(alarm_event("acknowledged", shift.end, seen))
    for number in range(1, 15):
        shift.windows(1, lone("growing", 25 * 1.22**number), hostile_budget=1)
    assert any(alarm.acknowledged_by is None for alarm in shift.book.active())


def shelve_band(shift):
    until_s = shift.end + 3600
    shift.book.apply(ShelvedBand(from_hz=0.77, to_hz=0.83, at=shift.end, until=until_s, by="day"))


@xfail_always(reason="AL4: an unseen emergency in a shelved band leaves the list")
def test_al4_an_emergency_in_a_shelved_band_stays_listed_until_it_is_acknowledged():
    shelve_band(shift := Shift())
    assert shift.windows(30, confirmed("sustained", 0.8, 8)) == []
    shift.windows(15, confirmed("sustained", 0.8, 45))
    assert levels(shift) == ["emergency"]
    said = shift.windows(60, confirmed("sustained", 0.8, 8))
    assert shift.book.alarms, said


@xfail_always(reason="AL5: shelving hides an earlier swing that comes in a revision")
def test_al5_shelving_hides_no_earlier_swing_that_comes_late():
    def alarms(is_shelved):
        shift = Shift()
        shift.windows(40)
        ends = range(shift.end - 34, shift.end - 12, 2)
        if is_shelved:
            shelve_band(shift)
        shift.windows(2)
        swing = confirmed("sustained", 0.8, 15)
        return [said for end in ends for said in shift.see(record(end, swing, version=2))]

    assert alarms(is_shelved=False)
    assert alarms(is_shelved=True)


@xfail_always(reason="AL5: renewing a shelving lifts it for the windows before")
def test_al5_a_band_that_is_shelved_again_during_an_outage_stays_silent():
    shelve_band(shift := Shift())
    assert shift.windows(30, confirmed("sustained", 0.8, 8)) == []
    shift.end += 24
    shelve_band(shift)
    shift.end -= 24
    assert shift.windows(30, confirmed("sustained", 0.8, 8)) == []

"""Gateways that start, stop, differ or lose their disks leave the alarms as they should be."""

import asyncio
import copy
import shutil
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from support.alarms import acknowledge, book, happenings
from support.gateway import until
from support.records import mode, notice

from swingwatch.arrays import STEP_S
from swingwatch.config import NamedMode
from swingwatch.gateway.alarms import log, peers, service, silence, webhook
from swingwatch.gateway.recent import KEPT_RECORDS
from swingwatch.gateway.tokens import add_token
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.events import LoggedEvent
from swingwatch.ledger.presence import Heartbeat, exchange_heartbeats


async def lose_disk(rig):
    """The stopped gateway's database may still be removing files of its own."""
    folder = rig.root / "data" / "gateway-0"
    await until(lambda: shutil.rmtree(folder, ignore_errors=True) or not folder.exists())


async def one_by_one(rig, count, *swings, **fields):
    for _ in range(count):
        rig.publish(*swings, **fields)
        await rig.settled()
        await asyncio.sleep(0.03)


@pytest.fixture
def impatient(monkeypatch):
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    for name in ("LOOK_EVERY_S", "LISTEN_S"):
        monkeypatch.setattr(peers, name, 0.02)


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
async def test_an_acknowledgement_stands_when_a_gateway_restarts_during_a_long_swing(
    rig, monkeypatch
):
    # Hours of records come at once. On a busy machine, reading them would rightly be `no_records`.
    monkeypatch.setattr(silence, "RAISE_AFTER_S", 3600)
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
async def test_the_alarm_of_a_gateway_that_has_left_the_cluster_ends(rig, impatient):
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
    await until(lambda: not book(rig).active())
    assert ("lapsed", "no_records") in await happenings(rig)


async def test_an_event_keeps_its_alarms_after_the_history_file_was_damaged(rig, monkeypatch):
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


async def outage(rig, receiver):
    """Gives the rise that a receiver which drops repeats gets."""
    known = {each["id"] for each in receiver.taken}
    rig.links[0].cut = True
    rig.publish(count=10)
    return (await until(lambda: [each for each in receiver.taken if each["id"] not in known]))[0]


async def until_cleared(rig, receiver, rise):
    def own():
        return [each for each in receiver.taken if each["alarm"]["id"] == rise["alarm"]["id"]]

    rig.links[0].cut = False
    await until(lambda: own()[-1]["event"] == "cleared" and not book(rig).owed)
    return own()


async def test_a_gateway_that_starts_in_an_outage_uses_no_id_again(rig, impatient, receiver):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    first = await outage(rig, receiver)
    await until_cleared(rig, receiver, first)
    await acknowledge(rig, first["alarm"]["id"], add_token(rig.root, "day", "operator"))
    await rig.stop(0)
    rig.links[0].cut = True
    rig.publish(count=10)
    second, _ = await asyncio.gather(outage(rig, receiver), rig.start(0))
    assert second["event"] == "raised" and second["alarm"]["id"] != first["alarm"]["id"]
    await until_cleared(rig, receiver, second)
    assert book(rig).alarms[second["alarm"]["id"]].acknowledged_at is None


async def test_al62_a_gateway_that_may_lack_an_alarm_says_so_beside_the_one_it_has(rig):
    await rig.start(0, 1)
    await one_by_one(rig, 6, notice("sustained", 0.7, 8))
    assert (await rig.get("/v1/swings")).json["current"]
    rig.links[0].cut = True
    rig.publish(notice("sustained", 0.7, 8), notice(amplitude=50), count=4)
    await until(lambda: len(book(rig, 1).active()) == 2)
    grid = rig.gateways[0].alarms.grid()
    assert (grid.state, len(grid.swings), grid.current) == ("alert", 1, False)
    assert grid.headline.endswith("The monitor cannot see the grid now")


@pytest.mark.slow
async def test_gateways_do_not_fight_while_a_threshold_is_changed(rig):
    unseen = {"contributing": [0, 1, 2], "silent": [3], "hostile_budget": 2}
    await rig.start(0)
    rig.publish(count=30, **unseen)
    await until(lambda: [alarm for alarm in book(rig).active() if alarm.kind == "unseen"])
    before = await happenings(rig)
    rig.config = copy.deepcopy(rig.config)
    rig.config.gateway.unseen_above_pct = 40
    await rig.start(1)
    await one_by_one(rig, 60, **unseen)
    fights = [each for each in (await happenings(rig))[len(before) :] if each[0] != "updated"]
    assert fights == [("cleared", "unseen")]
    await rig.stop(1)
    await one_by_one(rig, 15, **unseen)
    assert not book(rig).active()
    await one_by_one(rig, 15, contributing=[0, 1], silent=[2, 3], hostile_budget=2)
    await until(lambda: book(rig).active())


@pytest.mark.slow
async def test_a_swing_of_an_hour_before_the_gateways_start_raises_its_alarm(rig):
    rig.publish(count=KEPT_RECORDS)
    rig.publish(notice("growing", amplitude=80), count=10)
    rig.publish(count=3600 // STEP_S)
    rig.publish(mode(0.25, 4), count=3)  # its alarm shows that the gateway has judged all it will
    await rig.start(0)
    await rig.settled()
    await until(lambda: [alarm for alarm in book(rig).active() if alarm.kind == "low_damping"])
    assert ("raised", "growing") in await happenings(rig)


async def test_a_named_modes_thresholds_reach_a_gateway_that_has_not_restarted(rig):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.config = copy.deepcopy(rig.config)
    rig.config.gateway.modes = [NamedMode(name="Hydro", from_hz=0.2, to_hz=0.3, alert_below_pct=2)]
    await rig.start(1)
    await until(lambda: rig.gateways[0].alarms.log.notes.thresholds)
    await rig.stop(1)
    rig.publish(mode(0.25, 4), mode(0.6, 4), count=5)
    await rig.settled()
    assert [alarm.frequency_hz for alarm in await until(book(rig).active)] == [0.6]


@pytest.mark.slow
async def test_a_gateway_that_is_heard_keeps_its_alarm_however_long_it_lasts(rig, impatient):
    rig.publish()
    await rig.start(0, 1)
    await rig.settled()
    rig.links[1].lagging = True
    rig.publish(count=10)
    (alarm,) = await until(lambda: [a for a in book(rig).active() if a.gateway == "gateway-1"])
    heartbeat = Heartbeat(rig.now_s + 9999, 0, False)
    rig.gateways[1].health._ask_gateways = lambda _: asyncio.sleep(0)
    await exchange_heartbeats(rig.links[1].etcd, "gateway-1", heartbeat, 1)
    await asyncio.sleep(0.1)
    rig.publish(count=1000)
    await rig.settled()
    await asyncio.sleep(0.2)
    assert alarm.id in [each.id for each in book(rig).active()]


@pytest.mark.slow
async def test_a_restart_with_a_whole_disk_ends_no_alarm_that_never_rose(rig, receiver):
    rig.publish()
    for _ in range(2):
        await rig.start(0)
        await rig.settled()
        await asyncio.sleep(3 * silence.TICK_S)
        await rig.stop(0)
    assert receiver.taken == [each for each in rig.shared.events if b'"alarm"' in each.value] == []


@pytest.fixture
def short_memory(monkeypatch):
    figures = {"KEPT_RECORDS": 60, "REMEMBERED_RECORDS": 30, "NOTE_PROGRESS_EVERY": 25}
    for name, value in (figures | {"MOST_CAUGHT_UP": 300, "OLD_PAGE_S": 1}).items():
        monkeypatch.setattr(service, name, value)


async def after_an_outage(rig, windows):
    """A swing comes early in the outage. The last alarm shows that all has been judged."""
    rig.publish(notice("growing", amplitude=80), count=10)
    rig.publish(count=windows)
    rig.publish(mode(0.25, 4), count=3)
    await rig.start(0)
    await until(lambda: [alarm for alarm in book(rig).active() if alarm.kind == "low_damping"])
    return [kind for event, kind in await happenings(rig) if event == "raised"]


@pytest.mark.slow
@pytest.mark.parametrize(("windows", "first"), [(200, "growing"), (500, "blind")])
async def test_an_outage_after_a_long_calm_is_judged_or_named(rig, short_memory, windows, first):
    await rig.start(0)
    for _ in range(20):
        rig.publish(count=25)
        await rig.settled()
    await rig.stop(0)
    assert await after_an_outage(rig, windows) == [first, "low_damping"]


@pytest.mark.slow
async def test_old_records_that_cannot_be_read_hold_up_no_new_alarm(rig, short_memory):
    page = rig.links[0].page

    async def only_the_newest(after):
        if after < 100:
            raise Unavailable("no store has them")
        return await page(after)

    rig.links[0].page = only_the_newest
    assert await after_an_outage(rig, 200) == ["blind", "low_damping"]


async def test_what_a_gateway_of_0_5_0_has_judged_is_not_judged_again(rig, short_memory):
    rig.publish(mode(), count=3)
    await rig.start(0)
    await until(lambda: rig.shared.events)
    await rig.stop(0)
    for place, each in enumerate(rig.shared.events):
        older = each.value.replace(b',"is_progress_noted":true', b"")
        rig.shared.events[place] = LoggedEvent(each.position, each.key, older)
    rig.config.gateway.unseen_above_pct = 40  # so that it writes before it judges
    assert await after_an_outage(rig, 200) == ["low_damping"]


async def test_a_gateway_with_an_empty_disk_finds_the_alarms_that_the_log_has_bundled(
    rig, monkeypatch
):
    monkeypatch.setattr(log, "SNAPSHOT_EVERY", 1)
    await rig.start(0)
    for hz in 0.6, 1.1:
        rig.publish(notice("growing", hz, 50), count=10)
        rig.publish(count=30)
        await rig.settled()
    path = "/v1/events/" + (await rig.get("/v1/events")).json["events"][0]["id"]
    before, whole = (await rig.get(path)).json["alarms"], list(rig.shared.events)
    del rig.shared.events[:-1]
    rig.links[1].events.whole = lambda: asyncio.sleep(0, whole)
    await rig.start(1)
    await rig.settled()
    assert len(rig.gateways[1].alarms.log.history) < len(before)
    assert (await rig.get(path, 1)).json["alarms"] == before


async def test_a_restart_does_not_escalate_for_growth_from_before_the_acknowledgement(rig):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0)
    for kind in ["growing", "sustained"] * 2:
        rig.publish(notice(kind, 0.6, 30, areas=[0], confirmed=False), count=8)
    await until(lambda: rig.gateways[0].alarms._judged_sequence == 32)
    (alarm_id,) = book(rig).alarms
    await acknowledge(rig, alarm_id, token)
    await rig.start(1)
    await until(lambda: rig.gateways[1].alarms._judged_sequence == 32)
    assert book(rig, 1).alarms[alarm_id].acknowledged_by == "day"


async def test_a_gateway_notes_what_it_has_judged_when_the_thresholds_change(rig):
    await rig.start(0)
    rig.publish(count=20)
    await until(lambda: rig.gateways[0].alarms._judged_sequence == 20)
    rig.config = copy.deepcopy(rig.config)
    rig.config.gateway.large_swing_mhz = 100
    await rig.start(1)
    await until(lambda: rig.gateways[0].alarms.log.notes.thresholds)
    rig.publish()
    await until(lambda: book(rig, 1).judged_sequence == 20)

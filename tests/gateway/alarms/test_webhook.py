"""The webhook gives nothing up because its receiver is down."""

import random
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from support.alarms import acknowledge, book
from support.gateway import LedgerLink, Shared, until
from support.records import mode, notice

from swingwatch.alarms.alarm import Statement, raised
from swingwatch.alarms.rules import Level
from swingwatch.gateway.alarms import log, silence, webhook
from swingwatch.gateway.tokens import add_token
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.events import MAX_EVENT_BYTES

EXPIRY = {"valid_until": 0}  # which alone may differ between the posts of one id


@pytest.fixture(autouse=True)
def _quick(monkeypatch):
    monkeypatch.setattr(webhook, "RETRY_S", (0.02, 0.02))
    monkeypatch.setattr(webhook, "TICK_S", 0.01)


@asynccontextmanager
async def receiver(rig, status_of):
    """It hangs up if `status_of(event)` is None. Gives the events that it took."""
    taken = []

    async def answer(request):
        if (status := status_of(event := await request.json())) is None:
            request.transport.abort()
        elif status == 204:
            taken.append(event)
        return web.Response(status=status or 500)

    app = web.Application()
    app.router.add_post("/alarms", answer)
    async with TestServer(app) as server:
        rig.config.gateway.webhook_url = str(server.make_url("/alarms"))
        yield taken


async def test_an_event_that_the_receiver_hangs_up_on_holds_up_no_other_alarm(rig):
    async with receiver(rig, lambda event: event["alarm"]["frequency_hz"] and 204) as taken:
        await rig.start(0)
        rig.publish(count=10, contributing=[0, 1], silent=[2, 3])
        await until(lambda: book(rig).owed)
        rig.publish(notice(amplitude=50), count=3)
        assert (await until(lambda: taken))[0]["alarm"]["level"] == "emergency"


@pytest.mark.parametrize("status", [503, 429, 500, 404, None])
async def test_a_receiver_that_comes_back_just_after_a_failed_try_gets_every_event(rig, status):
    tries, is_back = [], False

    def status_of(event):
        nonlocal is_back
        if is_back:
            return 204
        tries.append(event["event"])
        is_back = len(tries) >= 3 and len(book(rig).owed) == 2
        return status

    async with receiver(rig, status_of) as taken:
        await rig.start(0)
        rig.publish(notice(amplitude=50), count=3)
        (alarm_id,) = await until(lambda: list(book(rig).alarms))
        await acknowledge(rig, alarm_id, add_token(rig.root, "day", "operator"))
        await until(lambda: not book(rig).owed)
    assert story(taken) == ["raised", "acknowledged"]


def story(taken):
    """As a receiver that drops repeats has it."""
    changes = (each for post in taken for each in (*post["earlier"], post))
    return list({each["id"].partition(".with.")[0]: each["event"] for each in changes}.values())


def is_in_order(taken):
    """For a receiver that drops repeats, no change comes twice and no id has two bodies."""
    firsts = {post["id"]: post for post in taken}
    changes = [each["event"] for post in firsts.values() for each in (*post["earlier"], post)]
    return changes == story(taken) and all(
        post | EXPIRY == firsts[post["id"]] | EXPIRY for post in taken
    )


async def acknowledged_and_escalated(rig):
    rig.publish(mode(damping=4.0), count=3)
    (alarm,) = await until(lambda: book(rig).active())
    await acknowledge(rig, alarm.id, add_token(rig.root, "day", "operator"))
    rig.publish(mode(damping=1.0), count=5)
    await until(lambda: book(rig).alarms[alarm.id].level == "emergency")


@pytest.mark.slow
@pytest.mark.parametrize("status", [400, 408, 500, 502, 503, 504, None])
@pytest.mark.parametrize("failing", ["raised", "acknowledged"])
async def test_an_emergency_is_posted_although_an_earlier_event_always_fails(rig, status, failing):
    async with receiver(rig, lambda event: status if event["event"] == failing else 204) as taken:
        await rig.start(0)
        await acknowledged_and_escalated(rig)
        await until(lambda: not book(rig).owed)
    assert story(taken) == ["raised", "acknowledged", "escalated"]


@pytest.mark.parametrize("status", [500, 502, None])
@pytest.mark.parametrize("taken_first", [0, 1])
async def test_al6_a_receiver_that_recovers_just_as_an_escalation_is_tried(
    rig, monkeypatch, status, taken_first
):
    monkeypatch.setattr(webhook, "LONGEST_DOUBT_S", 0.3)
    tries = []

    def status_of(event):
        tries.append(event["event"])
        return 204 if len(tries) <= taken_first or "escalated" in tries else status

    async with receiver(rig, status_of) as taken:
        await rig.start(0)
        await acknowledged_and_escalated(rig)
        await until(lambda: not book(rig).owed)
    assert story(taken) == ["raised", "acknowledged", "escalated"] and is_in_order(taken)


@pytest.mark.parametrize("down_for", [60, 61])
async def test_ck4_a_receiver_that_comes_back_gets_each_change_alone_and_in_order(rig, down_for):
    """It comes back for a change, for a repeat, or as soon as the escalation is tried."""
    tries = []

    def status_of(event):
        tries.append(event["event"])
        return 204 if "escalated" in tries or not 2 < len(tries) <= down_for else 503

    async with receiver(rig, status_of) as taken:
        await rig.start(0)
        rig.publish(notice(amplitude=50), count=3)
        rig.publish(count=30)
        await until(lambda: len(taken) == 2 and not book(rig).owed)
        await acknowledged_and_escalated(rig)
        await until(lambda: not book(rig).owed)
    before = [post["id"] for post in taken[:2]]
    own = [(post["event"], post["earlier"]) for post in taken if post["id"] not in before]
    assert own == [("raised", []), ("acknowledged", []), ("escalated", [])]


@pytest.mark.parametrize("failures", [1, 2])
async def test_ck4_a_brief_failure_lets_no_change_overtake(rig, monkeypatch, failures):
    monkeypatch.setattr(webhook, "RETRY_S", (0.5, 0.5))
    statuses = iter([500] * failures)
    async with receiver(
        rig, lambda e: next(statuses, 204) if e["event"] == "raised" else 204
    ) as taken:
        await rig.start(0)
        await acknowledged_and_escalated(rig)
        await until(lambda: not book(rig).owed)
    assert [post["event"] for post in taken] == ["raised", "acknowledged", "escalated"]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
async def test_a_flaky_receiver_gets_every_change_in_order(rig, monkeypatch, seed):
    monkeypatch.setattr(webhook, "MOST_IN_A_POST", 3)
    chance = random.Random(seed)
    async with receiver(rig, lambda event: chance.choice([204, 400, 500, 500, None])) as taken:
        await rig.start(0)
        for mhz in 3, 7, 15, 40, 90, 0:
            rig.publish(*[notice("sustained", hz, mhz) for hz in (0.5, 0.7) if mhz], count=20)
        await rig.settled()
        await until(
            lambda: len(book(rig).alarms) == 2 and not (book(rig).active() or book(rig).owed)
        )
    for alarm_id in book(rig).alarms:
        logged = [e.event for e in rig.gateways[0].alarms.log.history if e.alarm.id == alarm_id]
        own = [post for post in taken if post["alarm"]["id"] == alarm_id]
        assert story(own) == logged and is_in_order(own)


async def test_a_backlog_that_is_too_large_for_the_receiver_comes_in_parts(rig):
    is_up = False
    async with receiver(rig, lambda post: 204 if is_up and not post["earlier"] else 413) as taken:
        await rig.start(0)
        await acknowledged_and_escalated(rig)
        is_up = True
        await until(lambda: not book(rig).owed)
    assert [each["event"] for each in taken] == ["raised", "acknowledged", "escalated"]


@pytest.mark.slow
@pytest.mark.parametrize("status", [400, 500, None])
async def test_an_emergency_waits_out_no_interval_of_the_events_that_fail(rig, monkeypatch, status):
    """Their intervals have grown to hours."""
    tries = []

    def status_of(event):
        tries.append(event["event"])
        if tries.count("acknowledged") == 20:  # here, so that this very failure gets the interval
            monkeypatch.setattr(webhook, "RETRY_S", (0.02, 9999))
        return status if event["event"] in ("acknowledged", "updated") else 204

    async with receiver(rig, status_of) as taken:
        await rig.start(0)
        rig.publish(notice("sustained", 0.6, 6), count=5)
        await until(lambda: taken)
        await acknowledge(rig, book(rig).active()[0].id, add_token(rig.root, "day", "operator"))
        await until(lambda: tries.count("acknowledged") >= 20)
        rig.publish(notice("sustained", 0.6, 15), count=5)
        await until(lambda: "updated" in tries)
        rig.publish(notice("sustained", 0.6, 25), count=5)
        await until(lambda: "escalated" in story(taken) and not book(rig).owed)
    assert story(taken) == ["raised", "acknowledged", "updated", "escalated"]


async def test_the_last_word_on_an_ended_alarm_is_that_it_has_ended(rig, monkeypatch):
    """It is acknowledged while `cleared` waits for the log."""
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    token, events = add_token(rig.root, "day", "operator"), rig.links[0].events
    add, is_acknowledged, tried = events.add, False, []

    async def add_slowly(key, value, timeout_s=None):
        if b'"cleared"' in value and not is_acknowledged:
            tried.append(key)
            raise Unavailable("slow")
        return await add(key, value, timeout_s)

    events.add = add_slowly
    async with receiver(rig, lambda event: 204) as taken:
        rig.publish()
        await rig.start(0)
        rig.now_s += 20  # no coordinator writes
        (alarm,) = await until(lambda: book(rig).active())
        rig.publish(count=12)
        await until(lambda: tried)
        await acknowledge(rig, alarm.id, token)
        is_acknowledged = True
        await until(lambda: not book(rig).active() and not book(rig).owed)
    assert story(taken) == ["raised", "acknowledged", "cleared"]
    assert taken[-1]["alarm"]["ended_at"] and taken[-1]["alarm"]["acknowledged_by"] == "day"


async def write(alarms, areas, at, text=""):
    changes = [raised(Statement(kind="unconfirmed", text=text, areas=areas), Level.ALERT, at, ())]
    event_id = changes[0].id
    await alarms.commit(lambda _: changes.pop() if changes else None)
    return event_id


def alarm_log(shared):
    return log.AlarmLog(LedgerLink(shared).events, "gateway-0", has_webhook=True)


async def test_a_long_outage_loses_no_event_and_a_liar_pushes_out_only_its_own():
    shared = Shared()
    writer = alarm_log(shared)
    written = [await write(writer, [7 if at == 0 else 0], at) for at in range(600)]
    reader = alarm_log(shared)
    await reader.refresh()
    assert list(writer.book.owed) == list(reader.book.owed) == written

    del shared.events[:500]
    reader = alarm_log(shared)
    await reader.refresh()
    assert {written[0], *written[500:]} <= set(reader.book.owed)


async def test_a_book_that_outgrows_an_entry_does_not_stop_the_log(monkeypatch):
    monkeypatch.setattr(log, "SNAPSHOT_EVERY", 4)
    shared, chance = Shared(), random.Random(0)
    writer = alarm_log(shared)
    for at in range(13):
        await write(writer, [0], at, chance.randbytes(MAX_EVENT_BYTES // 8).hex())
    assert max(len(event.value) for event in shared.events) < MAX_EVENT_BYTES

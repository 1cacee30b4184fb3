"""A swing is told although nothing can be recorded. Afterwards the records decide."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from support.alarms import book, happenings
from support.gateway import until
from support.known import xfail_always
from support.records import notice, record

from drill.receiver import Receiver
from swingwatch.alarms.book import ShelvedBand
from swingwatch.config.desk import CallOut
from swingwatch.gateway.alarms import peers, service, silence, webhook
from swingwatch.gateway.history import alarm_copy
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.presence import Heartbeat, exchange_heartbeats
from swingwatch.protocol.status import CoordinatorStatus
from tests.gateway.alarms.test_restarts import impatient, lose_disk, receiver  # noqa: F401

SWING, SMALL = notice("sustained", 0.7, 50), notice("sustained", 0.7, 8)


def desk(posts):
    own = Receiver()
    for post in posts:
        own.take(post)
    return own


@pytest.fixture
def told(receiver, impatient, monkeypatch):  # noqa: F811
    """The changes of swings' alarms that a receiver has which drops repeats."""
    monkeypatch.setattr(service, "LISTEN_EVERY_S", 0.005)
    monkeypatch.setattr(webhook, "REPEAT_EVERY_S", 0.1)
    monkeypatch.setattr(webhook, "TAKE_OVER_AFTER_S", 0.1)
    return lambda: [each for each in desk(receiver.taken).changes if each["alarm"]["frequency_hz"]]


async def cut_off(rig, *numbers, for_s=20):
    rig.publish()
    await rig.start(*numbers)
    await rig.settled()
    for link in rig.links:
        link.cut = True
    rig.now_s += for_s
    await until(lambda: all(each.alarms.silence.active() for each in rig.gateways.values()))


async def hear(rig, *notices, count=10, **fields):
    for _ in range(count):
        rig.now_s += 2
        status = CoordinatorStatus("coordinator-0", False, 0, rig.now_s, 1, areas=[])
        status.is_time_confirmed = False
        end = int(rig.now_s) // 2 * 2
        status.unrecorded_window = record(end, *notices, **fields | {"reason": "missed_deadline"})
        link = SimpleNamespace(peer=status.name, send=bool)
        for each in rig.gateways.values():
            each.coordinators.received(link, msgspec.msgpack.encode(status))
            await until(lambda: each.alarms.unrecorded.end == end)  # noqa: B023


async def heal(rig, told):
    """The webhook must then have every logged change, and the log no unrecorded one."""
    for link in rig.links:
        link.cut = False
    services = [each.alarms for each in rig.gateways.values()]
    await until(
        lambda: all(each._logged_sequence() == len(rig.shared.entries) for each in services)
    )
    await until(lambda: not any(each.unrecorded.judged for each in services))
    await services[0].refresh()
    own = {e.id for each in services for e in each.unrecorded.events}
    await until(lambda: not services[0].log.book.owed and own <= {each["id"] for each in told()})
    logged = [each for each in services[0].log.history if each.alarm.frequency_hz]
    posted = [each for each in told() if each["alarm"]["recorded"]]
    assert {each["id"]: (each["event"], each["at"], each["alarm"]) for each in posted} == {
        each.id: (each.event, each.at, msgspec.json.decode(msgspec.json.encode(each.alarm)))
        for each in logged
    }


async def agree(rig, receiver):  # noqa: F811
    """A minute on, which renews no earlier post, the receiver holds what each gateway lists."""
    rig.now_s += 60

    def listed(gateway):
        return {a.id: a.level for a in gateway.alarms.listed() if a.ended_at is None}

    await until(
        lambda: all(desk(receiver.taken).up(rig.now_s) == listed(g) for g in rig.gateways.values())
    )


def claims(areas, mhz):
    return [notice("sustained", 0.7, mhz, [area], confirmed=False) for area in areas]


def swing_alarms(rig):
    return [each for each in book(rig).active() if each.frequency_hz]


def shown(rig):
    return [a for a in rig.gateways[0].alarms.listed() if a.frequency_hz and not a.ended_at]


def story(posts):
    return [(each["event"], each["alarm"]["recorded"]) for each in posts]


async def test_a_swing_that_cannot_be_recorded_raises_an_alarm_that_says_so(rig, told):
    await cut_off(rig, 0)
    alarms = rig.gateways[0].alarms
    await hear(rig, *claims([1], 0.1))
    assert not alarms.unrecorded.alarms
    await hear(rig, *claims([2], 200))
    with pytest.raises(Unavailable):  # CK5: it was answered, and then lost
        await alarms.acknowledge((await until(told))[0]["alarm"]["id"], "desk", 0)
    await hear(rig, *claims([2, 3], 200))
    assert [swing.recorded for swing in alarms.grid().swings] == [False]
    rig.publish(count=140)
    await heal(rig, told)
    assert [(e["event"], sorted(e["alarm"]["areas"]), e["alarm"]["recorded"]) for e in told()] == [
        ("raised", [2], False),
        ("escalated", [2, 3], False),
        ("lapsed", [2, 3], False),
    ]
    text = told()[0]["alarm"]["text"]
    assert text.startswith("Unrecorded.") and "0.70 Hz" in text


@pytest.mark.parametrize("swing", [SWING, *claims([2], 200)])
@pytest.mark.parametrize("numbers", [[0], [0, 1]])
async def test_a_swing_keeps_one_alarm_through_an_outage(rig, told, numbers, swing):
    """The gateways tell each other nothing. They judge the same windows, as the records do."""
    await cut_off(rig, *numbers)
    await hear(rig, swing)
    rig.publish(count=10)
    rig.publish(swing, count=30)
    await heal(rig, told)
    (alarm,) = swing_alarms(rig)
    assert story(told()) == [("raised", False), ("raised", True)]
    assert {each["alarm"]["id"] for each in told()} == {alarm.id}
    assert (await rig.gateways[0].alarms.acknowledge(alarm.id, "desk", 0)).acknowledged_by == "desk"


async def test_an_unrecorded_alarm_lapses_if_the_records_raise_another_for_its_swing(rig, told):
    await cut_off(rig, 0)
    await hear(rig, SWING)
    rig.publish(SWING, count=40)
    await heal(rig, told)
    (alarm,) = shown(rig)
    assert story(told()) == [("raised", False), ("raised", True), ("lapsed", False)]
    assert told()[-1]["alarm"]["text"].endswith(f"It goes on as alarm {alarm.id}.")


async def test_a_swing_that_ends_within_an_outage_reaches_the_log(rig, told):
    await cut_off(rig, 0, 1)
    await hear(rig, SWING)
    await hear(rig, count=25)
    rig.publish(count=10)
    rig.publish(SWING, count=10)
    rig.publish(count=35)
    await heal(rig, told)
    assert story(told()) == [
        ("raised", False),
        ("raised", True),
        ("cleared", True),
        ("lapsed", False),
    ]


async def test_the_alarm_of_a_gateway_that_dies_in_an_outage_expires_and_its_swing_is_logged(
    rig,
    told,
    receiver,  # noqa: F811
):
    """AM1."""
    await cut_off(rig, 0)
    await hear(rig, SWING)
    (rise,) = await until(told)
    await rig.stop(0)
    await lose_disk(rig)
    assert len(desk(receiver.taken).up(rig.now_s)) == 2
    rig.publish(SWING, count=20, decided_at=rig.now_s)
    rig.publish(SWING, count=20)
    rig.links[0].cut = False
    await rig.start(0)
    await heal(rig, told)
    assert await happenings(rig) == [
        ("raised", "no_records"),
        ("cleared", "no_records"),
        ("raised", "sustained"),
    ]
    await agree(rig, receiver)
    assert rise["alarm"]["id"] not in desk(receiver.taken).up(rig.now_s)


async def test_an_outage_that_a_gateway_logs_is_not_logged_again_from_the_records(rig, told):
    await cut_off(rig, 0, for_s=15)  # which is when the alarm rises, in real time
    rig.now_s += 5
    rig.publish(count=10, decided_at=rig.now_s)
    await heal(rig, told)
    await until(lambda: book(rig).alarms and not book(rig).active())
    assert await happenings(rig) == [("raised", "no_records"), ("cleared", "no_records")]


async def test_a_blackout_is_logged_from_its_start_although_a_gateway_alarms_at_its_end(rig, told):
    rig.publish()
    first_end, rig.links[0].cut = rig.end + 2, True
    rig.now_s += 60
    await rig.start(0)
    await until(rig.gateways[0].alarms.silence.active)
    rig.publish(count=30, decided_at=rig.now_s)
    await heal(rig, told)
    spans = {(a.gateway, a.raised_at) for a in book(rig).alarms.values()}
    assert spans == {(None, first_end), ("gateway-0", round(rig.now_s))}


@pytest.mark.parametrize("another_serves", [False, True])
async def test_a_gateway_that_has_not_judged_its_records_alarms_unless_another_watches(
    rig, monkeypatch, another_serves
):
    monkeypatch.setattr(silence, "UNJUDGED_AFTER_S", 0.5)
    monkeypatch.setattr(peers, "LOOK_EVERY_S", 0.01)
    rig.publish(count=3)
    if another_serves:
        beat = Heartbeat(rig.now_s, 0, is_serving=True)
        await exchange_heartbeats(rig.links[1].etcd, "gateway-1", beat, 1)
    rig.links[0].page = lambda _: asyncio.Event().wait()
    await rig.start(0)
    alarm = rig.gateways[0].alarms.silence.active
    if another_serves:
        await asyncio.sleep(1.5)
        assert not alarm()
        rig.now_s += 20
        rig.publish(count=10)
    assert (await until(alarm)).text.endswith(silence.UNJUDGED)
    assert (await rig.get("/healthz")).status == 503


@pytest.mark.parametrize("numbers", [[0], [0, 1]])
async def test_a_logged_alarm_that_gets_worse_in_an_outage_keeps_its_id(rig, told, numbers):
    """RG1."""
    rig.publish(SMALL, count=8)
    await cut_off(rig, *numbers)
    await hear(rig, SWING)
    await until(lambda: told() and told()[-1]["alarm"]["level"] == "emergency")
    assert [each.level for each in shown(rig)] == ["emergency"]
    rig.publish(SMALL, count=10)
    rig.publish(SWING, count=30)
    await heal(rig, told)
    pages = [each for each in told() if each["event"] != "updated"]
    assert story(pages) == [("raised", True), ("escalated", False), ("escalated", True)]
    assert [each.id for each in shown(rig)] == list({each["alarm"]["id"] for each in told()})


async def test_an_escalation_that_the_records_do_not_bear_out_is_taken_back(rig, told, receiver):  # noqa: F811
    rig.publish(SMALL, count=8)
    await cut_off(rig, 0)
    await hear(rig, SWING)
    rig.publish(SMALL, count=40)
    await heal(rig, told)
    assert [each.level for each in shown(rig)] == ["alert"]
    await agree(rig, receiver)


@pytest.mark.parametrize("sooner_s", [0, 14])
async def test_an_alarmed_swing_is_listed_once_in_an_outage(rig, told, sooner_s):
    """ZA10."""
    rig.publish(SWING, count=8)
    await cut_off(rig, 0)
    rig.now_s -= sooner_s  # the coordinators pass on the windows from the third on
    await hear(rig, SWING)
    assert len(rig.gateways[0].alarms.grid().swings) == 1


async def test_an_alarm_that_a_restore_loses_expires(rig, told, receiver):  # noqa: F811
    """BK9."""
    rig.publish()
    head, entries = rig.shared.head, list(rig.shared.entries)
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await rig.stop(0)
    await lose_disk(rig)
    rig.shared.head, rig.shared.entries, rig.shared.events = head, entries, []
    rig.end = head.last_window_end
    rig.publish(count=8)
    rig.publish(notice("sustained", 1.5, 50), count=8)
    await rig.start(0)
    await until(lambda: told()[-1]["alarm"]["frequency_hz"] == 1.5)
    await agree(rig, receiver)
    assert told()[0]["alarm"]["id"] not in desk(receiver.taken).up(rig.now_s)


async def test_an_alarm_that_a_restore_brings_back_is_posted_anew(rig, told, receiver):  # noqa: F811
    """The receiver has had its end, and would take a repeat of its rise for a stale one."""
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(lambda: told() and not book(rig).owed)
    kept = rig.shared.head, list(rig.shared.entries), list(rig.shared.events)
    rig.publish(count=30)
    await until(lambda: told()[-1]["event"] == "cleared")
    await rig.stop(0)
    rig.shared.head, rig.shared.entries, rig.shared.events = kept
    rig.shared.head = msgspec.structs.replace(kept[0], lost_after=kept[0].last_window_end)
    rig.publish(SWING, count=8)
    await rig.start(0)
    await rig.settled()
    await agree(rig, receiver)
    assert len(shown(rig)) == 1


async def test_an_alarm_that_is_up_is_repeated_and_pages_once(rig, told, receiver):  # noqa: F811
    rig.publish(SWING, count=8)
    await rig.start(0, 1)
    (rise,) = await until(told)
    rig.publish(SWING, count=30)
    await until(lambda: receiver.taken[-1]["valid_until"] >= rise["valid_until"] + 60)
    own = [each for each in receiver.taken if each["alarm"]["frequency_hz"]]
    assert all(each | {"valid_until": 0} == rise | {"valid_until": 0} for each in own)
    rig.publish(count=30)
    await until(lambda: told()[-1]["event"] == "cleared")
    await asyncio.sleep(0.2)
    count = len(receiver.taken)
    await asyncio.sleep(0.3)
    assert not [each for each in receiver.taken[count:] if each["alarm"]["frequency_hz"]]


async def test_another_gateway_repeats_a_post_that_carried_a_change_under_the_same_id(
    rig,
    told,
    receiver,  # noqa: F811
):
    receiver.status_of = lambda post: (
        422 if post["id"].startswith("sus") and post["event"] == "raised" else 204
    )
    rig.publish(SWING, count=8)
    await rig.start(0)
    await rig.gateways[0].alarms.acknowledge((await until(lambda: shown(rig)))[0].id, "desk", 0)
    await until(lambda: told() and not book(rig).owed)
    await rig.stop(0)
    await rig.start(1)
    await agree(rig, receiver)
    assert [".with." in each["id"] for each in told()] == [True]


async def test_an_alarm_that_an_unconfirmed_clock_dated_ahead_does_not_stay_up(rig, told):
    await cut_off(rig, 0)
    rig.now_s += 86400
    await hear(rig, SWING)
    await until(told)
    rig.now_s -= 86400
    rig.publish(count=80)
    await heal(rig, told)
    assert not shown(rig) and told()[-1]["event"] == "lapsed"


async def test_a_swing_alarms_although_the_ledger_has_run_ahead(rig, told):
    rig.end += 3600
    await cut_off(rig, 0)
    rig.now_s -= 3600
    await hear(rig, SWING)
    assert story(await until(told)) == [("raised", False)]


@pytest.mark.parametrize("goes_on", [False, True])
async def test_a_gateway_that_was_away_brings_no_alarm_back(rig, told, goes_on, monkeypatch):
    await cut_off(rig, 0)
    await hear(rig, SWING)
    (rise,) = await until(told)
    monkeypatch.setattr(silence, "RAISE_AFTER_S", 3600)
    rig.publish(*[SWING] * goes_on, count=80, decided_at=rig.now_s)
    await heal(rig, told)
    own = [each["event"] for each in told() if each["alarm"]["id"] == rise["alarm"]["id"]]
    assert (own, len(shown(rig))) == (["raised", "lapsed"], goes_on)


async def restart_without_a_quorum(rig, monkeypatch):
    monkeypatch.setattr(service, "GLIMPSE_EVERY_S", 0.01)
    await rig.stop(0)
    await lose_disk(rig)
    rig.links[0].cut = rig.links[0].reaches_a_member = True
    rig.now_s += 20
    await rig.start(0)
    await until(
        lambda: rig.gateways[0].alarms._glimpsed and rig.gateways[0].alarms.silence.active()
    )


async def test_a_gateway_that_starts_without_a_quorum_knows_the_alarm_that_is_up(
    rig, told, monkeypatch
):
    rig.publish(SWING, count=8)
    await rig.start(0)
    (rise,) = await until(told)
    await restart_without_a_quorum(rig, monkeypatch)
    await hear(rig, SWING)
    assert [each.id for each in shown(rig)] == [rise["alarm"]["id"]] and told() == [rise]


@pytest.mark.parametrize("seconds", [3600, 0])
async def test_a_gateway_that_starts_without_a_quorum_knows_the_shelving(
    rig, told, monkeypatch, seconds
):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    for until_s in rig.now_s + 3600, rig.now_s + seconds:
        band = ShelvedBand(from_hz=0.6, to_hz=0.8, at=rig.now_s, until=until_s, by="desk")
        await rig.gateways[0].alarms.shelve(band)
    await restart_without_a_quorum(rig, monkeypatch)
    await hear(rig, SMALL)
    assert bool(shown(rig)) == (seconds == 0)


@xfail_always(reason="OB1: only the ledger's members have the log")
async def test_a_gateway_that_starts_and_reaches_no_member_raises_no_second_alarm(rig, told):
    rig.publish(SWING, count=8)
    await rig.start(0)
    (rise,) = await until(told)
    await rig.stop(0)
    rig.links[0].cut = True
    rig.now_s += 20
    await rig.start(0)
    await until(rig.gateways[0].alarms.silence.active)
    await hear(rig, SWING)
    assert [each.id for each in shown(rig)] == [rise["alarm"]["id"]]


async def test_a_gateway_that_restarts_in_an_outage_alarms_again(rig, told, receiver):  # noqa: F811
    await cut_off(rig, 0)
    await hear(rig, SWING)
    await until(told)
    await rig.stop(0)
    await rig.start(0)
    await until(rig.gateways[0].alarms.silence.active)
    await hear(rig, SWING)
    await agree(rig, receiver)
    assert {each.kind for each in rig.gateways[0].alarms.listed()} == {"no_records", "sustained"}


async def test_lf9_an_alarm_that_cannot_be_logged_yet_is_not_called_unknown(rig, told):
    async def refuse(*_):
        raise Unavailable("the quota is full")

    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.links[0].events.add = refuse
    rig.now_s += 20
    alarm = await until(rig.gateways[0].alarms.silence.active)
    with pytest.raises(Unavailable):
        await rig.gateways[0].alarms.acknowledge(alarm.id, "desk", 0)


async def test_a_gateway_that_has_kept_its_disk_ends_the_alarms_of_a_lost_log(
    rig, told, monkeypatch
):
    monkeypatch.setattr(alarm_copy, "COPY_EVERY_S", 0.02)
    rig.publish()
    head, entries = rig.shared.head, list(rig.shared.entries)
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await rig.gateways[0].alarm_copy.copy(rig.gateways[0].alarms.log)
    await rig.stop(0)
    rig.shared.head, rig.shared.entries, rig.shared.events = head, entries, []
    rig.end = head.last_window_end
    rig.publish(count=60)
    await rig.start(0)
    await until(lambda: story(told()) == [("raised", True), ("lapsed", True)])


async def test_a_gateway_that_starts_without_a_quorum_repeats_the_alarm_that_is_up(
    rig,
    told,
    receiver,  # noqa: F811
    monkeypatch,
):
    rig.publish(SWING, count=8)
    await rig.start(0)
    (rise,) = await until(told)
    await until(lambda: not book(rig).owed)
    await restart_without_a_quorum(rig, monkeypatch)
    receiver.taken.clear()
    await until(lambda: rise["id"] in [each["id"] for each in receiver.taken])


async def test_a_later_route_is_not_called_for_what_the_log_has_since_ended(rig, told):
    duty = CallOut(name="duty", url=rig.config.gateway.webhook_url, about="grid", after_minutes=5)
    rig.config.gateway.routes.append(duty)
    await cut_off(rig, 0)
    await hear(rig, SWING)
    (rise,) = await until(told)
    rig.publish(count=10, decided_at=rig.now_s)
    rig.publish(SWING, count=18, decided_at=rig.now_s)
    await heal(rig, told)
    assert [each.id for each in book(rig).active() if each.frequency_hz] == [rise["alarm"]["id"]]
    rig.publish(count=30)
    await rig.settled()
    assert not [each for each in book(rig).active() if each.frequency_hz]
    rig.publish(count=200)
    await rig.settled()
    assert rig.gateways[0].alarms.call_outs._unlogged_for(duty) == []

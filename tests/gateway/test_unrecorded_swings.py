"""A swing is told although nothing can be recorded."""

from types import SimpleNamespace

import msgspec
import pytest
from support.alarms import book
from support.gateway import until
from support.records import notice, record

from swingwatch.gateway import unrecorded
from swingwatch.gateway.alarms import silence
from swingwatch.ledger.chain import Unavailable
from swingwatch.protocol.status import CoordinatorStatus
from tests.gateway.test_alarm_restarts import impatient, receiver  # noqa: F401

SWING = notice("sustained", 0.7, 50)


@pytest.fixture
def told(receiver, impatient, monkeypatch):  # noqa: F811
    """The changes of swings' alarms that a receiver has which drops repeats."""
    monkeypatch.setattr(unrecorded, "TICK_S", 0.005)
    return lambda: list({e["id"]: e for e in receiver.taken if e["alarm"]["frequency_hz"]}.values())


async def cut_off(rig, *numbers):
    rig.publish()
    await rig.start(*numbers)
    await rig.settled()
    for link in rig.links:
        link.cut = True
    rig.now_s += 20
    await until(lambda: all(each.alarms.silence.active() for each in rig.gateways.values()))


async def hear(rig, *notices):
    for _ in range(10):
        rig.now_s += 2
        status = CoordinatorStatus("coordinator-0", False, 0, rig.now_s, 1, areas=[])
        status.is_time_confirmed = False
        end = int(rig.now_s) // 2 * 2
        status.unrecorded_window = record(end, *notices, reason="missed_deadline")
        link = SimpleNamespace(peer=status.name, send=bool)
        for each in rig.gateways.values():
            each.coordinators.received(link, msgspec.msgpack.encode(status))
            await until(lambda: each.alarms.unrecorded._end == end)  # noqa: B023


async def heal(rig, told):
    """The log must then have just what the webhook has."""
    for link in rig.links:
        link.cut = False
    services = [each.alarms for each in rig.gateways.values()]
    await until(
        lambda: all(each._logged_sequence() == len(rig.shared.entries) for each in services)
    )
    await services[0].refresh()
    await until(lambda: not book(rig).owed)
    logged = [each for each in services[0].log.history if each.alarm.frequency_hz]
    posts = [each | {"earlier": []} for each in msgspec.json.decode(msgspec.json.encode(logged))]
    assert {each["id"]: each for each in posts} == {each["id"]: each for each in told()}


def claims(areas, mhz):
    return [notice("sustained", 0.7, mhz, [area], confirmed=False) for area in areas]


def swing_alarms(rig):
    return [each for each in book(rig).active() if each.frequency_hz]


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
        ("updated", [2, 3], True),
        ("cleared", [2, 3], True),
    ]
    text = told()[0]["alarm"]["text"]
    assert text.startswith("Unrecorded.") and "0.70 Hz" in text


@pytest.mark.parametrize("swing", [SWING, *claims([2], 200)])
@pytest.mark.parametrize("numbers", [[0], [0, 1]])
async def test_ck5_a_swing_keeps_one_alarm_through_an_outage(rig, told, numbers, swing):
    await cut_off(rig, *numbers)
    await hear(rig, swing)
    rig.publish(count=10)
    rig.publish(swing, count=30)
    await heal(rig, told)
    (alarm,) = swing_alarms(rig)
    pages = [each["alarm"] for each in told() if each["event"] in ("raised", "escalated")]
    assert [each["recorded"] for each in pages] == [False] * len(numbers)
    assert alarm.recorded and alarm.id in [each["id"] for each in pages]
    assert (await rig.gateways[0].alarms.acknowledge(alarm.id, "desk", 0)).acknowledged_by == "desk"


async def test_ck5_an_unrecorded_alarm_outlasts_a_restart(rig, told):
    await cut_off(rig, 0)
    await hear(rig, SWING)
    (rise,) = await until(told)
    await rig.stop(0)
    rig.links[0].cut = False
    await rig.start(0)
    await until(lambda: rig.gateways[0].alarms._judged_sequence)
    await hear(rig, SWING)
    rig.publish(SWING, count=40)
    await heal(rig, told)
    assert [each.id for each in swing_alarms(rig)] == [rise["alarm"]["id"]]
    assert [each["event"] for each in told()] == ["raised", "updated"]


async def test_a_logged_alarm_that_gets_worse_in_an_outage_is_told_and_stays_the_only_one(
    rig, told
):
    rig.publish(notice("sustained", 0.7, 8), count=8)
    await cut_off(rig, 0)
    await hear(rig, SWING)
    await until(lambda: told() and told()[-1]["alarm"]["level"] == "emergency")
    rig.publish(SWING, count=40)
    await heal(rig, told)
    assert [each.level for each in swing_alarms(rig)] == ["emergency"]


async def test_an_alarm_that_an_unconfirmed_clock_dated_ahead_does_not_stay_up(rig, told):
    await cut_off(rig, 0)
    rig.now_s += 86400
    await hear(rig, SWING)
    await until(told)
    rig.now_s -= 86400
    rig.publish(count=80)
    await heal(rig, told)
    assert not swing_alarms(rig)


def shown(rig):
    return [a for a in rig.gateways[0].alarms.listed() if a.frequency_hz and not a.ended_at]


async def test_rg1_a_logged_alarm_that_gets_worse_in_an_outage_is_listed_once(rig, told):
    rig.publish(notice("sustained", 0.7, 8), count=8)
    await cut_off(rig, 0)
    await hear(rig, SWING)
    await until(lambda: told() and told()[-1]["alarm"]["level"] == "emergency")
    assert [each.level for each in shown(rig)] == ["emergency"]


@pytest.mark.parametrize("goes_on", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
async def test_rg7_rg8_ot11_a_gateway_that_was_away_brings_no_alarm_back(
    rig, told, restarts, goes_on, monkeypatch
):
    await cut_off(rig, 0)
    await hear(rig, SWING)
    (rise,) = await until(told)
    monkeypatch.setattr(silence, "RAISE_AFTER_S", 3600)
    if restarts:
        await rig.stop(0)
    rig.publish(*[SWING] * goes_on, count=80, decided_at=rig.now_s)
    if restarts:
        rig.links[0].cut = False
        await rig.start(0)
        await rig.settled()
        assert len(shown(rig)) == goes_on
        rig.publish(*[SWING] * goes_on)
    await heal(rig, told)
    own = [each["event"] for each in told() if each["alarm"]["id"] == rise["alarm"]["id"]]
    assert (own, len(shown(rig))) == (["raised", "lapsed"], goes_on)


async def test_rg6_the_records_that_fill_a_gap_do_not_take_an_alarm_back_in_time(rig, told):
    await cut_off(rig, 0)
    stages = notice("growing", 0.7, 30), SWING, SWING, SWING
    for each in stages:
        await hear(rig, each)
    rig.publish(count=10)
    for each in (*stages, SWING):
        rig.publish(each, count=10)
    await heal(rig, told)
    assert [each["event"] for each in told()] == ["raised", "updated", "updated"]


async def test_js35_a_disk_from_an_earlier_outage_does_not_silence_the_next(rig, told, receiver):  # noqa: F811
    def rises():
        return {each["id"] for each in receiver.taken if each["event"] == "raised"}

    await cut_off(rig, 0)
    old = {path: path.read_bytes() for path in rig.root.glob("data/gateway-0/*.json")}
    rig.publish(count=12)
    rig.links[0].cut = False
    await until(lambda: receiver.taken and receiver.taken[-1]["event"] == "cleared")
    await rig.stop(0)
    before = rises()
    for path, content in old.items():
        path.write_bytes(content)
    rig.links[0].cut = True
    rig.now_s += 60
    await rig.start(0)
    await until(lambda: rises() - before)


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

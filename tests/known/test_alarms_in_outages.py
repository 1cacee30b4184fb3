"""What an outage of the webhook's receiver, or of the ledger, should not do to an alarm."""

import asyncio
from types import SimpleNamespace

import msgspec
from support.alarms import book
from support.gateway import until
from support.known import xfail_live
from support.records import notice

from swingwatch.gateway import unrecorded
from swingwatch.gateway.alarms import silence, webhook
from swingwatch.protocol.status import CoordinatorStatus
from swingwatch.record import Record, Window
from tests.gateway.test_alarm_webhook import acknowledged_and_escalated, receiver


@xfail_live(reason="CK4: a receiver that comes back can get an alarm's newest change first")
async def test_ck4_a_receiver_that_comes_back_gets_the_changes_in_order(rig, monkeypatch):
    def status_of(event):
        tries.append(event["event"])
        return 204 if "escalated" in tries or len(tries) > 200 else 503

    tries = []
    monkeypatch.setattr(webhook, "RETRY_S", (0.02, 0.02))
    monkeypatch.setattr(webhook, "TICK_S", 0.01)
    async with receiver(rig, status_of) as taken:
        await rig.start(0)
        await acknowledged_and_escalated(rig)
        await until(lambda: not book(rig).owed)
    assert [post["event"] for post in taken] == ["raised", "acknowledged", "escalated"]


@xfail_live(reason="CK5: a swing with an unrecorded alarm gets a second once records return")
async def test_ck5_a_swing_keeps_one_alarm_through_an_outage(rig, monkeypatch):
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    monkeypatch.setattr(unrecorded, "TICK_S", 0.005)
    rig.publish()
    await rig.start(0)
    gateway, swing = rig.gateways[0], notice("sustained", 0.7, 50)
    rig.now_s += 20
    await until(lambda: gateway.alarms.log.history)
    for _ in range(10):
        rig.now_s += 2
        status = CoordinatorStatus("coordinator-0", False, 0, rig.now_s, 1, areas=[])
        status.is_time_confirmed = False
        status.unrecorded_window = Record(
            series="window",
            window=Window((end := int(rig.now_s) // 2 * 2) - 20, end),
            status="no_trustworthy_estimate",
            reason="missed_deadline",
            hostile_budget=2,
            notices=[swing],
        )
        link = SimpleNamespace(peer=status.name, send=bool)
        gateway.coordinators.received(link, msgspec.msgpack.encode(status))
        await asyncio.sleep(0.02)
    alarm = gateway.alarms.unrecorded.events[-1].alarm
    rig.publish(swing, count=40)
    await rig.settled()
    (logged,) = await until(lambda: [each for each in book(rig).active() if each.frequency_hz])
    assert logged.id == alarm.id

"""A swing is told although nothing can be recorded."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from support.gateway import until

from swingwatch.gateway import unrecorded
from swingwatch.gateway.alarms import silence
from swingwatch.ledger.chain import Unavailable
from swingwatch.protocol.status import CoordinatorStatus
from swingwatch.record import Notice, Record, Window


async def test_a_swing_that_cannot_be_recorded_raises_an_alarm_that_says_so(rig, monkeypatch):
    async def hear(areas, mhz):
        notices = [
            Notice(kind="sustained", frequency_hz=0.7, amplitude_mhz=mhz, witnesses=1, areas=[area])
            for area in areas
        ]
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
                notices=notices,
            )
            link = SimpleNamespace(peer=status.name, send=bool)
            gateway.coordinators.received(link, msgspec.msgpack.encode(status))
            await asyncio.sleep(0.02)

    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    monkeypatch.setattr(unrecorded, "TICK_S", 0.005)
    rig.publish()
    await rig.start(0)
    gateway = rig.gateways[0]
    history, told = gateway.alarms.log.history, gateway.alarms.unrecorded.events
    rig.now_s += 20
    await until(lambda: history)
    await hear([1], 0.1)
    assert not told
    await hear([2], 200)
    with pytest.raises(Unavailable):  # CK5: it was answered, and then lost
        await gateway.alarms.acknowledge(told[0].alarm.id, "desk", 0)
    await hear([2, 3], 200)
    assert [swing.recorded for swing in gateway.alarms.grid().swings] == [False]
    rig.publish(count=40)
    await until(lambda: told[-1].alarm.ended_at)
    assert [(each.event, sorted(each.alarm.areas)) for each in told] == [
        ("raised", [2]),
        ("escalated", [2, 3]),
        ("lapsed", [2, 3]),
    ]
    assert told[0].alarm.text.startswith("Unrecorded.") and "0.70 Hz" in told[0].alarm.text
    assert not any(each.alarm.recorded for each in told)

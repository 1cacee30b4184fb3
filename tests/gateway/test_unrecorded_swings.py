"""A swing is told although no time is confirmed, and so nothing can be recorded."""

import asyncio
from types import SimpleNamespace

import msgspec
from support.gateway import until

from swingwatch.gateway.alarms import silence
from swingwatch.protocol.status import CoordinatorStatus
from swingwatch.record import Notice


async def test_a_swing_that_cannot_be_recorded_escalates_the_alarm_for_no_records(rig, monkeypatch):
    def hear(area, mhz):
        notice = Notice(
            kind="sustained", frequency_hz=0.7, amplitude_mhz=mhz, witnesses=1, areas=[area]
        )
        status = CoordinatorStatus("coordinator-0", False, 0, rig.now_s, 1, areas=[])
        status.is_time_confirmed, status.unrecorded = False, [notice]
        link = SimpleNamespace(peer=status.name, send=bool)
        gateway.coordinators.received(link, msgspec.msgpack.encode(status))

    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    rig.publish()
    await rig.start(0)
    gateway = rig.gateways[0]
    history = gateway.alarms.log.history
    rig.now_s += 20
    await until(lambda: history)
    hear(1, 0.1)
    await asyncio.sleep(0.2)
    for count, area in enumerate((2, 3), 2):
        hear(area, 200)
        await until(lambda count=count: len(history) >= count)
        await asyncio.sleep(0.2)
    rig.publish(count=10)
    await until(lambda: history[-1].event == "cleared")
    assert [(each.event, each.alarm.areas) for each in history] == [
        ("raised", []),
        ("escalated", [2]),
        ("escalated", [2, 3]),
        ("cleared", [2, 3]),
    ]
    assert "sustained, at 0.70 Hz, up to 200.0 mHz" in history[1].alarm.text

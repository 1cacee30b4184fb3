"""Open bugs of the alarms."""

import shutil
from types import SimpleNamespace

import pytest
from support.alarms import book
from support.gateway import until
from support.known import xfail_live, xfail_mostly
from support.records import mode

from bench.commands.alarms import _run_grid
from swingwatch.gateway.alarms import silence
from tests.gateway.test_alarm_restarts import receiver

__all__ = ["receiver"]  # a fixture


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


@pytest.mark.slow
@xfail_live(reason="PC9: a gateway that reaches no other node has the only copy of its alarm")
async def test_pc9_the_log_has_every_event_that_the_webhook_had(rig, receiver, monkeypatch):
    for name in ("RAISE_AFTER_S", "CLEAR_AFTER_S", "TICK_S"):
        monkeypatch.setattr(silence, name, 0.02)
    rig.publish()
    await rig.start(0)
    await until(lambda: rig.gateways[0].alarms.log.notes.reserved)
    rig.links[0].cut = True
    rig.publish(count=10)
    await until(lambda: receiver.taken)
    await rig.stop(0)
    shutil.rmtree(rig.root / "data" / "gateway-0")
    rig.links[0].cut = False
    await rig.start(0)
    logged = await until(lambda: rig.gateways[0].alarms.log.history)
    assert receiver.taken[0]["id"] in [event.id for event in logged]


@xfail_live(reason="PC41: the grid's state waits for the alarm log's writes")
async def test_pc41_the_grid_is_not_blind_while_the_alarm_log_is_slow(rig):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    gateway = rig.gateways[0]
    async with gateway.alarms.log._writing:
        for _ in range(4):
            rig.publish(mode())
            await until(lambda: gateway.feed.last_window_end == rig.end)
        assert (await rig.get("/v1/swings")).json["state"] == "well"


@pytest.mark.slow
@xfail_mostly(reason="AL44: one area takes two beating modes for a growing swing")
def test_al44_a_ringdown_beside_a_forced_swing_raises_no_second_alert():
    assert not _run_grid(SimpleNamespace(scenario="forced", areas=40, minutes=4), 302).nuisances

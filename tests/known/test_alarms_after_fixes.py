"""Open bugs of the alarms that were found by testing the fixes of AL1 to AL8."""

from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from support.alarms import Shift, acknowledge, book
from support.gateway import until
from support.known import xfail_live, xfail_mostly
from support.records import mode, notice

from swingwatch.gateway.alarms import webhook
from swingwatch.gateway.tokens import add_token
from swingwatch.record import Claim


def own(kind, hz, mhz):
    return notice(kind, hz, mhz, areas=[2], confirmed=False)


@xfail_mostly(reason="AL9: a faint confirmed alarm stands for an area's swing of 400 MW")
def test_al9_an_alarm_of_no_megawatts_does_not_stand_for_400():
    claims = [Claim(2, 0.6, 6.0, 400.0, 60.0), Claim(1, 0.6, 6.0, 0.0, 60.0)]
    figures = {"amplitude_mw": 400.0, "confirmed_mhz": 6.0, "confirmed_mw": 0.0, "claims": claims}
    shift = Shift()
    shift.windows(15, notice("sustained", 0.6, 6.0, areas=[2, 1], **figures), hostile_budget=1)
    assert max(alarm.amplitude_mw for alarm in shift.book.active()) >= 100


@xfail_mostly(reason="AL10: the size of a past ringdown hides an area's new swing")
def test_al10_a_ringdown_that_is_over_does_not_stand_for_a_new_swing():
    shift = Shift()
    shift.windows(3, mode(0.6, 2.5, amplitude=150))
    shift.windows(3, mode(0.6, 2.5, amplitude=4))
    shift.acknowledge()
    shift.windows(150)
    assert shift.windows(15, own("sustained", 0.64, 60)) == ["raised unconfirmed alert"]


@xfail_mostly(reason="AL11: an area's swing that stops and grows again is not announced")
def test_al11_a_second_growth_after_a_calm_must_be_acknowledged():
    shift = Shift()
    shift.windows(8, own("growing", 0.6, 25))
    shift.acknowledge()
    shift.windows(15)
    assert "escalated unconfirmed alert" in shift.windows(15, own("growing", 0.6, 180))


@pytest.fixture
async def receiver(rig, monkeypatch):
    """It fails on the events that it does not expect."""
    monkeypatch.setattr(webhook, "RETRY_S", (0.02, 0.6))
    monkeypatch.setattr(webhook, "TICK_S", 0.01)
    receiver = SimpleNamespace(tried=[], taken=[])

    async def take(request):
        receiver.tried.append(event := (await request.json())["event"])
        if event in ("acknowledged", "updated"):
            return web.Response(status=500)
        receiver.taken.append(event)
        return web.Response(status=204)

    app = web.Application()
    app.router.add_post("/", take)
    async with TestServer(app) as server:
        rig.config.gateway.webhook_url = str(server.make_url("/"))
        yield receiver


@xfail_live(reason="AL12: an emergency waits over a minute behind two events that fail")
async def test_al12_an_emergency_waits_for_one_long_interval_at_most(rig, receiver):
    token = add_token(rig.root, "day", "operator")
    await rig.start(0)
    rig.publish(notice("sustained", 0.6, 6), count=5)
    await until(lambda: receiver.taken)
    await acknowledge(rig, book(rig).active()[0].id, token)
    await until(lambda: receiver.tried.count("acknowledged") >= 6)
    rig.publish(notice("sustained", 0.6, 15), count=5)
    await until(lambda: "updated" in receiver.tried)
    receiver.tried.clear()
    rig.publish(notice("sustained", 0.6, 25), count=5)
    await until(lambda: "escalated" in receiver.taken)
    # Each try of the line's first event comes after the longest interval.
    assert receiver.tried[: receiver.tried.index("escalated")].count("acknowledged") <= 2

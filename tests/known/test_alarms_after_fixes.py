"""Open bugs of the alarms that were found by testing the fixes of AL1 to AL8."""

from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from support.alarms import acknowledge, book
from support.gateway import until
from support.known import xfail_live
from support.records import notice

from swingwatch.gateway.alarms import webhook
from swingwatch.gateway.tokens import add_token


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

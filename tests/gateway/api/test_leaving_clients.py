"""A client that leaves is no error."""

import asyncio
from contextlib import suppress

import aiohttp
import uvloop
from support.gateway import PATIENCE_S, gateway_rig

from swingwatch.gateway.api import stream
from swingwatch.gateway.tokens import add_token
from tests.gateway.api.test_access import use_tls


def test_xs16_a_tls_client_that_leaves_as_it_catches_up_logs_no_error(
    tmp_path, monkeypatch, caplog
):
    async def catch_up_and_leave(feed, subscriber, entries, catch_up=stream._send_slice):
        await catch_up(feed, subscriber, entries)
        subscriber.transport.abort()
        await asyncio.sleep(0)  # uvloop now knows, and aiohttp does not yet

    async def resume():
        async with gateway_rig(tmp_path) as rig:
            use_tls(rig)
            headers = {"Authorization": f"Bearer {add_token(rig.root, 'desk', 'viewer')}"}
            rig.publish()
            await rig.start(0)
            await rig.settled()
            with suppress(aiohttp.ClientError):
                rig.urls[0] = rig.urls[0].replace("http", "https")
                await rig.get("/v1/stream?after=0", headers=headers, ssl=False)

    monkeypatch.setattr(stream, "_send_slice", catch_up_and_leave)
    uvloop.run(asyncio.wait_for(resume(), PATIENCE_S))
    assert "pause_writing() failed" not in caplog.text

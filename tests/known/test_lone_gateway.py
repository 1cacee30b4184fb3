"""What a gateway that reaches no other node tells a new stream."""

import time

from support.known import xfail_always

from tests.gateway.test_wrong_clocks import set_clock, short_wait, started  # noqa: F401


@xfail_always(reason="FC3: a gateway that has heard nobody has only its own clock")
async def test_fc3_a_stream_is_not_told_a_wrong_time(rig, monkeypatch):
    rig.publish(count=1)
    set_clock(monkeypatch, 3600)
    async with started(rig), rig.session.get(rig.urls[0] + "/v1/stream") as response:
        line = await response.content.readline()
    assert not line.startswith(b": time") or abs(float(line.split()[2]) - time.time()) < 60


@xfail_always(reason="PC27: without the ledger, a gateway cannot tell that it has no such record")
async def test_pc27_a_stream_beyond_the_ledger_is_refused(rig):
    rig.publish(count=3)
    await rig.start(0)
    rig.links[0].cut = True
    async with rig.session.get(rig.urls[0] + "/v1/stream?after=5000") as response:
        assert response.status == 409

"""What a gateway that reaches no other node tells a new stream."""

import json
import time
from contextlib import aclosing

from support.known import xfail_always

from swingwatch.gateway.follow import read_stream
from tests.gateway.test_wrong_clocks import set_clock, short_wait, started  # noqa: F401


@xfail_always(reason="FC3: a gateway that has heard nobody has only its own clock")
async def test_fc3_a_stream_is_told_which_window_is_overdue(rig, monkeypatch):
    rig.publish(count=1)
    set_clock(monkeypatch, 3600)
    async with started(rig), aclosing(read_stream(rig.session, rig.urls[0])) as events:
        due = json.loads((await anext(events)).data)
    assert abs(due["window"]["end"] - time.time()) < 60


@xfail_always(reason="PC27: without the ledger, a gateway cannot tell that it has no such record")
async def test_pc27_a_stream_beyond_the_ledger_is_refused(rig):
    rig.publish(count=3)
    await rig.start(0)
    rig.links[0].cut = True
    async with rig.session.get(rig.urls[0] + "/v1/stream?after=5000") as response:
        assert response.status == 409

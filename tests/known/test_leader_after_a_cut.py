import asyncio

import pytest
from support.known import xfail_always

from swingwatch.arrays import DEADLINE_S
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.ledger import leadership
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.gate import Report


@pytest.mark.slow
@xfail_always(reason="LD1: a cut that the kernel hides costs 12 election timeouts")
async def test_ld1_survivors_that_cannot_elect_reconnect_within_a_deadline(tmp_path, monkeypatch):
    async def only_the_other_follower(*_):
        return {"ledger-1": Report(phase="running")}

    context = NodeContext(tmp_path, create_local(tmp_path, 4, 1), "ledger-0")
    monkeypatch.setattr(leadership, "ask_keepers", only_the_other_follower)
    async with Etcd(context) as etcd:
        stall = asyncio.create_task(leadership.Leadership(context, etcd).until_stalled(bool))
        done, _ = await asyncio.wait([stall], timeout=DEADLINE_S)
        stall.cancel()
    assert done

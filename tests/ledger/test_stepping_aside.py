"""A loss of packets must not restart a member whose absence would not help."""

import asyncio

import pytest

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.ledger import leadership
from swingwatch.ledger.etcd import Etcd


@pytest.mark.parametrize(
    ("hosts", "leads", "restarts"), [(2, True, True), (1, True, False), (2, False, False)]
)
async def test_a_leader_steps_aside_only_if_it_loses_packets_to_most_members(
    tmp_path, monkeypatch, hosts, leads, restarts
):
    context = NodeContext(tmp_path, create_local(tmp_path, 4, 1), "ledger-0")
    monkeypatch.setattr(leadership.PacketLoss, "lossy_hosts", lambda _: hosts)
    monkeypatch.setattr(leadership, "LOSS_LOOK_S", 0.01)
    keeper = leadership.Leadership(context, Etcd(context))
    for is_due in (restarts, False):  # not twice in a row
        loss = asyncio.create_task(keeper.until_lossy(lambda: leads))
        done, _ = await asyncio.wait([loss], timeout=20 if is_due else 0.2)
        loss.cancel()
        assert bool(done) == is_due

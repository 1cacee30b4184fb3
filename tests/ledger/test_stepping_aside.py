"""A leader gives way for lost packets or a slow disk, but only where that helps."""

import asyncio
import time

import pytest
from msgspec.structs import replace
from support.ledger import eventually, live_ledger

from bench.ledger_rig import make_record
from swingwatch.arrays import STEP_S
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.ledger import leadership, members
from swingwatch.ledger.etcd import Etcd, put
from swingwatch.ledger.sync_times import TOTALS
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Window

RECORD = make_record(0, areas=4, modes=0)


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


@pytest.mark.slow
async def test_lf4_a_leader_hands_over_only_if_its_disk_alone_is_slow(tmp_path, monkeypatch):
    async def metrics(etcd, member, real=Etcd.metrics):
        """etcd's own, with as much more time for each sync as `delays` says."""
        found = dict(TOTALS.findall(await real(etcd, member)))
        count, (before, total_s) = int(found[b"count"]), totals.get(member.name, (0, 0))
        totals[member.name] = count, total_s + (count - before) * delays.get(member.name, 10)
        line = b"etcd_disk_wal_fsync_duration_seconds_%s %f\n"
        total_s = float(found[b"sum"]) + totals[member.name][1]
        return line % (b"count", count) + line % (b"sum", total_s)

    async def has_moved():
        await ledger.etcd.transact([put(b"filler", b"")], timeout_s=60)
        return moves

    async def transfer_lead(*arguments, real=members.transfer_lead):
        await real(*arguments)
        moves.append(await cluster.leader())

    delays, totals, moves = {}, {}, []
    monkeypatch.setattr(Etcd, "metrics", metrics)
    monkeypatch.setattr(members, "transfer_lead", transfer_lead)
    monkeypatch.setattr(leadership, "SYNC_LOOK_S", 0.5)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        for _ in range(30):
            assert not await has_moved()
            await asyncio.sleep(0.1)

        async def leads_slowly_no_more():
            leader = await cluster.leader()
            delays.update({name: 10 * (name == leader) for name in cluster.names})
            return await has_moved()

        await eventually(leads_slowly_no_more)


@pytest.mark.slow
async def test_the_lead_leaves_the_leading_coordinators_machine_and_does_not_go_back(tmp_path):
    async def lead_beside(member):
        config = cluster.config
        machine = config.named(member).machine
        name = next(n.name for n in config.with_role("coordinator") if n.machine == machine)
        async with cluster.client(name) as ledger:
            head = await ledger.claim(await ledger.head())
            while await cluster.leader() == member:
                end = (head.last_window_end or latest_end(time.time())) + STEP_S
                await asyncio.sleep(end - time.time())
                head = await ledger.append(
                    head, [replace(RECORD, window=Window(end - 20, end))], b""
                )
        return await cluster.leader()

    async with live_ledger(tmp_path) as cluster:
        first = await cluster.leader()
        await asyncio.sleep(2 * STEP_S)  # so that the others have seen who leads
        assert await cluster.leader() == first
        second = await lead_beside(first)
        assert await lead_beside(second) not in (first, second)

"""Open bugs in the ledger."""

import asyncio
from contextlib import suppress

import pytest
from support.known import xfail_live
from support.ledger import (
    PATIENCE_S,
    append_refusals,
    complains,
    live_ledger,
    operate,
    refusal,
    stop_in_a_rejoin,
)

from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.gate import Report, decide
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.wal import LogEnd


@pytest.mark.xfail(strict=True, reason="CO17: the others wait for a full disk whose log is ahead")
def test_co17_two_sound_members_start_without_a_full_disk_that_has_one_entry_more():
    def waiting(index, **more):
        return Report(phase="waiting", has_history=True, log=LogEnd(2, index, 7), **more)

    plan = decide({"a": waiting(11, is_failing=True), "b": waiting(10), "c": waiting(10)}, 3)
    assert not isinstance(plan, str), plan


@pytest.mark.slow
@xfail_live(reason="LG33: a lone voter's last, unacknowledged append can be read and then lost")
async def test_lg33_a_record_that_a_lone_voter_served_outlives_its_disk(tmp_path, monkeypatch):
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        lone = await cluster.leader()
        away, rejoining = sorted(set(cluster.names) - {lone})
        await stop_in_a_rejoin(cluster, rejoining, monkeypatch)
        head = await append_refusals(ledger, 5)
        await cluster.stop(away)
        with suppress(Unavailable):
            await ledger.append(head, [refusal(5)], b"", timeout_s=1)
        await cluster.stop(lone)
        (folder := cluster.context(away).data_dir).rename(tmp_path / "unmounted")
        with monkeypatch.context() as patch:
            patch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0, False))
            cluster.start(*cluster.names)
            await cluster.voting(lone)
            served = await ledger.head()
            await cluster.stop(*cluster.names)
        (tmp_path / "unmounted").rename(folder)
        cluster.wipe(lone)
        cluster.start(*cluster.names)
        await cluster.voting()
        async with cluster.client() as reader:
            head = await reader.head()
        assert head.follows_loss or head.hash == served.hash


@pytest.mark.slow
@xfail_live(reason="LG49: a disk from before a recovery starts alone, with no mark of a loss")
async def test_lg49_a_disk_that_returns_after_a_recovery_drops_no_later_record(
    tmp_path, monkeypatch
):
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        survivor, away, gone = cluster.names
        monkeypatch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0.1, False))
        await cluster.stop(survivor)
        await append_refusals(ledger, 5)
        await cluster.stop(away, gone)
        cluster.start(*cluster.names)  # which raises the term of the two that start
        await cluster.voting(away, gone)
        await append_refusals(ledger, 5)
        await cluster.stop(*cluster.names)
        (folder := cluster.context(away).data_dir).rename(tmp_path / "unmounted")
        cluster.wipe(gone)
        cluster.start(*cluster.names)
        for name in cluster.names:
            await complains(cluster, name, "ledger recover")
        order = asyncio.create_task(operate(cluster, "recover", survivor, "--accept-loss"))
        await cluster.voting(survivor)
        order.cancel()
        async with cluster.client() as writer:
            served = await append_refusals(writer, 3)
        await cluster.stop(*cluster.names)
        (tmp_path / "unmounted").replace(folder)
        cluster.start(*cluster.names)
        await cluster.leader()
        async with cluster.client() as reader:
            head = await reader.head(timeout_s=PATIENCE_S)
        assert head.follows_loss or head.hash == served.hash

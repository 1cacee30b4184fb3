"""Open bugs in the ledger."""

import asyncio
from contextlib import suppress

import pytest
from support.known import xfail_live
from support.ledger import (
    append_refusals,
    live_ledger,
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

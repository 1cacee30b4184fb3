"""A ledger that filled up while the stores were away takes records once they return."""

import asyncio
from contextlib import suppress

import pytest
from support.archive import open_rig
from support.ledger import append_refusals, eventually, live_ledger, refusal

from swingwatch.ledger import upkeep
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.members import status_of

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_compacting", [False, True])
async def test_one_step_of_upkeep_may_last_from_before_the_ledger_is_full(
    tmp_path, monkeypatch, is_compacting
):
    """That step waits for the stores, or is a compaction. No compaction ends after it."""
    is_late, compact = asyncio.Event(), upkeep.Upkeep._compact

    async def compact_only_early(*arguments):
        await (asyncio.Event().wait() if is_late.is_set() else compact(*arguments))

    monkeypatch.setattr(upkeep, "ROUND_S", 0.02)
    monkeypatch.setattr(upkeep, "COMPACT_AFTER_REVISIONS", 1 if is_compacting else 10**9)
    monkeypatch.setattr(upkeep.Upkeep, "_compact", compact_only_early)
    monkeypatch.setattr("swingwatch.archive.links.SEALED_S", 3600)
    async with open_rig(tmp_path, monkeypatch) as stores:
        stores.config.ledger.quota_mib = 16
        async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
            is_late.set()
            await append_refusals(ledger, 1, areas=1000)
            leader = cluster.config.named(await cluster.leader())
            while not (await eventually(lambda: status_of(ledger.etcd, leader))).is_full:
                head = await ledger.head(timeout_s=30)
                batch = [refusal(head.sequence + k, areas=1000) for k in range(20)]
                with suppress(Unavailable):
                    await ledger.append(head, batch, b"", timeout_s=1)
            head = await ledger.head(timeout_s=30)
            stores.start()
            head = await ledger.append(head, [refusal(head.sequence)], b"", timeout_s=30)
            assert await ledger.verify_chain() == head


async def test_a_full_ledger_takes_records_soon_after_the_stores_return(tmp_path, monkeypatch):
    """The quota here is a sixteenth of the default, so 10 s stand for nearly three minutes."""
    async with open_rig(tmp_path, monkeypatch) as stores:
        stores.config.ledger.quota_mib = 128
        async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
            head = await append_refusals(ledger, 1, areas=100)
            with suppress(Unavailable):
                while True:
                    batch = [refusal(head.sequence + k, areas=100) for k in range(256)]
                    head = await ledger.append(head, batch, b"", timeout_s=10)
            head = await ledger.head(timeout_s=30)
            stores.start()
            await ledger.append(head, [refusal(head.sequence)], b"", timeout_s=10)

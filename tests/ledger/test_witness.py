"""With one machine gone, another member is restarted in order."""

import asyncio
import shutil
import signal

import pytest
from support.ledger import append_refusals, complains, eventually

from swingwatch.ledger import keeper as keepers
from swingwatch.ledger import leadership
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.legacy import Legacy
from swingwatch.ledger.reports import ask_keeper
from swingwatch.nodes import ledger as node

pytestmark = pytest.mark.slow

A, B, C = (f"ledger-{number}" for number in range(3))


async def stop_in_order(cluster, name):
    keeper = cluster.keepers[name]
    await cluster.stop(name)
    await keeper.leave_word()


async def test_two_members_go_on_after_each_has_been_restarted(cluster, ledger):
    await cluster.stop(C)
    for name in (B, A, B):
        head = await append_refusals(ledger, 5)
        await asyncio.sleep(1.5)  # until the lost one no longer counts as heard
        await stop_in_order(cluster, name)
        cluster.start(name)
        assert await ledger.head(timeout_s=60) == head
    cluster.start(C)
    await cluster.voting()


async def test_lf2_a_member_resumes_between_two_that_cannot_reach_each_other(
    cluster, ledger, monkeypatch
):
    async def ask_keepers(context, nodes, real=keepers.ask_keepers):
        return await real(context, [n for n in nodes if {context.name, n.name} != {A, C}])

    monkeypatch.setattr(keepers, "ask_keepers", ask_keepers)
    monkeypatch.setattr(leadership, "ask_keepers", lambda *_: asyncio.sleep(0.1, {}))
    cluster.signal(C, signal.SIGSTOP)
    head = await append_refusals(ledger, 5)
    await stop_in_order(cluster, B)
    cluster.start(B)
    assert await ledger.head(timeout_s=60) == head


async def test_a_node_that_is_told_to_stop_leaves_its_digest(cluster):
    await cluster.stop(B)
    legacy = Legacy(cluster.context(B))
    running = asyncio.create_task(node.run(cluster.context(B), legacy))
    try:

        async def votes():
            report = await ask_keeper(cluster.context("operator"), cluster.config.named(B))
            return report and report.votes

        await eventually(votes)
        await asyncio.sleep(1)
    finally:
        running.cancel()
        await asyncio.gather(running, return_exceptions=True)
    assert sum(B in cluster.keepers[name]._witness.digests for name in (A, C)) == 1
    legacy.note_death()
    assert legacy.take() is None  # a second proof would leave the digest unused (LG52)


@pytest.mark.parametrize("second_stop", [stop_in_order, lambda cluster, name: cluster.stop(name)])
async def test_a_disk_from_an_earlier_orderly_stop_does_not_resume(cluster, ledger, second_stop):
    await cluster.stop(C)
    await append_refusals(ledger, 5)
    await asyncio.sleep(1.5)
    await stop_in_order(cluster, B)
    shutil.copytree(folder := cluster.context(B).data_dir, cluster.root / "old")
    cluster.start(B)
    await append_refusals(ledger, 5)
    await second_stop(cluster, B)
    cluster.wipe(B)
    (cluster.root / "old").rename(folder)
    cluster.start(B)
    await complains(cluster, B, f"the keeper of {C}")
    with pytest.raises(Unavailable):
        await ledger.head(timeout_s=8)

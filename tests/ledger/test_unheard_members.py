"""A member that is not heard holds up neither a rejoin nor a read."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest
from support.archive import eventually
from support.ledger import live_ledger

from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import configure
from swingwatch.config import NodeContext
from swingwatch.ledger import keeper
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.members import has_quorum
from tests.ledger.test_centres import BACKUP, described

pytestmark = pytest.mark.slow


async def test_xo4_a_witness_that_has_voted_rejoins_through_one_centre(tmp_path, monkeypatch):
    config = configure(described("lose-main"), None)
    config.first_centre_since, witness = 2, config.with_role("ledger")[-1]
    certify_all(tmp_path, config)

    def ask_without_backup(context, nodes, ask=keeper.ask_keepers):
        is_cut = context.name == witness.name
        return ask(context, [node for node in nodes if not (is_cut and node.name in BACKUP)])

    async with live_ledger(tmp_path, config) as cluster, cluster.client() as ledger:
        await eventually(Disk(cluster.context(witness.name)).founded.exists)
        await cluster.stop(witness.name)
        monkeypatch.setattr(keeper, "ask_keepers", ask_without_backup)
        cluster.start(witness.name)
        give_up_s = time.monotonic() + 20
        while not await has_quorum(ledger.etcd, witness):
            assert time.monotonic() < give_up_s
            await asyncio.sleep(0.2)


async def test_xo5_a_write_between_two_answers_costs_no_wait_for_a_silent_member(tmp_path):
    etcd = Etcd(NodeContext(tmp_path, configure(described("lose-main"), None), "ledger-0"))
    revisions = iter([1])

    async def ask(member, *_):
        if member not in etcd.members[:2]:
            await asyncio.Event().wait()
        header = SimpleNamespace(revision=next(revisions, 2))
        found = SimpleNamespace(response_range=SimpleNamespace(kvs=[header.revision]))
        return SimpleNamespace(header=header, responses=[found])

    etcd.ask, answer = ask, None
    with suppress(TimeoutError):
        answer = await asyncio.wait_for(etcd.agreed([]), 2)
    assert answer

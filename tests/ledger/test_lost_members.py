"""A member that was declared lost comes back."""

import shutil

import pytest
from support.ledger import append_refusals, complains, operate

from swingwatch.errors import UserError

pytestmark = pytest.mark.slow

A, B, C = (f"ledger-{number}" for number in range(3))


async def test_tc1_a_member_counts_again_after_a_failed_ledger_lost(cluster, ledger, monkeypatch):
    head = await append_refusals(ledger, 5)
    await cluster.stop(A, B, C)
    shutil.rmtree(cluster.context(B).data_dir)
    cluster.start(A, B)
    for name in (A, B):
        await complains(cluster, name, "waiting for a quorum")
    monkeypatch.setattr("swingwatch.cli.ledger.PATIENCE_S", 2)
    with pytest.raises(UserError, match="still no quorum"):
        await operate(cluster, "lost", C)
    cluster.start(C)
    assert await ledger.head(timeout_s=60) == head
    await cluster.voting()

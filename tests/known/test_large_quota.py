"""A ledger that is large enough for a compaction to take long."""

from contextlib import suppress

import pytest
from support.archive import open_rig
from support.known import xfail_live
from support.ledger import append_refusals, live_ledger, refusal

from swingwatch.ledger.chain import Unavailable


@pytest.mark.slow
@xfail_live(reason="LG10: on a busy machine, a full ledger can stay full for longer")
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

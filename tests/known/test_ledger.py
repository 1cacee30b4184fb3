"""Open bugs of the ledger, on real etcd."""

import asyncio
import sys

import pytest
from support.known import xfail_live
from support.ledger import append_refusals, eventually, live_ledger, refusal

from swingwatch.ledger import upkeep

pytestmark = pytest.mark.slow


@xfail_live(reason="OP14: one lost sealed segment breaks audits and backups for good")
async def test_op14_a_new_window_can_be_audited_after_old_records_were_lost(stores, monkeypatch):
    """The stores lose their disks, and the ledger survives."""
    monkeypatch.setattr(upkeep, "ROUND_S", 0.02)
    stores.config.ledger.quota_mib = 4

    async def audit(end):
        words = "-m", "swingwatch", "audit", "--dir", str(stores.root), "--window", str(end)
        pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.STDOUT}
        process = await asyncio.create_subprocess_exec(sys.executable, *words, **pipes)
        return (await process.communicate())[0].decode()

    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        for _ in range(200):
            head = await append_refusals(ledger, 5, areas=1000)
            await asyncio.sleep(0.05)
        await eventually(lambda: asyncio.sleep(0, stores.stores["store-0"].disk.sealed.names))
        newest = refusal(head.sequence, areas=0)
        newest.contributing = [0, 1]
        await ledger.append(head, [newest], b"", timeout_s=30)
        assert "recomputed from" in await audit(newest.window.end)
        for name in list(stores.stores):
            await stores.wipe(name)
        stores.start()
        await stores.settled()
        assert "recomputed from" in (said := await audit(newest.window.end)), said

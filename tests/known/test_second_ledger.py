"""A second history that nothing marks."""

import asyncio
import json
import shutil

import pytest
from support.archive import open_rig
from support.known import xfail_always, xfail_live
from support.ledger import append_refusals, eventually, live_ledger


@pytest.mark.slow
@xfail_live(reason="JS28: the keepers do not wait for the stores")
async def test_js28_no_second_ledger_is_founded_while_the_stores_are_down(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.start()
        async with (
            live_ledger(tmp_path, rig.config) as cluster,
            cluster.client("operator") as ledger,
        ):
            await append_refusals(ledger, 5)
            await eventually(ledger.archive.sealed_names)
            await rig.stop(*rig.stores)
            await cluster.stop(*cluster.names)
            for name in cluster.names:
                cluster.wipe(name)
            shutil.rmtree(tmp_path / "founded")
            cluster.start(*cluster.names)
            election = asyncio.create_task(cluster.leader())
            elected, _ = await asyncio.wait([election], timeout=50)
            election.cancel()
            assert not elected


@xfail_always(reason="JS11: an id does not say which history it is of")
async def test_js11_a_client_that_resumes_from_a_lost_record_hears_of_the_loss(rig):
    """The client has a fifth record, which the ledger has lost and numbered again."""
    rig.publish(count=3)
    lost_after, rig.end = rig.end, rig.end + 600
    rig.publish(gap_after=lost_after)
    rig.publish(count=3)
    await rig.start(0)
    async with rig.session.get(rig.urls[0] + "/v1/stream?after=5") as response:
        if response.status == 200:
            first = await anext(line async for line in response.content if b'"sequence"' in line)
            assert json.loads(first.removeprefix(b"data:"))["gap_after"] == lost_after

"""A ledger outlives its stores, which come back from a backup."""

import shutil

import pytest
from support.archive import open_rig
from support.ledger import append_refusals, live_ledger

from swingwatch.cluster.backup import back_up
from swingwatch.cluster.restore import restore
from swingwatch.ledger import upkeep
from swingwatch.ledger.chain import Head


@pytest.fixture
async def stores(folder, monkeypatch):
    async with open_rig(folder / "cluster", monkeypatch) as rig:
        rig.start()
        await rig.settled()
        yield rig


@pytest.mark.slow
async def test_bk15_restored_stores_give_a_surviving_ledger_its_records(
    stores, folder, monkeypatch
):
    monkeypatch.setattr(upkeep, "ROUND_S", 3600)
    monkeypatch.setattr(upkeep, "SEGMENT_RECORDS", 20)
    async with (
        live_ledger(stores.root, stores.config) as cluster,
        cluster.client("ledger-0") as ledger,
    ):
        head = await append_refusals(ledger, 400)
        before = [entry async for entry in ledger.verified(Head(), head)]
        await back_up(stores.context("operator"), folder / "backup", held_only=False)
        keeper = upkeep.Upkeep(cluster.context("ledger-0"), ledger)
        for _ in range(3):
            await keeper.seal()
        await keeper.catalogue()
        await stores.stop()
        await restore(folder / "backup", folder / "restored")
        for path in folder.glob("restored/data/store-*"):
            shutil.rmtree(own := stores.root / "data" / path.name)
            path.rename(own)
        stores.start()
        await stores.settled()
        assert len(await ledger.sealed.lines()) == 3
        assert [entry async for entry in ledger.verified(Head(), head)] == before

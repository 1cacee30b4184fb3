"""New stores should not vouch that there has been no ledger."""

import shutil

import pytest
from support.archive import open_rig

from swingwatch.ledger import founding, keeper
from swingwatch.ledger.client import Ledger

pytestmark = pytest.mark.slow


async def test_xr2_new_stores_do_not_speak_for_a_silent_old_one(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch) as rig, Ledger(rig.context("ledger-0")) as ledger:
        old, *new = (node.name for node in rig.config.with_role("store"))
        rig.start(old, new[0])
        await ledger.archive.put_sealed(keeper.FOUNDED, b"1", is_urgent=True)
        await rig.stop(old, new[0])
        shutil.rmtree(rig.context(new[0]).data_dir)
        rig.start(*new)
        word = await founding.ask_stores(rig.context("ledger-0"))
        assert word.has_history or word.awaited

"""New stores should not vouch that there has been no ledger."""

import asyncio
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


async def test_a_keeper_hears_stores_that_answer_slowly(monkeypatch):
    async def ask(patience_s):
        await asyncio.sleep(min(patience_s, 0.2))
        return founding.StoresWord(False, ["store-0"] * (patience_s < 0.2))

    monkeypatch.setattr(founding, "STORES_S", 0.01)
    question = founding.StoresQuestion(ask)
    assert [(await question.word()).awaited for _ in range(2)] == [["store-0"]] * 2
    await asyncio.sleep(0.3)
    assert not (await question.word()).awaited

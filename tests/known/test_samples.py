"""Open bugs of the stores, the spool, the holds and backups."""

import pytest
from msgspec.structs import replace
from support.archive import open_rig
from support.known import xfail_always

from tests.archive.test_pairs import FIRST, STANDBY, forged, ship


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        yield opened


@xfail_always(reason="JS9: a half that adds frames under a new stream's name raises no alarm")
async def test_js9_the_stores_notice_frames_that_a_half_has_made_up(pair):
    await ship(pair, FIRST, run := pair.run_of(0, 2))
    await ship(pair, STANDBY, run, replace(forged(run), stream="made up"))
    assert any(store.status().differing_areas for store in pair.stores.values())

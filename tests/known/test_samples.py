"""Open bugs of the stores, the spool, the holds and backups."""

from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace
from support.archive import open_rig
from support.known import xfail_always

from swingwatch.archive.errors import HalvesDiffer
from swingwatch.gateway.history import sealed_flows
from swingwatch.gateway.history.rows import insert
from tests.archive.test_pairs import FIRST, STANDBY, forged, ship


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        yield opened


@xfail_always(reason="JS9: a lying half can add frames under a new stream's name")
async def test_js9_frames_that_a_half_has_made_up_do_not_pass_for_the_areas(pair):
    await ship(pair, FIRST, run := pair.run_of(0, 2))
    await ship(pair, STANDBY, run, replace(forged(run), stream="made up"))
    with suppress(HalvesDiffer):
        assert await pair.replayed(0, 2) == pair.frames(0, 2)


@xfail_always(reason="BK10: the newest flows are in no store, and so in no backup")
async def test_bk10_the_flows_that_are_still_drafts_reach_the_stores(rig):
    await rig.start(0)
    rows = [(0, 0, b"modes", msgspec.msgpack.encode({"north": 5.0}))]
    await (database := rig.gateways[0].database).run(insert, "flows", rows, "REPLACE")
    await sealed_flows.exchange(database, rig.stores, set(rig.stores.sealed))
    assert any(name.startswith(sealed_flows.PREFIX) for name in rig.stores.sealed)

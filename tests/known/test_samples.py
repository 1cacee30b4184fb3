"""Open bugs of the stores, the spool, the holds and backups."""

from contextlib import suppress

import pytest
from msgspec.structs import replace
from support.archive import open_rig
from support.known import xfail_always

from swingwatch.archive.errors import HalvesDiffer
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

"""Open bugs of the stores, the spool, the holds and backups."""

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, open_rig
from support.known import xfail_always

from swingwatch.archive.reader import in_time_order
from swingwatch.phasor.codec.mapped import with_map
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


@xfail_always(reason="YS5: the first half's gaps are filled under the standby's map")
def test_ys5_a_gap_in_the_first_halfs_frames_does_not_change_the_map():
    standby = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2))
    first = standby.only([*range(20), *range(30, 60)])
    first.configuration = with_map(first.configuration, "channel,scale\n*/*,-1\n")
    standby.by_standby = True
    assert len({run.configuration for run in in_time_order([first, standby], 0, 1e12)}) == 1

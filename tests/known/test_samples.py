"""Open bugs of the stores, the spool, the holds and backups."""

import asyncio

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, eventually, open_rig
from support.known import xfail_always

from swingwatch.archive.reader import in_time_order
from swingwatch.phasor.codec.mapped import with_map
from tests.archive.test_late_streams import claimed_early, send, with_streams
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


@xfail_always(reason="YS1: a stop while the stores are away bars the times of a slow stream's lag")
async def test_ys1_a_spool_is_acknowledged_once_its_slow_stream_has_caught_up(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    async with open_rig(tmp_path, monkeypatch) as rig:
        with_streams(rig, 2)
        send(rig, 0, 20, a=0, b=70)
        await asyncio.sleep(0)
        await rig.stop("area-0")
        rig.start()
        await rig.settled()
        send(rig, 24, 100, a=0, b=70)
        await rig.deliver()
        assert (await eventually(rig.ranges))[0][0] == 0


@xfail_always(reason="YS3: a range does not wait for a late stream that is unheard or long away")
@pytest.mark.parametrize("away_s", [range(20), range(100, 1100)], ids=["unheard", "long away"])
def test_ys3_a_range_waits_for_every_late_stream_that_returns(monkeypatch, away_s):
    def lags_s(at_s):
        return {"prompt": 0} | ({} if at_s in away_s else {"late": 70})

    assert not claimed_early(monkeypatch, away_s.stop + 80, lags_s)[0]


@xfail_always(reason="ZS1: a prompt stream whose last frames seemed late holds up the ranges")
def test_zs1_the_ranges_go_on_without_a_prompt_stream_that_was_late_as_it_failed(monkeypatch):
    def lags_s(at_s):
        return {"prompt": 0} | ({"failed": 600 * (at_s == 18)} if at_s < 20 else {})

    assert claimed_early(monkeypatch, 60, lags_s)[1] == 60


@xfail_always(reason="YS5: the first half's gaps are filled under the standby's map")
def test_ys5_a_gap_in_the_first_halfs_frames_does_not_change_the_map():
    standby = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2))
    first = standby.only([*range(20), *range(30, 60)])
    first.configuration = with_map(first.configuration, "channel,scale\n*/*,-1\n")
    standby.by_standby = True
    assert len({run.configuration for run in in_time_order([first, standby], 0, 1e12)}) == 1

"""Open bugs in what is stored and replayed."""

from contextlib import closing

from msgspec.structs import replace
from support.archive import open_rig
from support.known import xfail_always
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.archive.store.promises import Promises
from swingwatch.phasor.unjudged import Unjudged
from tests.archive.test_pairs import FIRST, ship
from tests.archive.test_remarks import REVERSED, is_reversed, mapped, read


@xfail_always(reason="SI7: only the last frames that a wrong clock quarantined are judged again")
def test_si7_all_frames_that_a_wrong_clock_has_quarantined_are_cleared(monkeypatch):
    config, unjudged = configuration(), Unjudged()
    *early, last = (run_of(config, frames(config, second, second + 1)) for second in range(9))
    monkeypatch.setattr("swingwatch.phasor.unjudged.KEPT_BYTES", 4 * len(last.frames))
    for run in early:
        unjudged.cleared([replace(run, quarantined=True)], ORIGIN_S + 3600)
    assert len(unjudged.cleared([last], ORIGIN_S + 9)) == len(early)


@xfail_always(reason="NJ34: frames that only one half has are read by today's map")
async def test_nj34_frames_are_read_by_the_map_that_the_settings_had_then(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as rig:
        rig.start()
        await rig.settled()
        [stream] = rig.config.named("area-0").streams
        stream.signal_map = REVERSED
        await ship(rig, FIRST, mapped(rig.run_of(0, 2, stream=stream.name), REVERSED))
        stream.signal_map = ""  # the wiring has been put right since
        assert all(map(is_reversed, (await read(rig, 0, 2))[0]))


@xfail_always(reason="NJ33: a store keeps only so many ranges of one area's streams")
def test_nj33_the_ranges_of_streams_that_fail_often_are_all_kept(tmp_path, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.promises.ROWS_PER_DAY", 5)
    with closing(Promises(tmp_path / "promises.sqlite", 3600)) as promises:
        promises.add((1, lane, 0, 60_000) for lane in range(1, 10))
        assert len(promises.within(1, (0, 60_000))) == 9

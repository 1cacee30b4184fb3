"""By default an area of any real size keeps its samples, and no loss is quiet."""

import asyncio
import os
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import eventually

from swingwatch.archive.backlog import Backlog
from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.limits import PMU_BYTES_PER_S, needed_bytes, shares_bytes
from swingwatch.archive.messages import Done, Put
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.spool import BatchSpool
from swingwatch.cluster.readiness import _unready
from swingwatch.cluster.site_needs import site_needs
from swingwatch.config import ArchiveSettings
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.raw import RawRun
from swingwatch.protocol.status import AreaStatus

DEFAULTS = ArchiveSettings()


@pytest.mark.slow
async def test_sc1_the_default_rate_carries_a_thousand_pmus(rig):
    """Eight seconds of noise, which would take a minute at the rate of release 0.6.0."""
    rig.start()
    await rig.settled()
    config, sent = pmu.configuration(200, 60, phasors=(Phasor(),) * 12), 0
    for second in range(0, 8, 2):
        run = pmu.run_of(config, pmu.frames(config, second, second + 2, rig.origin_s))
        for stream in "abcde":
            rig.shipper().add(replace(run, stream=stream, frames=os.urandom(len(run.frames))))
            sent += len(run.times_s)
        await rig.deliver()
    assert await rig.frames_found(0, 8) == sent


async def test_sc2_a_backlog_of_most_of_a_day_is_stored(rig):
    rig.config.archive.backlog_s = DEFAULTS.backlog_s
    rig.origin_s -= 23 * 3600
    rig.feed(0, 100)
    await eventually(lambda: rig.shipper().ship() or rig.shipper().backlog().is_behind)
    await rig.stop("area-0")
    rig.start()
    await rig.settled()
    area = rig.shipper()
    area.ship()  # once: each answer brings on the next batches
    area.ship = lambda: None
    await eventually(lambda: not area.waiting)
    assert await rig.replayed(0, 100) == rig.frames(0, 100)
    await eventually(lambda: area.backlog() == Backlog())


async def test_a_spool_on_a_full_disk_gives_up_only_as_much_as_it_takes(tmp_path, monkeypatch):
    spool = BatchSpool(tmp_path / "spool", DEFAULTS)
    batches = [make_batch(0, at, at + 1, [], Contents([], [])) for at in range(5)]
    assert not await spool.save(batches[:4], [])
    monkeypatch.setattr("swingwatch.archive.spool.room_bytes", lambda *_: -(10**9))
    assert await spool.save(batches[4:], []) == {batches[0].name}
    assert list(spool.sizes) == [batch.name for batch in batches[1:]]


async def test_dropped_samples_are_told_with_their_span_and_fail_a_wait(rig):
    rig.config.archive.spool_bytes = 0
    rig.feed(0, 3)
    area = rig.shipper()
    await eventually(lambda: area.ship() or area.backlog().dropped_s >= 3)  # batch by batch
    backlog = area.backlog()
    assert ([rig.relative(span) for span in backlog.dropped], backlog.dropped_s) == ([(0, 3)], 3)
    assert time.strftime("%H:%M:%S UTC for 3.0 s", time.gmtime(rig.origin_s - 1)) in str(
        area.problems()
    )
    assert "lack samples of area 4" in _unready([AreaStatus(4, True, backlog=backlog)])
    assert _unready([AreaStatus(4, True, sensors=1, usable_sensors=1)]) is None


@pytest.mark.parametrize("unsized", [0, 10, 37])
def test_liars_cannot_take_the_room_of_an_area_whose_size_is_given(unsized):
    """Every other area writes all that it may, one after the other."""
    pmus = dict(enumerate([1000, 1000, 500, *[30] * (37 - unsized), *[0] * unsized]))
    capacity = 1.5 * needed_bytes(DEFAULTS, sum(pmus.values()) * PMU_BYTES_PER_S)
    used = dict.fromkeys(pmus, 0)
    for area in reversed(pmus):
        used[area] = shares_bytes(DEFAULTS, pmus, capacity, used.get)[area]
    assert sum(used.values()) <= capacity * 1.000001
    assert used[0] >= 0.999999 * needed_bytes(DEFAULTS, 1000 * PMU_BYTES_PER_S)


@pytest.mark.slow
async def test_an_area_that_floods_a_store_waits_for_its_turn(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.intake.SHARED_BYTES_PER_S", 1e6)
    rig.start()
    at_ms = rig.origin_s * 1000
    noise = [Contents([RawRun("a", b"", 0.0, os.urandom(500_000), [0.0])], []) for _ in range(3)]
    async with rig.links_of("area-1") as liar:
        began_s = asyncio.get_running_loop().time()
        for contents in noise:
            put = Put(make_batch(1, at_ms, at_ms + 1, [], contents).blob)
            assert isinstance(await liar.ask("store-0", put, 30), Done)
        assert asyncio.get_running_loop().time() - began_s > 0.9


async def test_a_drop_is_told_again_after_a_restart_and_is_never_acknowledged(rig):
    rig.config.archive.spool_bytes = 50_000
    rig.feed(0, 100)
    await eventually(lambda: rig.shipper().ship() or rig.shipper().backlog().dropped)
    await rig.stop("area-0")
    ((from_s, to_s),) = map(rig.relative, rig.shipper().backlog().dropped)
    rig.start()
    await rig.settled()
    await rig.deliver()
    await eventually(lambda: shows(rig, [(to_s, 100)]))
    assert from_s == 0


async def shows(rig, expected):
    return await rig.ranges() == expected


async def test_an_orderly_stop_stores_the_frames_that_were_not_collected_yet(rig):
    rig.start()
    await rig.settled()
    area, uncollected = Shipper(rig.context("area-0")), []
    rig._tasks["area-0"] = asyncio.create_task(area.run(lambda: area.add(*uncollected)))
    await eventually(lambda: len(area._links.up) == 3)
    uncollected.append(rig.run_of(0, 2))
    await rig.stop("area-0")
    await rig.deliver()
    assert await rig.replayed(0, 2) == rig.frames(0, 2)


async def test_a_spool_that_release_0_6_0_wrote_is_stored_whole(rig):
    """Its stream b ran 2 s late, and c sent a second of frames with no configuration."""
    rig.origin_s = 1_790_000_000
    rig.skipped_s = rig.origin_s + 60 - time.time()
    shutil.copytree(Path(__file__).with_name("area-0.6.0"), rig.context("area-0").data_dir)
    rig.start()
    await rig.settled()
    await rig.deliver()
    await eventually(lambda: shows(rig, [(-2, 4)]))
    span, config = (0, rig.origin_s - 2, rig.origin_s + 6), pmu.configuration(1)
    runs = [run for kind in (False, True) async for run in rig.archive.replay(*span, kind)]
    for stream, sent in {"a": (0, 6), "b": (-2, 4), "c": (2, 3)}.items():
        found = b"".join(run.frames for run in runs if run.stream == stream)
        assert found == pmu.frames(config, *sent, rig.origin_s)


@pytest.mark.parametrize(
    ("room", "words"), [(0.5, "they need"), (1.5, "areas [0] use up"), (3, None)]
)
async def test_a_store_says_what_a_day_needs_and_when_that_is_not_there(
    rig, monkeypatch, room, words
):
    rig.config.archive.largest_share = 1.0
    rig.origin_s += 300
    rig.start()
    await rig.store_three_copies(0, 60)
    rig.skipped_s = 60
    store = rig.stores[rig.homes()[0]]
    needed = store.disk.samples.usage[0] / 60 * 25.25 * 3600
    store.disk.measure()
    assert 0.6 * needed < store.status().needed_bytes <= needed
    needed = store.status().needed_bytes
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", lambda *_: room * needed)
    store.disk.measure()
    told = [problem for problem in store.status().problems if "at this rate" in problem]
    assert [words in problem for problem in told] == [True] * bool(words)


async def test_init_gives_the_disk_for_the_sizes_that_areas_state(rig):
    rig.config.named("area-0").pmus = 1000
    assert "0.36 GB of disk for a PMU" in next(site_needs(rig.config))
    assert "364 GB for the 1,000" in next(site_needs(rig.config))


async def test_fc1_a_refilled_store_needs_what_the_others_do(rig):
    rig.start()
    await rig.store_three_copies(0, 20)
    erased, other, _ = rig.homes()
    await rig.wipe(erased)
    rig.start(erased)
    await eventually(lambda: len(rig.held(erased)) == 20)
    rig.skipped_s = 40
    most = rig.stores[other].disk.samples.usage[0] / 339 * 25.25 * 3600
    rig.stores[erased].disk.measure()
    assert 0.8 * most < rig.stores[erased].disk.needs[0] <= most

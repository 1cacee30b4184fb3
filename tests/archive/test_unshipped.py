"""Frames that an area has read outlive its process."""

import asyncio
import os
import threading
from contextlib import aclosing
from functools import partial

import pytest
from msgspec.structs import replace
from support.archive import eventually, flip

from swingwatch.config import SIMULATION_PLAN
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.nodes.area_samples import AreaSamples


async def started(rig):
    area = AreaSamples(rig.context("area-0"), Participant)
    rig.shippers["area-0"] = area.shipper
    rig._tasks["area-0"] = asyncio.create_task(area.shipper.run())
    await asyncio.sleep(0)
    return area


@pytest.mark.parametrize("fate", ["killed", "shipped", "torn"])
async def test_frames_that_were_read_before_a_restart_are_stored_once(rig, fate):
    rig.start()
    await rig.settled()
    area, path = await started(rig), rig.context("area-0").data_dir / "unshipped"
    name = rig.config.named("area-0").streams[0].name
    rig.run_of = partial(rig.run_of, stream=name)
    await rig.store(0, 2)
    ship, area.shipper.ship = area.shipper.ship, lambda: None
    area.shipper.add(rig.run_of(2, 4))
    await eventually(lambda: any(r.times_s[-1] > rig.origin_s + 3 for r in area.unshipped.read()))
    if fate == "shipped":
        area.shipper.ship = ship
        await rig.deliver()
        await eventually(lambda: _shows(rig, [(0, 4)]))
    await rig.stop("area-0")
    if fate == "torn":
        flip(path, 99)

    await started(rig)
    await rig.store(8, 10)
    kept_s = 2 if fate == "torn" else 4
    assert await rig.replayed(0, 10) == rig.frames(0, kept_s) + rig.frames(8, 10)
    assert await rig.ranges() == [(0, kept_s), (8, 10)]


async def _shows(rig, expected):
    return await rig.ranges() == expected


async def test_st37_frames_that_wait_for_a_slower_stream_or_for_the_stores_are_kept(rig):
    """No store runs, and nothing is on the spool yet."""
    area = await started(rig)
    area.shipper._spool_work.set = lambda: None
    for stream, until_s in (("a", 2.3), ("b", 2)):
        area.shipper.add(rig.run_of(0, until_s, stream=stream))
    area.shipper.ship()
    area.shipper.ship = lambda: None
    try:
        await eventually(lambda: sum(len(r.times_s) for r in area.unshipped.read()) == 129, 3)
    finally:
        del area.shipper._spool_work.set


async def test_ad59_frames_that_came_unasked_outlive_the_process(rig):
    area = await started(rig)
    area._now_s = lambda: rig.origin_s + 2.0
    [link] = area.reader._links
    rig.run_of = partial(rig.run_of, stream=link.name)
    link.keep([rig.run_of(0, 2)], [])
    area.shipper.ship = lambda: None
    area.take_in()
    await eventually(area.unshipped.read, 3)
    await rig.stop("area-0")

    area = await started(rig)
    async with aclosing(area.shipper.reload(rig.origin_s, rig.origin_s + 8)) as reloaded:
        assert [run.frames for run in await anext(reloaded)] == [rig.frames(0, 2)]
    rig.start()
    await rig.store(8, 10)
    assert await rig.replayed(0, 10) == rig.frames(0, 2) + rig.frames(8, 10)
    assert await rig.ranges() == [(0, 2), (8, 10)]


async def test_frames_that_come_during_a_slow_write_are_kept_after_it(rig):
    area, may_end = await started(rig), threading.Event()
    area.shipper.ship = lambda: None
    area.unshipped.writer.start(may_end.wait)
    area.shipper.add(rig.run_of(0, 2))
    await asyncio.sleep(0.2)
    may_end.set()
    await eventually(area.unshipped.read, 3)


@pytest.mark.slow
async def test_st38_an_area_reloads_no_samples_of_an_earlier_simulation(rig):
    rig.start()
    await rig.settled()
    stream = rig.config.named("area-0").streams[0].name
    rig.run_of = partial(rig.run_of, stream=stream)
    for from_s in (0, 10):
        rig.shipper().add(rig.run_of(from_s, from_s + 2))
    await rig.store(20, 21)
    await rig.stop("area-0")
    (plan := rig.root / SIMULATION_PLAN).parent.mkdir(exist_ok=True)
    plan.write_text("another grid")
    os.utime(plan, (rig.origin_s + 5,) * 2)
    area = await started(rig)
    await area.reload(rig.origin_s + 22)
    spans = [(rig.origin_s + s, rig.origin_s + s + 2) for s in (0, 10)]
    found = [sum(t.frames_in(*span) for _, t in area._buffer._tracks_in(*span)) for span in spans]
    assert found == [0, 60]


@pytest.mark.parametrize("fate", ["killed", "shipped"])
async def test_st50_quarantined_frames_outlive_their_process_and_are_replayed_once(rig, fate):
    rig.start()
    await rig.settled()
    area, doubted = await started(rig), replace(rig.run_of(0, 30), quarantined=True)
    await rig.store(-2, 0)
    ship, area.shipper.ship = area.shipper.ship, lambda: None
    area.shipper.add(rig.run_of(30, 31))
    area.shipper.add(doubted)
    await eventually(lambda: any(r.times_s[0] > rig.origin_s for r in area.unshipped.read()))
    if fate == "shipped":
        area.shipper.ship = ship
        await rig.deliver()
    await rig.stop("area-0")

    await started(rig)
    await rig.store(38, 40)
    runs = rig.archive.replay(0, rig.origin_s, rig.origin_s + 40, quarantined=True)
    assert b"".join([run.frames async for run in runs]) == doubted.frames

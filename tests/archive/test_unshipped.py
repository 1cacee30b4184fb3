"""Frames that an area has read outlive its process."""

import asyncio

import pytest
from support.archive import eventually, flip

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
    await rig.store(0, 2)
    ship, area.shipper.ship = area.shipper.ship, lambda: None
    area.shipper.add(rig.run_of(2, 4))
    await eventually(lambda: path.exists() and not area.unshipped.writer.is_busy)
    if fate == "shipped":
        area.shipper.ship = ship
        await rig.deliver()
        await eventually(lambda: _shows(rig, [(0, 4)]))
    await rig.stop("area-0")
    if fate == "torn":
        flip(path, 99)

    await started(rig)
    await rig.store(8, 10)
    kept_s, acknowledged_s = {"killed": (4, 2), "shipped": (4, 4), "torn": (2, 2)}[fate]
    assert await rig.replayed(0, 10) == rig.frames(0, kept_s) + rig.frames(8, 10)
    assert await rig.ranges() == [(0, acknowledged_s), (8, 10)]


async def _shows(rig, expected):
    return await rig.ranges() == expected

"""`status --wait` passes only while a machine can be spared, and prints what it has found."""

import asyncio

import pytest
from support.archive import eventually, open_rig

from swingwatch.cli import status
from swingwatch.cluster import readiness
from swingwatch.protocol.status import AreaStatus


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """Only its stores run. The other nodes are said to be well, and to have `rig.areas`."""
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.areas = [AreaStatus(area, True, sensors=1, usable_sensors=1) for area in (0, 1)]
        monkeypatch.setattr(readiness, "wait_until_healthy", lambda *_, **__: asyncio.sleep(0))
        for module in readiness, status:
            monkeypatch.setattr(module, "area_statuses", lambda _: asyncio.sleep(0, rig.areas))
        rig.start()
        yield rig


async def complaint(rig):
    return await readiness.wait_until_restartable(rig.context("operator"), 0, None) or ""


async def test_the_wait_fails_while_an_area_does_not_reach_one_of_its_stores(rig):
    async def says(words):
        return words in await complaint(rig)

    async def passes():
        return not await complaint(rig)

    await rig.store(0, 1)
    await eventually(lambda: says(f"1 areas or standbys do not reach {min(rig.homes(1))}"))
    await rig.store(0, 1, area=1)
    await eventually(passes)


async def test_the_wait_fails_while_an_area_has_hung(rig):
    rig.areas[1].hung_s = 9.0
    assert "stopped reporting, such as area 1" in await complaint(rig)


async def test_the_verdict_after_a_wait_is_that_of_its_exit_code(rig, monkeypatch):
    monkeypatch.setattr(status, "coordinator_statuses", lambda _: asyncio.sleep(0, []))
    monkeypatch.setattr(status, "warn_of_losses", lambda _: asyncio.sleep(0))
    rig.areas[1].is_behind = True
    said = "\n".join(await status._health(rig.context("operator"), has_waited=True))
    assert "not healthy" not in said and "1 areas have fallen behind" in said

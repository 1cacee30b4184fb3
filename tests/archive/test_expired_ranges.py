"""What has expired is never shown as acknowledged again."""

import asyncio

import pytest
from support.archive import eventually

from swingwatch.archive.errors import ArchiveUnavailable

pytestmark = pytest.mark.slow


async def run_for_an_hour_with_a_short_retention(rig):
    """The samples of the last 50 minutes form one range, and the older part of it expires."""
    rig.start()
    await rig.settled()
    rig.origin_s -= 2700
    await rig.store(2950, 3000, step_s=50)  # or the stores may take the backlog for a stop
    await rig.store(0, 2950, step_s=50)
    await rig.stop()
    rig.config.archive.retention_s = 600
    rig.start()
    await rig.settled()
    await eventually(
        lambda: all(
            s.disk.expired_before_ms > (rig.origin_s + 300) * 1000 for s in rig.stores.values()
        )
    )
    await rig.stop()


async def test_a_longer_retention_does_not_bring_expired_ranges_back(rig):
    await run_for_an_hour_with_a_short_retention(rig)
    rig.config.archive.retention_s = 24 * 3600
    rig.start()
    await rig.settled()
    await asyncio.sleep(1)
    ((from_s, to_s),) = await rig.ranges()
    assert await rig.replayed(from_s, to_s) == rig.frames(from_s, to_s)


async def test_a_restart_does_not_bring_expired_ranges_back(rig, monkeypatch):
    await run_for_an_hour_with_a_short_retention(rig)
    monkeypatch.setattr("swingwatch.archive.store.server.UPKEEP_S", 1.0)  # as released
    rig.start()

    async def first_answer():
        try:
            return await rig.ranges()
        except ArchiveUnavailable:
            return None

    ((from_s, to_s),) = await eventually(first_answer)
    assert await rig.replayed(from_s, to_s) == rig.frames(from_s, to_s)


async def test_st44_a_backlog_that_is_answered_at_once_is_all_acknowledged(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.intake.GATHER_S", 0.5)  # as if after a pause
    rig.start()
    await rig.settled()
    shipper = rig.shipper()
    await eventually(lambda: len(shipper._links.up) == 3)
    rig.feed(0, 60)
    await rig.deliver()

    async def is_whole():  # one store may sync the last promise before the others sync the first
        return await rig.ranges() == [(0, 60)]

    await eventually(is_whole)

"""A range counts as acknowledged only if a store has its samples, after a restore too."""

import shutil

import pytest
from support.archive import eventually
from support.ledger import live_ledger

from swingwatch.archive.spans import ALL_TIME
from swingwatch.cluster.restore import restore
from tests.cluster.test_backup import back_up_all, rig  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("is_emptied", [False, True])
async def test_no_store_believes_a_range_that_a_restore_has_lost(rig, is_emptied):  # noqa: F811
    async with live_ledger(rig.root, rig.config):
        await rig.store(0, 2)
        await back_up_all(rig)
    await rig.store(2, 4)
    for node in rig.config.with_role("store"):
        await rig.wipe(node.name)
    for node in rig.config.with_role("ledger"):
        shutil.rmtree(rig.context(node.name).data_dir, ignore_errors=True)
    await restore(rig.backup, rig.root)
    if is_emptied:
        shutil.rmtree(rig.context(rig.homes()[0]).data_dir)
    rig.start()
    await rig.settled()
    await rig.store(4, 7)

    def knows_the_last(store):
        ends = (end for *_, end in store.disk.promises.within(0, ALL_TIME))
        return max(ends, default=0) > 1000 * (rig.origin_s + 6.9)

    await eventually(lambda: all(map(knows_the_last, rig.stores.values())))
    await eventually(lambda: not any(s.disk.restored._put_off for s in rig.stores.values()))
    lost_ms = 1000 * (rig.origin_s + 3)
    claims = (c for s in rig.stores.values() for c in s.disk.promises.within(0, ALL_TIME))
    assert not [claim for claim in claims if claim[1] <= lost_ms < claim[2]]


async def test_a_range_whose_samples_went_with_every_disk_shows_once_no_restore_is_heard_of(rig):  # noqa: F811
    await rig.store(0, 4)
    for node in rig.config.with_role("store"):
        await rig.wipe(node.name)
    rig.start()
    await rig.settled()
    await eventually(rig.ranges)
    assert await rig.ranges() == [(0, 4)]

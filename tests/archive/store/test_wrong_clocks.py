"""No wrong clock makes a store delete or refuse samples, even if all the stores share it."""

import pytest
from support.archive import eventually

HOUR_S, DAY_S = 3600, 24 * 3600
ERRORS_S = [sign * size_s for size_s in (40, HOUR_S, 2 * DAY_S) for sign in (1, -1)]


async def upkeep(rig):
    for _ in range(2):
        heard = [(peer, peer.latest) for store in rig.stores.values() for peer in store.peers.all]
        await eventually(lambda heard=heard: all(peer.latest is not old for peer, old in heard))
    for store in rig.stores.values():
        store.disk.measure()
        await store.disk.expire()


@pytest.mark.slow
@pytest.mark.parametrize("at_start", [True, False], ids=["at a start", "while running"])
@pytest.mark.parametrize("wrong", [2, 4], ids=["two stores", "all stores"])
@pytest.mark.parametrize("error_s", ERRORS_S)
async def test_samples_are_kept_and_new_ones_are_taken(rig, error_s, wrong, at_start):
    rig.config.archive.retention_s = 600
    rig.start()
    await rig.store(0, 2)
    await upkeep(rig)
    names = [*rig.homes(), rig.spare()]
    if at_start:
        await rig.stop(*names)
    rig.clock_errors_s = dict.fromkeys(names[:wrong], error_s)
    if at_start:
        rig.start()
    await upkeep(rig)
    await rig.store(2, 3)
    rig.clock_errors_s = {}
    await upkeep(rig)
    await rig.store(3, 4)
    assert await rig.replayed(0, 4) == rig.frames(0, 4)


async def test_empty_stores_that_began_with_a_clock_ahead_take_samples_once_it_is_right(rig):
    rig.clock_errors_s = {node.name: 2 * DAY_S for node in rig.config.with_role("store")}
    rig.start()
    await upkeep(rig)
    rig.clock_errors_s = {}
    await upkeep(rig)
    await rig.store(0, 2)


async def test_samples_are_taken_again_after_the_sensors_were_ahead_with_the_clock(rig):
    rig.clock_errors_s = {node.name: 2 * DAY_S for node in rig.config.with_role("store")}
    rig.origin_s += 2 * DAY_S
    rig.start()
    await rig.store(0, 2)
    await upkeep(rig)
    await rig.stop()
    rig.clock_errors_s, rig.origin_s = {}, rig.origin_s - 2 * DAY_S
    rig.start()
    await upkeep(rig)
    await upkeep(rig)
    await rig.store(0, 2)


@pytest.mark.slow
async def test_a_longer_retention_does_not_bring_expired_ranges_back(rig):
    rig.origin_s -= 2700
    rig.start()
    rig.feed(2950, 3000, step_s=50)  # or the stores may take the backlog for a stop
    await rig.store(0, 2950, step_s=50)
    for retention_s in (600, DAY_S):
        await rig.stop()
        rig.config.archive.retention_s = retention_s
        rig.start()
        await upkeep(rig)
    ((from_s, to_s),) = await rig.ranges()
    assert from_s > 300
    assert await rig.replayed(from_s, to_s) == rig.frames(round(from_s), 3000)

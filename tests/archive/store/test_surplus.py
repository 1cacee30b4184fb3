"""A store deletes the copies that belong elsewhere, once their homes have checked their own."""

import asyncio
import copy

import pytest
from msgspec.structs import replace
from support.archive import eventually, flip

from swingwatch.archive.store.repair import Repairer
from swingwatch.archive.store.slots import Slots
from swingwatch.archive.store.surplus import Surplus

OLD, NEW, OTHERS = "store-0", "store-3", ("store-1", "store-2")


def placed(config, **homes_of):
    config = copy.copy(config)
    config.nodes = [
        replace(node, home_of=homes_of.get(node.name.replace("-", ""), [0, 1]))
        if node.role == "store"
        else node
        for node in config.nodes
    ]
    return config


@pytest.fixture
async def moved(rig, monkeypatch):
    """Area 0 has just moved from OLD to NEW, and area 1 stays. No store is running."""
    monkeypatch.setattr("swingwatch.archive.store.surplus.SETTLED_SLOTS", 0)
    monkeypatch.setattr("swingwatch.archive.store.surplus.RETRY_S", 0.05)
    monkeypatch.setattr("swingwatch.archive.sender.SPARE_AFTER_S", 5)
    rig.origin_s -= rig.origin_s % 600 - 1 + 600
    rig.config = rig.earlier = placed(rig.config, store3=[])
    rig.start()
    await rig.settled()
    for area in (0, 1):
        await rig.store_three_copies(0, 10, area)
    await rig.stop()
    rig.config = placed(rig.config, store0=[1], store3=[0])
    return rig


@pytest.fixture
def attempts(monkeypatch):
    ended, free = [], Surplus._free

    async def noted(surplus, *arguments):
        await free(surplus, *arguments)
        ended.append(surplus._name)

    monkeypatch.setattr(Surplus, "_free", noted)
    return ended


async def copy_nothing(*_):
    return False


def log_bytes(rig, name):
    return sum(path.stat().st_size for path in rig.context(name).data_dir.glob("samples/*.log"))


async def test_a_store_frees_its_disk_of_an_area_that_has_moved(moved):
    before_bytes = log_bytes(moved, OLD)
    moved.start()
    await eventually(lambda: not moved.held(OLD))
    assert [len(moved.held(name)) for name in (NEW, *OTHERS)] == [10, 10, 10]
    assert len(moved.held(OLD, 1)) == 10
    assert log_bytes(moved, OLD) < 0.6 * before_bytes
    assert await moved.replayed(0, 10) == moved.frames(0, 10)
    assert all(map(moved.stores[OLD].disk.samples.get, moved.held(OLD, 1)))


async def test_nothing_goes_before_the_new_home_has_it(moved, attempts, monkeypatch):
    monkeypatch.setattr(Repairer, "_copy_samples", copy_nothing)
    moved.start()
    await eventually(lambda: attempts.count(OLD) > 1)
    assert len(moved.held(OLD)) == 10


async def test_nothing_goes_while_a_homes_copy_is_damaged(moved, attempts, monkeypatch):
    with monkeypatch.context() as stalled:
        stalled.setattr(Surplus, "_calm_peers", lambda _: [])
        moved.start()
        await eventually(lambda: len(moved.held(NEW)) == 10)
        monkeypatch.setattr(Repairer, "_copy_samples", copy_nothing)
        await asyncio.sleep(0.2)
        flip(next(moved.context(NEW).data_dir.glob("samples/*.log")), -5)
    await eventually(lambda: attempts.count(OLD) > 1)
    assert (len(moved.held(OLD)), len(moved.held(NEW))) == (10, 9)


async def test_stores_whose_settings_differ_do_not_rely_on_each_other(moved, attempts, monkeypatch):
    with monkeypatch.context() as stalled:
        stalled.setattr(Surplus, "_calm_peers", lambda _: [])
        moved.start()
        await eventually(lambda: len(moved.held(NEW)) == 10)
        await moved.stop(NEW)
        moved.start(NEW, config=moved.earlier)
    await eventually(lambda: min(map(attempts.count, (OLD, NEW))) > 1)
    assert (len(moved.held(OLD)), len(moved.held(NEW))) == (10, 10)


async def test_a_batch_that_arrives_during_the_rewrite_stays(moved, monkeypatch):
    missing, late = Slots.missing, []

    def then_one_arrives(samples, slot, names):
        if samples.folder.name == "trimming" and len(names) == 10 and not late:
            late.extend(moved.shipper(1)._packer.pack([moved.run_of(20, 21)], []))
            moved.stores[OLD].disk.samples.add(slot, late)
        return missing(samples, slot, names)

    monkeypatch.setattr("swingwatch.archive.store.slots.STEP_BYTES", 1)
    monkeypatch.setattr(Slots, "missing", then_one_arrives)
    moved.start()
    await eventually(lambda: not moved.held(OLD))
    assert late[0].name in moved.held(OLD, 1)


async def test_what_was_freed_is_copied_again_when_a_home_is_lost(moved):
    moved.config.archive.absent_s = 0.3
    moved.start()
    for _ in range(2):
        await eventually(lambda: not moved.held(OLD))
        await moved.stop(NEW)
        await eventually(lambda: len(moved.held(OLD)) == 10)
        moved.start(NEW)

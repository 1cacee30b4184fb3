"""Expiry, clocks and full disks."""

import asyncio
import resource
import shutil

import pytest
from support.archive import eventually, open_rig

from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.spool import BatchSpool
from swingwatch.config import ArchiveSettings

DAY_S = 24 * 3600


async def upkeep(rig):
    """Every store hears every other's clock, and then acts on it."""
    for _ in range(2):
        heard = [(peer, peer.latest) for store in rig.stores.values() for peer in store.peers.all]
        await eventually(lambda heard=heard: all(peer.latest is not old for peer, old in heard))
    for store in rig.stores.values():
        await store.disk.expire()


async def test_samples_last_a_full_day_from_their_acknowledgement_and_then_go(rig):
    rig.start()
    await rig.store(0, 2)
    await rig.archive.put_sealed("records-1", b"content")
    rig.pass_time(DAY_S + 3000)  # as if they had been acknowledged from a backlog of 55 minutes
    await upkeep(rig)
    assert await rig.ranges() == [(0, 2)]
    assert await rig.replayed(0, 2) == rig.frames(0, 2)
    rig.pass_time(1500)
    await upkeep(rig)
    assert await rig.ranges() == []
    assert await rig.replayed(0, 2) == b""
    await eventually(lambda: not list(rig.root.glob("data/*/samples/*")))
    assert await rig.archive.get_sealed("records-1") == b"content"


@pytest.mark.parametrize("error_s", [10 * DAY_S, -50 * 365 * DAY_S])
async def test_one_wrong_clock_expires_nothing_and_refuses_nothing(rig, error_s):
    name = rig.homes()[0]
    rig.start()
    await rig.store(0, 2)
    await rig.stop(name)
    rig.clock_errors_s[name] = error_s
    rig.start(name)
    await upkeep(rig)
    await rig.store(2, 3)
    await eventually(lambda: len(rig.held(name)) == 3)
    assert await rig.ranges() == [(0, 3)]
    (problem,) = (await rig.archive.health()).problems
    assert problem.startswith(f"{name}: its clock")


async def test_a_jump_of_the_one_clock_that_all_stores_share_expires_nothing(rig):
    rig.start()
    await rig.store(0, 2)
    await upkeep(rig)
    rig.clock_errors_s = dict.fromkeys(rig.stores, 10 * DAY_S)
    await upkeep(rig)
    assert await rig.replayed(0, 2) == rig.frames(0, 2)


async def test_a_full_disk_stops_acknowledgements_loudly_and_deletes_nothing(rig, monkeypatch):
    rig.start()
    await rig.store(0, 2)
    with monkeypatch.context() as full:
        full.setattr("swingwatch.archive.store.disk.room_bytes", lambda *_: -1)
        await eventually(lambda: all(store.disk.room_bytes < 0 for store in rig.stores.values()))
        rig.feed(2, 6)
        shipper = rig.shipper()
        await eventually(lambda: shipper.ship() or "its disk is full" in str(shipper.problems()))
        health = await rig.archive.health()
        assert not health.acknowledging
        assert sum("its disk is full" in problem for problem in health.problems) == 4
        assert await rig.ranges() == [(0, 2)]
        assert await rig.replayed(0, 6) == rig.frames(0, 2)
        await rig.archive.put_sealed("records-1", b"the ledger can still seal")
    await rig.store(6, 7)
    await rig.deliver()
    assert await rig.replayed(0, 7) == rig.frames(0, 7)
    assert (await rig.archive.health()).acknowledging


@pytest.mark.slow
async def test_a_store_that_skipped_batches_says_so_and_copies_them_once_it_can(
    tmp_path, monkeypatch
):
    """Area 0 is the large one. The new disk is smaller, but has room for everything."""
    async with open_rig(tmp_path, monkeypatch, areas=20) as rig:
        rig.start()
        for _ in range(2):
            await rig.store_three_copies(0, 20)
            rig.origin_s -= 1200
        replaced = rig.homes()[0]
        needed = rig.stores[replaced].disk.samples.usage.total()
        sizes = {replaced: 1.5 * needed}

        def room_bytes(folder, *_):
            store = rig.stores.get(folder.name)
            return sizes.get(folder.name, 1 << 30) - (
                store.disk.samples.usage.total() if store else 0
            )

        await rig.wipe(replaced)
        monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", room_bytes)
        for _ in range(2):  # a restart does not make it forget
            rig.start(replaced)
            status = rig.stores[replaced].status
            await eventually(lambda s=status: "all the samples of areas [0]" in str(s().problems))
            assert len(status().caught_up_with) < 3
            await rig.stop(replaced)
        rig.start(replaced)
        store = rig.stores[replaced]
        await eventually(lambda: any(store.repairer.short_of_room.values()))
        sizes.clear()
        await eventually(lambda: len(store.status().caught_up_with) == 3)
        assert store.disk.samples.usage.total() == needed
        assert "cannot copy" not in str(store.status().problems)


@pytest.mark.slow
async def test_samples_can_be_replayed_from_a_disk_that_is_quite_full(rig):
    """A limit of 0 on the size of files stands for the full disk of one server."""
    rig.start()
    await rig.settled()
    await rig.store_three_copies(0, 5)
    await asyncio.sleep(1)
    for store in rig.stores.values():
        store.disk.samples.close()  # as after ten idle seconds
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        count = await rig.frames_found(0, 5)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert count == 150


@pytest.mark.parametrize("folder", ["samples", "sealed"])
async def test_ls4_a_store_whose_folder_is_deleted_starts_again_and_copies_it_back(rig, folder):
    rig.start()
    await rig.store_three_copies(0, 2)
    name = rig.homes()[0]
    shutil.rmtree(rig.context(name).data_dir / folder)
    assert "was removed" in str(await eventually(lambda: rig.failure(name), 5))
    rig.start(name)
    await eventually(lambda: len(rig.held(name)) == 2)


async def test_js62_new_stores_whose_clocks_are_two_days_ahead_take_samples(rig):
    rig.clock_errors_s = {f"store-{number}": 2 * DAY_S for number in range(4)}
    rig.start()
    await rig.store(0, 2)
    assert await rig.replayed(0, 2) == rig.frames(0, 2)


@pytest.mark.parametrize("error_s", [365 * DAY_S, -3600], ids=["js62", "ra2"])
async def test_an_area_keeps_timely_samples_that_wrong_clocks_refuse(rig, error_s):
    stores = [f"store-{number}" for number in range(4)]
    rig.clock_errors_s = dict.fromkeys(stores, error_s)
    rig.start()
    rig.feed(0, 4)
    shipper = rig.shipper()
    await eventually(
        lambda: shipper.ship() or sum("refuses" in each for each in shipper.problems()) > 1
    )
    await rig.stop(*stores)
    rig.clock_errors_s = {}
    rig.start()
    await rig.deliver()
    await rig.settled()
    assert await rig.replayed(0, 4) == rig.frames(0, 4)


async def test_dr10_a_spool_records_a_gap_before_it_drops_the_batch(tmp_path, monkeypatch):
    old, kept, new = (make_batch(0, at, at + 1, [], Contents([], [])) for at in (1, 2, 3))
    settings = ArchiveSettings(spool_bytes=2 * len(old.blob))
    spool = BatchSpool(tmp_path / "spool", settings)
    await spool.save([old, kept], [])

    async def remove_and_die(names, remove=spool.remove):
        await remove(names)
        raise asyncio.CancelledError

    monkeypatch.setattr(spool, "remove", remove_and_die)
    with pytest.raises(asyncio.CancelledError):
        await spool.save([new], [])
    assert BatchSpool(tmp_path / "spool", settings).read_gaps() == [(1, 2)]


async def test_ra1_a_spool_whose_writes_fail_keeps_its_backlog(tmp_path, monkeypatch):
    batches = [make_batch(0, at, at + 1, [], Contents([], [])) for at in range(30)]
    spool = BatchSpool(tmp_path / "spool", ArchiveSettings())
    await spool.save(batches[:20], [])
    monkeypatch.setattr("swingwatch.archive.spool.room_bytes", lambda *_: 0)
    spool._path(batches[20].name).mkdir()  # so that it cannot be written
    for last in range(21, 30):
        await spool.save(batches[20:last], [])
    assert len(spool.sizes) == 19

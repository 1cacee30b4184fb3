"""Open bugs that were found in the fixes of cluster time, the stores and backups."""

import time

from support.archive import eventually
from support.known import xfail_live

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive

HOUR_S = 3600


async def expire(stores):
    for _ in range(2):
        heard = [(peer, peer.latest) for each in stores.stores.values() for peer in each.peers.all]
        await eventually(lambda heard=heard: all(peer.latest is not old for peer, old in heard))
    for store in stores.stores.values():
        store.disk.measure()
        await store.disk.expire()


async def store_a_second(stores):
    span = round(stores.skipped_s) + 298, round(stores.skipped_s) + 299
    await expire(stores)
    await stores.store(*span)
    await expire(stores)
    return span


async def stop_for(stores, hours):
    await stores.stop()
    stores.skipped_s += hours * HOUR_S
    stores.start()


@xfail_live(reason="ST24: each start begins the wait for an earlier stop afresh")
async def test_st24_a_restart_after_a_long_stop_does_not_put_off_expiry(stores):
    await store_a_second(stores)
    await stop_for(stores, 60)
    first = await store_a_second(stores)
    stores.skipped_s += 22 * HOUR_S
    await store_a_second(stores)
    await stop_for(stores, 0)
    await store_a_second(stores)
    stores.skipped_s += 20 * HOUR_S
    await store_a_second(stores)
    assert not await stores.replayed(*first)


@xfail_live(reason="ST25: `restore` counts a stop that the stores leave uncounted")
async def test_st25_samples_that_had_not_expired_at_a_backup_are_restored(
    stores, folder, monkeypatch
):
    first = await store_a_second(stores)
    await stop_for(stores, 60)
    await store_a_second(stores)
    frames, backup = await stores.replayed(*first), folder / "backup"
    backup.mkdir()
    copy = ArchiveCopy(backup, stores.config.archive.retention_s)
    checklist, _ = await copy.update(stores.archive, held_only=False)
    copy.close()
    checklist.save(backup)
    names = list(stores.stores)
    for name in names:
        await stores.wipe(name)
    now_s = time.time() + stores.skipped_s
    with monkeypatch.context() as later:
        later.setattr(time, "time", lambda: now_s)
        fill_stores(SavedArchive(backup), [stores.context(name) for name in names])
    stores.start()
    await stores.settled()
    assert frames and await stores.replayed(*first) == frames

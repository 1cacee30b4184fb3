"""Open bugs that were found in the fixes of cluster time, the stores and backups."""

import time

from support.archive import eventually
from support.known import xfail_live, xfail_mostly

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive
from swingwatch.protocol.clock import AreaClocks, VotedClock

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


@xfail_mostly(reason="TM7: streams that have just died outvote those that show a pause")
def test_tm7_two_dead_streams_do_not_hide_a_pause_that_eight_others_show():
    clock = VotedClock(coordinators=3, hostile_budget=1, sample_wait_s=0.5)
    clock.vote(0.0, 0.0, AreaClocks(0.0, 0.0, [0.0] * 10, [0.0] * 10), unrecorded_s=0.0)
    clock.compare(AreaClocks(0.0, 20.0, [-2.0] * 2 + [20.0] * 8))
    assert clock.samples_ahead_s


@xfail_mostly(reason="TM8: the samples' usual lead is forgotten while the streams are down")
def test_tm8_samples_that_return_with_their_usual_lead_rule_a_suspend_out():
    clock = VotedClock(coordinators=3, hostile_budget=0, sample_wait_s=0.5)
    for steady_s in range(60):
        step_s, samples = HOUR_S * (steady_s >= 28), 0 if 20 <= steady_s < 30 else 4
        clock.peer_said("peer", steady_s + step_s, None, steady_s)
        areas = AreaClocks(
            step_s, 0.5 if samples else None, [0.5] * samples, [steady_s + 0.5] * samples
        )
        clock.vote(steady_s, steady_s + step_s, areas, unrecorded_s=0.0)
    assert clock.is_confirmed
    assert not clock.may_be_behind

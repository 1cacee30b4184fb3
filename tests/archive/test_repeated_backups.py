"""A backup that is added to has no holes, or says so, and its cost follows what is new."""

from contextlib import closing

import pytest

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.client import Archive
from swingwatch.archive.saved import SavedArchive

pytestmark = pytest.mark.slow


async def losses_of_backup(rig, **options):
    (folder := rig.root / "backup").mkdir(exist_ok=True)
    with closing(ArchiveCopy(folder, rig.config.archive)) as copy:
        checklist, losses = await copy.update(rig.archive, held_only=False, **options)
    checklist.save(folder)
    return losses


@pytest.mark.parametrize("verify", [False, True])
async def test_no_old_log_is_read_before_all_that_is_new_is_fetched(rig, monkeypatch, verify):
    rig.start()
    await rig.store_three_copies(0, 5)
    assert not await losses_of_backup(rig)
    await rig.store_three_copies(5, 8)
    steps, read, fetch = [], SavedArchive.batches, Archive.batches

    async def fetching(*arguments):
        async for batch in fetch(*arguments):
            steps.append("fetch")
            yield batch

    monkeypatch.setattr(SavedArchive, "batches", lambda *a: steps.append("read") or read(*a))
    monkeypatch.setattr(Archive, "batches", fetching)
    assert not await losses_of_backup(rig, verify=verify)
    assert steps[:3] == ["fetch"] * 3 and set(steps[3:]) == {"read"}


async def test_an_old_log_is_read_only_while_the_stores_are_about_to_let_it_go(rig, monkeypatch):
    rig.config.archive.retention_s = 20 * 86_400
    rig.start()
    await rig.store_three_copies(0, 5)
    assert not await losses_of_backup(rig)
    slots, read = [], SavedArchive.batches
    monkeypatch.setattr(SavedArchive, "batches", lambda *a: slots.append(a[1]) or read(*a))
    assert not await losses_of_backup(rig) and not slots
    rig.config.archive.retention_s = 86_400
    assert not await losses_of_backup(rig) and slots
    await rig.let_expire()
    slots.clear()
    await losses_of_backup(rig)
    assert not slots


@pytest.mark.parametrize("is_late", [False, True])
async def test_a_backlog_that_expired_between_two_backups_is_named(rig, is_late):
    """A gap in an area's ranges is no loss as long as what filled it could not have expired."""
    rig.start()
    await rig.store(0, 9)
    await rig.store(0, 3, area=1)
    assert not await losses_of_backup(rig)
    if is_late:
        await rig.store(3, 9, area=1)
        await rig.let_expire()
    named = [loss for loss in await losses_of_backup(rig) if loss.startswith("area")]
    gap = f"[{rig.origin_s + 2.999:.3f}, {rig.origin_s + 8.999:.3f})"
    assert [(loss[:6], loss[-len(gap) :]) for loss in named] == [("area 1", gap)] * is_late


async def test_samples_that_expired_between_two_backups_are_named_once(rig):
    rig.start()
    await rig.store_three_copies(0, 5)
    assert not await losses_of_backup(rig)
    await rig.store_three_copies(5, 8)
    await rig.let_expire()
    (loss,) = await losses_of_backup(rig)
    assert loss.startswith(f"samples expired before they were copied: [{rig.origin_s + 4.999:.3f}")
    assert not await losses_of_backup(rig)


async def test_samples_that_expire_during_a_backup_are_named(rig, monkeypatch):
    rig.start()
    await rig.store_three_copies(0, 5)
    copy = ArchiveCopy._copy

    async def too_late(*arguments):
        await rig.let_expire()
        await copy(*arguments)

    monkeypatch.setattr(ArchiveCopy, "_copy", too_late)
    (loss,) = await losses_of_backup(rig)
    assert "expired before they were copied" in loss and f"{rig.origin_s + 4.999:.3f})" in loss

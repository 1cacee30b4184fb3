"""A backup that is added to has no holes, or says so, and its cost follows what is new."""

from contextlib import closing

import pytest

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.client import Archive
from swingwatch.archive.saved import SavedArchive

pytestmark = pytest.mark.slow


async def losses_of_backup(rig, **options):
    (folder := rig.root / "backup").mkdir(exist_ok=True)
    with closing(ArchiveCopy(folder, rig.config.archive.retention_s)) as copy:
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
    assert steps[:3] == ["fetch"] * 3 and set(steps[3:]) == ({"read"} if verify else set())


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

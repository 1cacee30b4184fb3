"""Backups while the ledger or the stores are down."""

import shutil
from contextlib import suppress

import pytest
from support.archive import open_rig

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Find
from swingwatch.archive.saved import SavedArchive
from swingwatch.cluster.backup import back_up
from swingwatch.cluster.restore import restore
from swingwatch.errors import UserError
from swingwatch.ledger.chain import Unavailable
from tests.cluster.test_backup_faults import back_up_all, rig  # noqa: F401

pytestmark = pytest.mark.slow


def batches_in(folder):
    saved = SavedArchive(folder)
    return {batch.name for slot in saved.logs for batch in saved.batches(slot)}


def silence_the_listings(patch):
    """Gives the requests that went unanswered. Each of those takes 4 s."""
    unanswered, ask_all = [], StoreLinks.ask_all

    async def ask(links, request, *rest, **options):
        if isinstance(request, Find):
            unanswered.append(request)
            return {}
        return await ask_all(links, request, *rest, **options)

    patch.setattr(StoreLinks, "ask_all", ask)
    return unanswered


async def test_tb4_no_samples_enter_another_clusters_backup(rig, tmp_path, monkeypatch):  # noqa: F811
    await back_up_all(rig)
    before = batches_in(rig.backup / "archive")
    (tmp_path / "other").mkdir()
    async with open_rig(tmp_path / "other", monkeypatch) as other:
        other.start()
        await other.store(0, 5, area=1)
        with suppress(Unavailable, UserError):
            await back_up(other.context("operator"), rig.backup, held_only=False)
    assert batches_in(rig.backup / "archive") == before


async def test_tb5_the_samples_of_a_first_backup_with_no_ledger_can_be_restored(rig):  # noqa: F811
    await rig.cluster.stop(*rig.cluster.keepers)
    with suppress(Unavailable):
        await back_up_all(rig)
    await rig.stop()
    shutil.rmtree(rig.root / "data")
    with pytest.raises(UserError, match="only the samples are restored"):
        await restore(rig.backup, rig.root)
    rig.start()
    await rig.settled()
    assert await rig.replayed(0, 5) == rig.frames(0, 5)


async def test_tb7_a_backup_gives_up_once_no_store_answers(rig, monkeypatch):  # noqa: F811
    for slot in range(1, 4):
        await rig.store(-600 * slot, 1 - 600 * slot, area=1)
    unanswered = silence_the_listings(monkeypatch)
    with suppress(ArchiveUnavailable):
        await back_up_all(rig)
    assert len(unanswered) <= 4


async def test_tb8_backups_succeed_again_after_one_that_the_stores_left(rig, monkeypatch):  # noqa: F811
    await rig.store(30, 35, area=1)
    with monkeypatch.context() as patch, suppress(ArchiveUnavailable):
        silence_the_listings(patch)
        await back_up_all(rig)
    await rig.let_expire()
    assert await back_up_all(rig)


async def test_sn1_a_first_backup_that_is_cut_short_stays_its_clusters(rig, tmp_path, monkeypatch):  # noqa: F811
    async def fill_the_disk(*_):
        raise OSError("no space left")

    await rig.cluster.stop(*rig.cluster.keepers)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="no space"):
        patch.setattr("swingwatch.archive.backup.ArchiveCopy._owed", fill_the_disk)
        await back_up_all(rig)
    assert (before := batches_in(rig.backup / "archive"))
    (tmp_path / "other").mkdir()
    async with open_rig(tmp_path / "other", monkeypatch) as other:
        other.start()
        await other.store(0, 5, area=1)
        with suppress(Unavailable, UserError):
            await back_up(other.context("operator"), rig.backup, held_only=False)
    assert batches_in(rig.backup / "archive") == before

"""What an area has spooled, and what a replay has written, outlast a power cut."""

import asyncio
import os
import threading
from pathlib import Path

import pytest
from support.archive import eventually

from swingwatch.archive import shipper
from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.export import export
from swingwatch.archive.spool import BatchSpool
from swingwatch.config import ArchiveSettings
from swingwatch.nodes.side_writer import SideWriter

BATCHES = [make_batch(0, at, at + 1, [], Contents([], [])) for at in range(3)]


@pytest.fixture
def synced(monkeypatch):
    """What each file or folder held at its last sync, by its inode."""
    held, fsync = {}, os.fsync

    def note(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}")
        held[path.stat().st_ino] = (
            {each.name for each in path.iterdir()} if path.is_dir() else path.read_bytes()
        )
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", note)
    return held


def after_a_power_cut(synced, folder):
    names = synced.get(folder.stat().st_ino, ())
    return {name: synced.get((folder / name).stat().st_ino, b"") for name in names}


async def test_nx5_the_spools_files_and_their_removal_are_synced(tmp_path, synced):
    spool = BatchSpool(folder := tmp_path / "spool", ArchiveSettings(reserve_bytes=0))
    await spool.save(BATCHES, [])
    await spool.synced()
    assert "spool" in synced[tmp_path.stat().st_ino]
    assert set(after_a_power_cut(synced, folder).values()) == {batch.blob for batch in BATCHES}
    await spool.remove([batch.name for batch in BATCHES[1:]])
    await spool.synced()
    assert list(after_a_power_cut(synced, folder).values()) == [BATCHES[0].blob]


async def test_a_sync_that_hangs_holds_up_no_later_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: disk_returns.wait())
    disk_returns = threading.Event()
    spool = BatchSpool(tmp_path / "spool", ArchiveSettings(reserve_bytes=0))
    try:
        async with asyncio.timeout(30):
            for batch in BATCHES:
                await spool.save([batch], [])
    finally:
        disk_returns.set()
    assert len(list((tmp_path / "spool").iterdir())) == len(BATCHES)
    await spool.synced()


async def test_nx5_a_torn_file_is_called_dropped_only_if_the_stores_lack_its_times(rig):
    spool = rig.context("area-0").data_dir / "spool"
    rig.feed(0, 4)
    await rig.stop("area-0")
    *stored, lost = sorted(spool.iterdir())
    lost.unlink()
    rig.start()
    await rig.settled()
    await rig.deliver()
    await rig.store(4, 5)
    await rig.stop("area-0")
    for path in (*stored, lost):
        path.touch()
    await rig.deliver()
    assert list(map(rig.relative, rig.shipper().backlog().dropped)) == [(3, 4)]
    await eventually(lambda: not list(spool.iterdir()))


async def test_an_export_is_synced_before_it_is_called_done(rig, tmp_path, synced):
    async def runs():
        yield rig.run_of(0, 1)

    (folder := tmp_path / "out").mkdir()
    await export(runs(), path := folder / "a.c37")
    assert path.name in synced[folder.stat().st_ino]
    assert synced[path.stat().st_ino] == path.read_bytes()


async def test_a_failure_to_learn_what_the_last_process_stored_is_tried_again(rig, monkeypatch):
    attempts, inherit = [], shipper.inherit

    def fail_once(*arguments):
        attempts.append(arguments)
        if len(attempts) == 1:
            raise ValueError
        return inherit(*arguments)

    monkeypatch.setattr(shipper, "inherit", fail_once)
    monkeypatch.setattr(shipper, "INHERIT_AGAIN_S", 0.01)
    rig.shipper()
    await eventually(lambda: len(attempts) == 2)


async def test_a_side_writer_is_free_again_after_any_failure():
    (writer := SideWriter("its frames")).start(lambda: 1 / 0)
    await eventually(lambda: not writer.is_busy)

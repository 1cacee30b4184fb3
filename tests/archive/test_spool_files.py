"""A spool on a disk that runs out of inodes, or takes nothing at all."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest
from support.archive import eventually

from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.spool import BatchSpool
from swingwatch.config import ArchiveSettings


def fail(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


async def test_ra3_a_spool_leaves_inodes_and_keeps_the_newest(rig, monkeypatch):
    def count(folder):
        return SimpleNamespace(f_files=100, f_favail=13 - len(list(folder.iterdir())))

    monkeypatch.setattr("swingwatch.archive.spool.os", SimpleNamespace(statvfs=count))
    for second in range(5):
        rig.feed(second, second + 1)
        await rig.stop()
    assert list(map(rig.relative, rig.shipper().backlog().dropped)) == [(0, 2)]
    rig.start()
    await rig.settled()
    await rig.deliver()
    assert await rig.replayed(0, 5) == rig.frames(2, 5)


@pytest.mark.parametrize("are_stored_in_time", [False, True])
async def test_ra3_samples_that_were_only_in_memory_are_named_after_a_restart(
    rig, monkeypatch, are_stored_in_time
):
    monkeypatch.setattr(BatchSpool, "_write", fail)
    monkeypatch.setattr(BatchSpool, "_write_gaps", fail)
    rig.feed(0, 4)
    await eventually(lambda: rig.shipper().ship() or rig.shipper()._spool.unsaved.read())
    if are_stored_in_time:
        rig.start()
        await rig.deliver()
    await rig.stop("area-0")
    dropped = list(map(rig.relative, rig.shipper().backlog().dropped))
    assert dropped == ([] if are_stored_in_time else [(0, 4)])
    await rig.stop("area-0")
    assert not rig.shipper().backlog().dropped


async def test_rb4_a_spool_on_a_disk_with_no_free_block_keeps_the_newest(tmp_path, monkeypatch):
    *old, new = (make_batch(0, at, at + 1, [], Contents([], [])) for at in range(20))
    spool = BatchSpool(tmp_path / "spool", ArchiveSettings())
    await spool.save(old, [])
    most_files = len(list(tmp_path.rglob("*")))

    def open_if_there_is_room(path, flags, *mode, real=os.open):
        if not Path(path).exists() and len(list(tmp_path.rglob("*"))) >= most_files:
            fail()
        return real(path, flags, *mode)

    with monkeypatch.context() as full:
        full.setattr("swingwatch.archive.spool.room_bytes", lambda *_: 0)
        full.setattr(os, "open", open_if_there_is_room)
        for _ in range(3):
            await spool.save([new], [])
    assert new.name in spool.sizes


async def test_rb4_a_drop_that_frees_nothing_is_remembered_and_not_repeated(tmp_path, monkeypatch):
    *old, new = (make_batch(0, at, at + 1, [], Contents([], [])) for at in range(20))
    spool = BatchSpool(tmp_path / "spool", ArchiveSettings())
    await spool.save(old, [])
    monkeypatch.setattr("swingwatch.archive.spool.room_bytes", lambda *_: 0)
    monkeypatch.setattr(BatchSpool, "_write_gaps", fail)
    assert [len(await spool.save([new], [])) for _ in range(3)] == [3, 0, 0]
    assert BatchSpool(tmp_path / "spool", ArchiveSettings()).read_gaps() == [(0, 3)]

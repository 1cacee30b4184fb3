"""A spool on a disk that runs out of inodes, or takes nothing at all."""

import errno
import os
from types import SimpleNamespace

import pytest
from support.archive import eventually

from swingwatch.archive.spool import BatchSpool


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
    def fail(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(BatchSpool, "_write", fail)
    monkeypatch.setattr(BatchSpool, "_write_gaps", fail)
    rig.feed(0, 4)
    await eventually(lambda: rig.shipper().ship() or rig.shipper()._spool.read_unsaved())
    if are_stored_in_time:
        rig.start()
        await rig.deliver()
    await rig.stop("area-0")
    dropped = list(map(rig.relative, rig.shipper().backlog().dropped))
    assert dropped == ([] if are_stored_in_time else [(0, 4)])
    await rig.stop("area-0")
    assert not rig.shipper().backlog().dropped

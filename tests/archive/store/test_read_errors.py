"""A read that fails says nothing about the data."""

import errno
import os
import shutil
import sqlite3
from contextlib import closing, nullcontext
from pathlib import Path

import pytest
from support.archive import eventually

from swingwatch.archive.batch import Batch, Contents, make_batch
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.store.log import BatchLog
from swingwatch.archive.store.slots import Slots


def fail(*_):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


async def test_reads_that_fail_on_all_stores_for_a_while_destroy_nothing(rig, monkeypatch):
    """They go on failing while the held samples are due to be trimmed."""
    rig.start()
    await rig.store_three_copies(0, 5)
    await rig.hold("event", 0, 2.5)
    await rig.archive.put_sealed("records-1", b"content")
    disks = [rig.stores[home].disk for home in rig.homes()]
    with monkeypatch.context() as failing:
        failing.setattr(os, "pread", fail)
        with pytest.raises(MissingSpans):
            await rig.replayed(0, 5)
        rig.pass_time(48 * 3600)
        await eventually(lambda: all(disk.held_usage for disk in disks))
        failing.setattr(Path, "read_bytes", fail)
        assert not any(store.disk.sealed.get("records-1") for store in rig.stores.values())
    await eventually(lambda: all(len(rig.held(home)) == 3 for home in rig.homes()))
    held = set(rig.held(rig.homes()[0]))  # on a busy machine, the spare store has copies too
    await eventually(lambda: held.issuperset(rig.held(rig.spare())))
    assert await rig.replayed(0, 5) == rig.frames(0, 3)
    await eventually(lambda: all(disk.sealed.get("records-1") for disk in disks))


async def test_what_lies_on_a_bad_sector_is_copied_again(rig, monkeypatch):
    rig.start()
    await rig.store_three_copies(0, 5)
    await rig.archive.put_sealed("records-1", b"content")
    disk, names = rig.stores[rig.homes()[0]].disk, rig.held(rig.homes()[0])
    await eventually(lambda: disk.sealed.names)
    bad_file = rig.root / "bad-sector"
    bad_file.hardlink_to(disk.folder / "sealed" / "records-1")
    bad_bytes = {path.stat().st_ino: path.stat().st_size for path in disk.folder.rglob("*.log")}
    pread, read_bytes, usage = os.pread, Path.read_bytes, disk.samples.usage.total()
    monkeypatch.setattr(
        os,
        "pread",
        lambda fd, n, at: (
            fail() if at < bad_bytes.get(os.fstat(fd).st_ino, 0) else pread(fd, n, at)
        ),
    )
    monkeypatch.setattr(
        Path, "read_bytes", lambda p: fail() if p.samefile(bad_file) else read_bytes(p)
    )
    await eventually(lambda: all(map(disk.samples.get, names)))
    await eventually(lambda: disk.sealed.get("records-1"))
    assert disk.samples.usage.total() == usage


def test_a_read_error_at_the_start_of_a_log_does_not_empty_it(tmp_path, monkeypatch):
    log = BatchLog(path := tmp_path / "1.log")
    log.append([Batch(None, [], b"a batch")])
    log.close()
    monkeypatch.setattr(os, "pread", fail)
    BatchLog(path).close()
    assert path.read_bytes().endswith(b"a batch")


def fail_as_sqlite_does(using):
    """On an open connection, it reports EIO as damage."""
    with pytest.raises(OSError, match="malformed"), using:
        error = sqlite3.DatabaseError("database disk image is malformed")
        error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
        raise error


@pytest.mark.slow
@pytest.mark.parametrize("bad_at", [0, 12], ids=["the separator", "a batch"])
async def test_a_log_that_is_set_aside_stays_until_all_of_it_was_read(rig, monkeypatch, bad_at):
    rig.start()
    await rig.store_three_copies(0, 5)
    slot, pread = rig.held(rig.homes()[0])[0].slot, os.pread
    with monkeypatch.context() as failing:
        failing.setattr(os, "pread", lambda fd, n, at: fail() if at == bad_at else pread(fd, n, at))
        for home in rig.homes():
            fail_as_sqlite_does(rig.stores[home].disk.samples.using(slot))
        for home in rig.homes():
            await rig.stores[home].scrubber.salvage()
    await eventually(lambda: not list(rig.root.glob("data/*/samples/*.damaged")))
    assert await rig.replayed(0, 5) == rig.frames(0, 5)


@pytest.mark.slow
async def test_ranges_that_no_store_can_read_for_a_while_come_back(rig, impatient, monkeypatch):
    rig.start()
    await rig.store_three_copies(0, 5)
    await rig.stop("area-0")
    stores = list(rig.stores.values())
    with monkeypatch.context() as failing:
        failing.setattr(shutil, "copyfile", fail)
        for store in stores:
            fail_as_sqlite_does(store.disk.promises._using())
        await eventually(
            lambda: all(
                peer.complete_in == store.disk.promises.incarnation
                for store in stores
                for peer in store.peers.all
            )
        )
        with pytest.raises(ArchiveUnavailable):
            await rig.ranges()
    await rig.settled()
    assert await rig.ranges() == [(0, 5)]
    await eventually(lambda: not list(rig.root.glob("data/*/*.damaged*")))


def test_a_log_takes_up_its_separator_again_once_it_can_be_read(tmp_path, monkeypatch):
    with closing(BatchLog(path := tmp_path / "1.log")) as log:
        log.append([Batch(None, [], b"a batch")])
    with monkeypatch.context() as failing:
        failing.setattr(os, "pread", fail)
        log = BatchLog(path)
    with closing(log):
        log.append([Batch(None, [], b"a batch")])
    assert path.read_bytes().count(path.read_bytes()[:8]) == 2


@pytest.mark.parametrize("is_all_bad", [False, True], ids=["its start", "all of it"])
def test_a_batch_that_a_log_takes_while_unreadable_is_found_without_the_index(
    tmp_path, monkeypatch, is_all_bad
):
    batches = [make_batch(0, at, at + 1, [], Contents([], [])) for at in range(3)]
    with closing(Slots(tmp_path)) as slots:
        slots.add(0, batches[:2])
    pread = os.pread
    with monkeypatch.context() as failing, closing(Slots(tmp_path)) as slots:
        failing.setattr(
            os, "pread", lambda fd, n, at: fail() if is_all_bad or not at else pread(fd, n, at)
        )
        with pytest.raises(OSError, match="separator") if is_all_bad else nullcontext():
            slots.add(0, batches[2:])
    with closing(BatchLog(tmp_path / "0.log")) as log:
        assert list(log.whole_batches()) == [batches[: 2 if is_all_bad else 3]]

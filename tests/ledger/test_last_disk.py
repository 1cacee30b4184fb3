"""What a crash leaves of a log, judged by etcd itself, and `recover` from such a disk."""

import asyncio
import json
import shutil
from itertools import islice
from pathlib import Path

import pytest
from support.ledger import after_loss, append_refusals, complains, operate, saved

from swingwatch.ledger import disk, members, wal
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import put
from swingwatch.ledger.process import EtcdProcess

pytestmark = pytest.mark.slow

A, B, C = (f"ledger-{number}" for number in range(3))
PAGE = 4096


def frames_of(content):
    """Where each starts, and the end."""
    at = 0
    while header := int.from_bytes(content[at : at + 8], "little"):
        yield at
        at += 8 + header % (1 << 56) + (header >> 56) % 8
    yield at


async def etcds_verdict(context, folder):
    """The index of the last entry that it starts with, or None if it refuses the log."""
    process = EtcdProcess(context, find_etcd(), folder)
    process.log_file.unlink()
    process.start({})
    try:
        while process.is_alive():
            await asyncio.sleep(0.05)
            lines = process.log_file.read_text().splitlines() if process.log_file.exists() else []
            for said in (json.loads(line)["msg"] for line in lines if "newRaft" in line):
                return int(said.partition("lastindex: ")[2].partition(",")[0])
        return None
    finally:
        process.stop()


async def test_os9_os10_a_log_ends_where_etcd_says(cluster, ledger, tmp_path):
    await append_refusals(ledger, 5)
    await ledger.etcd.transact([put(b"small", b"s" * 100)])
    await ledger.etcd.transact([put(b"large", b"L" * 450_000)])
    for _ in range(3):
        await ledger.etcd.transact([put(b"last", b"z" * 100_000)])
    name = await cluster.leader()
    await cluster.stop(*cluster._tasks)
    folder = cluster.keepers[name].disk.etcd
    [path] = wal.log_files(folder)
    whole = path.read_bytes()
    *starts, end = frames_of(whole)
    large, small = whole.index(b"L" * 99) // PAGE * PAGE + PAGE, whole.index(b"s" * 99)

    def zeroed(at, size):
        return whole[:at] + bytes(size) + whole[at + size :]

    def with_a_snapshot_beyond_the_commit():
        path.write_bytes(whole)
        _, (_, crc) = islice(wal._fields(memoryview(whole)[starts[-1] + 8 :]), 2)
        last = wal._Tail(crc, end)
        wal._append(path, last, [(wal.SNAPSHOT, wal.protobuf(9000, 2))])
        return path.read_bytes()

    cases = {
        "whole": whole,
        "a page lost, far from the end": zeroed(large, PAGE),
        "a sector lost": zeroed(large + 9 * PAGE, 512),
        "a length lost": zeroed(starts[-4], 8),
        "the file cut in a frame": whole[: large + 100],
        "less than a sector lost": zeroed(large, 100),
        "a bit flipped": whole[:small] + b"r" + whole[small + 1 :],
        "a snapshot that was not committed": with_a_snapshot_beyond_the_commit(),
    }
    ours, theirs = {}, {}
    for case, content in cases.items():
        path.write_bytes(content)
        ours[case] = (read := wal.read_log_end(folder)) and read.index
        copy = shutil.copytree(folder, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
        theirs[case] = await etcds_verdict(cluster.context(name), copy)
        shutil.rmtree(copy)
    assert ours == theirs
    assert None in theirs.values() and len(set(theirs.values())) >= 4


async def leave_only_a(cluster, ledger):
    head = await append_refusals(ledger, 5)
    await saved(cluster, ledger, A)
    await cluster.stop(A, B, C)
    cluster.wipe(B)
    cluster.wipe(C)
    return head


async def order_recovery(cluster):
    cluster.start(A, B, C)
    await complains(cluster, B, "ledger recover")
    return await operate(cluster, "recover", A, "--accept-loss")


async def test_os8_a_disk_whose_database_is_ahead_of_its_log_is_recovered(cluster, ledger):
    absent = cluster.config.named("store-0")
    await append_refusals(ledger, 1)
    for _ in range(6):
        await ledger.etcd.transact([put(b"cut", b"from the log")])
    await members.add_learner(ledger.etcd, cluster.config.named(A), absent)
    head = await leave_only_a(cluster, ledger)
    [path] = wal.log_files(cluster.keepers[A].disk.etcd)
    content = path.read_bytes()
    cut = max(at for at in frames_of(content) if at < content.index(b"1/record/%016d" % 2))
    path.write_bytes(content[:cut])
    assert await order_recovery(cluster) == 0
    await cluster.voting()
    async with cluster.client() as reader:
        assert await reader.verify_chain() == after_loss(head)


@pytest.mark.parametrize(
    "step",
    [
        "swingwatch.ledger.wal.Log.commit_all",
        "swingwatch.ledger.recovery._mark_loss",
        "swingwatch.ledger.members.list_members",
        "swingwatch.ledger.disk.Disk.approve_draft",
        "swingwatch.ledger.disk.Disk.clear",
        "swingwatch.ledger.keeper.Keeper.start_in_place",
    ],
)
async def test_os8_a_kill_at_any_step_of_recover_leaves_a_disk_to_run_it_from(
    cluster, ledger, monkeypatch, step
):
    """The folder is saved as it is at that step, so nothing that tidies up afterwards counts."""
    head, folder = await leave_only_a(cluster, ledger), cluster.context(A).data_dir
    log, is_killed = cluster.keepers[A].disk.log_digest(), asyncio.Event()

    def kill(*_):
        shutil.copytree(folder, cluster.root / "killed", ignore=shutil.ignore_patterns("*.tmp"))
        is_killed.set()
        raise OSError("killed")

    with monkeypatch.context() as patch:
        patch.setattr(step, kill)
        order = asyncio.create_task(order_recovery(cluster))
        await asyncio.wait_for(is_killed.wait(), 30)
        order.cancel()
        await cluster.stop(A, B, C)
    cluster.wipe(A)
    (cluster.root / "killed").rename(folder)
    if step.endswith("clear"):  # half of it has gone
        shutil.rmtree(folder / "etcd" / "member" / "snap")
    if step.endswith(("clear", "start_in_place")):
        cluster.start(A, B, C)
    else:
        assert cluster.keepers[A].disk.log_digest() == log
        assert await order_recovery(cluster) == 0
    await cluster.voting()
    async with cluster.client() as reader:
        assert await reader.verify_chain() == after_loss(head)


async def test_os8_a_recovery_that_fails_changes_nothing(cluster, ledger, monkeypatch):
    async def fail(_):
        raise Unavailable("it went wrong")

    await leave_only_a(cluster, ledger)
    files = [path for path in cluster.keepers[A].disk.etcd.rglob("*") if path.is_file()]
    before = list(map(Path.read_bytes, files))
    monkeypatch.setattr("swingwatch.ledger.recovery._mark_loss", fail)
    order = asyncio.create_task(order_recovery(cluster))
    await complains(cluster, A, "it went wrong")
    order.cancel()
    assert list(map(Path.read_bytes, files)) == before


async def test_os11_a_database_that_etcd_has_renamed_is_synced(cluster, ledger, monkeypatch):
    folder, synced = cluster.keepers[A].disk.etcd / "member" / "snap", asyncio.Queue()
    await asyncio.sleep(0.5)
    old = (folder / "db").stat().st_ino
    monkeypatch.setattr(
        disk, "sync_folder", lambda path: synced.put_nowait((path, (path / "db").stat().st_ino))
    )
    await ledger.etcd.ask(cluster.config.named(A), "maintenance/defragment", {}, dict)
    new = (folder / "db").stat().st_ino
    assert new != old
    async with asyncio.timeout(30):
        while await synced.get() != (folder, new):
            pass

"""The log of a member that has run for a long time."""

import asyncio
import random
import sys
import tracemalloc

import google_crc32c
import numpy as np
import pytest
from support.known import xfail_always
from support.ledger import append_refusals, eventually, live_ledger

from swingwatch.config import NodeContext
from swingwatch.ledger import scrub, wal
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import put
from swingwatch.ledger.wal import Log, LogEnd, protobuf
from swingwatch.native import raft_log

TERM = (1 << 61) + 5


def write_log(folder, entries):
    """In two files. The ids need all 64 bits, as etcd's do."""
    (folder / "member" / "wal").mkdir(parents=True)
    for number, half in enumerate(np.array_split(np.arange(1, entries + 1), 2)):
        crc = wal._Frames(wal.log_files(folder)).tail.crc or 12345
        (path := folder / "member" / "wal" / f"{number}.wal").touch()
        frames = [(wal.CRC, b""), (wal.METADATA, protobuf(2**64 - 1, 2**64 - 2))]
        frames += [(wal.ENTRY, protobuf(0, TERM, index)) for index in half.tolist()]
        wal._append(path, wal._Tail(crc), frames)
    return folder


def test_lf7_python_does_no_work_for_each_frame(tmp_path):
    write_log(tmp_path, entries := 3 * wal.FRAMES_PER_SCAN)
    calls = []
    sys.setprofile(lambda *_: calls.append(None))
    try:
        end, own_id = (log := Log(tmp_path)).end, log.membership().own_id
    finally:
        sys.setprofile(None)
    assert (end, own_id) == (LogEnd(TERM, entries, 2**64 - 2), 2**64 - 1)
    assert len(calls) < entries / 10


@xfail_always(reason="FL7: the scrub holds the whole log in memory, which then stays allocated")
def test_the_scrub_needs_less_memory_than_the_log_is_long(tmp_path):
    disk = Disk(NodeContext(tmp_path, None, "ledger-0"))
    files = wal.log_files(write_log(disk.etcd, entries := 2 * wal.FRAMES_PER_SCAN))
    tracemalloc.start()
    try:
        disk.log_damage(entries)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < sum(path.stat().st_size for path in files)


def test_a_file_must_continue_the_one_before_it(tmp_path):
    first, _ = wal.log_files(write_log(tmp_path, 10))
    first.write_bytes(first.read_bytes()[: wal._Frames([first]).table[-2, wal.END]])
    with pytest.raises(wal.DamagedLog, match=r"1\.wal is damaged at byte 8"):
        Log(tmp_path)


def plain_scan(content):
    at = crc = 0
    while header := int.from_bytes(content[at : at + 8], "little"):
        record = memoryview(content)[at + 8 : at + 8 + header % 2**56]
        at += 8 + header % 2**56 + (header >> 56) % 8
        (_, kind, stated, *_), data = wal._parse(record)
        true = google_crc32c.extend(crc, bytes(data))
        yield [kind, stated, true, bytes(data), at, *wal._parse(data).numbers[1:4]]
        crc = stated


def scan(content):
    out = np.empty((99, wal.COLUMNS), np.int64)
    rows = out[: raft_log.scan(content, 0, 0, out)].tolist()
    assert all(0 <= row[3] <= row[4] <= row[5] <= len(content) for row in rows)
    return [[*row[:3], content[row[3] : row[4]], *row[5:]] for row in rows]


def test_the_kernel_reads_what_plain_python_does_and_stays_within_a_damaged_file(tmp_path):
    chance, frames = random.Random(7), []
    for size in range(40):
        numbers = protobuf(*(chance.getrandbits(chance.randrange(63)) for _ in range(3)))
        frames.append((wal.ENTRY, numbers + bytes([0x22, size]) + chance.randbytes(size)))
    (path := tmp_path / "0.wal").touch()
    wal._append(path, wal._Tail(), frames)
    whole = list(plain_scan(content := path.read_bytes()))
    assert scan(content) == whole and len(whole) == len(frames)
    for at in range(len(content)):
        before = [row for row in whole if row[4] <= at]
        assert scan(content[:at]) == before
        assert scan(content[:at] + chance.randbytes(1) + content[at + 1 :])[: len(before)] == before


def test_lf5_a_flipped_bit_in_an_older_file_is_found(tmp_path):
    disk = Disk(NodeContext(tmp_path, None, "ledger-0"))
    first, _ = wal.log_files(write_log(disk.etcd, 10))
    assert not disk.log_damage(10)
    first.write_bytes(first.read_bytes().replace(protobuf(0, TERM, 3), protobuf(0, TERM, 2)))
    assert "is damaged" in disk.log_damage(10)


@pytest.mark.slow
async def test_lf5_a_lost_sector_of_the_log_is_mended_while_etcd_runs(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr(scrub, "WHOLE_EVERY_S", 1)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await ledger.etcd.transact([put(b"filler", b"L" * 4000)])
        head = await append_refusals(ledger, 5)
        disk = cluster.keepers["ledger-0"].disk
        with wal.log_files(disk.etcd)[0].open("r+b") as file:
            file.seek(file.read(1 << 20).index(b"L" * 99))
            file.write(bytes(1024))
        await eventually(lambda: asyncio.sleep(0, "ledger-0: rejoining" in caplog.text))
        await eventually(lambda: asyncio.sleep(0, (disk.etcd / "proved").exists()))
        await cluster.voting()
        assert wal.read_log_end(disk.etcd) and await ledger.verify_chain() == head

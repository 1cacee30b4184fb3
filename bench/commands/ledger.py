"""Times the ledger's appends, catching up, growth and sealed lookups, on real etcd and stores."""

import argparse
import asyncio
import random
import time
from contextlib import aclosing

import msgspec
import psutil
import uvloop

from bench.ledger_rig import (
    FIRST_END,
    PATIENCE_S,
    STATE,
    LedgerRig,
    make_record,
    next_records,
    open_ledger_rig,
    spread,
)
from swingwatch.ledger import keys
from swingwatch.ledger.chain import MAX_APPEND, Entry, Head, plan_append
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import put
from swingwatch.ledger.members import status_of
from swingwatch.ledger.sealed import Segment, Summary
from swingwatch.ledger.upkeep import SEGMENT_RECORDS

WINDOWS_A_DAY = 43_200
HOURS = 36


async def append(rig: LedgerRig, ledger: Ledger) -> None:
    head = await ledger.claim(await ledger.head())
    acknowledged_s, followed_s = [], []

    async def arrival_s() -> float:
        await anext(entries)
        return time.perf_counter()

    async with Ledger(rig.context("gateway-0")) as reader, aclosing(reader.follow(0)) as entries:
        for _ in range(1000):
            records, arrival = next_records(head), asyncio.create_task(arrival_s())
            await asyncio.sleep(0.02)
            started_s = time.perf_counter()
            head = await ledger.append(head, records, STATE)
            acknowledged_s.append(time.perf_counter() - started_s)
            followed_s.append(await arrival - started_s)
    print("append to acknowledgement:", spread(acknowledged_s))
    print("append to a follower:", spread(followed_s))


async def catch_up(rig: LedgerRig, ledger: Ledger) -> None:
    head = await ledger.claim(await ledger.head())
    for batch in (16, 64, MAX_APPEND):
        before = await status_of(ledger.etcd, ledger.etcd.members[0])
        took_s = []
        for _ in range(WINDOWS_A_DAY // 6 // batch):
            records, started_s = next_records(head, batch, areas=1000, modes=0), time.perf_counter()
            head = await ledger.append(head, records, STATE, timeout_s=PATIENCE_S)
            took_s.append(time.perf_counter() - started_s)
        after = await status_of(ledger.etcd, ledger.etcd.members[0])
        assert before and after
        print(
            f"4 h of refusals, {batch} at a time: {sum(took_s):.1f} s, "
            f"{after.raft_term - before.raft_term} elections; each {spread(took_s)}"
        )


async def growth(rig: LedgerRig, ledger: Ledger) -> None:
    head = await ledger.claim(await ledger.head())
    print("hour  database  sealed records  etcd's own memory  its mapped files  keeper")
    for hour in (1, 2, *range(4, HOURS + 1, 4)):
        while head.sequence < hour * WINDOWS_A_DAY // 24:
            head = await ledger.append(head, next_records(head), STATE, timeout_s=PATIENCE_S)
        status = await status_of(ledger.etcd, ledger.etcd.members[0])
        etcds = [psutil.Process(rig.etcd_pid(name)).memory_info() for name in rig.members]
        keepers = [psutil.Process(rig.processes[name].pid).memory_info() for name in rig.members]
        sealed = sum(int(pair.value) for pair in (await ledger.etcd.range(keys.SEALED)).kvs)
        assert status
        print(
            f"{hour:4}{status.db_size >> 20:10}{sealed:16}"
            f"{max(m.rss - m.shared for m in etcds) >> 20:19}"
            f"{max(m.shared for m in etcds) >> 20:18}"
            f"{max(m.rss for m in keepers) >> 20:8}",
            flush=True,
        )
    started_s = time.perf_counter()
    assert await ledger.verify_chain() == head
    print(f"verified {head.sequence} records in {time.perf_counter() - started_s:.1f} s")
    rig.kill(rig.members[0])
    rig.start(rig.members[0])
    started_s = time.perf_counter()
    await rig.all_vote()
    print(f"a member rejoined in {time.perf_counter() - started_s:.1f} s")


async def year(rig: LedgerRig, ledger: Ledger) -> None:
    """A year's catalogue. Only the segments that are looked up have their records in the stores."""
    firsts = range(0, 365 * WINDOWS_A_DAY, SEGMENT_RECORDS)
    summaries = {}
    for first in firsts:
        ends = FIRST_END + 2 * first, FIRST_END + 2 * (first + SEGMENT_RECORDS - 1)
        summaries[first] = Summary(first + 1, first + SEGMENT_RECORDS, "-" * 52, {"window": ends})
    probes = []
    for first in random.sample(firsts, 20):
        entries = _entries_from(first)
        segment = Segment.pack(entries)
        summaries[first] = segment.summary()
        await ledger.archive.put_sealed(segment.summary().name, msgspec.msgpack.encode(segment))
        probes.append(random.sample(entries, 2))
    steps = [
        put(keys.segment(s.last_sequence), msgspec.msgpack.encode(s)) for s in summaries.values()
    ]
    for start in range(0, len(steps), 1000):
        await ledger.etcd.transact(steps[start : start + 1000], timeout_s=PATIENCE_S)
    took_s = []
    async with Ledger(rig.context("gateway-0")) as reader:
        for entry in (entry for pair in probes for entry in pair):
            started_s = time.perf_counter()
            assert await reader.get("window", entry.slot.end) == entry
            took_s.append(time.perf_counter() - started_s)
    print(f"first lookup among {len(firsts)} segments: {took_s[0] * 1000:.0f} ms")
    print("in another segment:", spread(took_s[2::2]))
    print("in the same segment:", spread(took_s[1::2]))


def _entries_from(first: int) -> list[Entry]:
    head, entries = Head(sequence=first), []
    for number in range(first, first + SEGMENT_RECORDS):
        planned = plan_append(head, [make_record(number, areas=400, modes=4)], b"")
        head = planned.after
        entries += planned.entries
    return entries


PARTS = {"append": append, "catch-up": catch_up, "growth": growth, "year": year}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--only", choices=PARTS, help="by default, all in turn")


def run(options: argparse.Namespace) -> None:
    for part in [options.only] if options.only else PARTS:
        uvloop.run(_measure(part))


async def _measure(part: str) -> None:
    writer = "ledger-0" if part == "year" else "coordinator-0"  # only a keeper may seal
    async with open_ledger_rig() as rig, Ledger(rig.context(writer)) as ledger:
        await PARTS[part](rig, ledger)

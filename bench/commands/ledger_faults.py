"""Fails ledger members under a steady writer, and checks that every acknowledged record stays."""

import argparse
import asyncio
import os
import random
import shutil
import signal
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial

import uvloop

from bench.ledger_rig import STATE, LedgerRig, next_records, open_ledger_rig
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import insist
from swingwatch.ledger.members import leading_member

WRITE_EVERY_S = 0.02


class Faults:
    """Each returns once every keeper runs again, with at most one bad disk."""

    def __init__(self, rig: LedgerRig, chance: random.Random) -> None:
        self._rig, self._chance = rig, chance

    async def kill_etcd(self, name: str) -> None:
        os.kill(self._rig.etcd_pid(name), signal.SIGKILL)

    async def pause_etcd(self, name: str) -> None:
        pid = self._rig.etcd_pid(name)
        os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(1.5)
        os.kill(pid, signal.SIGCONT)

    async def bad_disk(self, name: str) -> None:
        await self._copy(name)
        self._rig.kill(name)
        await self._spoil(name)
        self._rig.start(name)

    async def kill_mid_rejoin(self, name: str) -> None:
        for _ in range(3):
            self._rig.kill(name)
            self._rig.start(name)
            await asyncio.sleep(self._chance.uniform(0.1, 0.8))

    async def kill_all_mid_rejoin(self, name: str) -> None:
        await self.kill_mid_rejoin(name)
        self._rig.kill(*self._rig.members)
        await self._start_all()

    async def kill_all_with_lag_and_bad_disk(self, name: str) -> None:
        others = [member for member in self._rig.members if member != name]
        lagging, spoilt = self._chance.sample(others, 2)
        await self._copy(spoilt)
        self._rig.kill(lagging)
        await asyncio.sleep(0.5)
        self._rig.kill(name, spoilt)
        await self._spoil(spoilt)
        await self._start_all()

    async def kill_all_with_damaged_disk(self, name: str) -> None:
        self._rig.kill(*self._rig.members)
        database = self._rig.context(name).data_dir / "etcd" / "member" / "snap" / "db"
        with database.open("r+b") as file:
            file.write(self._chance.randbytes(16384))
        await self._start_all()

    async def _start_all(self) -> None:
        for name in self._chance.sample(self._rig.members, len(self._rig.members)):
            self._rig.start(name)
            await asyncio.sleep(self._chance.uniform(0, 0.5))

    async def _copy(self, name: str) -> None:
        folder, copy = self._rig.context(name).data_dir, self._rig.root / "copy"
        shutil.rmtree(copy, ignore_errors=True)
        skipped = shutil.ignore_patterns("*.tmp")
        with suppress(shutil.Error):  # etcd is running, and may delete a file meanwhile
            await asyncio.to_thread(shutil.copytree, folder, copy, ignore=skipped)
        await asyncio.sleep(self._chance.uniform(0, 0.5))

    async def _spoil(self, name: str) -> None:
        folder = self._rig.context(name).data_dir
        await asyncio.to_thread(shutil.rmtree, folder)
        if self._chance.random() < 2 / 3:
            (self._rig.root / "copy").rename(folder)


KINDS = [name for name in vars(Faults) if not name.startswith("_")]


class Traffic:
    def __init__(self) -> None:
        self.acknowledged: list[str] = []
        self.followed: list[str] = []
        self.waits_s: list[float] = []

    async def write(self, ledger: Ledger, every_s: float = WRITE_EVERY_S) -> None:
        """A ledger that lost a record fences this writer, which ends the run."""
        head = await insist(partial(ledger.claim, await insist(ledger.head)))
        while True:
            started_s = time.perf_counter()
            head = await insist(partial(ledger.append, head, next_records(head), STATE))
            self.waits_s.append(time.perf_counter() - started_s)
            self.acknowledged.append(head.hash)
            await asyncio.sleep(every_s)

    async def follow(self, ledger: Ledger) -> None:
        async for entry in ledger.follow(0):
            self.followed.append(entry.hash)

    async def flows(self) -> None:
        wanted = len(self.acknowledged) + 5
        while min(len(self.acknowledged), len(self.followed)) < wanted:
            await asyncio.sleep(WRITE_EVERY_S)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--each", type=int, default=10, help="faults of each kind")
    parser.add_argument("--seed", type=int, default=0)


def run(options: argparse.Namespace) -> int:
    return uvloop.run(_run(options.each, random.Random(options.seed)))


async def _run(each: int, chance: random.Random) -> int:
    traffic = Traffic()
    gaps_s, repairs_s = defaultdict(list), defaultdict(list)
    async with (
        open_ledger_rig() as rig,
        Ledger(rig.context("coordinator-0")) as ledger,
        asyncio.TaskGroup() as group,
    ):
        tasks = [group.create_task(work(ledger)) for work in (traffic.write, traffic.follow)]
        for kind in chance.sample(KINDS * each, len(KINDS) * each):
            await traffic.flows()
            leader = await leading_member(rig.context("operator")) or rig.members[0]
            traffic.waits_s.clear()
            await getattr(Faults(rig, chance), kind)(leader)
            started_s = time.perf_counter()
            await rig.all_vote()
            repairs_s[kind].append(time.perf_counter() - started_s)
            await traffic.flows()
            gaps_s[kind].append(max(traffic.waits_s))
        for task in tasks:
            task.cancel()
        head = await ledger.verify_chain()
    for kind in KINDS:
        print(f"{kind}: longest write {_range(gaps_s[kind])}; all vote {_range(repairs_s[kind])}")
    count = min(len(traffic.acknowledged), len(traffic.followed))
    is_whole = head.hash in traffic.acknowledged[-1:] or head.sequence > len(traffic.acknowledged)
    is_whole &= traffic.followed[:count] == traffic.acknowledged[:count]
    print(f"{len(traffic.acknowledged)} records: {'none' if is_whole else 'SOME'} lost or altered")
    return 0 if is_whole else 1


def _range(seconds: list[float]) -> str:
    return f"{sorted(seconds)[len(seconds) // 2]:.2f} s, worst {max(seconds):.2f} s"

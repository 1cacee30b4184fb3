"""Strikes the ledger's members at random under a steady writer, each in a network of its own.

It fails if an acknowledged record is lost or altered, or if the ledger does not heal by itself.
"""

import argparse
import asyncio
import mmap
import random
import re
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial
from itertools import permutations
from pathlib import Path

import uvloop

from bench.commands.ledger_faults import Traffic
from bench.ledger_rig import PATIENCE_S, LedgerRig
from drill import sandbox
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local
from swingwatch.ledger import keys
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import BrokenChain, Head, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import Range, insist
from swingwatch.ledger.members import leading_member

SHORTEST_CUT_S = 5.0
LOGGED_ENTRIES = 6500  # after so many, a learner gets the leader's database file


class Faults:
    """Each leaves the network whole. At most one disk is bad."""

    def __init__(self, rig: LedgerRig, ledger: Ledger, options: argparse.Namespace) -> None:
        self._rig, self._ledger, self._options = rig, ledger, options
        self._chance = random.Random(options.seed)
        self._hosts = {name: rig.config.named(name).host for name in rig.members}

    async def cut_all(self) -> None:
        await self._cut(list(permutations(self._rig.members, 2)))

    async def cut_some(self) -> None:
        routes = list(permutations(self._rig.members, 2))
        await self._cut(self._chance.sample(routes, self._chance.randint(1, len(routes))))

    async def cut_between_survivors(self) -> None:
        """The lost machines return only once the ledger takes records again."""
        lost = self._chance.sample(self._rig.members, (len(self._rig.members) - 1) // 2)
        self._rig.kill(*lost)
        await self.cut_all()

    async def restarts(self) -> None:
        for name in self._chance.sample(self._rig.members, len(self._rig.members)):
            self._restart(name)
            await asyncio.sleep(self._chance.uniform(0, 2))

    async def empty_disk(self) -> None:
        self._rig.kill(name := self._chance.choice(self._rig.members))
        shutil.rmtree(self._rig.context(name).data_dir)
        self._start(name)

    async def empty_disk_during_a_rejoin(self) -> None:
        rejoining, lost = self._chance.sample(self._rig.members, 2)
        self._restart(rejoining)
        await asyncio.sleep(self._chance.uniform(0.2, 2))
        self._rig.kill(rejoining, lost)
        shutil.rmtree(self._rig.context(lost).data_dir)
        self._start(rejoining, lost)

    async def old_disk(self) -> None:
        name = self._chance.choice(self._rig.members)
        folder, copy = self._rig.context(name).data_dir, self._rig.root / "copy"
        with suppress(shutil.Error):  # etcd is running, and may delete a file meanwhile
            await asyncio.to_thread(shutil.copytree, folder, copy)
        await asyncio.sleep(2)
        stopped = self._chance.choice([[name], self._rig.members])
        self._rig.kill(*stopped)
        shutil.rmtree(folder)
        copy.rename(folder)
        self._start(*stopped)

    async def damaged_disk(self) -> None:
        """One bit of a record flips on the leader, and then the others restart."""
        leader = await leading_member(self._rig.context("operator")) or self._rig.members[0]
        entry = (await insist(partial(self._ledger.page, self._chance.randrange(100))))[0]
        database = self._rig.context(leader).data_dir / "etcd" / "member" / "snap" / "db"
        offset, bit = self._chance.randrange(len(entry.body)), 1 << self._chance.randrange(8)
        with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as stored:
            for found in list(re.finditer(re.escape(entry.body), stored[:])):
                stored[found.start() + offset] ^= bit
        for name in self._rig.members:
            if name != leader:
                self._restart(name)
                await self._rig.all_vote()
        async with asyncio.timeout(PATIENCE_S):
            while not await self._has(leader, entry.sequence, entry.body):
                await asyncio.sleep(0.2)

    async def _has(self, name: str, sequence: int, body: bytes) -> bool:
        node, request = self._rig.config.named(name), {"key": keys.record(sequence)}
        with suppress(Unavailable):
            found = await self._ledger.etcd.ask(node, "kv/range", request, Range)
            return found.kvs[0].value == body
        return False

    def _start(self, *names: str) -> None:
        self._rig.start(*names, in_namespaces=True)

    def _restart(self, name: str) -> None:
        self._rig.kill(name)
        self._start(name)

    async def _cut(self, routes: list[tuple[str, str]]) -> None:
        sandbox.cut((self._hosts[source], self._hosts[target]) for source, target in routes)
        ratio = self._options.longest_cut_s / SHORTEST_CUT_S
        await asyncio.sleep(SHORTEST_CUT_S * ratio ** self._chance.random() ** 0.5)
        if self._options.for_good:
            self._strand_connections()
        sandbox.cut([])

    def _strand_connections(self) -> None:
        for name in self._rig.processes:
            node = self._rig.config.named(name)
            listing = ["ss", "-N", node.machine, "-Htn", "state", "established"]
            lines = subprocess.check_output([*listing, f"dport = {node.peer_port}"], text=True)
            for port in (line.split()[2].rpartition(":")[2] for line in lines.splitlines()):
                for end, side in (("saddr", "sport"), ("daddr", "dport")):
                    rule = f"ip {end} {node.host} tcp {side} {port} drop"
                    subprocess.run(["nft", f"add rule ip drill forward {rule}"], check=True)


KINDS = [name for name in vars(Faults) if not name.startswith("_")]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--members", type=int, choices=(3, 4, 5), default=3)
    add("--each", type=int, default=2, help="faults of each kind")
    add("--kinds", nargs="+", choices=KINDS, default=KINDS)
    add("--longest-cut-s", type=float, default=300)
    # A harsher cut, with no gain to measure. It is off as real connections do recover. Use it after
    # a change to the keepers: journal/switches.md.
    add("--for-good", action="store_true", help="etcd's connections never recover from a cut")
    add("--dir", type=Path, help="keeps the logs")
    add("--seed", type=int, default=0)


def run(options: argparse.Namespace) -> int:
    find_etcd()
    description = describe_local(Simulated(areas=8), sandbox.SUBNET, 1)
    for number in range(3, options.members):
        description.machines[f"machine-{number}"].roles.append("ledger")
    config = configure(description, None)
    sandbox.enter()
    sandbox.connect({node.machine: node.host for node in config.with_role("ledger")})
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        certify_all(root := options.dir or Path(scratch), config)
        rig = LedgerRig(root, config)
        try:
            return uvloop.run(_storm(rig, options))
        finally:
            rig.kill(*rig.processes)


async def _storm(rig: LedgerRig, options: argparse.Namespace) -> int:
    traffic, healing_s = Traffic(), defaultdict(list)
    kinds = options.kinds * options.each
    random.Random(options.seed).shuffle(kinds)
    rig.start(*rig.members, in_namespaces=True)
    await rig.found_without_stores()
    await rig.all_vote()
    async with Ledger(rig.context("coordinator-0")) as ledger:
        faults, writer = (
            Faults(rig, ledger, options),
            asyncio.create_task(traffic.write(ledger, 0.1)),
        )
        for _ in range(LOGGED_ENTRIES // 50 if "damaged_disk" in kinds else 0):
            await asyncio.gather(*(ledger.head(timeout_s=PATIENCE_S) for _ in range(50)))
        while len(traffic.acknowledged) < (200 if "damaged_disk" in kinds else 1):
            if writer.done():
                writer.result()
            await asyncio.sleep(0.1)
        for kind in kinds:
            struck_s = time.monotonic()
            try:
                await getattr(faults, kind)()
                ended_s, count = time.monotonic(), len(traffic.acknowledged)
                async with asyncio.timeout(PATIENCE_S):
                    while len(traffic.acknowledged) < count + 2 and not writer.done():
                        await asyncio.sleep(0.02)
                healing_s[kind].append(time.monotonic() - ended_s)
                rig.start(*set(rig.members) - set(rig.processes), in_namespaces=True)
                await rig.all_vote()
            except (TimeoutError, BrokenChain) as error:
                print(f"{kind}: the ledger did NOT heal: {error!r}")
                return 1
            took_s = ended_s - struck_s
            print(f"{kind}, {took_s:.0f} s: records {healing_s[kind][-1]:.1f} s later", flush=True)
        was_fenced = writer.done()
        writer.cancel()
        head = await insist(ledger.head)
        stored = [entry.hash async for entry in ledger.verified(Head(), head)]
    is_whole = not was_fenced and stored[: len(traffic.acknowledged)] == traffic.acknowledged
    print(f"{len(traffic.acknowledged)} records: {'none' if is_whole else 'SOME'} lost or altered")
    return 0 if is_whole else 1

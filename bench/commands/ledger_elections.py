"""Fails etcd's leader in each way, across three distant sites, and times the longest append.

Each member has a network stack of its own. A router process delays and drops their packets.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import signal
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from statistics import mean, median

import uvloop

from bench.commands.slow_disks import slow_syncs
from bench.ledger_rig import STATE, LedgerRig, highest_term, next_records
from bench.tunnels import open_tunnel
from drill import sandbox
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.local import lay_out
from swingwatch.gateway.overdue import OVERDUE_AFTER_S
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import insist
from swingwatch.ledger.members import leading_member
from swingwatch.system.linux import die_with

CUTS = ("deaf", "mute", "isolated")
KINDS = (*CUTS, "paused", "killed", "stopped", "delayed", "lossy")
SITES = 3
WRITE_EVERY_S, FAULT_S = 0.05, 5.0
LOSS, LOSSY_S = 0.2, 20.0  # of the leader's packets, each way
DELAYED_S = 0.5  # the round trip of all links between sites, in that fault
SETTLING_S = 1.0
MENDING_S = 4.0  # after a cut, TCP's back-off keeps some of etcd's streams stalled


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--each", type=int, default=10, help="faults of each kind")
    add("--kinds", nargs="+", choices=KINDS, default=KINDS)
    add("--round-trips-ms", type=float, nargs=SITES, default=[20, 40, 60], help="0-1, 0-2, 1-2")
    add("--election-ms", type=int, help="default: the usual, which is also the least")
    add("--sync-s", type=float, help="slows every disk during each fault; needs strace")
    add("--dir", type=Path, help="keeps the logs")
    add("--seed", type=int, default=0)


def run(options: argparse.Namespace) -> None:
    find_etcd()
    sandbox.enter()
    network = Network(options.round_trips_ms)
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        config = lay_out(4, sandbox.SUBNET, 1)
        if options.election_ms:
            config.ledger.election_ms = options.election_ms
            config.ledger.heartbeat_ms = options.election_ms // 10
        certify_all(root := options.dir or Path(scratch), config)
        rig = LedgerRig(root, config)
        try:
            uvloop.run(_measure(rig, network, options))
        finally:
            rig.kill(*rig.processes)


class Network:
    """Site N is the namespace `machine-N`. This process's own is a fourth, beside `client_site`."""

    def __init__(self, round_trips_ms: Sequence[float]) -> None:
        self._round_trips_ms = round_trips_ms
        self.deaf, self.mute, self.client_site = (multiprocessing.Value("i", -1) for _ in range(3))
        self.lossy = multiprocessing.Value("i", -1)
        self.is_delayed = multiprocessing.Value("i", 0)
        self._tunnels = [open_tunnel(site, site < SITES) for site in range(SITES + 1)]
        router = multiprocessing.get_context("fork").Process(target=self._route, daemon=True)
        router.start()

    def _route(self) -> None:
        die_with(os.getppid())
        loop = asyncio.new_event_loop()
        for source, tunnel in enumerate(self._tunnels):
            loop.add_reader(tunnel, self._forward, loop, source)
        loop.run_forever()

    def _forward(self, loop: asyncio.AbstractEventLoop, source: int) -> None:
        packet = os.read(self._tunnels[source], 1 << 16)
        target = packet[19] - 1  # the last byte of its IPv4 destination
        if packet[0] >> 4 != 4 or source == self.mute.value or target == self.deaf.value:
            return
        if self.lossy.value in (source, target) and random.random() < LOSS:
            return
        a, b = (max(0, self.client_site.value) if s == SITES else s for s in (source, target))
        delay_s = 0 if a == b else self._round_trips_ms[a + b - 1] / 2000
        if delay_s and self.is_delayed.value:
            delay_s = DELAYED_S / 2
        loop.call_later(delay_s, os.write, self._tunnels[target], packet)


async def _measure(rig: LedgerRig, network: Network, options: argparse.Namespace) -> None:
    chance, waits_s = random.Random(options.seed), list[float]()

    async def write(ledger: Ledger) -> None:
        head = await ledger.claim(await ledger.head())
        while True:
            started_s = time.perf_counter()
            head = await insist(partial(ledger.append, head, next_records(head), STATE))
            waits_s.append(time.perf_counter() - started_s)
            await asyncio.sleep(WRITE_EVERY_S)

    rig.start(*rig.members, in_namespaces=True)
    await rig.found_without_stores()
    await rig.all_vote()
    async with Ledger(rig.context("coordinator-0")) as ledger, asyncio.TaskGroup() as group:
        writer = group.create_task(write(ledger))
        for kind in options.kinds:
            longest_s, usual_s = [], []
            term = await highest_term(ledger)
            for _ in range(options.each):
                await rig.all_vote()
                await asyncio.sleep(SETTLING_S)
                leader = await leading_member(rig.context("operator")) or rig.members[0]
                site = rig.members.index(leader)
                network.client_site.value = (site + chance.randint(1, 2)) % SITES
                await asyncio.sleep(chance.uniform(0.5, 0.7))
                usual_s += waits_s[-5:]
                waits_s.clear()
                failed_at_s = time.time()
                with ExitStack() as disks:
                    for name in rig.members if options.sync_s else ():
                        disks.enter_context(slow_syncs(rig.etcd_pid(name), options.sync_s))
                    await _fail(kind, rig, network, site)
                await asyncio.sleep(WRITE_EVERY_S)
                await rig.all_vote()
                longest_s.append(max(waits_s, default=FAULT_S))
                with (rig.root / "faults.log").open("a") as faults:
                    print(f"{failed_at_s:.3f} {kind} {leader} {longest_s[-1]:.3f}", file=faults)
            print(
                f"{kind}: longest append, median {median(longest_s):.2f} s, "
                f"mean {mean(longest_s):.2f} s, worst {max(longest_s):.2f} s; "
                f"usually {median(usual_s):.2f} s; {await highest_term(ledger) - term} terms; "
                f"{sum(each > OVERDUE_AFTER_S for each in longest_s)} long enough to miss a window",
                flush=True,
            )
        writer.cancel()


async def _fail(kind: str, rig: LedgerRig, network: Network, site: int) -> None:
    name = rig.members[site]
    pid = rig.etcd_pid(name)
    network.deaf.value = site if kind in ("deaf", "isolated") else -1
    network.mute.value = site if kind in ("mute", "isolated") else -1
    if kind in ("paused", "killed"):
        os.kill(pid, signal.SIGSTOP if kind == "paused" else signal.SIGKILL)
    elif kind == "stopped":
        rig.processes[name].terminate()
    network.is_delayed.value = kind == "delayed"
    network.lossy.value = site if kind == "lossy" else -1
    await asyncio.sleep(LOSSY_S if kind == "lossy" else FAULT_S)
    network.lossy.value = -1
    network.is_delayed.value = False
    network.deaf.value = network.mute.value = -1
    if kind in CUTS:
        await asyncio.sleep(MENDING_S)
    elif kind == "paused":
        with suppress(ProcessLookupError):  # its keeper has started another
            os.kill(pid, signal.SIGCONT)
    elif kind == "stopped":
        rig.kill(name)
        rig.start(name, in_namespaces=True)

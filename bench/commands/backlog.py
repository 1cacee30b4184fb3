"""Cuts off the last of three sites, and times how long its backlog then takes to drain.

Each site has a store, a third of the areas, and a network stack of its own with Reno, which on
lossy links is as fast as CUBIC. A router process delays, limits and drops the packets. All halves
of one site share a process, and compare their batches in it.
"""

import argparse
import asyncio
import logging
import math
import os
import random
import signal
import tempfile
import time
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path
from typing import Any, cast

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from bench.archive.crowd import spin
from bench.archive.load import cpu_s
from bench.archive.traffic import Traffic
from bench.tunnels import open_tunnel
from drill import sandbox
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.store.server import Store
from swingwatch.arrays import RATE_HZ, STEP_S
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Description, Machine, Simulated, configure
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.config import NodeContext
from swingwatch.system.linux import die_with, hold_to
from swingwatch.system.workers import Job, Workers

SITES, CUT_SITE = 3, 2
LOOK_S, SETTLING_S = 5, 15
OLDER_A_SECOND = 30  # batches
BYTES, DROPPED, QUEUED_S, PACKETS = range(4)  # what the router counts, in each direction


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=150)
    add("--streams", type=int, default=1, help="of about 30 sensors, in each area")
    add("--standbys", action="store_true", help="each in the site after its area's")
    add("--round-trips-ms", type=float, nargs=SITES, default=[12, 28, 40], help="0-1, 0-2, 1-2")
    add("--loss", type=float, default=0, help="of the last site's packets, each way")
    add("--mbit-s", type=float, default=1000, help="of the last site's link, each way")
    add("--queue-s", type=float, default=0.1, help="of that link")
    add("--cut-s", type=float, default=60)
    add("--older-s", type=int, default=0, help="of further samples, which come during the cut")
    add("--pause", action="store_true", help="pauses all stores, in place of the cut")
    add("--spinners", type=int, default=0, help="processes that share one core with the stores")
    add("--seconds", type=float, default=300, help="after which it gives up")
    add("--seed", type=int, default=1)


def run(options: argparse.Namespace) -> None:
    sandbox.enter()
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        Trial(Path(scratch), options).run()


class Trial:
    def __init__(self, root: Path, options: argparse.Namespace) -> None:
        roles: list[Any] = ["coordinator", "ledger", "store", "gateway", "simulated-areas"]
        machines = {
            f"machine-{site}": Machine(
                host=f"{sandbox.SUBNET}.{site + 1}",
                site=f"site-{site}",
                roles=roles + ["sensors"] * (site == 0),
            )
            for site in range(SITES)
        }
        simulation = Simulated(areas=options.areas, standbys=options.standbys)
        self._config = configure(Description(simulation=simulation, machines=machines), None)
        certify_all(root, self._config)
        allow_descriptors(self._config)
        self._root, self._options, self._traffic = root, options, Traffic(root, options.seed)
        self._halves = self._config.with_role("area", "standby")
        self._forks, self._started_s = get_context("fork"), int(time.time())
        self._is_cut, self._has_failed = self._shared(1), self._shared(1)
        self._link = self._shared(2, 4)  # out of the last site, and into it
        self._lags_s, self._spooled = self._shared(2, len(self._halves))
        self._is_behind, self._stored = self._shared(2, SITES)

    def _shared(self, *shape: int) -> np.ndarray:
        return np.frombuffer(self._forks.Array("d", math.prod(shape), lock=False)).reshape(shape)

    def run(self) -> None:
        tunnels = [open_tunnel(site) for site in range(SITES)]
        jobs = [(job, site) for job in (self._be_store, self._be_halves) for site in range(SITES)]
        processes = [self._forks.Process(target=_in_site, args=job) for job in jobs]
        processes.append(self._forks.Process(target=self._route, args=(tunnels,)))
        core, *others = sorted(os.sched_getaffinity(0))
        count = self._options.spinners
        spinners = [self._forks.Process(target=spin, args=(core,)) for _ in range(count)]
        try:
            for process in processes + spinners:
                process.start()
            watched = [psutil.Process(process.pid) for process in processes]
            if spinners:
                hold_to([each.pid for each in watched[:SITES]], [core])
                hold_to([each.pid for each in watched[SITES:]], others)
            self._watch(watched)
        finally:
            for process in processes + spinners:
                process.kill()
                process.join()

    def _watch(self, processes: list[psutil.Process]) -> None:
        options = self._options
        time.sleep(SETTLING_S)
        give_up_s = time.monotonic() + options.seconds
        while (self._spooled.any() or self._is_behind.any()) and time.monotonic() < give_up_s:
            self._look("starting", processes, LOOK_S)
        self._look("before", processes, 2 * LOOK_S)
        self._has_failed[0], self._is_cut[0] = True, not options.pause
        for store in processes[:SITES] if options.pause else ():
            store.send_signal(signal.SIGSTOP)
        self._look("during", processes, options.cut_s)
        self._is_cut[0], healed_s, drained_s = False, time.monotonic(), math.inf
        for store in processes[:SITES]:
            store.send_signal(signal.SIGCONT)
        while (passed_s := time.monotonic() - healed_s) < options.seconds:
            drained_s = math.inf if self._spooled.any() else min(drained_s, passed_s)
            if drained_s < math.inf and not self._is_behind.any():
                print(f"spools were empty after {drained_s:.0f} s, all after {passed_s:.0f} s")
                return
            self._look(f"{passed_s + LOOK_S:4.0f} s", processes, LOOK_S)
        print(f"it has not drained after {options.seconds:.0f} s")

    def _look(self, when: str, processes: list[psutil.Process], for_s: float) -> None:
        link, used_s = self._link.copy(), np.array([cpu_s(each) for each in processes])
        time.sleep(for_s)
        link, used_s = self._link - link, np.array([cpu_s(each) for each in processes]) - used_s
        packets = np.maximum(1, link[:, PACKETS])
        print(
            f"{when}: {self._spooled.sum():.0f} batches on {np.count_nonzero(self._spooled)} "
            f"spools; newest acknowledged {np.median(self._lags_s):.0f} s ago, at most "
            f"{self._lags_s.max():.0f}; stores have {_listed(self._stored / 1e6)} MB, "
            f"{self._is_behind.sum():.0f} behind; out/in {_listed(link[:, BYTES] / for_s / 1e3)} "
            f"kB/s, queue {_listed(1e3 * link[:, QUEUED_S] / packets)} ms, overflow "
            f"{_listed(100 * link[:, DROPPED] / packets)}%; busy {_listed(100 * used_s / for_s)}%",
            flush=True,
        )

    def _route(self, tunnels: list[int]) -> None:
        die_with(os.getppid())
        loop, options, free_at_s = uvloop.new_event_loop(), self._options, [0.0, 0.0]
        link, chance = cast(Any, self._link.data), random.Random(options.seed)

        def forward(source: int, packet: bytes) -> None:
            target = packet[19] - 1  # the last byte of its IPv4 destination
            if packet[0] >> 4 != 4 or not 0 <= target < SITES:
                return
            delay_s = options.round_trips_ms[source + target - 1] / 2000
            if CUT_SITE in (source, target):
                if self._is_cut[0]:
                    return
                way, now_s = int(target == CUT_SITE), time.monotonic()
                queued_s = max(0.0, free_at_s[way] - now_s)
                link[way, PACKETS] += 1
                link[way, QUEUED_S] += queued_s
                if queued_s > options.queue_s:
                    link[way, DROPPED] += 1
                    return
                link[way, BYTES] += len(packet)
                free_at_s[way] = now_s + queued_s + 8e-6 * len(packet) / options.mbit_s
                if chance.random() < options.loss:
                    return
                delay_s += free_at_s[way] - now_s
            # The timers are too coarse to keep packets in order, so each takes its line's first.
            lines[source, target].append(packet)
            loop.call_later(delay_s, deliver, source, target)

        def deliver(source: int, target: int) -> None:
            os.write(tunnels[target], lines[source, target].popleft())

        def read(source: int) -> None:
            with suppress(BlockingIOError):
                for _ in range(64):
                    forward(source, os.read(tunnels[source], 2048))

        lines = defaultdict[tuple[int, int], deque[bytes]](deque)
        for source, tunnel in enumerate(tunnels):
            os.set_blocking(tunnel, False)
            loop.add_reader(tunnel, read, source)
        loop.run_forever()

    async def _be_store(self, site: int) -> None:
        store = Store(NodeContext(self._root, self._config, f"store-{site}"))
        running = asyncio.create_task(store.run())
        while not running.done():
            self._is_behind[site] = len(store.repairer.caught_up_with) < SITES - 1
            self._stored[site] = store.disk.samples.usage.total()
            await asyncio.sleep(0.5)
        await running

    async def _be_halves(self, site: int) -> None:
        setattr(Workers, "stream", _in_this_process)  # noqa: B010
        own = (at for at, node in enumerate(self._halves) if node.site == f"site-{site}")
        await asyncio.gather(*map(self._be_half, own))

    async def _be_half(self, at: int) -> None:
        node, options = self._halves[at], self._options
        shipper = Shipper(NodeContext(self._root, self._config, node.name))
        shipper.rest(node.role == "standby")

        def add(first: int, stop: int) -> None:
            for n in range(options.streams):
                run = self._traffic.run(node.number + n, first, stop, time.time())
                shipper.add(replace(run, stream=f"stream-{n}"))

        running, older_s = asyncio.create_task(shipper.run(lambda: None)), options.older_s
        reached = math.ceil(time.time() * RATE_HZ)
        while not running.done():
            await asyncio.sleep((0.4 - time.time()) % 1)
            add(reached, reached := math.ceil(time.time() * RATE_HZ))
            shown = shipper._ranges._shown
            self._lags_s[at] = time.time() - (shown[-1][1] / 1000 if shown else self._started_s)
            self._spooled[at] = len(shipper._spool.sizes)
            for _ in range(OLDER_A_SECOND if self._has_failed[0] else 0):
                if older_s > 0:
                    start_s, older_s = self._started_s - older_s, older_s - STEP_S
                    shipper.ship()
                    add(start_s * RATE_HZ, (start_s + STEP_S) * RATE_HZ)
                    shipper.ship()
        await running


def _in_site(job: Callable[[int], Any], site: int) -> None:
    die_with(os.getppid())
    sandbox.move_to(f"machine-{site}")
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    logging.basicConfig(level=logging.WARNING)
    uvloop.run(job(site))


def _in_this_process(_: Workers, area: int, job: Job[Any], limit_s: float) -> AsyncGenerator[Any]:
    return job()


def _listed(values: np.ndarray) -> str:
    return "/".join(f"{value:.0f}" for value in values)

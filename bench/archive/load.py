"""Real stores and one process an area, at full rate, while a store is killed, paused and wiped."""

import asyncio
import math
import os
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from bench.archive.flood import SIGNAL_FILE, flood
from bench.archive.traffic import Traffic
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import StoreStatus
from swingwatch.archive.packer import Packer
from swingwatch.archive.placement import COPIES, homes
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.arrays import RATE_HZ
from swingwatch.cluster.local import create_local
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.cluster.survey import process_of
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.errors import UserError

PROBES_PER_S = 100
HISTORY_S = 600
AREAS_WITH_HISTORY = 20
FLOODERS = 40  # beside the honest areas, and idle until their phase


def run_load(root: Path, traffic: Traffic, areas: int, phase_s: float, seed: int) -> int:
    config = create_local(root, areas + FLOODERS, 0)
    history_end_s = _write_history(root, config, traffic)

    async def area(context: NodeContext) -> None:
        shipper, reached = Shipper(context), math.ceil(time.time() * RATE_HZ)

        def collect() -> None:
            nonlocal reached
            first, reached = reached, math.ceil(time.time() * RATE_HZ)
            shipper.add(traffic.run(context.node.number, first, reached, time.time()))

        await shipper.run(collect)

    async def operator(context: NodeContext) -> None:
        async with Archive(context) as archive:
            await Trial(context, archive, traffic, seed).run(phase_s, history_end_s)

    nodes = config.with_role("store") + config.with_role("area")
    runners = {
        node.name: area if node.number < areas else flood for node in config.with_role("area")
    }
    return Supervisor(root, config, nodes, runners).run(companion=operator)


def _write_history(root: Path, config: ClusterConfig, traffic: Traffic) -> int:
    """Ten interleaved minutes of a few areas, put straight on the disks. Returns their end."""
    end_s, stores = int(time.time()), config.with_role("store")
    disks = {n.name: StoreDisk(NodeContext(root, config, n.name), StoreClock("")) for n in stores}
    packers = {area: Packer(area) for area in config.area_ids()[:-FLOODERS][:AREAS_WITH_HISTORY]}
    for second in range(end_s - HISTORY_S, end_s):
        batches = [p.pack([traffic.second(area, second)], [])[0] for area, p in packers.items()]
        for node in stores:
            held = [batch for batch in batches if node in homes(batch.name.area, stores)]
            disks[node.name].samples.add(batches[0].name.slot, held)
            disks[node.name].promises.add((b.name.area, *c) for b in held for c in b.claims)
    for disk in disks.values():
        disk.close()
    return end_s


class Trial:
    def __init__(self, context: NodeContext, archive: Archive, traffic: Traffic, seed: int) -> None:
        self._context, self._archive, self._traffic = context, archive, traffic
        self._areas, self._chance = context.config.area_ids()[:-FLOODERS], random.Random(seed)

    async def run(self, phase_s: float, history_end_s: int) -> None:
        await self._wait_for_every_area(history_end_s)
        sensors = self._traffic.sensors
        total = sum(sensors[area % len(sensors)] for area in self._areas)
        _say(f"{len(self._areas)} areas, {total} sensors ({min(sensors)} to {max(sensors)} each)")
        await self._steady(phase_s)
        await self._phase("store killed", self._kill(phase_s))
        await self._phase("store paused", self._pause(phase_s))
        await self._phase("replaying", self._replay(history_end_s))
        await self._phase("store wiped", self._wipe())
        await self._phase("samples deleted under a running store", self._delete_samples())
        await self._phase(f"{FLOODERS} more areas flooding", self._flood(phase_s))
        await self._check_everything(history_end_s)

    def _processes(self, role: str) -> list[psutil.Process]:
        nodes = [node for node in self._context.config.nodes if node.role == role]
        return [psutil.Process(process_of(self._context, node)) for node in nodes]

    async def _wait_for_every_area(self, history_end_s: int) -> None:
        async with asyncio.timeout(120):
            for area in self._areas:
                while True:
                    with suppress(ArchiveUnavailable):
                        ranges = await self._archive.acknowledged(area)
                        if ranges and ranges[-1][1] > max(time.time() - 2, history_end_s):
                            break
                    await asyncio.sleep(0.2)
        await asyncio.sleep(2)

    async def _phase(self, name: str, action: Awaitable[None]) -> None:
        """Asked at a random moment, the age of an area's first unacknowledged sample is
        distributed as a sample's wait for acknowledgement is."""
        ages_s: list[float] = []

        async def probe() -> None:
            try:
                ranges = await self._archive.acknowledged(self._chance.choice(self._areas))
                ages_s.append(time.time() - ranges[-1][1])
            except ArchiveUnavailable:
                ages_s.append(math.inf)

        async with asyncio.TaskGroup() as group:
            acting = asyncio.ensure_future(action)
            while not acting.done():
                group.create_task(probe())
                await asyncio.sleep(self._chance.expovariate(PROBES_PER_S))
            await acting
        p50, p99, worst = np.quantile(ages_s, [0.5, 0.99, 1], method="higher")
        _say(
            f"{name}: acknowledged after p50 {p50:.2f} s, p99 {p99:.2f} s, worst {worst:.2f} s "
            f"({len(ages_s)} probes, {ages_s.count(math.inf)} unanswered)"
        )
        for problem in (await self._archive.health()).problems:
            if "at this rate" not in problem:
                _say(f"  {problem}")

    async def _steady(self, phase_s: float) -> None:
        stores, areas = self._processes("store"), self._processes("area")[:-FLOODERS]
        stored = await self._stored_bytes()
        before, started_s = [cpu_s(process) for process in stores + areas], time.monotonic()
        await self._phase("steady", asyncio.sleep(phase_s))
        cores = np.array([cpu_s(process) for process in stores + areas]) - before
        cores /= (elapsed_s := time.monotonic() - started_s)
        self._ingest = (await self._stored_bytes() - stored) / elapsed_s / len(stores)
        area_mib = np.mean([process.memory_full_info().uss for process in areas[:20]]) / 2**20
        _say(
            f"  a store takes {self._ingest / 1e6:.1f} MB/s and {cores[: len(stores)].max():.2f} "
            f"cores; all areas, with making their frames, {cores[len(stores) :].sum():.2f} cores "
            f"and {area_mib:.1f} MiB each"
        )

    async def _stored_bytes(self) -> int:
        return sum(store.stored_bytes for store in (await self._archive.health()).stores)

    async def _kill(self, phase_s: float) -> None:
        await asyncio.sleep(1 + self._chance.random())
        self._processes("store")[0].kill()
        await asyncio.sleep(phase_s - 2)
        await self._relinked()

    async def _relinked(self) -> None:
        """Until then, a further fault would be a second one."""
        async with asyncio.timeout(120):
            while True:
                stores = (await self._archive.health()).stores
                if sum(store.linked_areas for store in stores) >= COPIES * (
                    len(self._areas) + FLOODERS
                ):
                    return
                await asyncio.sleep(0.5)

    async def _pause(self, phase_s: float) -> None:
        store = self._processes("store")[1]
        await asyncio.sleep(1 + self._chance.random())
        store.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(phase_s / 2)
        finally:
            store.send_signal(signal.SIGCONT)
        await asyncio.sleep(phase_s / 2)
        await self._relinked()

    async def _replay(self, end_s: int) -> None:
        times_s: dict[str, list[float]] = {"cached": [], "from disk": []}
        for area in self._areas[:AREAS_WITH_HISTORY]:
            await asyncio.to_thread(drop_cached_pages, self._context.root)
            for kind in ("from disk", "cached"):
                started_s = time.monotonic()
                runs = [run async for run in self._archive.replay(area, end_s - HISTORY_S, end_s)]
                times_s[kind].append(time.monotonic() - started_s)
            sent = await asyncio.to_thread(self._traffic.between, area, end_s - HISTORY_S, end_s)
            if b"".join(run.frames for run in runs) != sent:
                raise UserError(f"area {area}'s history came back changed")
        for kind, taken_s in times_s.items():
            _say(f"  10 min {kind}: median {np.median(taken_s):.2f} s, worst {max(taken_s):.2f} s")

    async def _wipe(self) -> None:
        victim = NodeContext(self._context.root, self._context.config, "store-2")
        self._processes("store")[2].kill()
        await asyncio.sleep(0.3)
        await asyncio.to_thread(shutil.rmtree, victim.data_dir.rename(victim.root / "wiped"))
        while process_of(victim, victim.node) is None:
            await asyncio.sleep(0.02)
        await self._time_repair(victim.name)
        await self._relinked()

    async def _delete_samples(self) -> None:
        """Unlike a restart, this leaves the links up, and so times repair without handshakes."""
        victim = NodeContext(self._context.root, self._context.config, "store-3")
        for path in (victim.data_dir / "samples").glob("*.log"):
            path.unlink()
        await self._wait_for(victim.name, lambda store: len(store.caught_up_with) < 3)
        await self._time_repair(victim.name)

    async def _wait_for(self, name: str, ready: Callable[[StoreStatus], bool]) -> StoreStatus:
        async with asyncio.timeout(120):
            while True:
                for store in (await self._archive.health()).stores:
                    if store.name == name and ready(store):
                        return store
                await asyncio.sleep(0.1)

    async def _time_repair(self, name: str) -> None:
        started_s = time.monotonic()
        store = await self._wait_for(name, lambda store: len(store.caught_up_with) == 3)
        taken_s = time.monotonic() - started_s
        repaired = store.stored_bytes - self._ingest * taken_s
        _say(
            f"  repair copied {repaired / 1e6:.0f} MB in {taken_s:.1f} s: "
            f"{repaired / taken_s / 1e6:.0f} MB/s, {repaired / taken_s / self._ingest:.0f} times "
            "the store's ingest"
        )

    async def _flood(self, phase_s: float) -> None:
        (self._context.root / SIGNAL_FILE).touch()
        await asyncio.sleep(phase_s)
        (self._context.root / SIGNAL_FILE).unlink()

    async def _check_everything(self, history_end_s: int) -> None:
        peaks = [f"{_peak_bytes(store) / 2**20:.0f}" for store in self._processes("store")]
        forked_mib = psutil.Process(os.getppid()).memory_info().rss / 2**20
        _say(f"the stores' peak memory: {', '.join(peaks)} MiB, forked from {forked_mib:.0f} MiB")
        ranges = {area: await self._archive.acknowledged(area) for area in self._areas}
        for process in self._processes("area"):
            process.suspend()
        checked_bytes = 0
        for area, spans in ranges.items():
            if len([span for span in spans if span[1] > history_end_s]) != 1:
                raise UserError(f"area {area} has gaps in its ranges: {spans}")
            frames = b"".join([run.frames async for run in self._archive.replay(area, *spans[-1])])
            if frames != self._traffic.between(area, *spans[-1]):
                raise UserError(f"area {area}'s frames came back changed")
            checked_bytes += len(frames)
        _say(f"every acknowledged frame came back as sent: {checked_bytes / 1e6:.0f} MB")


def _say(line: str) -> None:
    print(line, flush=True)


def cpu_s(process: psutil.Process) -> float:
    """The scheduler's own count: `cpu_times` is too coarse for a process that barely runs."""
    threads = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(each.read_text().split()[0]) for each in threads) / 1e9


def _peak_bytes(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024


def drop_cached_pages(root: Path) -> None:
    for path in root.glob("data/*/samples/*.log"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

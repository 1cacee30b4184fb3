"""More than a day of samples in minutes: real stores, whose clocks are moved on as they fill."""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from bench.archive.traffic import Traffic
from swingwatch.archive.batch import SLOT_MS, Batch
from swingwatch.archive.client import Archive
from swingwatch.archive.packer import Packer
from swingwatch.archive.placement import COPIES_TO_ACKNOWLEDGE, homes
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.server import Store
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.errors import UserError

AREAS = 2
STEP_S = SLOT_MS // 1000
REPORTED_HOURS = (1, 6, 12, 18, 24, 26, 28)
LOOKUPS = 21


class Day:
    """Batches go straight onto two stores' disks, and repair makes the third copy."""

    def __init__(self, root: Path, traffic: Traffic) -> None:
        self._root, self._config, self._traffic = root, create_local(root, AREAS, 0), traffic
        self._first_s = self._now_s = int(time.time())
        self._stores: dict[str, Store] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        smallest = sorted(range(len(traffic.sensors)), key=traffic.sensors.__getitem__)
        self._patterns = smallest[:AREAS]

    async def run(self) -> None:
        for node in self._config.with_role("store"):
            self._start(node.name)
        packers = [Packer(area) for area in range(AREAS)]
        print(f"{AREAS} areas of {[self._traffic.sensors[n] for n in self._patterns]} sensors")
        print("hour  kept h  disk MB  ranges ms  oldest 20 s ms  newest 20 s ms  restart ms")
        try:
            async with Archive(self._context("operator")) as archive:
                while self._now_s - self._first_s < 3600 * REPORTED_HOURS[-1]:
                    self._fill(packers)
                    await asyncio.sleep(0.05)
                    if (hours := (self._now_s - self._first_s) / 3600) in REPORTED_HOURS:
                        await self._report(archive, round(hours))
                await self._check_all(archive)
        finally:
            for name in list(self._tasks):
                await self._stop(name)

    def _context(self, name: str) -> NodeContext:
        return NodeContext(self._root, self._config, name)

    def _start(self, name: str) -> None:
        context = self._context(name)
        clock = StoreClock(context.node.machine, self._clock_s, self._clock_s)
        self._stores[name] = Store(context, clock)
        self._tasks[name] = asyncio.create_task(self._stores[name].run())

    def _clock_s(self) -> float:
        return self._now_s

    async def _stop(self, name: str) -> None:
        self._tasks[name].cancel()
        with suppress(asyncio.CancelledError):
            await self._tasks.pop(name)

    def _fill(self, packers: list[Packer]) -> None:
        due: defaultdict[tuple[str, int], list[Batch]] = defaultdict(list)
        stores = self._config.with_role("store")
        for area, packer in enumerate(packers):
            holders = homes(area, stores)[:COPIES_TO_ACKNOWLEDGE]
            for second in range(self._now_s, self._now_s + STEP_S):
                (batch,) = packer.pack([self._traffic.second(self._patterns[area], second)], [])
                for node in holders:
                    due[node.name, batch.name.slot].append(batch)
        for (name, slot), batches in due.items():
            disk = self._stores[name].disk
            disk.samples.add(slot, batches)
            disk.promises.add((b.name.area, *claim) for b in batches for claim in b.claims)
        self._now_s += STEP_S

    async def _report(self, archive: Archive, hour: int) -> None:
        await asyncio.sleep(4)  # for the stores to hear each other's clocks, and expire
        for _ in range(2):  # the stores share this event loop, so their repair must be over first
            for store in self._stores.values():
                store.repairer.caught_up_with.clear()
            while any(len(store.repairer.caught_up_with) < 3 for store in self._stores.values()):
                await asyncio.sleep(0.1)
        restart_s = await self._restart(homes(0, self._config.with_role("store"))[0].name)
        taken_s: list[list[float]] = [[], [], []]
        for lookup in range(LOOKUPS):
            started_s = time.monotonic()
            ((from_s, to_s),) = await archive.acknowledged(0)
            taken_s[0].append(time.monotonic() - started_s)
            taken_s[1].append(await self._replay(archive, 0, from_s + 20 * lookup, 20))
            taken_s[2].append(await self._replay(archive, 0, to_s - 20 * (lookup + 1), 20))
        if to_s - from_s < min(hour * 3600, self._config.archive.retention_s):
            raise UserError(f"at hour {hour}, only {to_s - from_s:.0f} s are kept")
        disk_bytes = sum(path.stat().st_size for path in self._root.glob("data/*/samples/*"))
        ranges, oldest, newest = (1000 * sorted(some)[LOOKUPS // 2] for some in taken_s)
        print(
            f"{hour:4} {(to_s - from_s) / 3600:7.2f} {disk_bytes / 1e6:8.0f} {ranges:10.1f} "
            f"{oldest:15.1f} {newest:15.1f} {1000 * restart_s:11.0f}",
            flush=True,
        )

    async def _restart(self, name: str) -> float:
        """Until it has heard from every other store, and so vouches for its answers."""
        await self._stop(name)
        started_s = time.monotonic()
        self._start(name)
        while not self._stores[name].peers.current:
            await asyncio.sleep(0.001)
        taken_s = time.monotonic() - started_s
        await asyncio.sleep(2)
        return taken_s

    async def _replay(self, archive: Archive, area: int, from_s: float, span_s: float) -> float:
        started_s = time.monotonic()
        frames = b"".join(
            [run.frames async for run in archive.replay(area, from_s, from_s + span_s)]
        )
        taken_s = time.monotonic() - started_s
        if frames != self._traffic.between(self._patterns[area], from_s, from_s + span_s):
            raise UserError(f"area {area}'s frames from {from_s} came back changed")
        return taken_s

    async def _check_all(self, archive: Archive) -> None:
        """With the two stores that were written to stopped, so that repair's copy is read."""
        for area in range(AREAS):
            first, second, _ = (n.name for n in homes(area, self._config.with_role("store")))
            ((from_s, to_s),) = await archive.acknowledged(area)
            await self._stop(first)
            await self._stop(second)
            await self._replay(archive, area, from_s, to_s - from_s)
            self._start(first)
            self._start(second)
        print("every acknowledged frame came back as sent, from the copies that repair made")

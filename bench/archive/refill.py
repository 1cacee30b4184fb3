"""An emptied store refills while new samples arrive, and then one client replays every area.

It also runs under release 0.6.0's Python, as `python -m bench.archive.refill AREAS PMUS MINUTES`.
With 0 PMUs, the areas are the simulator's small ones.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from bench.archive.codecs import RATE, noisy_runs
from bench.archive.load import cpu_s, drop_cached_pages
from bench.archive.traffic import Traffic
from swingwatch.archive import export
from swingwatch.archive.batch import Batch
from swingwatch.archive.client import Archive
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Done, Promise, Put, encode
from swingwatch.archive.packer import Packer
from swingwatch.archive.placement import homes
from swingwatch.archive.store.disk import StoreFolder
from swingwatch.arrays import RATE_HZ, STEP_S
from swingwatch.cluster.local import create_local
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.cluster.survey import process_of
from swingwatch.config import NodeContext
from swingwatch.phasor.codec.configuration import ALL_FLOAT_POLAR
from swingwatch.phasor.raw import RawRun

HISTORY_S = 600
VICTIM = "store-0"


class LargeAreas:
    """The same 2 s of real PMUs again and again, of which only the listed times move on."""

    def __init__(self, pmus: int, seed: int) -> None:
        self._run = noisy_runs(ALL_FLOAT_POLAR, pmus, seed)[0][0]

    def run(self, area: int, first: int, stop: int, arrival_s: float) -> RawRun:
        times_s = [first / RATE_HZ + n / RATE for n in range(len(self._run.times_s))]
        return replace(self._run, times_s=times_s, arrival_s=arrival_s)


class Refill:
    def __init__(
        self,
        root: Path,
        traffic: Traffic | LargeAreas,
        areas: int,
        phase_s: float,
        minutes: int = 10,
        other_designs: bool = False,
    ) -> None:
        self._minutes, self._other_designs = minutes, other_designs
        self._root, self._traffic, self._phase_s = root, traffic, phase_s
        self._config = create_local(root, areas, 0)
        self._stores = self._config.with_role("store")
        self._homes = [homes(area, self._stores) for area in range(areas)]
        self._packers = list(map(Packer, range(areas)))
        self._end_s = int(time.time()) // HISTORY_S * HISTORY_S - HISTORY_S // 2
        self._waits_s: defaultdict[str, list[float]] = defaultdict(list)

    def run(self) -> int:
        self._write_history()
        return Supervisor(self._root, self._config, self._stores, {}).run(companion=self._measure)

    def _context(self, name: str) -> NodeContext:
        return NodeContext(self._root, self._config, name)

    def _batch(self, area: int, end_s: int) -> Batch:
        run = self._traffic.run(area, (end_s - STEP_S) * RATE_HZ, end_s * RATE_HZ, end_s)
        return self._packers[area].pack([run], [])[0]

    def _write_history(self) -> None:
        folders = [StoreFolder(self._made(node.name), 86_400) for node in self._stores]
        for end_s in range(self._end_s - 60 * self._minutes + STEP_S, self._end_s + 1, STEP_S):
            batches = [self._batch(area, end_s) for area in range(len(self._homes))]
            for node, folder in zip(self._stores, folders, strict=True):
                own = [batch for batch in batches if node in self._homes[batch.name.area]]
                folder.samples.add(batches[0].name.slot, own)
                folder.promises.add((b.name.area, *claim) for b in own for claim in b.claims)
        for folder in folders:
            folder.close()

    def _made(self, name: str) -> Path:
        (folder := self._context(name).data_dir).mkdir(parents=True, exist_ok=True)
        return folder

    async def _send(self, area: int) -> None:
        """As an area does, but it times each store's answer."""
        links = StoreLinks(self._context(f"area-{area}"), 1 << 20)
        links.dial(self._homes[area])

        async def put(store: str, batch: Batch) -> None:
            if store in links.up:
                started_s, reply = time.monotonic(), await links.ask(store, Put(batch.blob))
                if isinstance(reply, Done):
                    self._waits_s[store].append(time.monotonic() - started_s)
                    links.tell(store, encode(Promise(area, batch.claims)))

        try:
            while True:
                await asyncio.sleep((area / len(self._homes) - time.time()) % STEP_S)
                batch = self._batch(area, int(time.time()) // STEP_S * STEP_S)
                await asyncio.gather(*(put(node.name, batch) for node in self._homes[area]))
        finally:
            await links.close()

    async def _measure(self, context: NodeContext) -> None:
        senders = [asyncio.create_task(self._send(area)) for area in range(len(self._homes))]
        async with Archive(context) as archive:
            await asyncio.sleep(10)
            self._begin()
            await asyncio.sleep(self._phase_s)
            self._report("steady")
            await self._refill(archive)
            if self._other_designs:
                await self._refill_by_workers()
            for sender in senders:
                sender.cancel()
            await asyncio.gather(*senders, return_exceptions=True)
            if not self._other_designs:
                await self._replay(archive)

    async def _refill_by_workers(self) -> None:
        from bench.archive.refill_designs import by_workers, disk_bytes_per_s  # not under 0.6.0

        folder = self._root / "workers"
        own = {area for area, nodes in enumerate(self._homes) if self._stores[0] in nodes}
        for count in (1, 2, 3, 6):
            await asyncio.to_thread(drop_cached_pages, self._root)
            rate = await by_workers(self._context(VICTIM), own, folder, count)
            print(f"refill by {count} worker processes: {rate / 1e6:.0f} MB/s", flush=True)
            await asyncio.to_thread(shutil.rmtree, folder)
        print(f"the disk writes {disk_bytes_per_s(folder) / 1e6:.0f} MB/s", flush=True)

    async def _refill(self, archive: Archive) -> None:
        """Its samples are taken from under it, so its links stay up and new samples go on."""
        folder, aside = self._context(VICTIM).data_dir / "samples", self._root / "aside"
        await asyncio.to_thread(drop_cached_pages, self._root)
        aside.mkdir()
        for path in list(folder.iterdir()):
            path.rename(aside / path.name)
        for is_done in (False, True):
            self._begin()
            while (len((await archive.health()).stores[0].caught_up_with) == 3) != is_done:
                await asyncio.sleep(0.05)
        size_bytes = sum(path.stat().st_size for path in aside.glob("*.log"))
        rate = size_bytes / (time.monotonic() - self._began_s) / 1e6
        self._report(f"refill of {size_bytes / 1e9:.2f} GB at {rate:.0f} MB/s")
        await asyncio.to_thread(shutil.rmtree, aside)

    async def _replay(self, archive: Archive) -> None:
        areas = iter(range(len(self._homes)))

        async def take_turns() -> None:
            for area in areas:
                async for _ in archive.replay(area, self._end_s - HISTORY_S, self._end_s):
                    pass  # it raises if a span is missing

        drop_cached_pages(self._root)
        self._begin()
        await asyncio.gather(*(take_turns() for _ in range(4)))
        self._report("replay of ten minutes of all areas")
        try:
            from swingwatch.archive.many_areas import files_of, with_list
        except ImportError:  # an earlier release
            return
        from_s, everyone = self._end_s - HISTORY_S, range(len(self._homes))
        drop_cached_pages(self._root)
        self._begin()
        chunks = export.zipped(
            with_list((n, files_of(archive, n, from_s, self._end_s)) for n in everyone)
        )
        size_bytes = sum([len(chunk) async for chunk in chunks])
        self._report(f"the same as the API's zip file, of {size_bytes / 1e9:.1f} GB")
        given = {"dir": self._root, "from": from_s, "to": self._end_s, "out": self._root / "a.c37"}
        words = ["replay", "--area=all", *(f"--{key}={value}" for key, value in given.items())]
        drop_cached_pages(self._root)
        self._begin()
        subprocess.run([sys.executable, "-m", "swingwatch", *words], check=True)
        self._report("the same by the command")

    def _cpu_s(self) -> list[float]:
        pids = [process_of(self._context(node.name), node) for node in self._stores]
        return [cpu_s(psutil.Process(pid)) for pid in (*pids, os.getpid())]

    def _begin(self) -> None:
        self._waits_s.clear()
        self._began_s, self._used_s = time.monotonic(), self._cpu_s()

    def _report(self, what: str) -> None:
        taken_s = time.monotonic() - self._began_s
        cores = (np.subtract(self._cpu_s(), self._used_s) / taken_s).round(3)
        print(f"{what}: {taken_s:.1f} s; cores of the stores and the client {cores}", flush=True)
        for store, waits_s in sorted(self._waits_s.items())[:2]:
            p50, p99, worst = 1000 * np.quantile(waits_s, [0.5, 0.99, 1])
            print(f"  {store} synced new batches in {p50:.0f}, p99 {p99:.0f}, worst {worst:.0f} ms")


if __name__ == "__main__":
    areas, pmus, minutes = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as name:
        frames = LargeAreas(pmus, 1) if pmus else Traffic(Path(name), 1)
        sys.exit(Refill(Path(name), frames, areas, 4, minutes).run())

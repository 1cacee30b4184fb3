"""Times the package of a two-minute event, and the records' delay before and while it is packed.

With --stored there is no live cluster: only stores, which are filled beforehand.
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from bench.archive.traffic import Traffic
from bench.live import LiveCluster
from swingwatch.archive.client import Archive
from swingwatch.archive.shipper import Shipper
from swingwatch.cli.download import PATIENCE
from swingwatch.cluster.local import create_local
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.config import NodeContext
from swingwatch.events import Event
from swingwatch.gateway.follow import Published, follow, open_session
from swingwatch.gateway.report.material import AFTER_S, BEFORE_S
from swingwatch.gateway.report.package import Manifest, PackedArea, pack

SPAN_S = BEFORE_S + 120 + AFTER_S


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--areas", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--stored", action="store_true", help="for a machine with few cores")


def run(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        if options.stored:
            _run_stored(Path(folder), options)
            return
        with LiveCluster(Path(folder), options.areas, scenario="forced") as cluster:
            asyncio.run(_run_live(cluster.urls[0], options.repeats))


async def _run_live(url: str, repeats: int) -> None:
    delays_s: list[float] = []

    async def listen() -> None:
        async for item in follow([url]):
            if not isinstance(item, Published):
                delays_s.append(np.inf)
            elif (item.record.series, item.record.version) == ("window", 1):
                delays_s.append(time.time() - item.record.window.end)

    def tell(what: str) -> None:
        middle_s, worst_s = np.median(delays_s or [np.nan]), max(delays_s, default=np.nan)
        print(f"{what}: {len(delays_s)} records, median {middle_s:.3f} s, worst {worst_s:.3f} s")
        delays_s.clear()

    await asyncio.sleep(30)
    listening = asyncio.create_task(listen())
    await asyncio.sleep(SPAN_S - 20)
    tell("before")
    async with open_session() as session:
        events = await (await session.get(f"{url}/v1/events?kinds=forced,sustained")).json()
        to_s, path = int(time.time()) - 5, f"{url}/v1/events/{events['events'][0]['id']}/package"
        for _ in range(repeats):
            began_s, span = time.monotonic(), {"from": to_s - SPAN_S, "to": to_s}
            async with session.get(path, params=span, timeout=PATIENCE) as response:
                response.raise_for_status()
                size = sum([len(chunk) async for chunk in response.content.iter_any()])
            tell(f"{size / 1e6:,.0f} MB in {time.monotonic() - began_s:.1f} s")
    listening.cancel()


def _run_stored(root: Path, options: argparse.Namespace) -> None:
    config, to_s = create_local(root, options.areas, 0), int(time.time())
    NodeContext(root, config, "gateway-0").data_dir.mkdir(parents=True, exist_ok=True)
    traffic, from_s = Traffic(root, seed=0), to_s - SPAN_S

    async def fill(area: int, archive: Archive, turns: asyncio.Semaphore) -> None:
        async with turns:
            shipper = Shipper(NodeContext(root, config, f"area-{area}"))
            for second in range(from_s, to_s + 2):
                shipper.add(traffic.second(area, second))
            shipping = asyncio.create_task(shipper.run(lambda: None))
            while not any(a <= from_s and b >= to_s for a, b in await archive.acknowledged(area)):
                await asyncio.sleep(0.3)
            shipping.cancel()

    async def measure(context: NodeContext) -> None:
        await asyncio.sleep(3)
        async with Archive(context) as archive:
            turns = asyncio.Semaphore(8)
            await asyncio.gather(*(fill(area, archive, turns) for area in config.area_ids()))
        blank = dict.fromkeys(field.name for field in msgspec.structs.fields(Event))
        areas = [PackedArea(area, "", []) for area in config.area_ids()]
        event = Event(**blank)  # type: ignore[arg-type]
        manifest = Manifest(
            event=event, from_s=from_s, to_s=to_s, hostile_budget=0, alarms=[], areas=areas
        )
        for _ in range(options.repeats):
            began_s, cpu_s = time.monotonic(), _children_cpu_s()
            chunks = pack(NodeContext(root, config, "gateway-0"), manifest, {})
            size = sum([len(chunk) async for chunk in chunks])
            took_s, cpu_s = time.monotonic() - began_s, _children_cpu_s() - cpu_s
            print(f"{size / 1e6:,.0f} MB in {took_s:.1f} s, and {cpu_s:.1f} s of CPU", flush=True)

    Supervisor(root, config, config.with_role("store")).run(companion=measure)


def _children_cpu_s() -> float:
    return os.times().children_user + os.times().children_system

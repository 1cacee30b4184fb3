"""How soon `up` has every area linked, shows a first estimate, and stops."""

import argparse
import asyncio
import math
import tempfile
import time
from pathlib import Path

from bench.delay.cost import measure
from bench.live import READY_S, LiveCluster
from swingwatch.cluster.survey import coordinator_statuses
from swingwatch.gateway.follow import Published, follow


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--areas", type=int, nargs="+", default=[40, 400, 1000])
    parser.add_argument("--repeats", type=int, default=3)


def run(options: argparse.Namespace) -> None:
    print("areas  first record  all linked  first estimate  MiB an area  stop")
    for areas in options.areas:
        for _ in range(options.repeats):
            print(_start_once(areas), flush=True)


def _start_once(areas: int) -> str:
    with tempfile.TemporaryDirectory(prefix="swingwatch-startup-") as folder:
        started_s = time.time()
        with LiveCluster(Path(folder), areas) as cluster:
            ready_s = time.time()
            try:
                linked_s, estimate_s = asyncio.run(
                    asyncio.wait_for(_watch(cluster, areas), READY_S)
                )
            except TimeoutError:
                return f"{areas:5}  no estimate within {READY_S:g} s of the first record"
            area_mib = measure(cluster.context).memory_bytes["area"] / areas / 2**20
            stopping_s = time.time()
        return (
            f"{areas:5}{ready_s - started_s:12.1f} s{linked_s - started_s:10.1f} s"
            f"{estimate_s - started_s:14.1f} s{area_mib:13.1f}{time.time() - stopping_s:5.1f} s"
        )


async def _watch(cluster: LiveCluster, areas: int) -> tuple[float, float]:
    while [s.areas_connected for s in await coordinator_statuses(cluster.context)] != [areas] * 3:
        await asyncio.sleep(0.1)
    linked_s = time.time()
    async for item in follow(cluster.urls, after_sequence=0):
        if isinstance(item, Published) and item.record.modes:
            return linked_s, item.received_s
    return linked_s, math.inf

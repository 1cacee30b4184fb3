"""More areas than the stores have time for, which all start at once. Do the stores only get slow?

Three stores share one core with five processes that spin, so each has an eighth of it, and an area
counts for eight. The areas run on the other cores.
"""

import asyncio
import math
import os
import time
from collections import Counter
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import psutil
import uvloop

from bench.archive.load import cpu_s
from bench.archive.traffic import Traffic
from bench.ledger_rig import LedgerRig
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.shipper import Shipper
from swingwatch.arrays import RATE_HZ, WINDOW_S
from swingwatch.cluster.local import create_local
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.config import NodeContext
from swingwatch.ledger.founding import StoresQuestion, ask_stores
from swingwatch.net.links import Link
from swingwatch.system.linux import die_with, hold_to

LOOK_S = 10
SPINNERS = 5


def run_crowd(root: Path, traffic: Traffic, areas: int, seconds: float) -> None:
    config = create_local(root, areas, 0)
    config.nodes.remove(config.with_role("store")[-1])
    allow_descriptors(config)
    rig, (core, *others) = LedgerRig(root, config), sorted(os.sched_getaffinity(0))
    rig.start(*rig.stores)
    stores = [psutil.Process(rig.processes[name].pid) for name in rig.stores]
    time.sleep(3)  # for their imports
    hold_to([store.pid for store in stores], [core])
    hold_to([os.getpid()], others)
    forks = get_context("fork")
    shared = forks.Array("d", 3 * areas, lock=False)
    table = np.frombuffer(shared).reshape(3, areas)  # links up, links ever, and seconds waiting
    groups = (range(first, areas, len(others)) for first in range(len(others)))
    helpers = [forks.Process(target=_be_areas, args=(rig, traffic, own, table)) for own in groups]
    helpers += [forks.Process(target=spin, args=(core,)) for _ in range(SPINNERS)]
    try:
        for helper in helpers:
            helper.start()
        uvloop.run(_watch(rig.context("ledger-0"), stores, table, seconds))
    finally:
        for helper in helpers:
            helper.kill()
            helper.join()
        rig.kill(*rig.stores)


def spin(core: int) -> None:
    die_with(os.getppid())
    hold_to([os.getpid()], [core])
    while True:
        pass


async def _watch(
    keeper: NodeContext, stores: list[psutil.Process], table: np.ndarray, seconds: float
) -> None:
    question = StoresQuestion(partial(ask_stores, keeper))
    for look in range(1, math.ceil(seconds / LOOK_S) + 1):
        started_s, used_s, answers = time.monotonic(), sum(map(cpu_s, stores)), Counter[bool]()
        while time.monotonic() < started_s + LOOK_S:
            answers[not (await question.word()).awaited] += 1
            await asyncio.sleep(1)
        busy = (sum(map(cpu_s, stores)) - used_s) / (time.monotonic() - started_s)
        print(
            f"{look * LOOK_S:4} s: {table[0].sum():.0f} links up of {table[1].sum():.0f} made; "
            f"samples wait {np.median(table[2]):.0f} s, at most {table[2].max():.0f}; "
            f"a keeper heard all stores {answers[True]} of {answers.total()} times; "
            f"they take {busy:.0%} of their core",
            flush=True,
        )


def _be_areas(rig: LedgerRig, traffic: Traffic, areas: range, table: np.ndarray) -> None:
    die_with(os.getppid())
    link_up = StoreLinks.link_up

    def counted(links: StoreLinks, link: Link) -> None:
        table[1, links._context.node.number] += 1
        link_up(links, link)

    async def be_area(area: int) -> None:
        shipper, reached = Shipper(rig.context(f"area-{area}")), math.ceil(time.time() * RATE_HZ)

        def collect() -> None:
            nonlocal reached
            first, reached = reached, math.ceil(time.time() * RATE_HZ)
            shipper.add(traffic.run(area, first, reached, time.time()))
            table[0, area], table[2, area] = len(shipper._links.up), shipper.backlog().waiting_s

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(shipper.run(collect))
            await asyncio.sleep(0)
            async for _ in shipper.reload(time.time() - WINDOW_S, time.time()):
                pass

    async def be_all() -> None:
        await asyncio.gather(*map(be_area, areas))

    setattr(StoreLinks, "link_up", counted)  # noqa: B010
    uvloop.run(be_all())

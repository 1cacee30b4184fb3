"""Reads many areas at once. Unpacking takes most of the time, so it is spread over the cores."""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable, Generator, Sequence
from itertools import islice
from typing import TypeVar

import uvloop

from swingwatch.archive.client import Archive
from swingwatch.config import NodeContext
from swingwatch.system.linux import worker_pool

MOST_WORKERS, TURNS_A_WORKER = 16, 4
AREAS_AT_ONCE = 2  # in a worker, so that it need not wait for the stores
Area = TypeVar("Area")
Result = TypeVar("Result")
Work = Callable[[Archive, Area], Awaitable[Result]]


def each_area(
    context: NodeContext, areas: Sequence[Area], work: Work[Area, Result], most_a_turn: int = 1
) -> Generator[Result]:
    """The results in order. Workers are only two turns ahead, so a slow reader fills no disk.

    Each turn dials the stores afresh, so light work should take many areas in one.
    """
    workers = min(MOST_WORKERS, len(os.sched_getaffinity(0)), len(areas))
    step = max(1, min(most_a_turn, len(areas) // (TURNS_A_WORKER * workers)))
    with worker_pool(workers) as pool:
        turns = (areas[at : at + step] for at in range(0, len(areas), step))
        due = (pool.submit(_take_turn, context, turn, work) for turn in turns)
        running = deque(islice(due, 2 * workers))
        while running:
            yield from running.popleft().result()
            running += islice(due, 1)


def _take_turn(
    context: NodeContext, areas: Sequence[Area], work: Work[Area, Result]
) -> list[Result]:
    places = asyncio.Semaphore(AREAS_AT_ONCE)

    async def do_one(archive: Archive, area: Area) -> Result:
        async with places:
            return await work(archive, area)

    async def do_all() -> list[Result]:
        async with Archive(context) as archive:
            return await asyncio.gather(*(do_one(archive, area) for area in areas))

    return uvloop.run(do_all())

"""Holds a cluster to too few cores, and counts the windows that are answered, and those unheard of.

Each number of cores gets a cluster and processors of its own, and all run at once.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack, aclosing, suppress
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path

import aiohttp
import msgspec
import psutil

from bench.live import LiveCluster
from bench.scoring import judge_records
from drill import SWINGWATCH
from drill.history import window_ends
from swingwatch.arrays import DEADLINE_S, LEAD_S, STEP_S, WINDOW_S
from swingwatch.cluster.presence import holder
from swingwatch.errors import UserError
from swingwatch.gateway.follow import open_session, read_stream
from swingwatch.gateway.overdue import Overdue, has_deadline
from swingwatch.record import Record
from swingwatch.simulator.setup import load_simulation
from swingwatch.system.linux import hold_to

COLUMNS = (
    "Cores",
    "Answered",
    "No word in 4 s",
    "Recorded in 4 s",
    "With notices",
    "Answerable modes right",
    "Misleading",
    "Slowest record, s",
    "Leaders",
    "Refusals",
)


@dataclass
class Heard:
    """What one client got within each window's deadline."""

    words: set[int] = field(default_factory=set)
    records: dict[int, Record] = field(default_factory=dict)
    delays_s: dict[int, float] = field(default_factory=dict)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--cores", type=int, nargs="+", default=[4, 3, 2], help="for all but the simulator")
    add("--areas", type=int, default=400)
    add("--windows", type=int, default=36)
    add("--scenario", default="hostile")
    add("--seed", type=int, default=1000)
    add("--program", metavar="PATH", help="another release's `swingwatch`, to measure that")


def run(options: argparse.Namespace) -> int:
    processors = sorted(os.sched_getaffinity(0))
    if sum(options.cores) >= len(processors):
        raise UserError(f"this needs over {sum(options.cores)} cores, with some for the simulator")
    program = [options.program] if options.program else SWINGWATCH
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch, ExitStack() as running:
        clusters = [
            running.enter_context(
                LiveCluster(
                    Path(scratch, str(number)),
                    options.areas,
                    scenario=options.scenario,
                    seed=options.seed,
                    program=program,
                )
            )
            for number in range(len(options.cores))
        ]
        time.sleep(LEAD_S + WINDOW_S)
        spare = processors[sum(options.cores) :]
        edges = pairwise(accumulate(options.cores, initial=0))
        for cluster, (first, beyond) in zip(clusters, edges, strict=True):
            _hold(cluster, processors[first:beyond], spare)
        hold_to([os.getpid()], spare)
        ends = window_ends(time.time() + STEP_S, time.time() + STEP_S * (options.windows + 2))
        ends = ends[: options.windows]
        heard = asyncio.run(_listen_to_all(clusters, ends))
        print(f"| {' | '.join(COLUMNS)} |\n{'|---' * len(COLUMNS)}|")
        for cluster, cores, got in zip(clusters, options.cores, heard, strict=True):
            print(f"| {cores} | {' | '.join(map(str, _row(cluster, got, ends)))} |", flush=True)
            _hold(cluster, processors, processors)  # so that it stops quickly
    return int(options.program is None and any(set(ends) - got.words for got in heard))


def _hold(cluster: LiveCluster, processors: Sequence[int], spare: Sequence[int]) -> None:
    root, config = cluster.root, cluster.context.config
    sensors = {holder(root, node.name) or 0 for node in config.with_role("sensors")}
    everything = {child.pid for child in psutil.Process(cluster.process.pid).children(True)}
    hold_to(everything - sensors, processors)
    hold_to(sensors, spare)


async def _listen_to_all(clusters: Sequence[LiveCluster], ends: range) -> list[Heard]:
    heard = [Heard() for _ in clusters]
    with suppress(TimeoutError):
        async with asyncio.timeout(ends[-1] + DEADLINE_S - time.time()), open_session() as session:
            pairs = zip(clusters, heard, strict=True)
            await asyncio.gather(*(_listen(session, c.urls[0], got) for c, got in pairs))
    return heard


async def _listen(session: aiohttp.ClientSession, url: str, heard: Heard) -> None:
    newest = None
    while True:
        with suppress(aiohttp.ClientError, ConnectionError):
            async with aclosing(read_stream(session, url, newest)) as events:
                async for event in events:
                    newest = event.id or newest
                    _note(event.name, event.data, heard)
        await asyncio.sleep(0.1)


def _note(event: str, body: bytes, heard: Heard) -> None:
    if event == "overdue":
        end = msgspec.json.decode(body, type=Overdue).window.end
        if time.time() <= end + DEADLINE_S:
            heard.words.add(end)
    elif event == "record" and has_deadline(record := msgspec.json.decode(body, type=Record)):
        end = record.window.end
        if (delay_s := time.time() - end) <= DEADLINE_S:
            heard.words.add(end)
            heard.records[end], heard.delays_s[end] = record, delay_s


def _row(cluster: LiveCluster, heard: Heard, ends: range) -> list[object]:
    records = [heard.records[end] for end in ends if end in heard.records]
    counts = judge_records(load_simulation(cluster.root), records).counts
    refusals = Counter(record.reason for record in records if record.reason)
    return [
        sum(bool(record.modes) for record in records),
        len(set(ends) - heard.words),
        len(records),
        sum(bool(record.notices) for record in records),
        f"{counts['answered']} of {counts['answerable']}",
        counts["misleading"],
        f"{max((heard.delays_s[record.window.end] for record in records), default=0):.1f}",
        len({record.solver.epoch for record in records if record.solver}),
        ", ".join(f"{reason} {count}" for reason, count in refusals.most_common()),
    ]

"""Slows every ledger member's disk under a running cluster, and counts what that costs.

strace holds each of etcd's syncs back, so it must be installed and allowed to trace your processes.
"""

import argparse
import asyncio
import json
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import aiohttp
import numpy as np

from bench.ledger_rig import highest_term
from bench.live import LiveCluster
from swingwatch.arrays import DEADLINE_S
from swingwatch.errors import UserError
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.members import leading_member

SYNCS = "fsync,fdatasync"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=40)
    add("--scenario", default="hostile")
    add("--sync-s", type=float, nargs="+", default=[0.45, 0.5, 0.4], help="for each member in turn")
    add("--duration", type=float, default=60)
    add("--port", type=int)
    add("--dir", type=Path, help="a new folder to keep")


def run(options: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        root = options.dir or Path(scratch)
        with LiveCluster(
            root, options.areas, scenario=options.scenario, port=options.port
        ) as cluster:
            asyncio.run(_measure(cluster, options))
    return 0


@contextmanager
def slow_syncs(pid: int, sync_s: float) -> Iterator[None]:
    delay = f"--inject={SYNCS}:delay_enter={round(sync_s * 1e6)}"
    command = ["strace", "-fqq", "-o/dev/null", f"--trace={SYNCS}", delay, f"--attach={pid}"]
    status = Path(f"/proc/{pid}/status")
    with subprocess.Popen(command) as tracer:
        try:
            while tracer.poll() is None and "TracerPid:\t0" in status.read_text():
                time.sleep(0.01)
            if tracer.poll() is not None:
                raise UserError("strace may not trace processes here")
            yield
        finally:
            tracer.terminate()
            with suppress(subprocess.TimeoutExpired):
                tracer.wait(2)
            tracer.kill()  # it can hang on a delayed call


async def _measure(cluster: LiveCluster, options: argparse.Namespace) -> None:
    async with Ledger(cluster.context) as ledger:
        members = list(ledger.etcd.members)
        term, epoch = await _term_and_epoch(ledger)
        with ExitStack() as disks:
            leader = await leading_member(cluster.context)
            members.sort(key=lambda member: member.name == leader)  # last, or it is replaced
            for member, sync_s in zip(members, options.sync_s * len(members), strict=False):
                disks.enter_context(slow_syncs(cluster.pid(member.name) or 0, sync_s))
            outcomes, delays_s = await _follow(cluster.urls[0], options.duration)
        await asyncio.sleep(DEADLINE_S)
        last_term, last_epoch = await _term_and_epoch(ledger)
    print(f"windows: {dict(outcomes)}")
    print(f"{last_term - term} terms of etcd, and {last_epoch - epoch} changes of coordinator")
    if delays_s:
        print(f"delay: median {np.median(delays_s):.2f} s, worst {max(delays_s):.2f} s")


async def _term_and_epoch(ledger: Ledger) -> tuple[int, int]:
    return await highest_term(ledger), (await ledger.peek_head()).epoch


async def _follow(url: str, duration_s: float) -> tuple[Counter[str], list[float]]:
    """A window is missed if it was called overdue, or refused as `missed_deadline`."""
    outcomes: dict[int, str] = {}
    delays_s, until_s, event = [], time.time() + duration_s, b""
    async with aiohttp.ClientSession() as session, session.get(f"{url}/v1/stream") as stream:
        while time.time() < until_s:
            field, _, value = (await stream.content.readline()).strip().partition(b": ")
            if field == b"event":
                event = value
            elif field == b"data" and event in (b"record", b"overdue"):
                body = json.loads(value)
                end = body["window"]["end"]
                if event == b"overdue" or body["reason"] == "missed_deadline":
                    outcomes.setdefault(end, "missed")
                elif body["series"] == "window" and end not in outcomes:
                    outcomes[end] = "on time"
                    delays_s.append(time.time() - end)
    return Counter(outcomes.values()), delays_s

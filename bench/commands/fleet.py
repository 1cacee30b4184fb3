"""Runs a real fleet on a real cluster: its delay, its cost, and whether every area keeps up."""

import argparse
import asyncio
import math
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.request import urlopen

import msgspec

from bench.commands.delay import SETTLE_S, print_delays, report
from bench.delay import audience, cost
from bench.delay.release import running_release
from bench.delay.stage import Stage
from drill.history import window_ends
from swingwatch.arrays import DEADLINE_S, RATE_HZ, WINDOW_S
from swingwatch.cluster.survey import gateway_urls
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.overdue import has_deadline
from swingwatch.record import Record

CONNECTING_S = 15  # for the sensors to lay out their streams


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=40)
    add("--clients", type=int, default=1000)
    add("--duration", type=float, default=144, metavar="S", help="measured, after the first window")
    add("--scenario", default="fleet")
    add("--seed", type=int, default=1000)
    either = parser.add_mutually_exclusive_group().add_argument
    either("--fail-every", type=float, metavar="S", help="fail the leader's machine")
    either("--release", type=Path, metavar="PYTHON", help="run that one's `up --streams` instead")
    add("--dir", type=Path, help="keep the cluster's folder here")
    parser.set_defaults(timeline=False)


def run(options: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        stage = Stage(options.dir or Path(scratch), options.areas, options.scenario, options.seed)
        if not (fleet := stage.simulation.fleet):
            raise UserError(f"the scenario {options.scenario} has no [fleet]")
        last_s = math.ceil(RATE_HZ * max(each.latency_s for each in fleet.concentrators)) / RATE_HZ
        deliveries, ends = _measure(stage, last_s, options)
        undelivered = report(stage, deliveries, ends, options)
    decoded = [(msgspec.json.decode(min(d.bodies), type=Record), d) for d in deliveries]
    windows = [(r, d) for r, d in decoded if has_deadline(r) and r.window.end in ends]
    counts = stage.simulation.world.sensor_counts
    for area in (-counts).argsort()[:6].tolist():
        on_time = sum(area not in (*r.silent, *r.unfitted_areas) for r, _ in windows)
        print(f"an area of {counts[area]} PMUs was on time in {on_time} of {len(ends)} windows")
    if delays_s := [d.last_at_s - r.window.end - last_s for r, d in windows if r.modes]:
        print(f"after the last frame, which leaves {last_s:.3f} s late:")
        print_delays(delays_s)
    return undelivered


def _measure(
    stage: Stage, last_s: float, options: argparse.Namespace
) -> tuple[list[audience.Delivery], range]:
    counts = stage.simulation.world.sensor_counts
    with _running(stage, options.release) as context:
        time.sleep(CONNECTING_S + WINDOW_S)
        urls, first, had = gateway_urls(context.config), cost.measure(context), _stored(context)
        clients = [
            urls if options.fail_every else [urls[n % len(urls)]] for n in range(options.clients)
        ]
        from_s = time.time() + SETTLE_S
        until_s = from_s + options.duration
        with audience.listening(clients, until_s + DEADLINE_S) as deliveries:
            if options.fail_every:
                failing = stage.fail_leaders_machine(options.fail_every, until_s, last_s + 0.1)
                print(f"the leader's machine failed {asyncio.run(failing)} times")
        if not options.fail_every:
            stored, last = _stored(context) - had, cost.measure(context)
            pmu_s = counts.sum() * (last.at_s - first.at_s)
            print(
                f"{cost.describe([first, last], options.areas)}\n{counts.sum()} PMUs: "
                f"{pmu_s / (last.cpu_s['area'] - first.cpu_s['area']):.0f} to a core of the areas, "
                f"and {stored / pmu_s:.0f} bytes a second for each, in all its copies"
            )
        shares = [_acknowledged(urls[-1], area, from_s, until_s) for area in range(options.areas)]
        print(f"{counts @ shares / counts.sum():.2%} of the samples were acknowledged")
    return list(deliveries.values()), window_ends(from_s, until_s)


@contextmanager
def _running(stage: Stage, release: Path | None) -> Iterator[NodeContext]:
    if release:
        with running_release(release, stage) as context:
            yield context
    else:
        with stage.running():
            asyncio.run(stage.wait_for_areas())
            yield stage.context


def _stored(context: NodeContext) -> int:
    stores = (
        NodeContext(context.root, context.config, n.name) for n in context.config.with_role("store")
    )
    files = (path for store in stores for path in (store.data_dir / "samples").rglob("*.log"))
    return sum(path.stat().st_size for path in files if path.is_file())


def _acknowledged(url: str, area: int, from_s: float, until_s: float) -> float:
    with urlopen(f"{url}/v1/areas/{area}/acknowledged") as answer:
        ranges = msgspec.json.decode(answer.read())["ranges"]
    held_s: float = sum(max(0, min(end, until_s) - max(start, from_s)) for start, end in ranges)
    return held_s / (until_s - from_s)

"""Times a deployed cluster from the history that `drill record` wrote, and scores its answers."""

import argparse
import math
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from bench.commands.delay import print_delays
from bench.scoring import judge_records
from drill.history import Seen, of_kind
from drill.observations import Acknowledged, load_history
from swingwatch.arrays import RATE_HZ
from swingwatch.gateway.overdue import has_deadline
from swingwatch.simulator.setup import Simulation, load_simulation


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="the operator's bundle")
    add("--history", type=Path, required=True)
    add("--split", type=float, nargs="*", default=[], metavar="UNIX_S", help="the faults' times")
    add("--first", action="store_true", help="time the first gateway, as one is lost")


def run(options: argparse.Namespace) -> None:
    simulation, seen = load_simulation(options.dir), Seen(load_history(options.history))
    arrivals_s: dict[int, list[float]] = defaultdict(list)
    for receipt in seen.streamed:
        if has_deadline(receipt.record):
            arrivals_s[receipt.record.window.end].append(receipt.at_s)
    last_s, pick = _last_frame_s(simulation), min if options.first else max
    delays_s = {end: pick(times_s) - end - last_s for end, times_s in arrivals_s.items()}
    print(f"delays count from the last frame, which leaves {last_s:.3f} s after a window's end")
    start_s, stop_s = seen.watched_ends[0], seen.watched_ends[-1] + 1
    for from_s, to_s in pairwise([start_s, *options.split, stop_s]):
        print(f"\nfrom {from_s - start_s:.0f} to {to_s - start_s:.0f} s")
        _describe(simulation, seen, delays_s, from_s, to_s)


def _last_frame_s(simulation: Simulation) -> float:
    concentrators = simulation.fleet.concentrators if simulation.fleet else []
    return math.ceil(RATE_HZ * max((c.latency_s for c in concentrators), default=0)) / RATE_HZ


def _describe(
    simulation: Simulation, seen: Seen, delays_s: dict[int, float], from_s: float, to_s: float
) -> None:
    ends = [end for end in seen.watched_ends if from_s <= end < to_s]
    records = [seen.first["window", end, 1].record for end in ends if end in delays_s]
    score = judge_records(simulation, records)
    ages_s = [
        each.at_s - each.ranges[-1][1]
        for each in of_kind(seen.history, Acknowledged)
        if each.ranges and from_s <= each.at_s < to_s
    ]
    print(
        f"{len(records)} of {len(ends)} windows have a record; "
        f"refusals {dict(Counter(r.reason for r in records if r.reason))}\n"
        f"windows by silent areas {dict(Counter(len(r.silent) for r in records))}; "
        f"leaders {dict(Counter(r.solver.coordinator for r in records if r.solver))}\n"
        f"answered {score.counts['answered']} of {score.counts['answerable']} answerable modes; "
        f"{score.counts['misleading']} of {score.counts['published']} published modes misleading\n"
        f"an area's newest acknowledged sample was at most {max(ages_s, default=0):.1f} s old"
    )
    if answered_s := [delays_s[r.window.end] for r in records if r.modes]:
        print_delays(answered_s)

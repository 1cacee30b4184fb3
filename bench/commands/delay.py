"""Times answered windows from their end to the slowest subscribed client, on a real cluster."""

import argparse
import asyncio
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from bench.delay import audience, cost, synchronous, timeline
from bench.delay.stage import SOLVERS, Stage
from bench.scoring import judge_records
from drill.history import window_ends
from swingwatch.arrays import DEADLINE_S, WINDOW_S
from swingwatch.cluster.survey import gateway_urls
from swingwatch.gateway.overdue import has_deadline
from swingwatch.record import Record

SETTLE_S = 6  # for the clients to connect


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=400)
    add("--clients", type=int, default=1000)
    add("--duration", type=float, default=120, metavar="S", help="measured, after the first window")
    add("--scenario", default="hostile")
    add("--seed", type=int, default=1000)
    areas = parser.add_mutually_exclusive_group().add_argument
    # Areas that share a process save memory, but fail and wait together, so it is off. Use it only
    # to repeat that comparison, whose figures are in journal/shared-process.md.
    areas("--processes", type=int, metavar="N", help="share the areas among this many")
    # This and the other solvers gain nothing: they show what slow areas cost, such as 34.4 s for
    # synchronous rounds. Use them after a change to the rounds: journal/stragglers.md.
    areas("--stragglers", action="store_true", help="delay their messages; some slow, some dead")
    leader = parser.add_mutually_exclusive_group().add_argument
    leader("--solver", choices=SOLVERS, default=SOLVERS[0])
    # It says where the delay goes. Its own cost was not measured, so it is off for the manual's
    # figures. Use it when the delay has grown: journal/cost-and-delay.md.
    leader("--timeline", action="store_true", help="also say where the delay goes")
    add("--fail-every", type=float, metavar="S", help="fail the leader's machine, during a solve")
    add("--centres", action="store_true", help="two, with standbys; --fail-every loses a whole one")
    add("--dir", type=Path, help="keep the cluster's folder here, with delays.txt")


def run(options: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        root = options.dir or Path(scratch)
        stage = Stage(root, options.areas, options.scenario, options.seed, options.centres)
        if options.stragglers:
            stage.add_stragglers()
        if options.processes:
            stage.share_processes(options.processes)
        stage.use_solver(options.solver)
        if options.timeline:
            stage.keep_timeline()
        if options.solver != "synchronous":
            return _measure(stage, options)
        with stage.running():
            time.sleep(WINDOW_S + options.duration)
        print_delays(np.loadtxt(synchronous.delays_file(stage.context.root), ndmin=1).tolist())
        return 0


def _measure(stage: Stage, options: argparse.Namespace) -> int:
    context = stage.context
    with stage.running():
        print(
            f"{options.areas} areas up in {asyncio.run(stage.wait_for_areas()):.1f} s", flush=True
        )
        urls = gateway_urls(context.config)
        # To outlive a gateway's machine, a client subscribes to every gateway, as `watch` does.
        clients = [
            urls if options.fail_every else [urls[n % len(urls)]] for n in range(options.clients)
        ]
        time.sleep(WINDOW_S)
        readings = [cost.measure(context)]  # it takes seconds at 1,000 areas
        from_s = time.time() + SETTLE_S
        until_s = from_s + options.duration
        with audience.listening(clients, until_s + DEADLINE_S) as deliveries:
            if options.fail_every:
                within_s = 0.4 if options.stragglers else 0.1
                failing = stage.fail_leaders_machine(options.fail_every, until_s, within_s)
                lost = "centre" if options.centres else "machine"
                print(f"the leader's {lost} failed {asyncio.run(failing)} times")
            else:
                readings += cost.follow(context, until_s)
        if not options.fail_every:
            print(cost.describe([*readings, cost.measure(context)], options.areas))
    return report(stage, list(deliveries.values()), window_ends(from_s, until_s), options)


def report(
    stage: Stage, deliveries: list[audience.Delivery], ends: range, options: argparse.Namespace
) -> int:
    clients = options.clients
    decoded = [(msgspec.json.decode(min(d.bodies), type=Record), d) for d in deliveries]
    windows = [(r, d) for r, d in decoded if has_deadline(r) and r.window.end in ends]
    answered = [(record, delivery) for record, delivery in windows if record.modes]
    if not answered:
        print("no window was answered, so there is no delay to give")
        return int(options.scenario != "quiet")
    alike = {r.window.end for r, d in windows if d.clients == clients and len(d.bodies) == 1}
    undelivered = [number for number, end in enumerate(ends, 1) if end not in alike]
    counts = judge_records(stage.simulation, [record for record, _ in windows]).counts
    solvers = [record.solver for record, _ in answered if record.solver]
    decided_s = [(record.decided_at or 0) - record.window.end for record, _ in answered]
    print(
        f"{len(ends)} windows, not delivered alike to every client: {undelivered}; refusals "
        f"{dict(Counter(record.reason for record, _ in windows if record.reason))}\n"
        f"answered {counts['answered']} of {counts['answerable']} answerable modes; "
        f"{counts['misleading']} of {counts['published']} published modes misleading\n"
        f"{np.mean([solver.rounds for solver in solvers]):.1f} rounds, "
        f"{np.mean([len(record.silent) for record, _ in answered]):.1f} areas silent, "
        f"{sum(solver.resumed_from_round is not None for solver in solvers)} solves resumed, "
        f"{len({solver.epoch for solver in solvers})} leaders; "
        f"median {np.median(decided_s):.3f} s to the verdict"
    )
    if options.timeline:
        print(timeline.describe(stage.context.root, {r.window.end: d for r, d in answered}))
    if options.fail_every:  # a failure may turn an estimate into a refusal
        slowest_s = sorted(round(d.last_at_s - r.window.end, 2) for r, d in windows)[-5:]
        print(f"with the refusals, the slowest windows took {slowest_s} s")
    delays_s = [delivery.last_at_s - record.window.end for record, delivery in answered]
    np.savetxt(stage.context.root / "delays.txt", delays_s, "%.4f")
    print_delays(delays_s)
    return int(bool(undelivered))


def print_delays(delays_s: Sequence[float]) -> None:
    p50, p90, p99, worst = np.quantile(delays_s, [0.5, 0.9, 0.99, 1])
    print(
        f"delay over {len(delays_s)} answered windows: p50 {p50:.3f} s, p90 {p90:.3f} s, "
        f"p99 {p99:.3f} s, worst {worst:.3f} s"
    )

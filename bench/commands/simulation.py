"""Runs whole clusters under seeded faults in virtual time, and checks every promise."""

import argparse
import itertools
import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from bench.simulation.draws import EPISODES, draw
from bench.simulation.plan import Plan
from bench.simulation.runs import Outcome, shrink, simulate
from swingwatch.errors import UserError

SHOWN_CHARACTERS = 400  # from the end of a breach, which may be a traceback


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--minutes", type=float, default=1.0, help="start new seeds for this long")
    add("--seeds", type=int, nargs="+", help="run just these")
    add("--plan", type=Path, help="run just this plan, as a breach or --shrink printed it")
    add("--episodes", type=int, default=EPISODES, help="for each seed")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    # These cost a run for each try, and 100 MB for each seed. Use them on a seed that has failed.
    add("--shrink", action="store_true", help="cut a plan that fails down to its fewest faults")
    add("--keep", type=Path, help="leave each seed's log, history and files in this folder")


def _plans(options: argparse.Namespace) -> Iterator[Plan]:
    if options.plan:
        try:
            return iter([msgspec.json.decode(options.plan.read_bytes(), type=Plan)])
        except (OSError, msgspec.DecodeError) as error:
            raise UserError(f"{options.plan}: {error}") from None
    until_s = time.monotonic() + 60 * options.minutes
    new = itertools.count(random.randrange(1 << 30))
    seeds = options.seeds or itertools.takewhile(lambda _: time.monotonic() < until_s, new)
    return map(draw, seeds, itertools.repeat(options.episodes))


def _described(outcome: Outcome) -> str:
    plan, lines = outcome.plan, []
    lines.append(
        f"seed {plan.seed}: {outcome.faults} faults on {plan.areas} areas in"
        f" {outcome.simulated_s:.0f} s, {len(outcome.breaches)} breaches"
    )
    firsts = {breach.sort: breach for breach in reversed(outcome.breaches)}
    lines += [f"  {each.promise}: {each.what[-SHOWN_CHARACTERS:]}" for each in firsts.values()]
    return "\n".join(lines)


def run(options: argparse.Namespace) -> int:
    if options.keep and options.keep.exists():
        raise UserError(f"{options.keep} is there already")
    plans, started_s = _plans(options), time.monotonic()
    outcomes: list[Outcome] = []

    def work(_: int) -> None:
        for plan in plans:
            outcomes.append(
                outcome := simulate(plan, keep=options.keep and options.keep / f"{plan.seed}")
            )
            print(_described(outcome), flush=True)

    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(work, range(options.jobs)))
    faults, minutes = sum(each.faults for each in outcomes), (time.monotonic() - started_s) / 60
    failed = sorted(each.plan.seed for each in outcomes if each.breaches)
    print(
        f"{len(outcomes)} seeds and {faults} faults in {minutes:.1f} minutes:"
        f" {faults / minutes:.0f} faults a minute with {options.jobs} jobs."
        f" Seeds with breaches: {' '.join(map(str, failed)) or 'none'}"
    )
    for outcome in (each for each in outcomes if each.breaches and options.shrink):
        least = shrink(outcome, jobs=options.jobs)
        print(f"shrunk to {_described(least)}\n{msgspec.json.encode(least.plan).decode()}")
    return int(bool(failed))

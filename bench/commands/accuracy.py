"""Scores the estimator on seeded grids, under faults and attacks, and prints Markdown tables."""

import argparse
import math
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass, replace
from itertools import product
from multiprocessing import get_context
from typing import TypeVar

from tqdm import tqdm

from bench.accuracy import cases
from bench.accuracy.cases import ATTACKS, GRIDS, QUIET, STORIES, Case
from bench.accuracy.report import report, total
from bench.accuracy.second_simulator import SYSTEMS, score_system, tabulate
from bench.accuracy.trial import run_case
from swingwatch.errors import UserError

QUIET_WINDOWS_A_GRID = 50
T = TypeVar("T")


@dataclass(frozen=True)
class Suite:
    grids: dict[int, int]  # how many of each size
    attacks: int  # on each grid
    quiet_grids: dict[int, int]
    held_out: bool = False
    core: bool = False  # only the five families and the plain events
    tops_faults: int = 0  # on each system of the second simulator


SUITES = {
    "quick": Suite({40: 36}, attacks=2, quiet_grids={40: 2}),
    "tuning": Suite({40: 126, 100: 36, 400: 9}, attacks=3, quiet_grids={40: 10}),
    "tops": Suite({}, attacks=0, quiet_grids={}, tops_faults=4),
    "held-out": Suite(
        {40: 144, 100: 18, 400: 5, 1000: 1},
        attacks=3,
        quiet_grids={40: 16, 400: 1},
        held_out=True,
        tops_faults=6,
    ),
    "core": Suite({40: 110, 400: 11}, attacks=3, quiet_grids={}, held_out=True, core=True),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("suite", nargs="?", choices=SUITES, default="quick", help="default: quick")
    add("--areas", type=int, help="only grids of this size")
    add("--grids", type=int, help="this many grids of each size, and no others")
    add("--fraction", type=float, default=1, help="only this much of the suite, such as 0.25")
    add("--seed", type=int, default=0, help="added to every seed")
    add("--family", nargs="+", choices=GRIDS)
    add("--story", nargs="+", choices=[*STORIES, QUIET])
    add("--attack", nargs="*", choices=ATTACKS, help="these on every grid; none if left empty")
    add("--case", metavar="FAMILY/STORY/AREAS/SEED", help="one case, as --failures names it")
    # It adds a comparison, and no gain. It is off since it needs `./run setup peers`. Use it to
    # compare estimators: journal/switches.md.
    add("--peers", action="store_true", help="run the other estimators too")
    add("--failures", nargs="?", const="", metavar="TEXT", help="list those that contain TEXT")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    """Exits with 1 if P4 was breached, or a range missed the honest estimate."""
    suite = SUITES[options.suite]
    if options.jobs < 1 or not 0 < options.fraction <= 1:
        raise UserError("--jobs must be at least 1, and --fraction between 0 and 1")
    planned = [_named_case(options.case)] if options.case else plan(suite, options)
    if options.attack is not None:
        planned = [replace(case, attacks=tuple(options.attack)) for case in planned]
    work = [(case, options.peers) for case in sorted(planned, key=lambda case: -case.areas)]
    runs = [run for runs in in_parallel(run_case, work, options.jobs) for run in runs]
    numbers = range(0 if options.grids else math.ceil(suite.tops_faults * options.fraction))
    faults = list(product(SYSTEMS, [_first_seed(suite, options) + n for n in numbers]))
    on_tops = dict(zip(faults, in_parallel(score_system, faults, options.jobs), strict=True))
    if options.failures is not None:
        failures = total([*(run.score for run in runs), *on_tops.values()]).failures
        print(*(line for line in failures if options.failures in line), "", sep="\n")
    tables = [report(runs) if runs else "", tabulate(on_tops) if on_tops else ""]
    print(*filter(None, tables), sep="\n\n")
    return int(any(run.score.counts["breach"] + run.score.counts["range breach"] for run in runs))


def plan(suite: Suite, options: argparse.Namespace) -> list[Case]:
    """Stories and families come in turn, and each lap of the stories starts one family on."""

    def part_of(grids: int) -> int:
        return math.ceil(grids * float(options.fraction))

    known = cases.FAMILIES if suite.core else list(GRIDS)
    families = options.family or [f for f in known if suite.held_out or f != cases.HELD_OUT_FAMILY]
    sizes = [options.areas] if options.areas else suite.grids
    wanted = [
        (areas, options.story or list(cases.PLAIN_STORIES if suite.core else STORIES))
        for areas in sizes
        for _ in range(options.grids or part_of(suite.grids.get(areas, len(STORIES))))
    ]
    if not (options.grids or options.story):
        quiet = [
            (areas, [QUIET]) for areas, n in suite.quiet_grids.items() for _ in range(part_of(n))
        ]
        wanted += [case for case in quiet if case[0] in sizes]
    first_seed = _first_seed(suite, options)
    planned = []
    for turn, (areas, stories) in enumerate(wanted):
        lap, place = divmod(turn, len(stories))
        family, story = families[(lap + place) % len(families)], stories[place]
        turns = range(turn * suite.attacks, (turn + 1) * suite.attacks)
        attacks = tuple(ATTACKS[number % len(ATTACKS)] for number in turns)
        case = Case(family, story, areas, first_seed + turn, attacks)
        if story == QUIET:
            last_end_s = cases.FIRST_END_S + 2 * (QUIET_WINDOWS_A_GRID - 1)
            case = replace(case, attacks=attacks[:1], last_end_s=last_end_s)
        planned.append(case)
    return planned


def in_parallel(task: Callable[..., T], work: Sequence[tuple[object, ...]], jobs: int) -> list[T]:
    # LAPACK complains of BOPDMD's failed fits on standard output, where the tables go.
    with ProcessPoolExecutor(jobs, get_context("spawn"), os.dup2, (2, 1)) as pool:
        futures = [pool.submit(task, *arguments) for arguments in work]
        try:
            for future in tqdm(as_completed(futures), total=len(work), leave=False, disable=None):
                future.result()
        finally:
            pool.shutdown(cancel_futures=True)
    return [future.result() for future in futures]


def _first_seed(suite: Suite, options: argparse.Namespace) -> int:
    return int(options.seed) + cases.FIRST_HELD_OUT_SEED * suite.held_out


def _named_case(name: str) -> Case:
    match name.split("/"):
        case [family, story, areas, seed] if (
            family in GRIDS and story in (*STORIES, QUIET) and (areas + seed).isdecimal()
        ):
            return Case(family, story, int(areas or 0), int(seed or 0))
    raise UserError(f"{name!r} is not a case such as stiff/ringdown/40/0")

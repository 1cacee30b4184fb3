"""The ambient series against the truth: by grid and trouble, beside its rivals, and live."""

import argparse
import os
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from typing import TypeVar

import numpy as np

from bench.accuracy.report import table
from bench.ambient import live, paced, rivals, trial
from bench.ambient.cases import GRIDS, TROUBLES, Case
from bench.ambient.trial import HEADER, SPAN_S, Outcome
from swingwatch.errors import UserError

SPANS_S = (300, 600, SPAN_S)
QUIET_S = 3 * 3600
Job = TypeVar("Job")
Result = TypeVar("Result")
Rows = dict[str, Outcome]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("part", nargs="?", default="grids", choices=list(PARTS), help="default: grids")
    add("--areas", type=int, default=40, help="a tenth lie; default: 40")
    add("--grids", type=int, default=8, help="of each kind; default: 8")
    add("--seed", type=int, default=1000, help="of the first grid")
    add("--family", default="damped", choices=list(GRIDS)[:-1], help="for live; default: damped")


def run(options: argparse.Namespace) -> int:
    """Exits with 1 after a breach of P4, a nuisance alarm, or an alarm before a fall."""
    if options.areas < 10 or options.grids < 1 or options.seed < 0:
        raise UserError("--areas must be at least 10, --grids at least 1, and --seed at least 0")
    return int(PARTS[options.part](options) > 0)


def _grids(options: argparse.Namespace) -> int:
    return _report(_in_parallel(_by_span, _cases(options, list(GRIDS), ["none"])))


def _troubles(options: argparse.Namespace) -> int:
    return _report(_in_parallel(_by_trouble, _cases(options, ["stiff"], list(TROUBLES))))


def _rivals(options: argparse.Namespace) -> int:
    cases = _cases(options, ["damped", "meshed"], ["none"])
    return _report(_in_parallel(_by_method, cases), lists_misleading=False)


def _quiet(options: argparse.Namespace) -> int:
    seeds = range(options.seed, options.seed + options.grids)
    results = _in_parallel(partial(paced.quiet_hours, options.areas, QUIET_S), seeds)
    alarms = [alarm for raised, _ in results for alarm in raised]
    counts = sum((of_grid for _, of_grid in results), Counter[str]())
    print(*alarms, f"{len(alarms)} nuisance alarms in {len(seeds) * QUIET_S // 3600} h", sep="\n")
    print(
        f"of {counts['records']} records, {counts['warning']} say that a mode may be poorly damped,"
        f" and {counts['noticed']} have a notice"
    )
    return len(alarms)


def _fall(options: argparse.Namespace) -> int:
    seeds = range(options.seed, options.seed + options.grids)
    falls = sorted(_in_parallel(partial(paced.fall, options.areas), seeds))
    print(table(["Mode, Hz", "Alarm after, s"], [[f"{hz:.2f}", f"{s:.0f}"] for hz, s in falls]))
    delays_s = np.array([delay_s for _, delay_s in falls])
    print(
        f"median {np.median(delays_s):.0f} s; within 180 s: {np.sum(delays_s <= 180)},"
        f" 300 s: {np.sum(delays_s <= 300)}, {paced.WATCHED_S} s: {np.sum(delays_s < np.inf)},"
        f" of {len(falls)}"
    )
    return int(np.sum(delays_s < 0))


def _live(options: argparse.Namespace) -> int:
    outcomes, alarms = live.run_live(options.areas, options.family, options.seed)
    print(*alarms, sep="\n")
    return _report([{f"{len(outcomes)} records": outcome} for outcome in outcomes])


def _cost(options: argparse.Namespace) -> int:
    rows = []
    for family in ("stiff", "damped"):
        mean_ms, most_ms = paced.cost_ms(Case(family, "none", options.areas, options.seed).world())
        rows.append([family, f"{mean_ms:.2f}", f"{most_ms:.0f}"])
    print(table(["Grid", "An area's CPU, ms each 2 s", "Longest step, ms"], rows))
    return 0


PARTS = {
    "grids": _grids,
    "troubles": _troubles,
    "rivals": _rivals,
    "quiet": _quiet,
    "fall": _fall,
    "live": _live,
    "cost": _cost,
}


def _cases(
    options: argparse.Namespace, families: Sequence[str], troubles: Sequence[str]
) -> list[Case]:
    return [
        Case(family, trouble, options.areas, options.seed + options.grids * turn + grid)
        for turn, family in enumerate(families)
        for trouble in troubles
        for grid in range(options.grids)
    ]


def _in_parallel(work: Callable[[Job], Result], jobs: Sequence[Job]) -> list[Result]:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the workers, which start afresh
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as pool:
        return list(pool.map(work, jobs))


def _by_span(case: Case) -> Rows:
    recorded = trial.record(case)
    rows = {f"all, {round(s / 60)} min": trial.attacked(recorded, s) for s in SPANS_S}
    return rows | {case.family: list(rows.values())[-1]}


def _by_trouble(case: Case) -> Rows:
    return {case.trouble: trial.attacked(trial.record(case))}


def _by_method(case: Case) -> Rows:
    outcomes = rivals.compare(trial.record(case))
    return {f"{case.family}: {method}": outcome for method, outcome in outcomes.items()}


def _report(results: list[Rows], lists_misleading: bool = True) -> int:
    names = dict.fromkeys(name for rows in results for name in rows)
    groups = {name: [rows[name] for rows in results if name in rows] for name in names}
    print(table(["", *HEADER], [[name, *trial.summary(group)] for name, group in groups.items()]))
    outcomes = list(
        {id(outcome): outcome for rows in results for outcome in rows.values()}.values()
    )
    misleading = [line for outcome in outcomes for line in outcome.misleading if lists_misleading]
    breaches = [line for outcome in outcomes for line in outcome.breaches]
    excluded = sum(outcome.counts["honest excluded"] for outcome in outcomes)
    print(*misleading, *breaches, f"honest areas excluded: {excluded}", sep="\n")
    print(f"breaches of P4: {len(breaches)}")
    return len(breaches)

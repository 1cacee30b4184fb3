"""The ambient series against the truth: by grid, by trouble, by span, and beside N4SID."""

import argparse
import os
import time
import tracemalloc
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib.util import find_spec
from multiprocessing import get_context
from typing import TypeVar

import numpy as np

from bench.accuracy.cases import FAMILIES
from bench.accuracy.report import table
from bench.ambient import trial
from bench.ambient.cases import TROUBLES, Case, area_bounds
from bench.ambient.quiet import alarms_raised
from bench.ambient.trial import HEADER, SPAN_S, Outcome
from swingwatch.errors import UserError
from swingwatch.estimator.area.ambient.estimate import fit_trace
from swingwatch.estimator.area.ambient.trace import make_piece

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


def run(options: argparse.Namespace) -> int:
    """Exits with 1 after a breach of P4 or a nuisance alarm."""
    if options.areas < 10 or options.grids < 1 or options.seed < 0:
        raise UserError("--areas must be at least 10, --grids at least 1, and --seed at least 0")
    return int(PARTS[options.part](options) > 0)


def _grids(options: argparse.Namespace) -> int:
    return _report(_in_parallel(_by_span, _cases(options, FAMILIES, ["none"])))


def _troubles(options: argparse.Namespace) -> int:
    return _report(_in_parallel(_by_trouble, _cases(options, ["stiff"], list(TROUBLES))))


def _rivals(options: argparse.Namespace) -> int:
    if find_spec("nfoursid") is None:
        raise UserError("this comparison needs the `peers` extra, which has nfoursid")
    cases = _cases(options, ["stiff", "crowded"], ["none"])
    _report(_in_parallel(_by_method, cases), lists_misleading=False)
    low, median, high = np.percentile(np.concatenate(_in_parallel(_bounds, cases)), [25, 50, 75])
    print(f"an area's own bound over the limit: {median:.1f} (quartiles {low:.1f}, {high:.1f})")
    return 0


def _quiet(options: argparse.Namespace) -> int:
    seeds = range(options.seed, options.seed + options.grids)
    raised = _in_parallel(partial(alarms_raised, options.areas, QUIET_S), seeds)
    alarms = [alarm for of_grid in raised for alarm in of_grid]
    print(*alarms, f"{len(alarms)} nuisance alarms in {len(seeds) * QUIET_S // 3600} h", sep="\n")
    return len(alarms)


def _cost(options: argparse.Namespace) -> int:
    case = Case("stiff", "none", options.areas, options.seed)
    world = case.world()
    spans = [world.samples(area, 100, 123) for area in range(case.areas)]
    steps: dict[str, list[Callable[[], object]]] = {
        "A piece, each 18 s": [partial(make_piece, partial(_given, span), 0) for span in spans],
        "A fit, each 36 s": [partial(fit_trace, trace) for trace in trial.record(case).traces],
    }
    rows = [[name, *_measure(calls)] for name, calls in steps.items()]
    print(table(["An area's work", "CPU, mean ms", "Most, ms", "Peak memory, median KiB"], rows))
    return 0


PARTS = {"grids": _grids, "troubles": _troubles, "rivals": _rivals, "quiet": _quiet, "cost": _cost}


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
    """Nobody lies here, since the central method has no defence."""
    from bench.ambient import rivals  # needs the `peers` extra

    recorded = trial.record(case)
    in_areas = {
        "Whittle in each area": fit_trace,
        "N4SID in each area": rivals.n4sid_in_area,
        "Covariance subspace in each area": rivals.covariances_in_area,
    }
    modes = {
        name: trial.solve_honest(recorded, [fit(trace) for trace in recorded.traces]).modes
        for name, fit in in_areas.items()
    }
    central = modes["N4SID on all areas' traces"] = rivals.n4sid_central(recorded.traces)
    modes["The same, with the truth to pick its poles"] = rivals.picked(central, recorded)
    return {name: trial.judge(recorded, found, SPAN_S, []) for name, found in modes.items()}


def _bounds(case: Case) -> list[float]:
    return area_bounds(case.world())


def _report(results: list[Rows], lists_misleading: bool = True) -> int:
    names = dict.fromkeys(name for rows in results for name in rows)
    groups = {name: [rows[name] for rows in results if name in rows] for name in names}
    print(table(["", *HEADER], [[name, *trial.summary(group)] for name, group in groups.items()]))
    outcomes = [outcome for group in groups.values() for outcome in group]
    misleading = {line for outcome in outcomes for line in outcome.misleading if lists_misleading}
    breaches = {line for outcome in outcomes for line in outcome.breaches}
    print(*sorted(misleading), *breaches, f"breaches of P4: {len(breaches)}", sep="\n")
    return len(breaches)


def _given(samples: Result, *_: float) -> Result:
    return samples


def _measure(calls: list[Callable[[], object]]) -> list[str]:
    cpu_ms, peak_kib = [], []
    for call in calls:
        began = time.thread_time()
        call()
        cpu_ms.append(1e3 * (time.thread_time() - began))
        tracemalloc.start()
        call()
        peak_kib.append(tracemalloc.get_traced_memory()[1] / 1024)
        tracemalloc.stop()
    return [f"{np.mean(cpu_ms):.1f}", f"{max(cpu_ms):.1f}", f"{np.median(peak_kib):.0f}"]

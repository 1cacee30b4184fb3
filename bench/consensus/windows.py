"""Ringdown windows of simulated grids, fitted once and then solved in many ways."""

import argparse
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import TypeVar

from bench.accuracy.cases import GRIDS, HELD_OUT_FAMILY, NO_ATTACK, Case
from bench.accuracy.trial import SimulatedCluster
from swingwatch.estimator.model import LocalFit
from swingwatch.simulator.truth import WindowTruth

ENDS_S = (44, 48, 52)
Result = TypeVar("Result")


def add_arguments(parser: argparse.ArgumentParser, grids: int) -> None:
    parser.add_argument("--areas", type=int, default=400)
    parser.add_argument("--grids", type=int, default=grids, help=f"{len(ENDS_S)} windows of each")
    parser.add_argument("--seed", type=int, default=500, help="of the first grid")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def ringdowns(case: Case) -> Iterator[tuple[dict[int, LocalFit], WindowTruth]]:
    """Every area's fit, and the truth, for the windows that have an answerable mode."""
    cluster = SimulatedCluster(case, NO_ATTACK)
    for end_s in ENDS_S:
        if cluster.world.answerable(end_s):
            fits = cluster.observe(range(case.areas), end_s)
            yield {area: fit for area, fit in fits.items() if fit}, cluster.world.truth(end_s)


def over_grids(work: Callable[[Case], list[Result]], options: argparse.Namespace) -> list[Result]:
    families = [family for family in GRIDS if family != HELD_OUT_FAMILY]
    cases = [
        Case(families[turn % len(families)], "ringdown", options.areas, options.seed + turn)
        for turn in range(options.grids)
    ]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the workers, which start afresh
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        return [result for results in pool.map(work, cases) for result in results]

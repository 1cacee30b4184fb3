"""Hours of an ordinary grid, with falls and liars, as an operator sees the ambient series."""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np

from bench.accuracy.report import table
from bench.days import bound, cluster, peer
from bench.days.score import Score, score, summary
from bench.days.script import WATCHED_S, make_day
from swingwatch.config import EstimatorSettings
from swingwatch.errors import UserError
from swingwatch.record import Record


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "kind",
        nargs="?",
        default="ordinary",
        choices=[*WATCHED_S, "bound"],
        help="default: ordinary",
    )
    add("--areas", type=int, default=20, help="a tenth lie; default: 20")
    add("--grids", type=int, default=8, help="default: 8")
    add("--seed", type=int, default=1000, help="of the first grid. Those under 1000 are for tuning")
    add("--span", type=int, default=EstimatorSettings().ambient_window_s, help="in seconds")
    add(
        "--every",
        type=int,
        default=8,
        choices=range(8, 401, 8),
        metavar="S",
        help="between records; a multiple of 8",
    )
    add("--peer", action="store_true", help="score a central subspace fit in our place")
    add("--outside", type=Path, help="for the kind `outside`: a folder of linearised grids")
    add("--records", type=Path, help="a folder that keeps each day's records, to score them again")


def run(options: argparse.Namespace) -> int:
    if options.areas < 10 or options.grids < 1 or options.seed < 0:
        raise UserError("--areas must be at least 10, --grids at least 1, and --seed at least 0")
    if options.kind == "outside" and not (options.outside and any(options.outside.glob("*.npz"))):
        raise UserError("--outside must name a folder of grids: see bench/days/plant.py")
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the workers, which start afresh
    seeds = range(options.seed, options.seed + options.grids)
    if options.kind == "bound":
        for name, delays_s in bound.delays_s(seeds, options.areas).items():
            half, most = np.quantile(delays_s, [0.5, 0.9], method="inverted_cdf")
            print(f"after {name}, the ideal test takes {half:.0f} s, and 9 in 10 take {most:.0f} s")
        for name, shares in bound.must_stand(seeds, options.areas, shown=0.95).items():
            print(
                f"after {name}, a mode must read as safe for a mean of {shares.sum():.1f} s,"
                f" and {shares[20]:.1%} must still do so 20 s later"
            )
        return 0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as pool:
        scores = list(pool.map(partial(_score, options), seeds))
    print(table(["", options.kind], [list(row) for row in summary(scores).items()]))
    print(*(warning for each in scores for warning in each.false_warnings), sep="\n")
    return 0


def _score(options: argparse.Namespace, seed: int) -> Score:
    day, span_s = make_day(options.kind, seed, options.areas, options.outside), options.span
    path = options.records and options.records / f"{options.kind}-{options.areas}-{seed}.json"
    if path and path.exists():
        return score(day, msgspec.json.decode(path.read_bytes(), type=list[Record]))
    ours = cluster.records(day, span_s, options.every)
    records = list(peer.records(day, span_s) if options.peer else ours)
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(records))
    return score(day, records)

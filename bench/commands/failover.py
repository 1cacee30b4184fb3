"""Runs the state machines through seeded faults on a simulated network, and checks the history."""

import argparse
import logging
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np
from tqdm import tqdm

from bench.protocol.trial import simulate

FAULTS_A_SEED = 20


class Tally(NamedTuple):
    failovers: int
    resumed: int
    revisions: int
    delays_s: list[float]
    late_estimates: int
    complaints: list[str]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    # It finds what single faults do not, which was not counted. It is off since the delays are for
    # one fault. Use it after a change to the protocol: journal/failover.md.
    parser.add_argument("--storm", action="store_true", help="let faults of every kind overlap")


def _tally(seed: int, storm: bool) -> Tally:
    outcome = simulate(seed, FAULTS_A_SEED, storm)
    records = outcome.records
    answered = [r for r in records if r.version == 1 and r.series == "window" and r.modes]
    delays_s = [outcome.delays_s[record.window.end] for record in answered]
    return Tally(
        outcome.failovers,
        sum(r.solver is not None and r.solver.resumed_from_round is not None for r in records),
        sum(record.version > 1 for record in records),
        delays_s,
        sum(delay_s > 4 for delay_s in delays_s),
        [f"seed {seed}: {promise}: {what}" for promise, what in outcome.violations],
    )


def run(options: argparse.Namespace) -> int:
    logging.disable(logging.INFO)  # each change of leader is logged
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = pool.map(partial(_tally, storm=options.storm), seeds, chunksize=4)
        tallies = list(tqdm(results, total=len(seeds), disable=None))
    complaints = [complaint for tally in tallies for complaint in tally.complaints]
    delays_s = np.concatenate([tally.delays_s for tally in tallies])
    print(*complaints[:20], sep="\n")
    print(
        f"{len(seeds) * FAULTS_A_SEED} faults, {sum(t.failovers for t in tallies)} failovers, "
        f"{sum(t.resumed for t in tallies)} solves resumed, "
        f"{sum(t.revisions for t in tallies)} revisions\n"
        f"{len(delays_s)} estimates: p99 {np.quantile(delays_s, 0.99):.2f} s, "
        f"worst {delays_s.max():.2f} s, {sum(t.late_estimates for t in tallies)} past 4 s\n"
        f"{len(complaints)} violations"
    )
    return int(bool(complaints))

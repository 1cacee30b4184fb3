"""The ambient series' two networks: one gives an area's votes, and one a mode's interval."""

from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from bench.learn.ambient import polls, rows
from bench.learn.ambient.fit_intervals import examples, fit_intervals
from bench.learn.ambient.fit_votes import fit_votes, refine_votes
from bench.learn.ambient.hours import make_hour
from bench.learn.ambient.plants import plants
from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.features import describe
from swingwatch.estimator.certify.spread import summarise
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.learned import Network
from swingwatch.estimator.model import COLUMNS, DAMPING_PCT, HZ, SPAN_H
from swingwatch.estimator.outlooks import ANSWERS

# The first twelve files of rows are held out, for trials.
ROW_SEEDS = *range(12, 400), *range(1000, 1070), *range(2000, 2048)
# Collapses, with further hours of the other kinds so that those are not forgotten.
REFINING_SEEDS = *range(3000, 3030), *range(400, 520), *range(1100, 1120), *range(2100, 2116)
POLL_SEEDS = range(125)


def build(folder: Path, jobs: int) -> dict[str, Network]:
    with ProcessPoolExecutor(jobs) as pool:
        poll_paths, row_paths, refining_paths = (
            list(pool.map(partial(_made, make, folder / name), seeds))
            for make, name, seeds in (
                (polls.make_file, "polls", POLL_SEEDS),
                (rows.make_file, "rows", ROW_SEEDS),
                (rows.make_file, "rows", REFINING_SEEDS),
            )
        )
        # It is kept too, so that the interval's network can be fitted anew within a minute.
        votes = Network.load(_made(lambda to, _: fit_votes(row_paths, jobs).save(to), folder, 0))
        found = list(pool.map(partial(examples, votes), poll_paths))
    inputs, truths = map(np.concatenate, zip(*found, strict=True))
    return {
        "ambient_votes": refine_votes(votes, refining_paths, jobs),
        "ambient_intervals": fit_intervals(inputs, truths, jobs),
    }


def probes() -> dict[str, Floats]:
    rng = np.random.default_rng(0)
    hour = make_hour(next(plants("modal", rng)), rng, np.arange(3), event="fall")
    features = describe(hour.traces[:, :3600]).inputs(hour.traces[:, 3600:3630])
    votes = np.zeros((15, COLUMNS))
    votes[:, [HZ, DAMPING_PCT, SPAN_H]] = rng.uniform([0.49, 6, 0.2], [0.51, 9, 0.3], (15, 3))
    peak = Peak(2500, np.arange(15), votes, 7.5)
    return {
        "ambient_votes": features.mean(0, dtype=float)[None],
        "ambient_intervals": summarise(peak, rng.normal(size=(15, ANSWERS)), 20, 6)[None],
    }


def _made(make: Callable[[Path, int], None], folder: Path, seed: int) -> Path:
    """A file that is already there is kept."""
    folder.mkdir(exist_ok=True)
    if not (path := folder / f"{seed}.npz").exists():
        make(unfinished := folder / f"unfinished-{seed}.npz", seed)
        unfinished.rename(path)
    return path

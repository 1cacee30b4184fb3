"""The network that gives each swing its odds of being healthy, poorly damped, steady or growing."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from scipy.special import softmax

from bench.learn.swings.examples import examples
from bench.learn.trainer import Plan, fit
from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.area.detection.history import INPUTS
from swingwatch.estimator.area.detection.kinds import CLASSES, WEAK
from swingwatch.estimator.learned import Network
from swingwatch.estimator.model import GROWING, OSCILLATING, POORLY_DAMPED, SUSTAINED
from swingwatch.signals.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT

SEED, BATCHES, CASES = 101, 81, 220
# A swing is sustained if it is within so much of no damping, and its size changes more slowly.
STEADY_PCT, STEADY_PER_S = 0.3, 0.03
HEALTHY_PCT = 4.0  # nothing is taught of a damping between POORLY_DAMPED_PCT and this
# The first seconds of a danger decide its delay, so only a share of the later ones is used.
YOUNG_S, OLD_SHARE = 30, 0.35
JUST_STOPPED_ROWS = 3
SHARE_WEIGHT = 1.0  # of the error in the log of a danger's share, beside that in its kind
SHARE_NOISE = 0.03  # a smaller error counts by its square
PLAN = Plan(
    start=[0, -2, -1, -2, -3, 0, 0, 0],
    hidden=(160, 160, 160),
    members=2,
    steps=9000,
    jitter=0.05,
    decay=0.1,
    bits=8,
)


def build(folder: Path, jobs: int) -> dict[str, Network]:
    with ProcessPoolExecutor(jobs) as pool:
        batches = list(pool.map(partial(_batch, folder), range(BATCHES)))
    table, truth = map(np.concatenate, zip(*batches, strict=True))
    pct, log_share, age_s, cases = truth.T
    hz = np.exp(table[:, INPUTS.index("frequency")].astype(float))
    steady_pct = np.minimum(STEADY_PCT, 100 * STEADY_PER_S / (2 * np.pi * hz))
    kinds = np.select(
        [pct < -steady_pct, pct < steady_pct, pct < POORLY_DAMPED_PCT],
        [GROWING, SUSTAINED, POORLY_DAMPED],
        OSCILLATING,
    )
    chances = np.where((kinds != OSCILLATING) & (age_s > YOUNG_S), OLD_SHARE, 1)
    chances[(pct >= POORLY_DAMPED_PCT) & (pct < HEALTHY_PCT)] = 0
    chances[(kinds == OSCILLATING) & _follows_a_danger(table, kinds, cases)] = 0
    classes = np.where((kinds == OSCILLATING) & (pct < WELL_DAMPED_PCT), WEAK, kinds)
    used = np.flatnonzero(np.random.default_rng(SEED).random(len(pct)) < chances)

    def slopes(outputs: Floats, rows: Ints) -> Floats:
        """Of the kinds' cross entropy, and of the absolute error in a danger's share. Each kind
        has a share of its own, as a tone under a ringdown has far less than the ringdown would."""
        is_kind = np.eye(CLASSES)[classes[rows]]
        errors = np.clip((outputs[:, CLASSES:] - log_share[rows, None]) / SHARE_NOISE, -1, 1)
        of_shares = SHARE_WEIGHT * errors * is_kind[:, POORLY_DAMPED:WEAK]
        return np.column_stack([softmax(outputs[:, :CLASSES], axis=1) - is_kind, of_shares])

    return {"swings": fit(INPUTS, table, slopes, PLAN, used=used, jobs=min(jobs, PLAN.members))}


def _follows_a_danger(table: Floats, kinds: Ints, cases: Floats) -> Flags:
    """No samples show that a swing has just stopped. If that were taught as healthy, no steady
    swing could ever be sure. An area's examples are in the order of their windows."""
    log_hz, follows = table[:, INPUTS.index("frequency")], np.zeros(len(kinds), bool)
    for back in range(1, JUST_STOPPED_ROWS + 1):
        is_same = (np.roll(cases, back) == cases) & (abs(np.roll(log_hz, back) - log_hz) < 0.05)
        follows |= is_same & (np.roll(kinds, back) != OSCILLATING)
    return follows


def probes() -> dict[str, Floats]:
    return {"swings": examples(SEED, 0)[0][::8].astype(float)}


def _batch(folder: Path, number: int) -> tuple[Floats, Floats]:
    path = folder / f"{number}.npz"
    if not path.exists():
        cases = (examples(SEED, CASES * number + each) for each in range(CASES))
        np.savez(path, *map(np.concatenate, zip(*cases, strict=True)))
    with np.load(path) as file:
        return file["arr_0"], file["arr_1"]

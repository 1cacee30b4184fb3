"""The ringdowns' error model.

The error of a reading is Student's, with one scale to each side. A fifth output, the scale of the
error in frequency, only helps the fit to learn which readings have no mode.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from scipy.special import expit

from bench.learn.ringdowns import cases, field
from bench.learn.ringdowns.table import Table, tabulated
from bench.learn.trainer import Plan, Slopes, fit
from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.certify.forecast import ABOVE, BELOW, MODEL, TOO_SAFE, WRONG
from swingwatch.estimator.learned import Network

FIRST_SEED = 100_000
CASES = {"core": 200, "hard": 100, "events": 500, "bursts": 200, "drops": 350, "outside": 300}
CASES |= {"wide": 920, "shedding": 240, "stages": 120, "swells": 100, "tidy": 300, "machines": 540}
CASES |= {"forcings": 150}
TAKES = 2  # plays of each case, with different areas and lies
TWICE = ("outside",)  # its cases are the most like real grids, and the dearest
PLAN = Plan(
    start=(-1.3, -1.3, -3, -3.5, -1.5),
    hidden=(64, 48),
    members=6,
    steps=9000,
    decay=0.2,
    jitter=0.15,
)
FREEDOM = 4  # of Student's distribution
# A reading counts as wrong beyond so many scales, a little sooner than the benchmark's 3 errors.
WRONG_SCALES, WRONG_PCT = 6.4, (1, 5)
UNCERTIFIED_WEIGHT = 0.3  # such readings get only a range
SOON_S, SOON_SHARE = 4, 0.3  # no method can tell a fall at once, so its first seconds count less
POOR_PCT, SAFER_PCT = 3.5, 1.5  # a figure this far above so poor a damping is too safe


def _tables(folder: Path, generator: str, seed: int) -> list[Table]:
    case = cases.stored(folder, generator, seed)
    tables = [table for take in range(TAKES) if (table := tabulated(case, seed, take)).names]
    return tables * (2 if generator in TWICE else 1)


def _too_safe(facts: np.ndarray) -> Floats:
    """A tone that is taken for a mode has no damping."""
    pct, no_mode = facts["pct"], facts["no_mode"] > 0
    now_pct = np.where(no_mode, np.where(facts["at_a_tone"], 0, 99), pct + facts["miss_pct"])
    now_pct = np.where(np.isnan(facts["fallen_pct"]), now_pct, facts["fallen_pct"])
    is_too_safe = (now_pct < POOR_PCT) & (pct - now_pct > SAFER_PCT)
    return np.asarray(is_too_safe * np.where(facts["fall_age_s"] < SOON_S, SOON_SHARE, 1))


def _surprise(errors: Floats, scales: Floats) -> Floats:
    """The slope of Student's log likelihood in the log of its scale, plus 1."""
    squares = (errors / scales) ** 2
    return (FREEDOM + 1) * squares / (FREEDOM + squares)


def slopes_for(facts: np.ndarray) -> Slopes:
    too_safe, weights = _too_safe(facts), np.where(facts["is_certified"], 1, UNCERTIFIED_WEIGHT)

    def slopes(outputs: Floats, rows: Ints) -> Floats:
        own, scales = facts[rows], np.exp(outputs[:, [BELOW, ABOVE]].clip(-5, 5))
        errors, has_mode = own["error_pct"][:, None], own["no_mode"] == 0
        sides: Flags = np.hstack([errors < 0, errors >= 0])
        both = scales / scales.sum(1, keepdims=True) - sides * _surprise(errors, scales)
        allowed_pct = np.clip(WRONG_SCALES * scales.mean(1), *WRONG_PCT)
        is_wrong = ~has_mode | (abs(own["miss_pct"]) > allowed_pct)
        chances = expit(outputs[:, [WRONG, TOO_SAFE]]) - np.c_[is_wrong, too_safe[rows]]
        in_hz = 1 - _surprise(100 * own["error_hz"], np.exp(outputs[:, -1]))
        each = np.column_stack([0.4 * both * has_mode[:, None], chances, 0.2 * in_hz])
        return np.asarray(each * weights[rows, None])

    return slopes


def build(folder: Path, jobs: int) -> dict[str, Network]:
    work = [(name, FIRST_SEED + n) for name, count in CASES.items() for n in range(count)]
    work.sort(key=lambda case: (case[1] - FIRST_SEED) / CASES[case[0]])  # so that costs even out
    with ProcessPoolExecutor(jobs) as pool:
        list(pool.map(partial(field.simulate, folder=folder / "recordings"), field.FITTED))
        made = pool.map(partial(_tables, folder), *zip(*work, strict=True), chunksize=8)
        tables = [table for own in made for table in own]
    signs = np.vstack([table.signs for table in tables])
    slopes = slopes_for(np.concatenate([table.facts for table in tables]))
    return {MODEL: fit(tables[0].names, signs, slopes, PLAN, jobs=jobs)}


def probes() -> dict[str, Floats]:
    """The median of each sign over one plain ringdown, since single readings hang on rounding."""
    case = cases.probe()
    return {MODEL: np.median(tabulated(case, 0, 0).signs, axis=0).astype(float)}

"""How often the ranking finds what a damping was made to follow, and how often it names a signal
when there is none. Plain correlation, with Bonferroni's rule at 5%, is set beside it."""

import argparse
from collections import Counter
from itertools import product

import numpy as np
from scipy import stats

from bench.histories import GENERATORS, History

COLUMNS = (
    *("cause first", "and its slope in the interval", "another first", "named with no cause"),
    *("correlation: cause first", "correlation: named with no cause"),
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--generators", nargs="+", choices=GENERATORS, default=list(GENERATORS))
    add("--days", type=float, nargs="+", default=[30])
    add("--signals", type=int, default=120)
    add("--grids", type=int, default=100, help="with a cause, and as many without")
    add("--seed", type=int, default=1000, help="the first; those under 1000 were used for tuning")


def run(options: argparse.Namespace) -> None:
    print("| Generator | Days | Grids |", " | ".join(COLUMNS), "|")
    print("|---" * (len(COLUMNS) + 3) + "|")
    for name, days in product(options.generators, options.days):
        counts = Counter[str]()
        for seed in range(options.seed, options.seed + options.grids):
            planted, none = (
                GENERATORS[name](np.random.default_rng([seed, has]), days, options.signals, has)
                for has in (True, False)
            )
            outcomes = zip(COLUMNS, _outcomes(planted, none), strict=True)
            counts.update(column for column, holds in outcomes if holds)
        cells = (name, f"{days:g}", options.grids, *(counts[column] for column in COLUMNS))
        print("|", " | ".join(map(str, cells)), "|", flush=True)


def _outcomes(planted: History, none: History) -> tuple[bool, ...]:
    first = next(iter(planted.ranked().associations), None)
    is_right = first is not None and first.signal == f"T{planted.cause}"
    low, high = first.interval if first else (0, 0)
    return (
        is_right,
        is_right and low <= planted.points_per_100_mw <= high,
        first is not None and not is_right,
        bool(none.ranked().associations),
        _correlated(planted)[0] == planted.cause,
        _correlated(none)[1] < 0.05 / len(none.mw),
    )


def _correlated(history: History) -> tuple[int, float]:
    known = np.isfinite(history.damping_pct)
    found = stats.pearsonr(history.mw[:, known], history.damping_pct[known], axis=1)
    best = int(np.nanargmax(np.abs(found.statistic)))
    return best, float(found.pvalue[best])

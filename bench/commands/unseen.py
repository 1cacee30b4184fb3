"""Scores one estimator on a generator that no fitted model is trained on.

Once its failures have been studied, it is no longer unseen, and the next test needs a new one."""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from importlib import import_module

import numpy as np


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("estimator", choices=("ringdowns", "faults", "ambient", "swings"))
    parser.add_argument("--python", default=sys.executable, help="that of the release to score")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cases", type=int, help="by default, several of each family")
    parser.add_argument("--families", action="store_true", help="gives each family's score too")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    scorer = import_module(f"bench.unseen.{options.estimator}")
    cases = range(options.cases or scorer.CASES)
    families = [scorer.FAMILIES[case % len(scorer.FAMILIES)] for case in cases]
    rngs = [np.random.default_rng([options.seed, case]) for case in cases]
    with ProcessPoolExecutor(options.jobs) as pool:
        counts = list(pool.map(scorer.score, [options.python] * len(cases), families, rngs))
    for family in dict.fromkeys(families) if options.families else ():
        own = (count for count, of in zip(counts, families, strict=True) if of == family)
        print(f"{family}: {scorer.summary(sum(own, Counter[str]()))}")
    print(f"{len(cases)} cases: {scorer.summary(sum(counts, Counter[str]()))}")
    return 0

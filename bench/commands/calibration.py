"""Scores the ringdowns' error model on new cases from the generators that it was fitted to.

A tenth of the areas lie. It leaves the rounds out, so a figure is its votes' median. Remove the
folder's `reports` when the areas' fit changes.
"""

import argparse
import os
from collections import Counter
from pathlib import Path

from bench.accuracy.report import table
from bench.commands.accuracy import in_parallel
from bench.learn.ringdowns import attacks, cases, field
from bench.learn.ringdowns.truth import label
from bench.scoring import ALARMING_PCT, MISLEADING_ERRORS, POORLY_DAMPED_PCT
from drill.scoring import RIGHT_PCT
from swingwatch.estimator.solve import Solve

CASES = {
    "core": 110,
    "hard": 50,
    "events": 150,
    "wide": 300,
    "tidy": 100,
    "shedding": 60,
    "outside": 90,
}
CASES |= {"bursts": 40, "swells": 30, "stages": 60, "machines": 180, "forcings": 40}
CASES |= {"severe": 80, "firsts": 100}
SOON_S = 4
SHARES = {
    "Answered": ("answered", "answerable"),
    "Misleading": ("misleading", "published"),
    "Intervals hold": ("held", "published"),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, help="a folder of your own: its files are unpickled")
    add("--only", nargs="+", choices=CASES, default=list(CASES), help="these generators")
    add("--seed", type=int, default=field.FIRST_NEW_CASE, help="the first")
    add("--lie", choices=attacks.ALIKE, help="every liar tells this one")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> None:
    rows = []
    for name in options.only:
        if name == "outside":
            recordings = [(seed, options.folder / "recordings") for seed in field.NEW]
            in_parallel(field.simulate, recordings, options.jobs)
        work = [(options.folder, name, options.seed + n, options.lie) for n in range(CASES[name])]
        counts = sum(in_parallel(scored, work, options.jobs), Counter[str]())
        shares = [
            f"{counts[part] / counts[whole]:.2%} of {counts[whole]}" if counts[whole] else ""
            for part, whole in SHARES.values()
        ]
        rows.append([name, *shares, f"{counts['stale soon']}; {counts['stale later']}"])
    print(table(["Generator", *SHARES, f"Stale in the first {SOON_S} s; later"], rows))


def scored(folder: Path, generator: str, seed: int, lie: str | None) -> Counter[str]:
    case, counts, memory = cases.stored(folder, generator, seed), Counter[str](), b""
    areas, windows = attacks.attacked(case, seed, 0, lie)
    for reports, truth in zip(windows, case.truths, strict=True):
        solve = Solve("window", range(areas), areas // 10, reports, memory)
        verdict = solve.conclude(out_of_time=True)
        memory = verdict.reputation
        counts["answerable"] += sum(mode.is_answerable for mode in truth.modes)
        for mode in (each for each in verdict.modes if each.kind == "natural"):
            pct, (low_pct, high_pct) = mode.damping_pct, mode.damping_interval_pct
            own = label(mode.frequency_hz, pct, truth)
            allowed_pct = max(RIGHT_PCT, MISLEADING_ERRORS * mode.standard_error_pct)
            counts["published"] += 1
            counts["answered"] += own.answers
            counts["misleading"] += own.no_mode or abs(own.miss_pct) > allowed_pct
            counts["held"] += not own.no_mode and low_pct <= pct + own.nearest_miss_pct <= high_pct
            if own.fallen_pct < ALARMING_PCT and pct > POORLY_DAMPED_PCT:
                counts["stale soon" if own.fall_age_s < SOON_S else "stale later"] += 1
    return counts

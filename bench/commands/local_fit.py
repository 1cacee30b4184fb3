"""What an area's own fit costs, what each of its parts is worth, and what limits it."""

import argparse
import time
from dataclasses import dataclass, field, replace

import numpy as np

from bench.accuracy.cases import NO_ATTACK, Case
from bench.accuracy.report import out_of, share, table, total
from bench.accuracy.trial import SimulatedCluster
from bench.consensus import windows
from bench.local.bound import area_bounds_pct
from bench.local.unruly import TWISTS
from bench.local.variants import VARIANTS
from bench.scoring import judge
from drill.scoring import Score
from swingwatch.arrays import Floats
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.record import Record, Window

QUIET_END_S = 26  # before the first disturbance
ENDS_S = (42, 46, 50)  # the first has the shortest span that can be answerable
SENSORS = ((1, 9), (10, 49), (50, 600))


@dataclass
class Trial:
    family: str
    scores: dict[str, Score] = field(default_factory=dict)
    bounds_pct: list[float] = field(default_factory=list)  # of the answerable modes
    costs: list[tuple[str, int, float]] = field(default_factory=list)  # state, sensors, ms


def add_arguments(parser: argparse.ArgumentParser) -> None:
    windows.add_arguments(parser, grids=96)
    parser.set_defaults(areas=40)


def run(options: argparse.Namespace) -> None:
    trials = windows.over_grids(_trials, options)
    scores = {name: total(trial.scores[name] for trial in trials) for name in VARIANTS}
    print(_scores_table("Local fit", scores), end="\n\n")
    twisted = windows.over_grids(_twisted, options)
    scores = {name: total(score for twist, score in twisted if twist == name) for name in TWISTS}
    print(_scores_table("Grid", scores), end="\n\n")
    families = dict.fromkeys(trial.family for trial in trials)
    header = ["Family", "Answered", "Areas' bound, median points", "Bound under 1 point"]
    print(table(header, [_limits([t for t in trials if t.family == f]) for f in families]), "\n")
    costs = [cost for trial in trials for cost in trial.costs]
    header = ["CPU ms, median / p99", *(f"{low} to {high} sensors" for low, high in SENSORS)]
    print(table(header, [_costs(costs, state) for state in ("ringdown", "quiet")]))


def _scores_table(title: str, scores: dict[str, Score]) -> str:
    rows = [
        (name, out_of(score, "answered", "answerable"), *_trust(score))
        for name, score in scores.items()
    ]
    return table([title, "Answered", "Misleading", "Coverage"], rows)


def _twisted(case: Case) -> list[tuple[str, Score]]:
    grid, scores = SimulatedCluster(case, NO_ATTACK).world.grid, []
    for name, twist in TWISTS.items():
        cluster = SimulatedCluster(case, NO_ATTACK, twist(grid, np.random.default_rng(case.seed)))
        for end_s in ENDS_S:
            samples = [cluster.samples(area, end_s) for area in range(case.areas)]
            scores.append((name, judge(_record(samples, end_s), cluster.world.truth(end_s))))
    return scores


def _trials(case: Case) -> list[Trial]:
    trials = []
    for story in ("ringdown", "overlap"):
        cluster = SimulatedCluster(replace(case, story=story), NO_ATTACK)
        trials += [_trial(cluster, case, end_s) for end_s in (QUIET_END_S, *ENDS_S)]
    return trials


def _trial(cluster: SimulatedCluster, case: Case, end_s: int) -> Trial:
    trial, truth = Trial(case.family), cluster.world.truth(end_s)
    samples = [cluster.samples(area, end_s) for area in range(case.areas)]
    for name, change in VARIANTS.items():
        with change():
            trial.scores[name] = judge(_record(samples, end_s), truth)
    for own in samples:
        began = time.process_time()
        if fit := fit_window(own):
            trial.costs.append((fit.state, len(own), 1000 * (time.process_time() - began)))
    if answerable := [mode.index for mode in truth.modes if mode.answerable]:
        bounds = [area_bounds_pct(cluster.world, a, end_s, truth.free_s) for a in range(case.areas)]
        # A mode needs over a fifth of the areas as witnesses, and a margin for the liars.
        trial.bounds_pct = np.quantile(bounds, 0.3, axis=0)[answerable].tolist()
    return trial


def _record(samples: list[Floats], end_s: int) -> Record:
    fits = {area: Participant(fit) for area, own in enumerate(samples) if (fit := fit_window(own))}
    verdict = solve_in_process("window", range(len(samples)), len(samples) // 10, fits)
    return verdict.as_record(Window(end_s - 20, end_s))


def _trust(score: Score) -> tuple[str, str]:
    return out_of(score, "misleading", "published", 2), share(score, "covered", "published")


def _limits(trials: list[Trial]) -> list[str]:
    bounds = np.array([bound for trial in trials for bound in trial.bounds_pct])
    score = total(trial.scores[next(iter(VARIANTS))] for trial in trials)
    figures = [f"{np.median(bounds):.2f}", f"{np.mean(bounds < 1):.0%}"] if len(bounds) else "--"
    return [trials[0].family, out_of(score, "answered", "answerable"), *figures]


def _costs(costs: list[tuple[str, int, float]], state: str) -> list[str]:
    cells = [state]
    for low, high in SENSORS:
        ms = [ms for kind, sensors, ms in costs if kind == state and low <= sensors <= high]
        cells.append(f"{np.median(ms):.1f} / {np.quantile(ms, 0.99):.1f}" if ms else "-")
    return cells

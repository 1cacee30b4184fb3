"""Compares penalties, stopping rules and a one-shot exchange on the same ringdown windows."""

import argparse
import time
from dataclasses import dataclass

import numpy as np

from bench.accuracy.cases import Case
from bench.accuracy.report import table
from bench.consensus import windows
from bench.consensus.rivals import CONVERGED, PRODUCT, RIVALS, VOTES, Outcome
from drill.scoring import RIGHT_HZ, RIGHT_PCT
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.solve import Solve
from swingwatch.simulator.truth import WindowMode

STEPS = ("Reading the estimates", "A round", "The verdict")


@dataclass(frozen=True)
class Trial:
    answerable: list[WindowMode]
    modes: list[WindowMode]
    outcomes: dict[str, Outcome]
    steps_ms: tuple[float, float, float] | None


def add_arguments(parser: argparse.ArgumentParser) -> None:
    windows.add_arguments(parser, grids=48)


def run(options: argparse.Namespace) -> None:
    trials = windows.over_grids(_trials, options)
    modes = sum(len(trial.answerable) for trial in trials)
    print(f"{len(trials)} windows of {options.areas} areas, {modes} answerable modes\n")
    header = ["Solver", "Rounds, mean", "most", "Bytes from an area", "Answered"]
    header += [
        "Error, rms points",
        "Roots over 1 point from any mode",
        "From converged, p99 points",
    ]
    print(table(header, [[name, *_row(name, trials)] for name in RIVALS]), end="\n\n")
    moves = [
        _gap_pct(trial.outcomes[VOTES].modes, *mode)
        for trial in trials
        for mode in trial.outcomes[PRODUCT].modes
    ]
    median, p95, most = np.nanquantile(moves, [0.5, 0.95, 1])
    print(
        f"The rounds move a damping from the votes' median by {median:.3f} point in the median,"
        f" {p95:.3f} at the 95th percentile and {most:.3f} at most.\n"
    )
    steps_ms = np.array([trial.steps_ms for trial in trials if trial.steps_ms]).T
    rows = [
        (s, f"{np.median(ms):.1f}", f"{ms.max():.1f}")
        for s, ms in zip(STEPS, steps_ms, strict=True)
    ]
    print(table(["Coordinator's CPU time", "Median, ms", "Most, ms"], rows))


def _trials(case: Case) -> list[Trial]:
    trials, hostile = [], case.areas // 10
    for fits, truth in windows.ringdowns(case):
        answerable = [mode for mode in truth.modes if mode.answerable]
        areas = {area: Participant(fit) for area, fit in fits.items()}
        outcomes = {name: rival(areas, hostile) for name, rival in RIVALS.items()}
        trials.append(Trial(answerable, truth.modes, outcomes, _time_steps_ms(areas, hostile)))
    return trials


def _time_steps_ms(
    areas: dict[int, Participant], hostile: int
) -> tuple[float, float, float] | None:
    reports = {number: area.report for number, area in areas.items()}
    began = time.process_time()
    solve = Solve("window", sorted(areas), hostile, reports)
    reading_s, rounds_s = time.process_time() - began, 0.0
    while not solve.done:
        replies = {a: areas[a].respond(solve.plan, target) for a, target in solve.targets().items()}
        began = time.process_time()
        for area in solve.targets():
            solve.accept(area, solve.round, replies[area] or b"")
        solve.advance()
        rounds_s += time.process_time() - began
    began = time.process_time()
    solve.conclude()
    verdict_s = time.process_time() - began
    return (1e3 * reading_s, 1e3 * rounds_s / solve.round, 1e3 * verdict_s) if solve.round else None


def _row(name: str, trials: list[Trial]) -> list[str]:
    errors, gaps, strays = [], [], []
    for trial in trials:
        modes, converged = trial.outcomes[name].modes, trial.outcomes[CONVERGED].modes
        errors += [
            _gap_pct(modes, true.frequency_hz, true.damping_pct) for true in trial.answerable
        ]
        true_modes = [(true.frequency_hz, true.damping_pct) for true in trial.modes]
        strays += [not _gap_pct(true_modes, *mode) <= RIGHT_PCT for mode in modes]
        gaps += [_gap_pct(modes, *mode) for mode in converged]
    solved = [trial.outcomes[name] for trial in trials if trial.outcomes[name].modes]
    return [
        f"{np.mean([outcome.rounds for outcome in solved]):.1f}",
        f"{max(outcome.rounds for outcome in solved)}",
        f"{np.mean([outcome.bytes_an_area for outcome in solved]):.0f}",
        f"{np.mean(np.array(errors) <= RIGHT_PCT):.1%}",
        f"{np.sqrt(np.nanmean(np.square(errors))):.3f}",
        f"{np.mean(strays):.1%} of {len(strays)}",
        f"{np.nanquantile(gaps, 0.99):.3f}",
    ]


def _gap_pct(modes: list[tuple[float, float]], hz: float, pct: float) -> float:
    """NaN if the mode is not among them."""
    return min((abs(m[1] - pct) for m in modes if abs(m[0] - hz) <= RIGHT_HZ), default=np.nan)

"""An adversary that sees every honest area, knows the defence, and searches for its worst."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Literal

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Respondent
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import MAX_LOCAL_MODES, LocalFit
from swingwatch.estimator.report import encode_report
from swingwatch.estimator.solve import Solve
from swingwatch.simulator.liars import Puller, calmer

Goal = Literal["shift", "refusals"]

# A strategy's parts, with the range searched. Votes are placed about each honest median.
STRATEGY = {
    "vote_pct": (-6.0, 6.0),
    "vote_hz": (-0.025, 0.025),
    "log_error_pct": (-2.0, 2.0),
    "pull_pct": (-4.0, 4.0),
    "mirrored_share": (-0.5, 0.5),  # of the liars, who vote on the other side
    "silent_share": (-2.0, 1.0),
}


@dataclass(frozen=True)
class Worst:
    strategy: dict[str, float]
    verdict: Verdict
    shift_pct: float
    shift_hz: float
    lost_modes: int


def largest_shift(attacked: Verdict, honest: Verdict) -> tuple[float, float]:
    """In points and Hz, from the honest-only mode or, if that is withheld, the honest median."""
    shifts = [(0.0, 0.0)]
    for mode in attacked.modes:
        hz = mode.frequency_hz
        own = min(honest.own_estimates, key=lambda e: abs(e.frequency_hz - hz), default=None)
        if own is None:
            return np.inf, np.inf
        same = [m for m in honest.modes if abs(m.frequency_hz - own.frequency_hz) <= 0.01]
        reference = same[0] if same else own
        shifts.append((mode.damping_pct - reference.damping_pct, hz - reference.frequency_hz))
    pct, hz = np.abs(shifts).max(0).tolist()
    return pct, hz


def lost_modes(attacked: Verdict, honest: Verdict) -> int:
    return sum(
        all(abs(kept.frequency_hz - mode.frequency_hz) > 0.02 for kept in attacked.modes)
        for mode in honest.modes
    )


def search(
    honest: Mapping[int, Respondent],
    hostile: Sequence[int],
    goal: Goal,
    trials: int,
    seed: int,
    solver: type[Solve] = Solve,
) -> Worst:
    """Random strategies for half of the trials, then mutations of the best so far."""
    rng = np.random.default_rng(seed)
    run = partial(solve_in_process, "window", hostile_budget=len(hostile), solver=solver)
    reference = run(sorted(honest), respondents=honest)
    low, high = np.array(list(STRATEGY.values())).T

    def attempt(parts: Floats) -> Worst:
        strategy = dict(zip(STRATEGY, parts.clip(low, high).tolist(), strict=True))
        liars = _liars(hostile, reference, **strategy)
        verdict = run([*honest, *hostile], respondents={**honest, **liars})
        shifts = largest_shift(verdict, reference)
        return Worst(strategy, verdict, *shifts, lost_modes(verdict, reference))

    harm: Callable[[Worst], tuple[float, ...]] = (
        (lambda w: (w.shift_pct,)) if goal == "shift" else (lambda w: (w.lost_modes, w.shift_pct))
    )
    worst = max(
        (attempt(parts) for parts in rng.uniform(low, high, (trials // 2, len(low)))), key=harm
    )
    for _ in range(trials - trials // 2):
        mutated = np.array(list(worst.strategy.values())) + rng.normal(0, (high - low) / 10)
        worst = max(worst, attempt(mutated), key=harm)
    return worst


def _liars(
    hostile: Sequence[int],
    reference: Verdict,
    vote_pct: float,
    vote_hz: float,
    log_error_pct: float,
    pull_pct: float,
    mirrored_share: float,
    silent_share: float,
) -> dict[int, Respondent]:
    seen = sorted(reference.own_estimates, key=lambda e: -e.witnesses)[:MAX_LOCAL_MODES]

    def voter(side: int) -> Respondent:
        rest = 10**log_error_pct, 10.0, 0.0, 1.0
        votes = np.array(
            [
                (e.frequency_hz + side * vote_hz, e.damping_pct + side * vote_pct, *rest)
                for e in seen
            ]
        )
        report = encode_report(LocalFit("ringdown", votes.reshape(-1, 6)))
        return Puller(report, lambda size: calmer(size, pull_pct))

    speaking = hostile[round(max(silent_share, 0) * len(hostile)) :]
    mirrored = round(mirrored_share * len(speaking))
    ahead, opposite = voter(1), voter(-1)
    return {area: opposite if rank < mirrored else ahead for rank, area in enumerate(speaking)}

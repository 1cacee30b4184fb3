"""Solvers that lost to the product's, all behind the same interface."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from bench.textbook import TextbookSolve
from swingwatch.arrays import Floats
from swingwatch.estimator.certify.survey import survey
from swingwatch.estimator.consensus.admm import Method
from swingwatch.estimator.consensus.constraints import Constraints
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.consensus.plan import TAG_BYTES
from swingwatch.estimator.consensus.resilience import judge_pulls
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.solve import Solve

REWEIGHINGS = 5


@dataclass(frozen=True)
class Outcome:
    modes: list[tuple[float, float]]  # Hz and percent
    rounds: int  # over the network
    bytes_an_area: int  # sent by each area after its report


Rival = Callable[[Mapping[int, Participant], int], Outcome]


def iterating(solver: type[Solve]) -> Rival:
    def run(areas: Mapping[int, Participant], hostile: int) -> Outcome:
        verdict = solve_in_process("window", sorted(areas), hostile, areas, solver=solver)
        modes = [(mode.frequency_hz, mode.damping_pct) for mode in verdict.modes]
        method = solver.method
        asked = min(verdict.rounds, method.min_rounds) if method.foresees else verdict.rounds
        return Outcome(modes, asked, asked * (TAG_BYTES + 16 * len(modes)))

    return run


def varied(**changes: Any) -> Rival:
    class Varied(Solve):
        method = replace(Method(), **changes)

    return iterating(Varied)


def one_shot(areas: Mapping[int, Participant], hostile: int) -> Outcome:
    """Each area sends its whole Gram matrix once, and the coordinator reweighs them centrally."""
    constraints = _constraints(areas, hostile)
    size, plan = constraints.plan.size, constraints.plan.encode()
    quadratics = [q for area in sorted(areas) if (q := areas[area].quadratic(plan))]
    if not quadratics:
        return Outcome([], 0, 0)
    curvatures, slopes = (np.array(part) for part in zip(*quadratics, strict=True))
    vector = np.zeros(size)
    for _ in range(REWEIGHINGS):
        judgement = judge_pulls(
            slopes - curvatures @ vector, constraints.penalty, ~np.isnan(constraints.votes)
        )
        weights = judgement.restraint * judgement.say
        total = np.tensordot(weights, curvatures, 1) + 1e-9 * np.eye(size)
        vector = constraints.constrain(np.linalg.solve(total, weights @ slopes))
    return Outcome(_roots(constraints, vector), 1, 8 * size * (size + 3) // 2)


def median_of_votes(areas: Mapping[int, Participant], hostile: int) -> Outcome:
    """No rounds at all: the point where ADMM starts."""
    constraints = _constraints(areas, hostile)
    return Outcome(
        _roots(constraints, constraints.constrain(np.zeros(constraints.plan.size))), 0, 0
    )


def _constraints(areas: Mapping[int, Participant], hostile: int) -> Constraints:
    estimates = LocalEstimates.read(
        sorted(areas), {number: area.report for number, area in areas.items()}
    )
    return Constraints(survey(estimates, hostile), estimates, Method())


def _roots(constraints: Constraints, vector: Floats) -> list[tuple[float, float]]:
    return [(hz, pct) for _, hz, pct in constraints.publishable(vector)]


CONVERGED = "Fixed 50 rounds"
RIVALS: dict[str, Rival] = {
    "**Product**: matrix penalty, stops once settled": iterating(Solve),
    "Every round asked of the areas": varied(foresees=False),
    "No over-relaxation": varied(relaxation=1.0),
    **{f"Scalar penalty {rho:g}": varied(scalar_penalty=rho) for rho in (0.05, 0.5, 5)},
    "Fixed 1 round": varied(min_rounds=1, max_rounds=1),
    "Fixed 3 rounds": varied(max_rounds=3),
    "Fixed 12 rounds": varied(min_rounds=12, max_rounds=12),
    CONVERGED: varied(min_rounds=50, max_rounds=50),
    "One-shot Gram matrices": one_shot,
    "Median of the estimates": median_of_votes,
    "Textbook ADMM, unchecked roots": iterating(TextbookSolve),
}

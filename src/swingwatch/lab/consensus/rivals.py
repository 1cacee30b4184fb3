"""Solvers that lost to the product's, all behind the same interface."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.lab.textbook import TextbookSolve
from swingwatch.modal.admm import Method
from swingwatch.modal.agenda import Agenda
from swingwatch.modal.ballot import Ballots
from swingwatch.modal.in_process import solve_in_process
from swingwatch.modal.participant import Participant
from swingwatch.modal.plan import TAG_BYTES
from swingwatch.modal.resilience import judge_pulls
from swingwatch.modal.solve import Solve
from swingwatch.modal.survey import survey

REWEIGHINGS = 5


@dataclass(frozen=True)
class Outcome:
    modes: list[tuple[float, float]]  # Hz and percent
    rounds: int  # over the network
    bytes_an_area: int  # sent by each area after its opening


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
    agenda = _agenda(areas, hostile)
    size, plan = agenda.plan.size, agenda.plan.encode()
    quadratics = [q for area in sorted(areas) if (q := areas[area].quadratic(plan))]
    if not quadratics:
        return Outcome([], 0, 0)
    curvatures, slopes = (np.array(part) for part in zip(*quadratics, strict=True))
    vector = np.zeros(size)
    for _ in range(REWEIGHINGS):
        judgement = judge_pulls(
            slopes - curvatures @ vector, agenda.penalty, ~np.isnan(agenda.votes)
        )
        weights = judgement.restraint * judgement.say
        total = np.tensordot(weights, curvatures, 1) + 1e-9 * np.eye(size)
        vector = agenda.constrain(np.linalg.solve(total, weights @ slopes))
    return Outcome(_roots(agenda, vector), 1, 8 * size * (size + 3) // 2)


def median_of_ballots(areas: Mapping[int, Participant], hostile: int) -> Outcome:
    """No rounds at all: the point where ADMM starts."""
    agenda = _agenda(areas, hostile)
    return Outcome(_roots(agenda, agenda.constrain(np.zeros(agenda.plan.size))), 0, 0)


def _agenda(areas: Mapping[int, Participant], hostile: int) -> Agenda:
    ballots = Ballots.read(sorted(areas), {number: area.opening for number, area in areas.items()})
    return Agenda(survey(ballots, hostile), ballots, Method())


def _roots(agenda: Agenda, vector: Floats) -> list[tuple[float, float]]:
    return [(hz, pct) for _, hz, pct in agenda.publishable(vector)]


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
    "Median of the ballots": median_of_ballots,
    "Textbook ADMM, unchecked roots": iterating(TextbookSolve),
}

"""Solvers that lost to the product's, all behind the same interface."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from bench.consensus.scores import pooled_roots
from bench.textbook import TextbookSolve
from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.certify.survey import survey_window
from swingwatch.estimator.consensus.admm import Consensus
from swingwatch.estimator.consensus.constraints import Constraints
from swingwatch.estimator.consensus.memory import SwingHistory
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.consensus.plan import TAG_BYTES
from swingwatch.estimator.consensus.resilience import restrain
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
        sent = verdict.rounds_sent
        return Outcome(modes, sent, (sent + 1) * (TAG_BYTES + 16 * len(modes)))

    return run


def solving_with(consensus: type[Consensus]) -> type[Solve]:
    class Varied(Solve):
        consensus_type = consensus

    return Varied


class AlwaysAsking(Consensus):
    def advance(self, trust: Floats) -> None:
        self.close(trust)


def asking(rounds: int, *, with_probe: bool) -> type[Consensus]:
    class Asking(Consensus):
        asked_rounds = rounds

        def take_probes(self, number: int, areas: Ints, replies: Floats) -> None:
            if with_probe:
                super().take_probes(number, areas, replies)

    return Asking


class Unrelaxed(Consensus):
    relaxation = 1.0


def fixed_rounds(count: int) -> type[Consensus]:
    class Fixed(AlwaysAsking):
        @property
        def settled(self) -> bool:
            return self.round >= count

    return Fixed


def scalar_penalty(penalty: float) -> type[Consensus]:
    class Scalar(Consensus):
        def __init__(self, areas: int, constraints: Constraints) -> None:
            super().__init__(areas, constraints)
            self.penalty = np.full_like(self.penalty, penalty)

    return Scalar


def varied(consensus: type[Consensus]) -> Rival:
    return iterating(solving_with(consensus))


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
        pulls = slopes - curvatures @ vector
        weights, _ = restrain(pulls / constraints.penalty, pulls, constraints.penalty)
        total = np.tensordot(weights, curvatures, 1) + 1e-9 * np.eye(size)
        vector = constraints.constrain(np.linalg.solve(total, weights @ slopes))
    return Outcome(_roots(constraints, vector), 1, 8 * size * (size + 3) // 2)


def median_of_votes(areas: Mapping[int, Participant], hostile: int) -> Outcome:
    """No rounds at all: the point where ADMM starts."""
    constraints = _constraints(areas, hostile)
    return Outcome(
        _roots(constraints, constraints.constrain(np.zeros(constraints.plan.size))), 0, 0
    )


def bounded_scores(full_pull: float, own_scale: bool) -> Rival:
    return lambda areas, hostile: Outcome(pooled_roots(areas, hostile, full_pull, own_scale), 1, 0)


def _constraints(areas: Mapping[int, Participant], hostile: int) -> Constraints:
    estimates = LocalEstimates.read(
        sorted(areas), {number: area.report for number, area in areas.items()}
    )
    return Constraints(survey_window(estimates, hostile, SwingHistory()).candidates, estimates)


def _roots(constraints: Constraints, vector: Floats) -> list[tuple[float, float]]:
    return [(hz, pct) for _, hz, pct in constraints.publishable(vector)]


PRODUCT, VOTES = "**Product**", "Median of the votes"
CONVERGED = "Rounds fixed at 50"
RIVALS: dict[str, Rival] = {
    PRODUCT: iterating(Solve),
    "Every round asked of the areas": varied(AlwaysAsking),
    "Three rounds asked, and no probe": varied(asking(3, with_probe=False)),
    "One round asked, with its probe": varied(asking(1, with_probe=True)),
    "No over-relaxation": varied(Unrelaxed),
    **{f"Scalar penalty {rho:g}": varied(scalar_penalty(rho)) for rho in (0.05, 0.5, 5)},
    **{f"Rounds fixed at {count}": varied(fixed_rounds(count)) for count in (1, 3, 12, 50)},
    "One-shot Gram matrices": one_shot,
    VOTES: median_of_votes,
    **{f"Bounded scores, full at {p:g}": bounded_scores(p, False) for p in (0.02, 0.1)},
    "Bounded scores, on each area's own scale": bounded_scores(0.3, True),
    "Textbook ADMM, unchecked roots": iterating(TextbookSolve),
}

"""Textbook consensus ADMM, for comparison: a plain mean, a scalar penalty and 50 full rounds.

It gets the product's local fits and starting point, and publishes its roots unchecked.
"""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.certify.candidate import Candidate, Root
from swingwatch.estimator.consensus.admm import Consensus
from swingwatch.estimator.consensus.constraints import Constraints
from swingwatch.estimator.solve import Solve

ROUNDS = 50


class Unconstrained(Constraints):
    unsolved: tuple[str, ...] = ("too_few_witnesses", "too_uncertain")

    def constrain(self, vector: Floats) -> Floats:
        return vector

    def publishable(self, vector: Floats) -> list[Root]:
        return list(self.roots(vector).values())

    def _worth_solving(self, candidates: list[Candidate]) -> list[Candidate]:
        return [c for c in candidates if c.objection not in self.unsolved]


class PlainMean(Consensus):
    relaxation = 1.0

    def __init__(self, areas: int, constraints: Constraints) -> None:
        super().__init__(areas, constraints)
        self.penalty = np.ones_like(self.penalty)

    @property
    def settled(self) -> bool:
        return self.round >= ROUNDS

    def advance(self, trust: Floats) -> None:
        self.close(trust)

    def _weigh(self, steps: Floats, trust: Floats) -> Floats:
        fresh = self._answered == self.round
        self.weights = fresh.astype(float)
        return np.where(fresh[:, None], steps, 0)


class TextbookSolve(Solve):
    constraints_type = Unconstrained
    consensus_type = PlainMean
    fewest_in_a_turn = 10**6

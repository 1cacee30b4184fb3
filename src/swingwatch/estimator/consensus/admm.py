"""Consensus ADMM as the coordinator runs it. It holds the duals, so areas keep no state.

Area i answers a target z - u_i with x_i. Its proposal is v_i = x_i + u_i, the next consensus z is
a weighted mean of the proposals, and u_i = v_i - z. A late area's proposal simply stays in place.
"""

import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.consensus.constraints import Constraints
from swingwatch.estimator.consensus.resilience import Reciprocity, pulls_falsely, restrain
from swingwatch.estimator.tuning.certify import MAX_ROUNDS, RELAXATION, SETTLED_PCT

# Probes are targets that an area answers along with its first one, so that it gives three replies
# in all, as reciprocity needs. The second stands in for the first round, if the area missed that.
PROBES_PCT = (1.0, 0.0)  # in every coordinate


class Consensus:
    """The state of the iteration, with one row for each area of the roster."""

    relaxation = RELAXATION
    asked_rounds = 2

    def __init__(self, areas: int, constraints: Constraints) -> None:
        self.penalty = constraints.penalty
        self.vector = np.zeros(len(self.penalty))
        self.probes = np.outer(PROBES_PCT, np.ones_like(self.vector))
        self.weights = np.zeros(areas)
        self.inconsistent, self.outlying, self.contrary = np.zeros((3, areas), dtype=bool)
        self.moved_pct = np.inf
        self._constraints = constraints
        self._proposals = np.zeros((areas, len(self.penalty)), order="F")  # as numpy is faster
        self._answered = np.full(areas, -1)  # the newest round that each area answered
        self._duals = [np.zeros_like(self._proposals)]  # as sent in each round
        self._vectors = [self.vector]
        self._reciprocity = Reciprocity(areas, len(self.penalty))

    @property
    def round(self) -> int:
        return len(self._duals) - 1

    @property
    def settled(self) -> bool:
        at_rest = self.round > self.asked_rounds and self.moved_pct <= SETTLED_PCT
        return at_rest or self.round >= MAX_ROUNDS

    def targets(self, round_: int) -> Floats:
        return self._vectors[round_] - self._duals[round_]

    def take_probes(self, number: int, areas: Ints, replies: Floats) -> None:
        """They show each area's curvature, and propose nothing."""
        first = self._answered[areas] < 0
        self._check(areas[first], self.probes[number], replies[first])

    def take(self, round_: int, areas: Ints, replies: Floats) -> None:
        """Replies to one round, which may be an earlier one."""
        news = self._answered[areas] < round_
        areas, replies = areas[news], replies[news]
        self._check(areas, self.targets(round_)[areas], replies)
        self._propose(round_, areas, replies)

    def advance(self, trust: Floats) -> None:
        """Closes the round. After the last that is asked, works out the replies until settled."""
        self.close(trust)
        while self.round >= self.asked_rounds and not self.settled:
            replies = self._reciprocity.replies_to(self.targets(self.round), self.penalty)
            areas = np.flatnonzero(~np.isnan(replies).any(1))
            self._propose(self.round, areas, replies[areas])
            self.close(trust)

    def close(self, trust: Floats) -> None:
        """The z-update and the dual update."""
        replied = self._answered >= 0
        steps = self._weigh(np.where(replied[:, None], self._proposals - self.vector, 0), trust)
        self.weights *= replied
        total = self.weights.sum()
        # Row by row, as every release sums them, so that a replay reaches the same targets.
        vector = self.vector + (self.weights @ steps.copy("C") / total if total else 0)
        vector = self._constraints.constrain(vector)
        self._duals.append(np.where(replied[:, None], self.vector + steps - vector, 0))
        self._vectors.append(vector)
        self.moved_pct = float(abs(vector - self.vector).max())
        self.vector = vector

    def _check(self, areas: Ints, targets: Floats, replies: Floats) -> None:
        if len(areas):
            gradients = self.penalty * (targets - replies)
            self.inconsistent[areas] |= self._reciprocity.broken(areas, replies, gradients)

    def _propose(self, round_: int, areas: Ints, replies: Floats) -> None:
        vector, duals = self._vectors[round_], self._duals[round_][areas]
        self._proposals[areas] = vector + duals + self.relaxation * (replies - vector)
        self._answered[areas] = round_

    def _weigh(self, steps: Floats, trust: Floats) -> Floats:
        """Sets each area's weight, and returns the steps as they are kept."""
        votes, slopes = self._constraints.votes, self._reciprocity.slopes_at(self.vector)
        self.outlying, self.contrary = pulls_falsely(slopes, self.vector[: votes.shape[1]] - votes)
        say, steps = restrain(steps, slopes, self.penalty)
        self.weights = trust * say * ~(self.inconsistent | self.outlying)
        return steps

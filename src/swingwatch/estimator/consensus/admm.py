"""Consensus ADMM as the coordinator runs it. It holds the duals, so areas keep no state.

Area i answers a target z - u_i with x_i. Its proposal is v_i = x_i + u_i, the next consensus z is
a weighted mean of the proposals, and u_i = v_i - z. A late area's proposal simply stays in place.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.consensus.resilience import Reciprocity, beyond_votes, judge_pulls


@dataclass(frozen=True)
class Method:
    """The choices that make up a solver. The defaults are the product's."""

    scalar_penalty: float | None = None  # None: a diagonal matrix, from the estimates
    relaxation: float = 1.5
    min_rounds: int = 3  # reciprocity needs three replies
    max_rounds: int = 8
    foresees: bool = True  # after `min_rounds`, replies are worked out and not asked for
    settled_pct: float = 0.03
    stale_rounds: int = 3  # how long a late area's last reply stands in
    resilient: bool = True
    certified: bool = True
    waits_for_all: bool = False  # for the caller, who closes the rounds


class Consensus:
    """The state of the iteration, with one row for each area of the roster."""

    def __init__(self, areas: int, penalty: Floats, method: Method) -> None:
        self.penalty = penalty
        self.vector = np.zeros(len(penalty))
        self.weights = np.zeros(areas)
        self.scores, self.excess_scores = np.zeros((2, areas))
        self.inconsistent = np.zeros(areas, dtype=bool)
        self.moved_pct = np.inf
        self._method = method
        self._proposals = np.zeros((areas, len(penalty)))
        self._answered = np.full(areas, -1)  # the newest round that each area answered
        self._duals = [np.zeros_like(self._proposals)]  # as sent in each round
        self._vectors = [self.vector]
        self._reciprocity = Reciprocity(areas, len(penalty))

    @property
    def round(self) -> int:
        return len(self._duals) - 1

    @property
    def settled(self) -> bool:
        method = self._method
        at_rest = self.round >= method.min_rounds and self.moved_pct <= method.settled_pct
        return at_rest or self.round >= method.max_rounds

    def targets(self, round_: int) -> Floats:
        return self._vectors[round_] - self._duals[round_]

    def take(self, round_: int, areas: Ints, replies: Floats) -> None:
        """Replies to one round, which may be an earlier one."""
        news = self._answered[areas] < round_
        areas, replies = areas[news], replies[news]
        if self._method.resilient:
            gradients = self.penalty * (self.targets(round_)[areas] - replies)
            self.inconsistent[areas] |= self._reciprocity.broken(areas, replies, gradients)
        self._propose(round_, areas, replies)

    def foresee(self) -> bool:
        """Takes the replies that the areas would give. False if they must be asked, or need not."""
        method = self._method
        if self.settled or self.round < method.min_rounds or not method.foresees:
            return False
        replies = self._reciprocity.replies_to(self.targets(self.round), self.penalty)
        areas = np.flatnonzero(~np.isnan(replies).any(1))
        self._propose(self.round, areas, replies[areas])
        return True

    def _propose(self, round_: int, areas: Ints, replies: Floats) -> None:
        vector, duals = self._vectors[round_], self._duals[round_][areas]
        self._proposals[areas] = vector + duals + self._method.relaxation * (replies - vector)
        self._answered[areas] = round_

    def close(self, trust: Floats, votes: Floats, constrain: Callable[[Floats], Floats]) -> None:
        """The z-update and the dual update. `votes` is as in `Constraints`."""
        fresh = self._answered >= max(self.round - self._method.stale_rounds, 0)
        pulls = np.where(fresh[:, None], self._proposals - self.vector, 0)
        self.weights = fresh.astype(float)
        if self._method.resilient:
            self.weights *= trust * ~self.inconsistent
            peers = ~np.isnan(votes) & (self.weights > 0)[:, None]
            slopes = self._reciprocity.slopes_at(self.vector) * fresh[:, None]
            self.excess_scores = beyond_votes(slopes, self.vector[: votes.shape[1]] - votes)
            judgement = judge_pulls(pulls * self.penalty, self.penalty, peers, self.excess_scores)
            self.weights *= judgement.restraint * judgement.say
            self.scores = judgement.scores
            pulls *= judgement.clip[:, None]
        total = self.weights.sum()
        vector = constrain(self.vector + (self.weights @ pulls / total if total else 0))
        self._duals.append(np.where(fresh[:, None], self.vector + pulls - vector, 0))
        self._vectors.append(vector)
        self.moved_pct = float(abs(vector - self.vector).max())
        self.vector = vector

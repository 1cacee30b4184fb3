"""Which modes the rounds solve for, and the boxes that their roots must stay in."""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.certify.survey import Candidate
from swingwatch.estimator.certify.witness import TOLERANCE_HZ
from swingwatch.estimator.consensus.admm import Method
from swingwatch.estimator.consensus.participant import BEST_ERROR_PCT
from swingwatch.estimator.consensus.plan import MAX_MODES, Plan
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, hz_and_pct, poles_of
from swingwatch.estimator.report import LocalEstimates

INSET = 2e-5  # in Hz and in points: rounding must not carry a root out of its box
LEAST_PENALTY = 0.02


class Constraints:
    """The plan is fixed by the first estimates. Late ones can still change what is certified."""

    def __init__(
        self, candidates: list[Candidate], estimates: LocalEstimates, method: Method
    ) -> None:
        self._method, self._roster_size = method, len(estimates.valid)
        chosen: list[Candidate] = []
        for candidate in candidates:
            apart = all(abs(candidate.peak.hz - c.peak.hz) > TOLERANCE_HZ for c in chosen)
            if apart and self._worth_solving(candidate) and len(chosen) < MAX_MODES:
                chosen.append(candidate)
        chosen.sort(key=lambda candidate: candidate.peak.tick)
        self._planned_hz = np.array([c.peak.hz for c in chosen])
        self._planned_pct = np.array([c.peak.median_pct for c in chosen])
        self.plan = Plan(poles_of(self._planned_hz, self._planned_pct))
        self.penalty = np.tile([self._penalty(c, int(estimates.valid.sum())) for c in chosen], 2)
        self.follow(candidates)
        if not self._slots and any(c.objection == "second_camp" for c in candidates):
            self.plan, self.penalty = Plan(self.plan.poles[:0]), self.penalty[:0]

    def follow(self, candidates: list[Candidate]) -> None:
        """Pairs each planned pole with the candidate that it stands for, if that is certified."""
        self._slots: dict[int, Candidate] = {}
        # [area, mode]: each vote on damping in the solver's coordinates, or NaN
        self.votes = np.full((self._roster_size, len(self._planned_hz)), np.nan)
        for slot, hz in enumerate(self._planned_hz):
            near = [c for c in candidates if abs(c.peak.hz - hz) <= TOLERANCE_HZ / 2]
            if near:
                candidate = min(near, key=lambda c: abs(c.peak.hz - hz))
                voted_pct = candidate.peak.votes[:, DAMPING_PCT]
                self.votes[candidate.peak.areas, slot] = self._planned_pct[slot] - voted_pct
                if candidate.objection is None or not self._method.certified:
                    self._slots[slot] = candidate
        if self._method.certified and any(c.objection == "second_camp" for c in candidates):
            self._slots = {}  # the hostile budget is exceeded, so no certificate means anything

    @property
    def certified(self) -> list[Candidate]:
        return list(self._slots.values())

    def constrain(self, vector: Floats) -> Floats:
        """The z-update of constrained ADMM: moves any root that left its box back to the edge."""
        if not self._method.certified:
            return vector
        free_hz, free_pct = hz_and_pct(self.plan.roots(vector))
        hz, pct = free_hz.copy(), free_pct.clip(-99, 99)
        for slot, candidate in self._slots.items():
            assert candidate.certificate is not None
            box = candidate.certificate.box
            hz[slot] = min(max(hz[slot], box.hz[0] + INSET), box.hz[1] - INSET)
            pct[slot] = min(max(pct[slot], box.pct[0] + INSET), box.pct[1] - INSET)
        if (hz == free_hz).all() and (pct == free_pct).all():
            return vector
        return self.plan.vector_with_roots(poles_of(hz, pct))

    def publishable(self, vector: Floats) -> list[tuple[Candidate, float, float]]:
        """The roots that pass the witness rule, as candidate, frequency and damping."""
        hz, pct = hz_and_pct(self.plan.roots(vector))
        roots = [(c, float(hz[slot]), float(pct[slot])) for slot, c in self._slots.items()]
        if not self._method.certified:
            return roots
        return [r for r in roots if r[0].certificate and r[0].certificate.box.holds(r[1], r[2])]

    def _worth_solving(self, candidate: Candidate) -> bool:
        if not self._method.certified:
            return candidate.objection not in ("too_few_witnesses", "too_uncertain")
        return candidate.objection in (None, "too_few_areas")  # late estimates may yet certify it

    def _penalty(self, candidate: Candidate, heard: int) -> float:
        """The areas' mean curvature, which makes ADMM fastest. No area can claim more than 1."""
        if self._method.scalar_penalty is not None:
            return self._method.scalar_penalty
        curvatures = 1 / (1 + (candidate.peak.votes[:, ERROR_PCT] / BEST_ERROR_PCT) ** 2)
        return max(float(curvatures.sum()) / heard, LEAST_PENALTY)

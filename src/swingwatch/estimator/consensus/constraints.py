"""Which modes the rounds solve for, and the boxes that their roots must stay in."""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.certify.candidate import Candidate, Root
from swingwatch.estimator.certify.witness import TOLERANCE_HZ
from swingwatch.estimator.consensus.plan import MAX_MODES, Plan
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, hz_and_pct, poles_of
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.certify import BEST_ERROR_PCT

INSET = 2e-5  # in Hz and in points: rounding must not carry a root out of its box


class Constraints:
    """The plan is fixed by the first estimates. Late ones can still change what is certified."""

    def __init__(self, candidates: list[Candidate], estimates: LocalEstimates) -> None:
        chosen: list[Candidate] = []
        for candidate in self._worth_solving(candidates):
            apart = all(abs(candidate.peak.hz - c.peak.hz) > TOLERANCE_HZ for c in chosen)
            if apart and len(chosen) < MAX_MODES:
                chosen.append(candidate)
        chosen.sort(key=lambda candidate: candidate.peak.tick)
        self._roster_size = len(estimates.valid)
        self._planned_hz = np.array([c.peak.hz for c in chosen])
        self._planned_pct = np.array([c.peak.median_pct for c in chosen])
        self.plan = Plan(poles_of(self._planned_hz, self._planned_pct))
        self.penalty = np.tile([_penalty(c, int(estimates.valid.sum())) for c in chosen], 2)
        self.follow(candidates)

    def follow(self, candidates: list[Candidate]) -> None:
        """Pairs each planned pole with the candidate that it stands for."""
        self.paired: dict[int, Candidate] = {}
        # [area, mode]: each vote on damping in the solver's coordinates, or NaN
        self.votes = np.full((self._roster_size, len(self._planned_hz)), np.nan)
        for slot, hz in enumerate(self._planned_hz):
            near = [c for c in candidates if abs(c.peak.hz - hz) <= TOLERANCE_HZ / 2]
            if near:
                candidate = self.paired[slot] = min(near, key=lambda c: abs(c.peak.hz - hz))
                voted_pct = candidate.peak.votes[:, DAMPING_PCT]
                self.votes[candidate.peak.areas, slot] = self._planned_pct[slot] - voted_pct
        self._boxes = {
            slot: c.certificate.box
            for slot, c in self.paired.items()
            if c.certificate and not c.objection and not _over_budget(candidates)
        }

    @property
    def certified(self) -> list[Candidate]:
        return [self.paired[slot] for slot in self._boxes]

    def constrain(self, vector: Floats) -> Floats:
        """The z-update of constrained ADMM: moves any root that left its box back to the edge."""
        free_hz, free_pct = hz_and_pct(self.plan.roots(vector))
        hz, pct = free_hz.copy(), free_pct.clip(-99, 99)
        for slot, box in self._boxes.items():
            hz[slot] = min(max(hz[slot], box.hz[0] + INSET), box.hz[1] - INSET)
            pct[slot] = min(max(pct[slot], box.pct[0] + INSET), box.pct[1] - INSET)
        if (hz == free_hz).all() and (pct == free_pct).all():
            return vector
        return self.plan.vector_with_roots(poles_of(hz, pct))

    def roots(self, vector: Floats) -> dict[int, Root]:
        hz, pct = hz_and_pct(self.plan.roots(vector))
        return {slot: Root(c, float(hz[slot]), float(pct[slot])) for slot, c in self.paired.items()}

    def publishable(self, vector: Floats) -> list[Root]:
        """The roots that pass the witness rule."""
        roots = self.roots(vector)
        return [roots[s] for s, box in self._boxes.items() if box.holds(roots[s].hz, roots[s].pct)]

    def _worth_solving(self, candidates: list[Candidate]) -> list[Candidate]:
        """Late estimates may yet certify a mode that lacks only votes."""
        if _over_budget(candidates):
            return []
        return [c for c in candidates if c.objection in (None, "too_few_areas")]


def _over_budget(candidates: list[Candidate]) -> bool:
    """Then no certificate means anything."""
    return any(candidate.objection == "second_camp" for candidate in candidates)


def _penalty(candidate: Candidate, heard: int) -> float:
    """The areas' mean curvature, which makes ADMM fastest. No area can claim more than 1."""
    curvatures = 1 / (1 + (candidate.peak.votes[:, ERROR_PCT] / BEST_ERROR_PCT) ** 2)
    return float(curvatures.sum()) / heard

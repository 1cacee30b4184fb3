"""Letting consensus carry the answer: the pooled root is certified by bounded scores.

Each area returns its own data's pull on each root, clipped to 1. Liars move the sum by at most f,
which brackets the honest-only root. This is a ceiling on the design: it ignores that liars have
touched the plan, and holds the other roots still while it brackets one.
"""

from collections.abc import Mapping

import numpy as np

from bench.textbook import Unconstrained
from swingwatch.arrays import Floats
from swingwatch.estimator.certify.survey import survey_window
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingHistory
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import hz_and_pct
from swingwatch.estimator.report import LocalEstimates

REWEIGHINGS = 30


class EveryPeak(Unconstrained):
    unsolved = ()


def pooled_roots(
    areas: Mapping[int, Participant], hostile: int, full_pull: float, own_scale: bool
) -> list[tuple[float, float]]:
    """A score is 1 at `full_pull`: as it is, or over the root of the area's curvature."""
    estimates = LocalEstimates.read(sorted(areas), {a: p.report for a, p in areas.items()})
    plan = EveryPeak(survey_window(estimates, hostile, SwingHistory()).candidates, estimates).plan
    quadratics = [q for area in areas.values() if (q := area.quadratic(plan.encode()))]
    if not quadratics:
        return []
    curvatures, slopes = (np.array(part) for part in zip(*quadratics, strict=True))
    own = np.sqrt(curvatures.diagonal(axis1=1, axis2=2)) + 1e-6
    bounds = full_pull * (own if own_scale else np.ones_like(own))

    def scores(vector: Floats) -> Floats:
        return np.asarray((slopes - curvatures @ vector) / bounds)

    vector = np.zeros(plan.size)
    for _ in range(REWEIGHINGS):
        weights = 1 / bounds / np.maximum(abs(scores(vector)), 1)
        total = (weights[..., None] * curvatures).sum(0) + 1e-6 * np.eye(plan.size)
        vector = np.linalg.solve(total, (weights * slopes).sum(0)).clip(-20, 20)
    return [
        (float(hz), float(pct))
        for mode, (hz, pct) in enumerate(zip(*hz_and_pct(plan.roots(vector)), strict=True))
        for step in [TOLERANCE_PCT * np.eye(plan.size)[mode]]
        if scores(vector - step)[:, mode].clip(-1, 1).sum() > hostile
        and scores(vector + step)[:, mode].clip(-1, 1).sum() < -hostile
    ]

"""An area's side of a solve."""

from typing import Protocol

import numpy as np
from scipy.linalg import lapack

from swingwatch.arrays import Floats
from swingwatch.estimator.consensus.plan import Plan, encode_reply, split_target
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.report import encode_report
from swingwatch.estimator.tuning.certify import BEST_ERROR_PCT

SOLVABLE_PENALTY = 1e-9  # a smaller one is lost in the rounding of the curvature


class Respondent(Protocol):
    @property
    def report(self) -> bytes: ...

    def respond(self, plan: bytes, target: bytes) -> bytes | None: ...


def answer(respondent: Respondent, plan: bytes, target: bytes, probes: bytes) -> bytes | None:
    """The reply to the target, and then one to each probe. Those are targets too."""
    if reply := respondent.respond(plan, target):
        for start in range(0, len(probes), len(target)):
            reply += respondent.respond(plan, probes[start : start + len(target)]) or b""
    return reply


def capped_quadratic(fit: LocalFit, plan: Plan) -> tuple[Floats, Floats]:
    """H and g of the area's cost x'Hx/2 - g'x, with 0 <= H <= 1. Zero if it has nothing to add.

    The cap bounds a loud area's say, and a coordinator can check it.
    """
    nothing = np.zeros((plan.size, plan.size)), np.zeros(plan.size)
    if fit.problem is None:
        return nothing
    curvature, slope = fit.problem.quadratic(plan.poles)
    unit = plan.unit_rad_s * BEST_ERROR_PCT
    with np.errstate(over="ignore"):
        curvature, slope = curvature * unit * unit[:, None], slope * unit
    if not (np.isfinite(curvature).all() and np.isfinite(slope).all()):
        return nothing
    precisions, axes = lapack.dsyevd(curvature, lower=True)[:2]
    shrunk = axes / (1 + (precisions := np.maximum(precisions, 0)))
    return (shrunk * precisions) @ axes.T, shrunk @ (slope @ axes) * BEST_ERROR_PCT


class Participant:
    """Answers any round of any coordinator's solve: a reply depends on its arguments alone."""

    def __init__(self, fit: LocalFit) -> None:
        self.report = encode_report(fit)
        self._fit = fit
        self._latest: tuple[bytes, Floats, Floats] | None = None

    def quadratic(self, plan: bytes) -> tuple[Floats, Floats] | None:
        if self._latest is None or self._latest[0] != plan:
            decoded = Plan.decode(plan)
            if decoded is None:
                return None
            self._latest = plan, *capped_quadratic(self._fit, decoded)
        return self._latest[1:]

    def respond(self, plan: bytes, target: bytes) -> bytes | None:
        """The ADMM x-update: the minimum of the area's cost plus the penalty about the target."""
        quadratic = self.quadratic(plan)
        if quadratic is None or len(target) != 2 * len(plan):
            return None
        curvature, slope = quadratic
        point, penalty = split_target(target)
        if np.count_nonzero(penalty >= SOLVABLE_PENALTY) < len(penalty):
            return None
        reply = lapack.dgesv(curvature + np.diag(penalty), slope + penalty * point)[2]
        return encode_reply(self.report, plan, target, reply)

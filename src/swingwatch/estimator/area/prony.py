"""An area's share of the distributed problem, which ADMM solves."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.tuning import fit as tuning


@dataclass(frozen=True)
class PronyProblem:
    """The area's whitened prediction error, as a quadratic about the plan's poles.

    Starts, and poles that the area sees but the plan lacks, are its own affair and are solved
    away. The regressors are a fitted ringdown and not the noisy data, which would bias damping low.
    """

    ringdown: Ringdown

    def quadratic(self, plan_poles: Complexes) -> tuple[Floats, Floats]:
        planned, variance = len(plan_poles), self.ringdown.variance
        trial, all_own = self._laid_out_by(plan_poles)
        count, offsets = len(trial.modes.poles), trial.modes.poles[:planned] - plan_poles
        steps = np.array([*range(-2 * count, planned - 2 * count), *range(-count, planned - count)])
        try:
            with np.errstate(all="ignore"):
                if not all_own:  # the new poles need starts first
                    trial.step(move_poles=False)
                trial.step()
                root = trial.fit.root.take(steps + trial.fit.unknowns.shape[1], 1)
                precision = np.linalg.inv(root.T @ root) / variance
        except (np.linalg.LinAlgError, ArithmeticError):
            return np.zeros((2 * planned, 2 * planned)), np.zeros(2 * planned)
        curvature = precision - np.eye(2 * planned) / (tuning.STEP_RAD_S**2 * variance)
        start = np.concatenate([offsets.real, offsets.imag])
        return curvature, precision @ trial.fit.unknowns[0][steps] + curvature @ start

    def _laid_out_by(self, plan_poles: Complexes) -> tuple[Ringdown, bool]:
        """First a mode for each of the plan's poles: the area's own if it has that one, or else a
        new one at the plan's pole. Its other modes follow. Also, whether none is new."""
        own = self.ringdown.modes
        apart = np.abs(plan_poles[:, None] - own.poles)
        nearest, near = apart.argmin(1), apart.min(1) < 2 * tuning.TWINS_RAD_S
        claims = np.bincount(nearest[near], minlength=len(own.poles))
        modes = own[np.concatenate([nearest, np.flatnonzero(claims == 0)])]
        planned = slice(len(plan_poles))
        same = near & (claims[nearest] == 1)
        modes.poles[planned] = np.where(same, modes.poles[planned], plan_poles)
        modes.pulls[planned] = 0
        return self.ringdown.trial_with(modes), bool(same.all())

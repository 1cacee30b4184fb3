"""An area's share of the distributed problem, which ADMM solves."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.algebra import inverse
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
                precision = inverse(root.T @ root) / variance
        except (np.linalg.LinAlgError, ArithmeticError):
            return np.zeros((2 * planned, 2 * planned)), np.zeros(2 * planned)
        pull = precision @ trial.fit.unknowns[0].take(steps)
        curvature, start = precision, np.concatenate([offsets.real, offsets.imag])
        curvature.flat[:: 2 * planned + 1] -= 1 / (tuning.STEP_RAD_S**2 * variance)
        return curvature, pull + curvature @ start

    def _laid_out_by(self, plan_poles: Complexes) -> tuple[Ringdown, bool]:
        """First a mode for each of the plan's poles: the area's own if it has that one, or else a
        new one at the plan's pole. Its other modes follow. Also, whether none is new."""
        own, nearest, claimed = self.ringdown.modes, [], []
        own_poles, planned = own.poles.tolist(), plan_poles.tolist()
        for pole in planned:
            apart = [abs(pole - each) for each in own_poles]
            nearest.append(apart.index(least := min(apart)))
            claimed.append(nearest[-1] if least < 2 * tuning.TWINS_RAD_S else None)
        modes = own[np.array(nearest + [k for k in range(len(own_poles)) if k not in claimed])]
        new = [at for at, k in enumerate(claimed) if k is None or claimed.count(k) > 1]
        for at in new:
            modes.poles[at] = planned[at]
        modes.pulls[: len(planned)] = 0
        return self.ringdown.trial_with(modes), not new

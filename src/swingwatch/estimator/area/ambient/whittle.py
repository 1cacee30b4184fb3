"""Fits resonances and a smooth floor to a power spectrum, by Whittle's likelihood.

    S(f) = colour(f) (floor(f) + Σ height (1 + skew x) / (1 + x²)),   x = (f² - f₀²) / (2 ζ f₀ f)

Colour is the loads' own spectrum and the sensors' filter. Skew is what correlated loads add.
Resonances are added one at a time, while the data ask for more.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.algebra import inverse_root

EDGES_HZ = np.linspace(0.08**0.5, 1.3**0.5, 221) ** 2  # finer where peaks are narrower
BINS_HZ = (EDGES_HZ[1:] + EDGES_HZ[:-1]) / 2
# The common motion's tail, sensor noise, and the local modes' skirts.
FLOORS = (BINS_HZ / 0.6) ** np.array([[-2], [0], [4]])
LOG_COLOURS = np.array([np.log(BINS_HZ / 0.5), (BINS_HZ / EDGES_HZ[-1]) ** 3])
SMOOTH = len(FLOORS) + len(LOG_COLOURS)
LOG_HZ, LOG_RATIO, LOG_HEIGHT, SKEW = range(4)
LEAST_HALF_WIDTH_HZ = 0.0012  # narrower peaks would fall between the bins
MAX_RESONANCES = 10
# Priors, as mean and deviation. All but the one on skew are there to keep each step defined.
SMOOTH_PRIORS = [(-3, 6)] * len(FLOORS) + [(0, 0.5), (0, 1)]
RESONANCE_PRIORS = [(np.log(0.5), 3), (np.log(0.07), 1.5), (0, 7), (0, 0.1)]
MEANS, _DEVIATIONS = np.array(SMOOTH_PRIORS + RESONANCE_PRIORS * MAX_RESONANCES).T
PRECISIONS = _DEVIATIONS**-2
COLOURS = slice(len(FLOORS), SMOOTH)
STIFFNESS = 30.0  # of the colours while resonances are missing, lest they mimic them
LEAST_SCORE, LEAST_GAIN = 3.0, 3.0  # of a new resonance: in deviations, and in log likelihood
LONGEST_STEP = 1.5
USUAL_FALL = 1.0  # white loads give a spectrum that falls about as fast as this power of frequency


def _detuning(hz: Floats, ratio: Floats) -> Floats:
    return np.asarray((BINS_HZ / hz - hz / BINS_HZ) / (2 * ratio))


TRIALS = np.array(
    [
        (hz, ratio)
        for ratio in (0.015, 0.05, 0.12)
        for hz in np.exp(np.arange(np.log(0.1), np.log(EDGES_HZ[-1]), ratio))
    ]
)
TRIAL_SHAPES = 1 / (1 + _detuning(TRIALS[:, :1], TRIALS[:, 1:]) ** 2)
TRIAL_SQUARES = TRIAL_SHAPES**2


@dataclass(frozen=True)
class _Problem:
    density: Floats  # [bin], near 1 in most
    counts: Floats  # [bin]: the independent periodogram values that it averages
    precisions: Floats  # of the priors


class Model:
    """`unknowns` holds the floors' logarithms, the colours, and four numbers for each resonance."""

    def __init__(self, observed: _Problem, unknowns: Floats) -> None:
        self._observed, self.unknowns = observed, unknowns
        self.resonances = unknowns[SMOOTH:].reshape(-1, 4)
        self._hz, self._ratio, height = np.exp(self.resonances.T[:SKEW, :, None])
        self._skew = self.resonances[:, SKEW, None]
        self._x = _detuning(self._hz, self._ratio)
        self._shapes = 1 / (1 + self._x * self._x)
        self._even = height * self._shapes
        self._peaks = self._even * (1 + self._skew * self._x)
        self._floors = FLOORS * np.exp(unknowns[: len(FLOORS), None])
        self._density = self._peaks.sum(0) + self._floors.sum(0)  # before colour
        log_colour = unknowns[COLOURS] @ LOG_COLOURS
        self._precisions, self._offsets = (
            observed.precisions[: len(unknowns)],
            unknowns - MEANS[: len(unknowns)],
        )
        self._excess = observed.density / (self._density * np.exp(log_colour)) - 1
        misfit = observed.counts @ (self._excess + np.log(self._density) + log_colour)
        # NaN where the density is negative, which loses every comparison.
        self.cost = float(misfit + self._precisions @ self._offsets**2 / 2)

    def refined(self, steps: int, tolerance: float) -> "Model":
        """Fisher scoring, with shorter steps after one that fails."""
        model, reach = self, 1.0
        for _ in range(steps):
            root, score = model._root, model._score
            if score @ score < tolerance:
                break
            step = score @ root
            step *= reach / max(1, abs(step).max() / LONGEST_STEP)
            trial = Model(self._observed, _wide_enough(model.unknowns + step))
            model, reach = (
                (trial, min(1, 2 * reach)) if trial.cost < model.cost else (model, reach / 3)
            )
        return model

    def refitted(self, density: Floats) -> "Model":
        return Model(replace(self._observed, density=density), self.unknowns).refined(5, 0.3)

    def extended(self) -> "Model | None":
        """With the resonance that a score test favours most, if that is significant."""
        weights = self._observed.counts / self._density**2
        explained = TRIAL_SHAPES @ (self._root @ self._slopes * weights).T
        whole = TRIAL_SQUARES @ weights
        pull = TRIAL_SHAPES @ (weights * self._excess * self._density)
        variances = 1.003 * whole - np.vecdot(explained, explained)
        scores = pull - explained @ self._score
        best = int((scores / np.sqrt(variances)).argmax())
        if not scores[best] > LEAST_SCORE * np.sqrt(variances[best]):
            return None
        height = max(pull[best] / whole[best], 0.3 * scores[best] / variances[best])
        added = np.log([*TRIALS[best], height, 1])
        return Model(self._observed, np.concatenate([self.unknowns, added]))

    @property
    def colour(self) -> Floats:
        return np.asarray(np.exp(self.unknowns[COLOURS] @ LOG_COLOURS))

    @property
    def deviations(self) -> Floats:
        """[resonance, 4]: standard errors, with everything else unknown too."""
        return np.asarray(np.linalg.norm(self._root, axis=0)[SMOOTH:].reshape(-1, 4))

    @cached_property
    def _slopes(self) -> Floats:
        """[unknown, bin]: derivatives of the density."""
        x = self._x
        by_x = 2 * x * self._shapes * self._peaks - self._even * self._skew
        slopes = np.empty((len(self.unknowns), len(BINS_HZ)))
        slopes[: len(FLOORS)] = self._floors
        slopes[COLOURS] = LOG_COLOURS * self._density
        own = slopes[SMOOTH:].reshape(-1, 4, len(BINS_HZ))
        own[:, LOG_HZ] = by_x * (x + self._hz / self._ratio / BINS_HZ)
        own[:, LOG_RATIO], own[:, LOG_HEIGHT], own[:, SKEW] = by_x * x, self._peaks, self._even * x
        return slopes

    @cached_property
    def _root(self) -> Floats:
        """RᵀR is the inverse of the information."""
        whitened = self._slopes * (np.sqrt(self._observed.counts) / self._density)
        return inverse_root(whitened @ whitened.T, self._precisions)

    @cached_property
    def _score(self) -> Floats:
        """The likelihood's gradient, in standard errors."""
        pull = self._slopes @ (self._observed.counts * self._excess / self._density)
        return np.asarray(self._root @ (pull - self._precisions * self._offsets))


def fit_spectrum(density: Floats, counts: Floats) -> tuple[Model, Floats]:
    """Also returns the trend that was divided out of the density first."""
    rough = np.array([np.ones(len(counts)), LOG_COLOURS[0]])
    level, slope = np.linalg.solve(rough * counts @ rough.T, rough * counts @ np.log(density))
    trend = np.exp(level + min(slope + USUAL_FALL, 0) * LOG_COLOURS[0])
    stiff = PRECISIONS.copy()
    stiff[COLOURS] *= STIFFNESS
    observed = _Problem(density / trend, counts, stiff)
    under = np.sort((observed.density / FLOORS)[:, observed.counts > 0])
    start = np.zeros(SMOOTH)
    start[: len(FLOORS)] = np.log(under[:, under.shape[1] // 7])
    model = Model(observed, start).refined(3, 1)
    while len(model.resonances) < MAX_RESONANCES and (larger := model.extended()):
        larger = larger.refined(5, 3)
        if not larger.cost < model.cost - LEAST_GAIN:
            break
        model = larger
    free = replace(observed, precisions=PRECISIONS)
    return Model(free, model.unknowns).refined(15, 0.3), trend


def _wide_enough(unknowns: Floats) -> Floats:
    resonances = unknowns[SMOOTH:].reshape(-1, 4)
    least = np.log(LEAST_HALF_WIDTH_HZ) - resonances[:, LOG_HZ]
    resonances[:, LOG_RATIO] = np.maximum(resonances[:, LOG_RATIO], least)
    return unknowns

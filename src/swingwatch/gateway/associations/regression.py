"""A mode's hourly damping against one signal at a time, by generalised least squares.

    damping = slope * MW + sum(lag * (earlier MW - MW)) + daily cycle + wander + error

The wander is a first-order autoregression. The errors of neighbouring hours are correlated, since
their estimates share samples. journal/associations.md has what each term gains.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import linalg, optimize, special

from swingwatch.arrays import Floats

LEAST_HOURS = 24
HOURS_A_HARMONIC = 12  # of the daily cycle. From six days on, each hour of the day has its own mean
NEWEY_WEST_LAGS = 3
# The wander's memory in hours and its variance over the errors', as logarithms; and the overlap.
BOUNDS = ((np.log(0.5), np.log(1000)), (np.log(0.01), np.log(1e4)), (0.0, 0.45))
FIRST_GUESS = (np.log(6), 0.0, 0.2)


class Slope(NamedTuple):
    """In points for each MW."""

    value: float
    error: float
    freedom: int

    @property
    def score(self) -> float:
        return abs(self.value) / self.error

    @property
    def chance(self) -> float:
        """Of such a score, if the damping did not follow the signal."""
        return float(2 * special.stdtr(self.freedom, -self.score))

    @property
    def interval(self) -> tuple[float, float]:
        reach = float(special.stdtrit(self.freedom, 0.975)) * self.error
        return self.value - reach, self.value + reach


@dataclass(frozen=True)
class Damping:
    hours: NDArray[np.int64]  # since 1970, in order, with any gaps
    pct: Floats
    periods: Floats  # that each hour's mean rests on

    def only(self, chosen: NDArray[np.bool_]) -> "Damping":
        return Damping(self.hours[chosen], self.pct[chosen], self.periods[chosen])

    def daily_cycle(self) -> Floats:
        """Independent columns that span it, with the mean."""
        harmonics = np.arange(min(12, len(self.hours) // HOURS_A_HARMONIC) + 1)
        angles = np.outer(self.hours % 24, harmonics) * (2 * np.pi / 24)
        return np.asarray(linalg.orth(np.hstack([np.cos(angles), np.sin(angles)]), 1e-6))


class Noise:
    """What the signals leave unexplained. Taking from each hour what the one before predicts of its
    wander leaves a covariance with five diagonals, whatever the gaps. That is Ansley's method."""

    def __init__(self, damping: Damping, parameters: Floats) -> None:
        memory_h, wander, overlap = np.exp(parameters[0]), np.exp(parameters[1]), parameters[2]
        steps = np.diff(damping.hours, prepend=-np.inf)
        self._kept = kept = np.exp(-steps / memory_h)
        own = np.sqrt(damping.periods.max() / damping.periods)  # less than 1/n, as they overlap
        shared = overlap * (steps == 1) * np.sqrt(own * np.roll(own, 1))
        kept_1, own_1, shared_1 = (np.roll(each, 1) for each in (kept, own, shared))
        diagonals = (
            wander * (1 - kept**2) + own - 2 * kept * shared + kept**2 * own_1,
            np.roll(shared - kept * own_1 + kept * kept_1 * shared_1, -1),
            np.roll(-kept * shared_1, -2),
        )
        self._factor = linalg.cholesky_banded(diagonals, lower=True)

    def whitened(self, columns: Floats) -> Floats:
        differences = columns - self._kept[:, None] * np.roll(columns, 1, axis=0)
        return np.asarray(linalg.lapack.dtbtrs(self._factor, differences, "L")[0])

    @classmethod
    def fitted(cls, damping: Damping, columns: Floats) -> "Noise":
        """By restricted maximum likelihood, since the plain one finds too little wander."""
        both, freedom = np.column_stack([columns, damping.pct]), len(columns) - columns.shape[1]

        def cost(parameters: Floats) -> float:
            noise = cls(damping, parameters)
            logs = np.log(np.abs(np.diag(np.linalg.qr(noise.whitened(both), "r"))) + 1e-12)
            return float(np.log(noise._factor[0]).sum() + logs[:-1].sum() + freedom * logs[-1])

        best = optimize.minimize(cost, FIRST_GUESS, bounds=BOUNDS, method="L-BFGS-B", tol=1e-6)
        return cls(damping, best.x)


class Regression:
    """Under the noise that the damping has if no signal explains any of it."""

    def __init__(self, damping: Damping) -> None:
        self._damping, self._cycle = damping, damping.daily_cycle()
        self._noise = Noise.fitted(damping, self._cycle)
        self._basis = np.linalg.qr(self._noise.whitened(self._cycle))[0]
        self._rest = self._unexplained(damping.pct[:, None])[:, 0]

    def _unexplained(self, columns: Floats) -> Floats:
        white = self._noise.whitened(columns)
        return np.asarray(white - self._basis @ (self._basis.T @ white))

    def promise(self, mw: Floats) -> Floats:
        """Of many signals at once, as [hour, signal], to choose those that are worth a fit."""
        rest = self._unexplained(np.nan_to_num(mw - np.nanmean(mw, axis=0)))
        return np.asarray(np.abs(self._rest @ rest) / (np.linalg.norm(rest, axis=0) + 1e-3))

    def tested(self, mw: Floats) -> Slope | None:
        """Of one signal, as [hour, lag]. None if it has no movement beside the daily cycle."""
        return _slope(self._damping, self._noise, self._columns(mw))

    def measured(self, mw: Floats) -> Slope | None:
        """Under the noise that this signal leaves, which is less, and wanders less."""
        columns = self._columns(mw)
        return _slope(self._damping, Noise.fitted(self._damping, columns), columns)

    def _columns(self, mw: Floats) -> Floats:
        present, earlier = mw[:, :1], mw[:, 1:]
        return np.hstack([self._cycle, np.nan_to_num(earlier - present), present - present.mean()])


def _slope(damping: Damping, noise: Noise, columns: Floats) -> Slope | None:
    """Of the last column. Its error is the larger of the model's and of Newey and West's, which
    allows for what the model has missed, and for a few hours that carry most of the evidence."""
    (basis, triangle), pct = np.linalg.qr(noise.whitened(columns)), damping.pct[:, None]
    if np.linalg.norm(columns[:, -1]) * 1e-4 + 1e-6 >= abs(size := triangle[-1, -1]):
        return None
    white = noise.whitened(pct)[:, 0]
    residuals, freedom = white - basis @ (basis.T @ white), len(basis) - basis.shape[1]
    pulls = basis[:, -1] * residuals / np.maximum(1 - (basis**2).sum(axis=1), 1e-3)
    lags = np.arange(-NEWEY_WEST_LAGS, NEWEY_WEST_LAGS + 1)
    robust = pulls @ np.convolve(pulls, 1 - np.abs(lags) / (NEWEY_WEST_LAGS + 1), "same")
    error = np.sqrt(max(robust, residuals @ residuals / freedom, 1e-6)) / abs(size)
    return Slope(float(basis[:, -1] @ white / size), float(error), freedom)

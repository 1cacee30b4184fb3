"""What the very latest samples say of each mode, given a predictor that was fitted a little before.

This is cheap enough to do for every record, so a fall need not wait for the next fit. For each
moment at which the damping may have changed, two sums hold all that the samples say of it: how far
the prediction errors have pushed the swing since then, and how large that swing was.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.predictor import lagged_rows, scaled, weights_of
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS, all_known

STEP, STEPS = 10, 60  # ticks between the moments that are tried, and how many are tried
SPANS = np.array([1, 2, 4, 6, 9, 13, 20, 30, 45, 60])  # in steps. All end now
FALLS = np.array([0.03, 0.06, 0.12])  # of the damping ratio
SUNK = np.array([0.015, 0.035])  # damping ratios


@dataclass(frozen=True)
class Watch:
    """The part of a fit that new samples are held against."""

    traces: Floats  # [trace, tick]: the last of those that were fitted
    scales: Floats  # [trace]
    whitener: Floats  # [error, column]
    readers: Complexes  # [row, column]: gives the mode's swing from the samples before a moment
    pushes: Complexes  # [row, error]: the errors that a change of its pole would cause
    poles: Complexes  # [row], in radians a tick

    def features(self, tails: Floats) -> Floats:
        """[row, feature]. `tails` are [trace, tick], and follow the fitted traces."""
        traces, count = np.c_[self.traces, tails], len(self.traces)
        traces = np.c_[np.full((count, STEP * STEPS), np.nan), traces][:, -STEP * STEPS :]
        lagged, usable = lagged_rows(scaled(traces, self.scales), all_known(traces))
        errors = lagged @ self.whitener.T
        weights = count * weights_of(errors, usable) if usable.any() else 0.0 * usable
        swings = lagged[:, count:] @ self.readers.T
        pushed = (errors @ self.pushes.T * swings).conj()
        sizes = (swings.real**2 + swings.imag**2) * (abs(self.pushes) ** 2).sum(1)
        scores, knows = (_sums(each * weights[:, None]).T for each in (pushed, sizes))
        knows, totals, turns = knows + 1e-6, _sums(usable * 1.0), self.poles.imag[:, None]

        # The likelihood that the damping fell by so much, or to so little, at any of the moments.
        falls = np.c_[turns * FALLS, (-self.poles.real[:, None] - turns * SUNK).clip(0.01 * turns)]
        falls = falls[..., None]
        gains = 2 * falls * scores.real[:, None] - falls**2 * knows[:, None]
        likeliest = gains.max(2)
        ends, in_steps = SPANS - 1, np.diff(knows, prepend=0)
        own = (scores / np.sqrt(knows))[:, ends]
        powers = np.einsum("ij,ij->i", errors, errors) * usable
        usual = np.median(powers[usable]) if usable.any() else 1.0
        loudness = _sums(powers)[ends[:6]] / totals[ends[:6]].clip(1) / usual
        whole = np.r_[
            np.log(loudness + 0.1),
            totals[ends[[1, 3, 6]]] / STEP / SPANS[[1, 3, 6]],
            all_known(tails).sum() / PIECE_TICKS,
        ]
        features = np.c_[
            np.arcsinh(own.real),
            np.arcsinh(own.imag[:, 1::2]),
            np.log(0.2 * turns * knows[:, ends] / totals[ends].clip(1) + 0.02),
            np.arcsinh(likeliest + np.log(np.exp(gains - likeliest[..., None]).mean(2))),
            np.log(1 + gains[:, 3].argmax(1)),
            np.log(in_steps[:, :20].max(1) / knows[:, -1] + 1e-3),
            np.tile(whole, (len(own), 1)),
        ]
        return np.asarray(np.nan_to_num(features).clip(-12, 12), np.float32)


def _sums(values: NDArray[Any]) -> NDArray[Any]:
    """[step, ...] from [tick, ...]: over the newest step, the newest two, and so on."""
    return np.asarray(values.reshape(STEPS, STEP, *values.shape[1:]).sum(1).cumsum(0))

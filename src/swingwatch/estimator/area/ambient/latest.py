"""What the very latest samples say of each mode, given a predictor that was fitted a little before.

This is cheap enough to do for every record, so a fall need not wait for the next fit. For each
moment at which the damping may have changed, two sums hold all that the samples say of it: how far
the prediction errors have pushed the swing since then, and how large that swing was.
Where modes overlap, those sums hear the neighbours too. The errors' power in the mode's own shape
does not, so it is given as well.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from swingwatch.arrays import Complexes, Floats, Singles, medians
from swingwatch.estimator.area.ambient.predictor import lagged_rows, scaled, weights_of
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS, TICK_HZ, all_known

STEP, STEPS = 10, 60  # ticks between the moments that are tried, and how many are tried
SPANS = np.array([1, 2, 4, 6, 9, 13, 20, 30, 45, 60])  # in steps. All end now
FALLS = np.array([0.03, 0.06, 0.12])  # of the damping ratio
SUNK = np.array([0.015, 0.035])  # damping ratios
# The errors' power is measured over so many steps, and so far from the pole's frequency.
BAND_SPANS = np.array([2, 4, 6, 9, 13, 20, 9, 9, 20, 20])
BAND_OFFSETS_HZ = np.array([0, 0, 0, 0, 0, 0, -0.025, 0.025, -0.012, 0.012])
_STARTS = STEP * np.arange(BAND_SPANS.max())
_BANDS = np.exp(2j * np.pi / TICK_HZ * np.outer(BAND_OFFSETS_HZ, _STARTS)).astype(np.complex64)
_BANDS *= STEP * BAND_SPANS[:, None] > _STARTS
_SUMS = np.tri(STEPS, dtype=np.float32)  # over the newest step, the newest two, and so on


@dataclass(frozen=True)
class Watch:
    """The part of a fit that new samples are held against."""

    traces: Floats  # [trace, tick]: the last of those that were fitted
    scales: Floats  # [trace]
    whitener: Floats  # [error, column]
    readers: Complexes  # [row, column]: gives the mode's swing from the samples before a moment
    pushes: Complexes  # [row, error]: the errors that a change of its pole would cause
    sides: Complexes  # [row, error]: the blend of errors that drives it
    poles: Complexes  # [row], in radians a tick

    def features(self, tails: Floats) -> Singles:
        """[row, feature]. `tails` are [trace, tick], and follow the fitted traces."""
        count, rows = len(self.traces), len(self.poles)
        before = np.full((count, STEP * STEPS), np.nan)
        traces = np.concatenate([before, self.traces, tails], 1)[:, -STEP * STEPS :]
        known = all_known(traces)
        lagged, usable = lagged_rows(scaled(traces, known, self.scales), known)
        lagged, ones = np.ascontiguousarray(lagged), usable.astype(np.float32)
        errors = lagged @ self.whitener.T.astype(np.float32)
        powers = np.einsum("ij,ij->i", errors, errors) * ones
        weights = count * weights_of(powers, usable, count) if usable.any() else ones
        swings = (lagged[:, count:] @ self._readers).reshape(STEPS, STEP, 2 * rows)
        weights = weights.reshape(STEPS, 1, STEP)
        pushed = _sums((errors.reshape(STEPS, STEP, count).mT * weights) @ swings)
        pushed = pushed[..., :rows] + 1j * pushed[..., rows:]  # [step, error, row]
        scores = (pushed * self.pushes.T.astype(np.complex64)).sum(1).conj()
        sizes = _sums(weights @ np.square(swings))[:, 0]
        pulls = (abs(self.pushes) ** 2).sum(1, dtype=np.float32)
        knows = (sizes[:, :rows] + sizes[:, rows:]) * pulls + 1e-6  # [step, row]
        totals, energies = np.array([ones, powers]).reshape(2, STEPS, STEP).sum(2) @ _SUMS.T

        # The likelihood that the damping fell by so much, or to so little, at any of the moments.
        turns = self.poles.imag
        to_sunk = (-self.poles.real - np.outer(SUNK, turns)).clip(0.01 * turns)
        falls = np.concatenate([np.outer(FALLS, turns), to_sunk], dtype=np.float32)
        gains = falls * (2 * scores.real[:, None] - falls * knows[:, None])  # [step, fall, row]
        likeliest = gains.max(0)
        ends, in_steps = SPANS - 1, np.diff(knows[:20], axis=0, prepend=0)
        own = scores[ends] / np.sqrt(knows[ends])
        usual = medians(powers[usable]) if usable.any() else 1.0
        whole = np.concatenate(
            [
                np.log(energies[ends[:6]] / totals[ends[:6]].clip(1) / usual + 0.1),
                totals[ends[[1, 3, 6]]] / STEP / SPANS[[1, 3, 6]],
                [all_known(tails).sum() / PIECE_TICKS],
            ]
        )
        features = [
            np.arcsinh(own.real),
            np.arcsinh(own.imag[1::2]),
            np.log(0.2 * turns * knows[ends] / totals[ends, None].clip(1) + 0.02),
            np.arcsinh(likeliest + np.log(np.exp((gains - likeliest).clip(-60)).mean(0))),
            np.log([1 + gains[:, 3].argmax(0), in_steps.max(0) / knows[-1] + 1e-3]),
            whole[:, None].repeat(rows, 1),
            self._band_powers(errors * np.sqrt(weights.reshape(-1, 1)), totals),
        ]
        return bounded(np.concatenate(features, dtype=np.float32).T)

    def _band_powers(self, errors: Singles, totals: Singles) -> Floats:
        """[feature, row]: the logarithms of the power along each row's side, and then across it.
        They are near 0 while the predictor is right."""
        within, between, sides = self._waves
        steps, count = len(between), len(sides)
        lines = errors[: STEP * steps].reshape(steps, STEP, count).mT.reshape(-1, STEP) @ within
        lines = lines.reshape(steps, count, len(self.poles)) * between[:, None]
        lines = (_BANDS @ lines.reshape(steps, -1)).reshape(len(_BANDS), *sides.shape)
        ticks = totals[BAND_SPANS - 1, None].clip(STEP)
        along = np.square(abs((lines * sides).sum(1))) / ticks
        across = (np.square(abs(lines)).sum(1) / ticks - along) / max(count - 1, 1)
        return np.asarray(np.log(np.concatenate([along, across[1:6]]).clip(0) + 0.2))

    @cached_property
    def _waves(self) -> tuple[Complexes, ...]:
        """Each pole's turn in the ticks of a step, that between steps, and its unit side."""
        turns = [np.outer(ticks, 1j * self.poles.imag) for ticks in (np.arange(STEP), _STARTS)]
        sides = self.sides.T / np.linalg.norm(self.sides, axis=1)
        return tuple(each.astype(np.complex64) for each in (*map(np.exp, turns), sides))

    @cached_property
    def _readers(self) -> Singles:
        """[column, the rows' real parts and then their imaginary ones]"""
        return np.concatenate([self.readers.real.T, self.readers.imag.T], 1, dtype=np.float32)


def bounded(features: Singles) -> Singles:
    features[np.isnan(features)] = 0
    return features.clip(-12, 12)


def _sums(values: Singles) -> Singles:
    """[step, ...]: each step's values become the sums from the newest step to that one."""
    return (_SUMS @ values.reshape(STEPS, -1)).reshape(values.shape)

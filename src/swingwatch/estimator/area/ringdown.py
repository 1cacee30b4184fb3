"""The model of a ringdown, and one Gauss-Newton step of it.

In the bins, channel c is the transform of

    Σ_k 2 Re(start_kc exp(p_k t)) + Σ_k Σ_r 2 Re(kick_kr shape_kc exp(p_k (t - t_r))), from t_r on,

and a smooth background. A restart t_r is a moment at which the grid may have been struck unseen.
"""

import cmath
import math
from operator import truediv

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area import priors
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.area.noise import Noise
from swingwatch.estimator.area.regression import Regression, padded
from swingwatch.estimator.area.spectrum import SpanSpectrum, alike_terms
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import ringdown as native

SLOWEST_TURN_RAD_S = 0.05  # a pole stays off the real axis, where it would meet its mirror
FASTEST_GROWTH_PER_S = 1.0
LEAST_RIDGE = 1e-7  # of a trial, as a share of its energy
FROM_THE_START = np.zeros(1)


class Ringdown:
    """`fit` is the last solve. Its first unknowns are the starts along `phases`, [mode, channel],
    and then across them. The background's, the kicks and the line's two follow. Its last are the
    poles' steps in decay, and then in frequency."""

    fit: Regression
    phases: Complexes

    def __init__(self, spectrum: SpanSpectrum, guesses: Complexes) -> None:
        channels = len(spectrum.values)
        self.spectrum, self.restarts_s = spectrum, spectrum.holes_s
        self.modes = Modes.at(guesses, channels, len(self.restarts_s))
        self.noise = Noise(spectrum)
        self.line: priors.PhaseLine | None = None
        self.variance = 1.0  # of the whitened residual
        self.settled = False
        self._background_ridge = [0.0] * (len(spectrum.background) * channels)

    def restart_at(self, at_s: float) -> None:
        self.restarts_s += (at_s,)
        self.modes.kicks = np.pad(self.modes.kicks, ((0, 0), (0, 1)))

    def rows(self, starts: Complexes) -> Floats:
        """The whitened bins of the modes, for each of these starts [mode, ..., channel]."""
        rows = np.empty((*starts.shape[:-1], len(self.fit.residual)))
        native.mode_rows(self.noise.whitening, self.spectrum.span_s, self.modes.poles, starts, rows)
        return rows

    def try_modes(
        self,
        poles: Complexes,
        starts: Complexes,
        ridge: Floats | None = None,
        powers: tuple[int, ...] = (0,),
        from_s: Floats = FROM_THE_START,
    ) -> tuple[Floats, Floats]:
        """The chi-squared [moment, pole] of further terms, and their sizes [..., power and start].

        Each trial has a real multiple of start t^power exp(pole t) from its moment on, for each
        power and each of `starts` [moment, pole, start, channel].
        """
        fit, gains = self.fit, np.empty((len(from_s), len(poles)))
        count = len(powers) * starts.shape[-2]
        sizes = np.empty((*gains.shape, count))
        ridges = (np.zeros(count), LEAST_RIDGE) if ridge is None else (ridge, 0)
        fitted = self.noise.whitening, self.spectrum.span_s, fit.basis, fit.residual
        native.try_modes(*fitted, poles, starts, from_s, np.array(powers), *ridges, gains, sizes)
        return fit.chi_squared(gains, count), sizes

    def step(self, move_poles: bool = True) -> None:
        """Solves for everything linear, and for a step of the poles, which it then takes."""
        modes, line = self.modes, self.line
        poles: list[complex] = modes.poles.tolist()
        hit, size = priors.struck(poles), modes.starts.size
        precisions = across = [0.0] * size
        if line:
            precisions = priors.phase_precisions(modes, hit, self.variance, self.spectrum.span_s)
            across = list(map(truediv, precisions, modes.slack.ravel().tolist()))
        ridge = [0.0] * size + across + self._background_ridge
        fit = self.fit = self._solve(poles, hit, ridge, move_poles)
        self.variance = fit.variance
        native.read_starts(
            fit.unknowns, self.phases, len(ridge), modes.starts, modes.kicks, modes.evidence
        )
        modes.evidence[0] = math.inf
        if line:
            sizes, variances, _ = fit.unknowns[:, size : 2 * size].tolist()
            modes.slack.ravel()[:] = priors.slacks(
                sizes, variances, precisions, across, fit.variance
            )
        if move_poles:
            self._shrink_background(*fit.unknowns[::2, 2 * size : len(ridge)].tolist())
            self._move(poles, hit, fit.unknowns[0, len(ridge) + 2 * modes.kicks.size :].tolist())

    def _solve(
        self, poles: list[complex], hit: list[bool], ridge: list[float], move_poles: bool
    ) -> Regression:
        """`ridge` is that of the unknowns before the kicks."""
        modes, spectrum, line = self.modes, self.spectrum, self.line
        self.phases = line.phases(poles) if line else np.array([1 + 0j] * len(poles))
        kicks = slice(len(ridge), len(ridge) + 2 * modes.kicks.size)
        step_ridge, step_bias = self._step_priors(poles) if move_poles else ([], [])
        terms = np.array(
            ridge + [0.0] * 2 * modes.kicks.size + step_ridge + [0.0] * kicks.stop + step_bias
        )
        data = np.empty(padded(2 * spectrum.values.size))
        rows = np.empty((padded(len(terms) // 2), len(data)))
        # A struck mode's start turns with the line, and as its pole moves along it.
        levers = [*hit, *[pole.imag - priors.PIVOT_RAD_S for pole in poles]] if line else []
        native.model_rows(
            *(self.noise.whitening, spectrum.span_s, spectrum.values, spectrum.background),
            *(np.array(self.restarts_s), modes.poles, modes.starts, modes.kicks, self.phases),
            *(np.array(levers, float), line.ago_s if line else 0, move_poles, rows, data),
        )
        if self.restarts_s:
            terms[kicks] = tuning.KICK_RIDGE * np.vecdot(rows[kicks], rows[kicks])
        return Regression(rows, data, spectrum.values.size, terms, kicks.stop)

    def _step_priors(self, poles: list[complex]) -> tuple[list[float], list[float]]:
        """The ridge and the bias of the line's unknowns and the poles'."""
        ridge, bias, least = [], [], tuning.STEP_RAD_S**-2
        if line := self.line:
            ridge = [1.0, tuning.ONSET_DOUBT_S**-2]
            bias = [0.0, (line.seen_ago_s - line.ago_s) * ridge[1]]
        pulls, usuals = self.modes.pulls.tolist(), self.modes.usual_decays.tolist()
        for pole, pull, usual in zip(poles, pulls, usuals, strict=True):
            ridge.append(least + pull)
            bias.append(-pull * (usual + pole.real))
        return ridge + [least] * len(poles), bias + [0.0] * len(poles)

    def _shrink_background(self, sizes: list[float], variances: list[float]) -> None:
        """A short span cannot spare data for terms that are not needed (MacKay's update)."""
        ridge = self._background_ridge
        for alike in alike_terms(len(self.spectrum.values)):
            used = energy = 0.0
            for term in alike:
                used += abs(1 - ridge[term] * variances[term])
                energy += sizes[term] * sizes[term] + 1e-100
            # A term that is all but gone shrinks no further, or `used` would be lost in rounding.
            for term in alike:
                most = ridge[term] if used < 1e-4 else 1e3 / variances[term]
                ridge[term] = most if most * energy < used else used / energy

    def _move(self, poles: list[complex], hit: list[bool], changes: list[float]) -> None:
        modes, line, count = self.modes, self.line, len(poles)
        moved = self.line = line and line.moved(*changes[:2])
        modes.decay_variances = self.fit.unknowns[1, -2 * count : -count]
        self.settled, turns = True, [1 + 0j] * count
        for mode, variance in enumerate(modes.decay_variances.tolist()):
            pole, step = poles[mode], changes[mode - 2 * count] + 1j * changes[mode - count]
            size = abs(step)
            if size * size > variance and priors.swings(pole):  # by over a standard error
                self.settled = False
            if size > tuning.STEP_RAD_S:
                step *= tuning.STEP_RAD_S / size
            if line and moved and hit[mode]:
                turn = moved.turn_at(pole.imag) - line.turn_at(pole.imag - step.imag)
                turns[mode] = cmath.rect(1.0, turn)
            pole += step
            if not -tuning.FASTEST_DECAY_PER_S < pole.real < FASTEST_GROWTH_PER_S:
                rate = FASTEST_GROWTH_PER_S if pole.real > 0 else -tuning.FASTEST_DECAY_PER_S
                pole = complex(rate, pole.imag)
            is_slow = pole.imag < SLOWEST_TURN_RAD_S
            poles[mode] = complex(pole.real, SLOWEST_TURN_RAD_S) if is_slow else pole
        modes.poles = np.array(poles)
        if line:
            modes.starts *= np.array(turns)[:, None]

    def noise_density(self) -> float:
        """The first channel's, as a geometric mean over the swings."""
        noise = self.noise.first_channel()[list(map(priors.swings, self.spectrum.s.tolist()))]
        return float(np.exp(np.log(noise).mean())) * self.variance / self.spectrum.span_s

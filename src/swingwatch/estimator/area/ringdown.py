"""The model of a ringdown, and one Gauss-Newton step of it.

In the bins, channel c is the transform of

    Σ_k 2 Re(start_kc exp(p_k t)) + Σ_k Σ_r 2 Re(kick_kr shape_kc exp(p_k (t - t_r))), from t_r on,

and a smooth background. A restart t_r is a moment at which the grid may have been struck unseen.
"""

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area import priors
from swingwatch.estimator.area.kernels import mode_rows
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.area.noise import Noise
from swingwatch.estimator.area.regression import Regression
from swingwatch.estimator.area.spectrum import ALIKE_TERMS, SpanSpectrum
from swingwatch.estimator.tuning import fit as tuning

SLOWEST_TURN_RAD_S = 0.05  # a pole stays off the real axis, where it would meet its mirror
FASTEST_GROWTH_PER_S = 1.0


class Ringdown:
    """`fit` is the last solve. Its first unknowns are the starts along `phases`, [mode, channel],
    and then across them. Its last are the poles' steps in decay, and then in frequency."""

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
        self._each_channel = np.eye(channels, dtype=complex)
        self._background_ridge = np.zeros((len(ALIKE_TERMS), channels))

    def restart_at(self, at_s: float) -> None:
        self.restarts_s += (at_s,)
        self.modes.kicks = np.pad(self.modes.kicks, ((0, 0), (0, 1)))

    def rows(
        self, poles: Complexes, starts: Complexes, power: int = 0, from_s: float = 0.0
    ) -> Complexes:
        """The whitened bins of each start [mode, channel] times t^power, and of j times it."""
        span_s = self.spectrum.span_s
        return mode_rows(self.noise.whitening, span_s, poles, starts[:, None], power, from_s)

    def rows_by_channel(self, poles: Complexes, phases: Complexes) -> Complexes:
        starts = phases[:, None, None] * self._each_channel
        return mode_rows(self.noise.whitening, self.spectrum.span_s, poles, starts)

    def step(self, move_poles: bool = True) -> None:
        """Solves for everything linear, and for a step of the poles, which it then takes."""
        modes, spectrum, line = self.modes, self.spectrum, self.line
        (count, channels), hit = modes.starts.shape, priors.struck(modes.poles)
        shapes = modes.shapes() if self.restarts_s else modes.starts
        self.phases = line.phases(modes.poles) if line else np.ones(count, complex)

        each_mode = 2 * (channels + len(self.restarts_s) + 1)
        fit = self.fit = Regression(count * each_mode + len(spectrum.background) * channels + 2)
        along, across = map(fit.add, self.rows_by_channel(modes.poles, self.phases))
        if line:
            precisions = priors.phase_precisions(modes, hit, self.variance, spectrum.span_s)
            fit.ridge[across] = (precisions / modes.slack).ravel()
        background = self._add_background(fit)
        kicks = [self._add_kicks(fit, shapes, at_s) for at_s in self.restarts_s]
        linear = self._add_slopes(fit, shapes, hit) if move_poles else None
        fit.solve(np.einsum("ib,iob->ob", spectrum.values, self.noise.whitening).ravel())

        x, self.variance = fit.solution, fit.variance
        variances, given_poles = fit.variances(), fit.variances(linear)
        scores = x[:linear] ** 2 / given_poles
        modes.starts = (x[along] + 1j * x[across]).reshape(count, -1) * self.phases[:, None]
        modes.evidence = (scores[along] + scores[across]).reshape(count, -1).sum(1)
        modes.evidence[0] = np.inf
        for restart, place in enumerate(kicks):
            along_new_shape = np.vecdot(modes.shapes(), shapes)
            modes.kicks[:, restart] = (1, 1j) @ x[place].reshape(2, -1) * along_new_shape
            modes.evidence += scores[place].reshape(2, -1).sum(0)
        if line:
            strays = x[across] ** 2 * precisions.ravel() / fit.variance
            priors.let_strays_go(modes, hit, strays, 1 - fit.ridge[across] * variances[across])
        if linear:
            self._shrink_background(x[background], given_poles[background])
            modes.decay_variances = variances[-2 * count : -count]
            self._move(x[linear:], hit)

    def _add_background(self, fit: Regression) -> slice:
        """Returns the place of the fixed terms, which come before the holes'."""
        rows = self.spectrum.background[:, None, None] * self.noise.whitening
        first = fit.add(rows.reshape(-1, self.spectrum.values.size)).start
        fixed = slice(first, first + self._background_ridge.size)
        fit.ridge[fixed] = self._background_ridge.ravel()
        return fixed

    def _add_kicks(self, fit: Regression, shapes: Complexes, at_s: float) -> slice:
        rows = self.rows(self.modes.poles, shapes, 0, at_s)
        place = fit.add(rows)
        fit.ridge[place] = tuning.KICK_RIDGE * np.vecdot(rows, rows).real.ravel()
        return place

    def _add_slopes(self, fit: Regression, shapes: Complexes, hit: Flags) -> int:
        """Adds the line's unknowns and the poles', and returns the place of the first."""
        modes, line = self.modes, self.line
        slopes = self.rows(modes.poles, modes.starts, 1)
        for at_s, kicks in zip(self.restarts_s, modes.kicks.T, strict=True):
            slopes += self.rows(modes.poles, shapes * kicks[:, None], 1, at_s)
        if line:  # a struck mode's start turns with the line, and as its pole moves along it
            turning = self.rows(modes.poles, modes.starts * hit[:, None])[1]
            slopes[1] += line.ago_s * turning
            levers = np.array([hit, modes.poles.imag - priors.PIVOT_RAD_S], complex)
            turn = fit.add(levers @ turning).start
            fit.ridge[turn], fit.ridge[turn + 1] = 1, tuning.ONSET_DOUBT_S**-2
            fit.bias[turn + 1] = (line.seen_ago_s - line.ago_s) / tuning.ONSET_DOUBT_S**2
        decays, speeds = fit.add(slopes[0]), fit.add(slopes[1])
        fit.ridge[speeds] = tuning.STEP_RAD_S**-2
        fit.ridge[decays] = tuning.STEP_RAD_S**-2 + modes.pulls
        fit.bias[decays] = -modes.pulls * (modes.usual_decays + modes.poles.real)
        return turn if line else int(decays.start)

    def _shrink_background(self, sizes: Floats, variances: Floats) -> None:
        """A short span cannot spare data for terms that are not needed (MacKay's update)."""
        ridge = self._background_ridge
        variances = variances.reshape(ridge.shape)
        used = ALIKE_TERMS @ np.abs(1 - ridge * variances)
        energies = ALIKE_TERMS @ (sizes * sizes + 1e-100).reshape(ridge.shape)
        # A term that is all but gone shrinks no further, or `used` would be lost in rounding.
        most = np.where(used < 1e-4, ridge, 1e3 / variances)
        self._background_ridge = np.minimum(used / energies, most)

    def _move(self, changes: Floats, hit: Flags) -> None:
        modes, line, count = self.modes, self.line, len(self.modes.poles)
        steps = changes[-2 * count : -count] + 1j * changes[-count:]
        sizes = np.abs(steps)
        moving = sizes * sizes > modes.decay_variances  # by over a standard error
        self.settled = not np.count_nonzero(moving & priors.swings(modes.poles))
        steps /= np.maximum(sizes / tuning.STEP_RAD_S, 1)
        if line:
            self.line = moved = line.moved(*changes[:2].tolist())
            turns = moved.turns_rad(modes.poles) - line.turns_rad(modes.poles)
            modes.starts *= np.exp(1j * hit * (turns + line.ago_s * steps.imag))[:, None]
        poles = modes.poles = modes.poles + steps
        poles.real = np.maximum(poles.real, -tuning.FASTEST_DECAY_PER_S)
        poles.real = np.minimum(poles.real, FASTEST_GROWTH_PER_S)
        poles.imag = np.maximum(poles.imag, SLOWEST_TURN_RAD_S)

    def noise_density(self) -> float:
        """The first channel's, as a geometric mean over the swings."""
        noise = self.noise.first_channel()[priors.swings(self.spectrum.s)]
        return float(np.exp(np.log(noise).mean())) * self.variance / self.spectrum.span_s

"""The noise in each bin: load noise rings every mode, and the rest is a floor.

Its covariance is a sum of parts, power * profile(bin) * direction directionᴴ. Each mode has one
along its own shape. Each channel has a flat one, and one that rises toward the local modes.
"""

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.kernels import noise_scores, whitening_of
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.area.regression import Regression
from swingwatch.estimator.area.spectrum import SpanSpectrum
from swingwatch.estimator.tuning import fit as tuning


class Noise:
    """`whitening` is [channel in, channel out, bin], and gives each real part unit variance."""

    def __init__(self, spectrum: SpanSpectrum) -> None:
        channels, omega = len(spectrum.values), spectrum.s.imag
        own = np.eye(channels, dtype=complex)
        self._squares, self._span_s = omega**2, spectrum.span_s
        self._floor_directions = np.concatenate([own, own])
        self._floor_profiles = np.array([omega**0, (omega / omega[-1]) ** 6]).repeat(channels, 0)
        self.floor_powers = np.zeros(0)
        self.whitening: Complexes = own[..., None].repeat(len(omega), 2)

    def begin(self, modes: Modes, fit: Regression) -> None:
        """The first residual goes evenly to the modes, and a share to each floor."""
        left = squared(fit.residual).reshape(len(self.whitening), -1).sum(1)
        levels = left * len(left) / fit.spare + 1e-30
        peaks = self._resonances(modes.poles).sum() / len(self._squares)
        modes.noise_powers = 1 / (peaks * (squared(modes.shapes()) @ (1 / levels) + 1e-300))
        self.floor_powers = tuning.FIRST_FLOOR_SHARE * np.concatenate([levels, levels])
        self.assume(modes)

    def assume(self, modes: Modes) -> None:
        """Takes the powers as they are."""
        self._whiten(*self._parts(modes))

    def learn(self, modes: Modes, fit: Regression) -> None:
        """One step of restricted maximum likelihood, which allows for what the fit absorbed."""
        directions, profiles, powers = self._parts(modes)
        scores = noise_scores(self.whitening, directions, profiles, fit.residual, fit.freedoms)
        found, expected = powers * scores
        powers *= (found + fit.variance) / (expected + 1)  # the last value counts as one datum
        count = len(modes.poles)
        modes.noise_powers, self.floor_powers = powers[:count], powers[count:]
        self._whiten(directions, profiles, powers)

    def first_channel(self) -> Floats:
        """Its variance in each bin."""
        return np.asarray(self.whitening[0, 0].real ** -2)

    def _resonances(self, poles: Complexes) -> Floats:
        """|2s / ((s - p)(s - p*))|², but no sharper than the span can resolve."""
        decays = np.minimum(poles.real, -1 / self._span_s) ** 2
        apart = (decays + poles.imag**2)[:, None] - self._squares
        return np.asarray(1 / (apart * apart / (4 * self._squares) + decays[:, None]))

    def _parts(self, modes: Modes) -> tuple[Complexes, Floats, Floats]:
        return (
            np.concatenate([modes.shapes(), self._floor_directions]),
            np.concatenate([self._resonances(modes.poles), self._floor_profiles]),
            np.concatenate([modes.noise_powers, self.floor_powers]),
        )

    def _whiten(self, directions: Complexes, profiles: Floats, powers: Floats) -> None:
        self.whitening = whitening_of(directions, profiles * powers[:, None], tuning.COHERENCE)

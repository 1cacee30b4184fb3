"""A pair's cross-spectrum as resonances that noise drives, fitted by Whittle's likelihood.

    S(f) = colour(f) Σ Q_jk a_j(f) a_k(f)*
    a(f) = v √drive / (ζ (1 + i x)),   x = (f / f₀ - f₀ / f) / (2 ζ)

`v` is a resonance's shape in the two areas. Q holds the correlations of the drives, since one load
drives many modes. Colour is the loads' own spectrum. The floor is made of resonances too, whose
frequencies and widths are held by their priors.
"""

from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np

from swingwatch.arrays import Complexes, Floats, Ints
from swingwatch.estimator.area.ambient.spectrum import BINS_HZ, EDGES_HZ, Spectrum
from swingwatch.estimator.area.kernels import inverse_root
from swingwatch.native import ambient as native

# Unknowns come in rows of five. The first row is the colour's three terms and the partner's delay.
# In the others, v is (cos, sin) of half of TILT, and TWIST makes it complex.
LOG_HZ, LOG_RATIO, LOG_DRIVE, TILT, TWIST = range(5)
COLOUR, LEVEL, DELAY = slice(0, 3), 2, 3
LOG_COLOURS = np.array([np.log(BINS_HZ / 0.5), (BINS_HZ / EDGES_HZ[-1]) ** 3, 0 * BINS_HZ + 1])
FIRST_SHARED = 4  # the resonances before this one are each area's own, and correlate with nothing
LONGEST_STEP = 1.5


@dataclass(frozen=True)
class Unknowns:
    """Their values, or the means or deviations of their priors."""

    rows: Floats  # [row, 5]
    correlations: Floats  # in the order of `couples`

    def flat(self) -> Floats:
        return np.concatenate([self.rows.ravel(), self.correlations])

    def shaped(self, flat: Floats) -> "Unknowns":
        return Unknowns(flat[: self.rows.size].reshape(-1, 5), flat[self.rows.size :])

    def without(self, rows: Ints) -> "Unknowns":
        gone = np.isin(couples(len(self.rows) - 1), rows - 1).any(0)
        return Unknowns(np.delete(self.rows, rows, 0), self.correlations[~gone])

    def extended(self, row: Floats, correlation: float) -> "Unknowns":
        added = np.full(len(self.rows) - 1 - FIRST_SHARED, correlation)
        return Unknowns(np.vstack([self.rows, row]), np.r_[self.correlations, added])


@cache
def couples(resonances: int) -> Ints:
    """[2, couple]: those that may be correlated. A further resonance adds its own at the end."""
    return np.array(np.tril_indices(resonances - FIRST_SHARED, -1)) + FIRST_SHARED


def detuning(hz: Floats, ratio: Floats, at_hz: Floats) -> Floats:
    return np.asarray((at_hz / hz - hz / at_hz) / (2 * ratio))


class Model:
    """`cost` is minus the log posterior. After an overflow it is NaN, and loses comparisons."""

    def __init__(
        self, spectrum: Spectrum, values: Unknowns, means: Unknowns, spreads: Unknowns
    ) -> None:
        self.spectrum, self.values, self.means, self.spreads = spectrum, values, means, spreads
        self.rows = rows = values.rows
        self._hz, self._ratio, drive = np.exp(rows[1:, :TILT].T[..., None])
        self._x = x = detuning(self._hz, self._ratio, EDGES_HZ)
        # Power is the mean over each bin, so that a peak may be narrower than one.
        self._turned = _differences(np.arctan(x))
        self.peaks = self._turned / _differences(x) * (drive / self._ratio**2)  # [resonance, bin]
        self._middle = middle = (x[:, 1:] + x[:, :-1]) / 2
        self._responses = np.sqrt(self.peaks / (1 + middle * middle)) * (1 - 1j * middle)
        (cos, round_cos), (sin, round_sin) = (f(rows[1:, TILT:].T / 2) for f in (np.cos, np.sin))
        along, across = np.array([cos, sin]), np.array([-1j * sin, 1j * cos])
        self.shapes = (round_cos * along + round_sin * across).T  # [resonance, area]
        self._by_twist = (round_cos * across - round_sin * along).T / 2
        mixing, (later, earlier) = np.eye(len(x)), couples(len(x))
        mixing[later, earlier] = mixing[earlier, later] = values.correlations
        self._swings = swings = self.shapes.copy()[:, :, None] * self._responses[:, None]
        self._mixed = (
            (mixing @ swings.reshape(len(x), -1).view(np.float64))
            .view(np.complex128)
            .reshape(swings.shape)
        )
        # Before colour and delay: the two powers, and the partner's regression on the area.
        self.powers = (self._mixed.conj() * swings).real.sum(0)
        self.follows = (self._mixed[:, 0].conj() * swings[:, 1]).sum(0) / self.powers[0]
        self.rest = self.powers[1] - abs(self.follows) ** 2 * self.powers[0]
        log_colour = rows[0, COLOUR] @ LOG_COLOURS
        self.colour = np.exp(log_colour)
        self.turn = np.exp(-2j * np.pi * rows[0, DELAY] * BINS_HZ)
        own, partner, real, imaginary = spectrum.density / self.colour
        self._own = own / self.powers[0]
        misfit = self._own + np.log(self.powers[0]) + log_colour
        if spectrum.areas == 2:
            self._cross = (real + 1j * imaginary) * self.turn - self.follows * own
            followed = (self.follows.conj() * (2 * self._cross + self.follows * own)).real
            self._partner = (partner - followed) / self.rest
            misfit += self._partner + np.log(self.rest) + log_colour
        self._offsets = (values.flat() - means.flat()) / spreads.flat()
        self.misfit = float(spectrum.counts @ misfit)
        self.cost = self.misfit + float(self._offsets @ self._offsets) / 2

    def refined(self, steps: int, tolerance: float) -> "Model":
        """Fisher scoring, with shorter steps after one that fails."""
        model, reach = self, 1.0
        for _ in range(steps):
            if model.score @ model.score < tolerance:
                break
            step = model.score @ model.root
            step *= reach / max(1, abs(step).max() / LONGEST_STEP)
            values = model.values.shaped(model.values.flat() + step)
            trial = Model(self.spectrum, values, self.means, self.spreads)
            model, reach = (
                (trial, min(1, 2 * reach)) if trial.cost < model.cost else (model, reach / 3)
            )
        return model

    def symmetrised(
        self, shapes: Complexes, responses: Complexes, others: Complexes, picks: Ints
    ) -> Floats:
        """[pick, 4, bin]: the density a b* + b a*, as the residuals are measured.

        Each pick names the shape and the response whose product is a, and b among `others`.
        """
        out = np.empty((len(picks), 4, len(BINS_HZ)))
        native.symmetrised(shapes, responses, others, self.follows, self._scales, picks, out)
        return out

    def precision(self, row: int) -> Floats:
        """[bin]: one over the least power of a blend that holds this resonance at unit size."""
        own, partner = self.shapes[row - 1]
        precision = abs(own) ** 2 / self.powers[0]
        if self.spectrum.areas == 2:
            precision += abs(partner - self.follows * own) ** 2 / self.rest
        return np.asarray(precision)

    @cached_property
    def errors(self) -> Unknowns:
        """Standard errors, with everything else unknown too."""
        return self.values.shaped(np.linalg.norm(self.root, axis=0))

    @cached_property
    def residuals(self) -> Floats:
        """[4, bin], whitened and in standard errors."""
        excess = np.zeros((4, len(BINS_HZ)))
        excess[0] = self._own - 1
        if self.spectrum.areas == 2:
            cross = self._cross * np.sqrt(2 / (self.powers[0] * self.rest))
            excess[1:] = self._partner - 1, cross.real, cross.imag
        return np.asarray(excess * np.sqrt(self.spectrum.counts))

    def slopes(self) -> Floats:
        """[unknown, 4 * bin]: derivatives of the density, as the residuals are measured.

        They take a third of a megabyte, so they are not kept.
        """
        x, responses = self._x, self._responses
        bell, y = 1 / (1 + x * x), x + self._hz / (self._ratio * EDGES_HZ)
        by_x = 1j / (1 + self._middle**2)
        by_hz = (_differences(y) / _differences(x) - _differences(y * bell) / self._turned) / 2
        by_hz = by_hz + by_x * (y[:, 1:] + y[:, :-1]) / 2
        by_ratio = by_x * self._middle - (1 + _differences(x * bell) / self._turned) / 2
        by_tilt = self.shapes[:, ::-1] * (-0.5, 0.5)
        slopes = self.symmetrised(
            np.array([self.shapes / 2, self.shapes, by_tilt, self._by_twist]),
            np.array([responses, responses * by_hz, responses * by_ratio]),
            np.array([self._mixed, self._swings]),
            _picks(len(x)),
        )
        areas, weights = self.spectrum.areas, np.sqrt(self.spectrum.counts)
        slopes[:5] = 0
        slopes[COLOUR, :areas] = (LOG_COLOURS * weights)[:, None]
        by_delay = 2j * np.pi * BINS_HZ * self.follows * self.powers[0] * self._scales.prod(0)
        slopes[DELAY, 2:] = np.sqrt(2) * by_delay.real, np.sqrt(2) * by_delay.imag
        return slopes.reshape(len(slopes), -1)

    @property
    def root(self) -> Floats:
        """RᵀR is the inverse of the information."""
        return self._linearised[0]

    @property
    def score(self) -> Floats:
        """The posterior's gradient, in standard errors."""
        return self._linearised[1]

    @cached_property
    def _linearised(self) -> tuple[Floats, Floats]:
        slopes, spreads = self.slopes(), self.spreads.flat()
        root = inverse_root(slopes @ slopes.T, spreads**-2)
        return root, root @ (slopes @ self.residuals.ravel() - self._offsets / spreads)

    @cached_property
    def _scales(self) -> Floats:
        """[area, bin]. They carry the root of each bin's weight, which comes in squared."""
        variances = np.array(
            [self.powers[0], self.rest if self.spectrum.areas == 2 else self.rest + np.inf]
        )
        return np.asarray(np.sqrt(np.sqrt(self.spectrum.counts) / variances))


@cache
def _picks(count: int) -> Ints:
    """[unknown, 3]: which of the arrays in `Model.slopes` make its slope."""
    own = np.array([(1, 1, 0), (1, 2, 0), (0, 0, 0), (2, 0, 0), (3, 0, 0)]) * count
    rows, (later, earlier) = own + np.r_[0, :count][:, None, None], couples(count)
    return np.vstack([*rows, np.c_[count + later, later, count + earlier]])


def _differences(at_edges: Floats) -> Floats:
    return at_edges[:, 1:] - at_edges[:, :-1]

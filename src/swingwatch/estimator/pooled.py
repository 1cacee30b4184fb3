"""One fit of many signals at once: damped sinusoids with shared poles, on a slow trend.

    x_i(t) = trend_i(t) + sum over k of Re(shape_ik * exp(pole_k * t)) + noise_i(t)

Matrix pencils of each order propose poles, an information criterion picks the order, and variable
projection refines them. Real noise is not white and real trends are no polynomials, so one such
fit can mislead. It is repeated under other assumptions, and a mode must recur in most of them.
Every signal is trusted, so nothing here is certified.
"""

from dataclasses import dataclass
from itertools import product

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.polynomial.legendre import legvander

from swingwatch.arrays import RATE_HZ, Complexes, Flags, Floats
from swingwatch.estimator.model import hz_and_pct, poles_of
from swingwatch.estimator.tuning import pooled as tuning

STRIDE = 4
STEP_S = STRIDE / RATE_HZ
LOW_PASS = np.sinc(np.arange(-12, 13) / STRIDE) * np.kaiser(25, 5)  # halves 3.75 Hz
SHORTEST_S = 4
FASTEST_DECAY = 3.0  # 1/s. It keeps the exponentials within a float's range
MOST_STEPS = 20
MOST_LAGS = 60


@dataclass(frozen=True)
class PooledFit:
    poles: Complexes  # in rad/s, by frequency
    errors_pct: Floats  # the standard error of each one's damping
    energy_shares: Floats
    shapes: Complexes  # [pole, signal] at the first sample, in the signals' unit
    trend: Floats  # [signal, sample]
    modelled: Floats  # the modes, without the trend

    @property
    def has_figure(self) -> Flags:
        """A faint mode sinks into the load noise, which then reads as its tail."""
        return self.errors_pct < tuning.FIGURE_ERROR_PCT


def fit_pooled(signals: Floats) -> PooledFit:
    """[signal, sample] at RATE_HZ, with no gaps, over at least SHORTEST_S."""
    smooth, count = _smoothed(signals), signals.shape[1]
    fits = []
    for (i, components), (j, trend_s), (k, (first, last)) in product(
        enumerate(tuning.COMPONENTS), enumerate(tuning.TRENDS_S), enumerate(tuning.PARTS)
    ):
        part = smooth[int(first * len(smooth)) : int(last * len(smooth))]
        fits.append(_Problem(part, components, trend_s).solve(differences=(i + j + k) % 2))
    hz, pct, errors_pct = _recurring(fits, max(tuning.BAND_HZ[0], RATE_HZ / count)).T
    poles = poles_of(hz, pct)
    waves, shapes, trend = fit_shapes(signals, poles, min(tuning.TRENDS_S))
    energies = (np.abs(shapes) ** 2).sum(axis=1) * (np.abs(waves) ** 2).sum(axis=0)
    shares = energies / (energies.sum() + 1e-300)
    kept = (shares > tuning.LEAST_ENERGY_SHARE) & (errors_pct < tuning.LARGEST_ERROR_PCT)
    return PooledFit(
        poles[kept],
        errors_pct[kept],
        shares[kept],
        (shapes * waves[:1].T)[kept],
        trend,
        (waves[:, kept] @ shapes[kept]).real.T,
    )


def fit_shapes(
    signals: Floats, poles: Complexes, trend_s: float
) -> tuple[Complexes, Complexes, Floats]:
    """For known poles: their waves [sample, pole], shapes [pole, signal], and a trend [signal,
    sample] with a term for each `trend_s`. Samples that any signal lacks are left out."""
    count, known = signals.shape[1], np.isfinite(signals).all(0)
    waves, trends = _waves(count, 1 / RATE_HZ, poles), _trends(count, 1 / RATE_HZ, trend_s)
    weights = np.linalg.lstsq(np.c_[waves.real, waves.imag, trends][known], signals.T[known])[0]
    cosines, sines, drifts = np.split(weights, [len(poles), 2 * len(poles)])
    return waves, cosines - 1j * sines, (trends @ drifts).T


def _smoothed(signals: Floats) -> Floats:
    """[sample, signal]. A filter that sees only real samples leaves every pole where it was."""
    signals = signals - signals.mean(axis=1, keepdims=True)
    smooth = sliding_window_view(signals, len(LOW_PASS), axis=1)[:, ::STRIDE] @ LOW_PASS
    noise = np.diff(smooth, 4).std(axis=1)
    noise = np.maximum(noise, np.median(noise) + 1e-12)  # a quiet sensor gains no extra weight
    return np.asarray(smooth.T / noise)


def _recurring(fits: list[Floats], lowest_hz: float) -> Floats:
    """Rows of Hz, damping and its error: the medians over the fits that find each mode."""
    found = np.concatenate([np.c_[fit, np.full(len(fit), n)] for n, fit in enumerate(fits)])
    hz, pct = found[:, :2].T
    found = found[
        (hz > lowest_hz) & (hz < tuning.BAND_HZ[1]) & (abs(pct) < tuning.MOST_DAMPING_PCT)
    ]
    modes = []
    while len(found):
        distances = (np.abs(found[:, None, :2] - found[:, :2]) / tuning.SAME_MODE).max(axis=2)
        members = [np.where(found[:, 3] == n, distances, 9) for n in range(len(fits))]
        nearest, apart = np.argmin(members, axis=2), np.min(members, axis=2)  # [fit, pole]
        centre = apart.clip(max=1).sum(axis=0).argmin()
        own = nearest[apart[:, centre] < 1, centre]
        if 2 * len(own) <= len(fits):
            break
        hz, pct, error_pct = np.median(found[own, :3], axis=0)
        spread_pct = np.sqrt(np.mean((found[own, 1] - pct) ** 2))
        modes.append([hz, pct, tuning.ERROR_FACTOR * np.hypot(error_pct, spread_pct)])
        found = np.delete(found, own, axis=0)
    return np.array(sorted(modes)).reshape(-1, 3)


class _Problem:
    """The signals' leading principal components, each with a noise level of its own."""

    def __init__(self, signals: Floats, components: int, trend_s: float) -> None:
        self._rows: int = len(signals)
        self._trends = _trends(self._rows, STEP_S, trend_s)
        left, sizes, _ = np.linalg.svd(_less(self._trends, signals), full_matrices=False)
        count = max(min(components, self._rows // 6, (sizes > 1e-6 * sizes[0]).sum()), 1)
        self._values: Floats = (left * sizes / (sizes[0] + 1e-30))[:, :count]

    def solve(self, differences: int) -> Floats:
        """Rows of Hz, damping and its error under white noise."""
        poles, errors = self._refined(min(self._proposals(differences), key=self._criterion))
        return np.column_stack([*hz_and_pct(poles), 100 * errors / np.abs(poles)])

    def _proposals(self, differences: int) -> list[Complexes]:
        """The poles of a matrix pencil at each order. Differences favour the faster modes."""
        lags = min(self._rows // 3, MOST_LAGS)
        steps = np.diff(self._values, differences, axis=0)
        steps = steps / np.sqrt(np.linalg.norm(self._values, axis=0) + 1e-30)  # heed small ones too
        hankel = sliding_window_view(steps, lags + 1, axis=0).reshape(-1, lags + 1)
        directions = np.linalg.eigh(hankel.T @ hankel)[1][:, ::-1]
        found = [np.empty(0, complex)]
        for order in range(2, min(2 * tuning.MOST_POLES, lags - 1) + 1, 2):
            shift = np.linalg.lstsq(directions[:-1, :order], directions[1:, :order])[0]
            roots = np.linalg.eigvals(shift).astype(complex)
            poles = np.log(roots[roots.imag > 0]) / STEP_S
            found.append(poles[np.abs(poles.real) < FASTEST_DECAY])
        return found

    def _criterion(self, poles: Complexes) -> float:
        """Schwarz's information criterion."""
        parameters = len(poles) * (2 + 2 * self._values.shape[1])
        return float(self._deviance(poles) + parameters * np.log(self._rows))

    def _deviance(self, poles: Complexes) -> float:
        return self._rows * float(np.log(_power(_less(self._basis(poles), self._values))).sum())

    def _basis(self, poles: Complexes) -> Floats:
        waves = _waves(self._rows, STEP_S, poles)
        return np.asarray(np.c_[waves.real, waves.imag, self._trends])

    def _refined(self, poles: Complexes) -> tuple[Complexes, Floats]:
        """Levenberg-Marquardt. Also the standard error of each decay rate, in 1/s."""
        count, restraint, deviance = len(poles), 1e-3, self._deviance(poles)
        if not count:
            return poles, np.empty(0)
        curvature, pull = self._normal_equations(poles)
        for _ in range(MOST_STEPS):
            step = np.linalg.solve(curvature + restraint * np.diag(np.diag(curvature) + 1e-9), pull)
            decays = (poles.real + step[:count]).clip(-FASTEST_DECAY, FASTEST_DECAY)
            tried = decays + 1j * np.abs(poles.imag + step[count:])
            gain = deviance - self._deviance(tried)
            restraint *= 0.2 if gain > 0 else 8
            if gain > 0:
                poles, deviance = tried, deviance - gain
                curvature, pull = self._normal_equations(poles)
            if abs(gain) < 0.1:
                break
        return poles, np.sqrt(np.diag(np.linalg.pinv(curvature, 1e-14))[:count].clip(0))

    def _normal_equations(self, poles: Complexes) -> tuple[Floats, Floats]:
        """For [Re poles, Im poles], with the shapes projected out (Kaufman's Jacobian)."""
        basis, count = self._basis(poles), len(poles)
        weights = np.linalg.lstsq(basis, self._values)[0]
        residuals = self._values - basis @ weights
        noise = np.sqrt(_power(residuals))
        shapes = (weights[:count] - 1j * weights[count : 2 * count]) / noise
        slopes = _waves(self._rows, STEP_S, poles) * np.arange(self._rows)[:, None] * STEP_S
        change = (_less(basis, slopes)[:, None, :] * shapes.T).reshape(-1, count)
        jacobian = np.c_[change.real, -change.imag]
        return jacobian.T @ jacobian, jacobian.T @ (residuals / noise).ravel()


def _power(residuals: Floats) -> Floats:
    return np.asarray((residuals**2).mean(axis=0) + tuning.NOISE_FLOOR**2 / len(residuals))


def _waves(count: int, step_s: float, poles: Complexes) -> Complexes:
    """[sample, pole], each with a largest size of 1."""
    times_s = np.arange(count)[:, None] * step_s
    return np.asarray(np.exp(times_s * poles - times_s[-1] * poles.real.clip(0)))


def _trends(count: int, step_s: float, trend_s: float) -> Floats:
    degree = 1 + min(int(count * step_s / trend_s), 2 * tuning.MOST_POLES)
    return np.asarray(legvander(np.linspace(-1, 1, count), degree))


def _less(basis: Floats, values: Floats | Complexes) -> Floats:
    """What the basis does not explain."""
    orthogonal = np.linalg.qr(basis)[0]
    return np.asarray(values - orthogonal @ (orthogonal.T @ values))

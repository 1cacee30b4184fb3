"""The rival of `analyze --pooled` that lost: journal/pooled-fit.md says why.

Each mode is the root of a predictor of order two, s² + d s + k, fitted to one real blend of the
signals. The blend is chosen with the predictor, so it cancels the other modes and the common fall.
"""

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats
from swingwatch.estimator.model import poles_of

BAND_HZ, TOP_HZ = (0.12, 1.1), 1.3  # of the modes, and of the bins that are fitted
AXES, PROPOSING_AXES = 16, 12  # principal axes of the signals
NEAR_RAD_S = 2.0  # bins further from the root count less
STEP_RAD_S, STEPS = 0.2, 5
ERROR_FACTOR = 2.5  # a blend fits some of the noise, so the formal error is too small
LARGEST_ERROR_PCT, CLEAR_OF_ZERO, SAME_MODE_HZ = 2.5, 2.5, 0.02


def fit_blend(signals: Floats) -> Complexes:
    """The poles of [signal, sample]. It needs several signals for each mode."""
    span_s = signals.shape[1] / RATE_HZ
    numbers = np.arange(1, int(TOP_HZ * span_s) + 1)
    bins = _stacked(np.fft.rfft(signals)[:, numbers].T)
    bins /= np.linalg.norm(bins, axis=0) + 1e-300
    s, rank = 2j * np.pi * numbers[:, None] / span_s, min(AXES, len(signals) // 2)
    upper, lower = np.split(np.linalg.eigh(bins @ bins.T)[1][:, ::-1][:, :rank], 2)
    axes = upper + 1j * lower
    inputs = s ** np.arange(-1, 2)  # no predictor need explain the states at the span's ends
    proposed = _proposals(s, axes[:, :PROPOSING_AXES], inputs)
    modes: list[tuple[float, float, float]] = []
    for mode in sorted((_settle(s, axes, inputs, pole) for pole in proposed), key=lambda m: m[2]):
        if all(abs(mode[0] - other[0]) > SAME_MODE_HZ for other in modes):
            modes.append(mode)
    hz, pct, error_pct = np.array(modes).reshape(-1, 3).T
    kept = (error_pct < LARGEST_ERROR_PCT) & (pct > CLEAR_OF_ZERO * error_pct)
    return np.asarray(poles_of(hz, pct)[kept & (hz > BAND_HZ[0]) & (hz < BAND_HZ[1])])


def _proposals(s: Complexes, axes: Complexes, inputs: Complexes) -> Complexes:
    """The poles of one predictor with matrix coefficients."""
    past, slope = _beyond(inputs, np.hstack([axes, axes / s])), _beyond(inputs, axes * s)
    taps = np.linalg.lstsq(past, slope)[0].T
    poles = np.linalg.eigvals(np.vstack([taps, np.eye(*taps.shape)])).astype(complex)
    hz = poles.imag / (2 * np.pi)
    return np.asarray(
        poles[(hz > BAND_HZ[0]) & (hz < BAND_HZ[1]) & (np.abs(poles.real) < poles.imag / 2)]
    )


def _settle(
    s: Complexes, axes: Complexes, inputs: Complexes, pole: complex
) -> tuple[float, float, float]:
    """Minimises |prediction error of z|² / |z|² over d, k and the real blends z of the axes."""
    d, k, rank = -2 * pole.real, abs(pole) ** 2, axes.shape[1]
    for _ in range(STEPS):
        predictor = s + d + k / s
        near = 1 / np.sqrt(1 + np.abs(predictor / NEAR_RAD_S) ** 2)
        terms = np.hstack([axes, axes / s, axes * predictor])
        size, summed, error = np.split(_beyond(inputs * near, terms * near), 3, axis=1)
        white = np.linalg.inv(np.linalg.cholesky(size.T @ size + 1e-9 * np.eye(rank))).T
        best, others = np.split(
            white @ np.linalg.eigh((error @ white).T @ error @ white)[1], [1], 1
        )
        columns, residual = np.hstack([size @ best, summed @ best, error @ others]), error @ best
        inverse = np.linalg.inv(columns.T @ columns + 1e-12 * np.eye(rank + 1))
        to_d, to_k = -(inverse @ columns.T @ residual)[:2, 0]  # a Gauss-Newton step on all together
        share = STEP_RAD_S / max(np.hypot(to_d, to_k / np.sqrt(k)) / 2, STEP_RAD_S)
        k = max(k + share * to_k, abs(s[0, 0]) ** 2)
        d = float(np.clip(d + share * to_d, -np.sqrt(k), np.sqrt(k)))
    variance = inverse[0, 0] * (residual**2).sum() / (len(residual) - inputs.shape[1] - rank - 1)
    pct, error_pct = 50 * d / np.sqrt(k), ERROR_FACTOR * 50 * np.sqrt(abs(variance) / k)
    return float(np.sqrt(k - d**2 / 4) / (2 * np.pi)), float(pct), float(error_pct)


def _beyond(inputs: Complexes, columns: Complexes) -> Floats:
    """What the inputs leave of each column."""
    unit = _stacked(inputs) / np.linalg.norm(inputs, axis=0)
    gram = unit.T @ unit + 1e-10 * np.eye(unit.shape[1])
    return np.asarray(_stacked(columns) - unit @ np.linalg.solve(gram, unit.T @ _stacked(columns)))


def _stacked(values: Complexes) -> Floats:
    return np.concatenate([values.real, values.imag])

"""One fit of many signals at once: damped sinusoids with shared poles, on a slow trend.

    x_i(t) = trend_i(t) + sum over k of Re(shape_ik * exp(pole_k * t)) + noise_i(t)

It is an area's own fit, with more channels. That allows for the load noise which rings each mode.
One such fit can still mislead, so it is repeated on other channels and parts of the span, and a
mode must recur in most of them. Every signal is trusted, so nothing here is certified.
"""

from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import product

import numpy as np
from numpy.polynomial.legendre import legvander

from swingwatch.arrays import RATE_HZ, Complexes, Flags, Floats
from swingwatch.estimator.area.channels import BLOCK, blends_of, to_steps
from swingwatch.estimator.area.estimates import MAX_DAMPING_PCT
from swingwatch.estimator.area.pencil import pencil_poles
from swingwatch.estimator.area.priors import own_poles
from swingwatch.estimator.area.refine import refine
from swingwatch.estimator.area.spectrum import spectrum_of
from swingwatch.estimator.model import hz_and_pct, poles_of
from swingwatch.estimator.tuning import pooled as tuning

SHORTEST_S, LONGEST_S = 4, 6000  # the loops in C take no more bins
MOST_TREND_TERMS = 30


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
    """[signal, sample] at RATE_HZ, with no gaps, over SHORTEST_S to LONGEST_S."""
    count, steps = signals.shape[1], signals.shape[1] // BLOCK
    fits = [
        _fit_once(signals[:, int(first * steps) * BLOCK : int(last * steps) * BLOCK], channels)
        for channels, (first, last) in product(tuning.CHANNELS, tuning.PARTS)
    ]
    hz, pct, errors_pct = _recurring(fits, max(tuning.BAND_HZ[0], RATE_HZ / count)).T
    poles = poles_of(hz, pct)
    waves, shapes, trend = fit_shapes(signals, poles, tuning.TREND_S)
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
    times_s = np.arange(count)[:, None] / RATE_HZ
    waves = np.exp(times_s * poles - times_s[-1] * poles.real.clip(0))  # each at most 1 in size
    degree = min(1 + int(count / RATE_HZ / trend_s), MOST_TREND_TERMS - 1)
    trends = legvander(np.linspace(-1, 1, count), degree)
    weights = np.linalg.lstsq(np.c_[waves.real, waves.imag, trends][known], signals.T[known])[0]
    cosines, sines, drifts = np.split(weights, [len(poles), 2 * len(poles)])
    return waves, cosines - 1j * sines, (trends @ drifts).T


def _fit_once(signals: Floats, channels: int) -> Floats:
    """Rows of Hz, damping and its error."""
    signals = signals - signals.mean(axis=1, keepdims=True)
    steps, holes = to_steps(signals), np.zeros(signals.shape[1], np.bool_)
    noise = np.diff(steps, 4).std(axis=1) + 1e-12
    weights = np.minimum(np.median(noise) / noise, 1)  # a quiet sensor gains no extra weight
    with np.errstate(all="ignore"), suppress(np.linalg.LinAlgError, ArithmeticError):  # it ran away
        blends, _ = blends_of(steps, weights, channels)
        guesses = pencil_poles(blends @ steps, holes[::BLOCK], True, tuning.TOP_HZ)
        spectrum = spectrum_of(blends @ signals, holes, tuning.TOP_HZ)
        # With a floor for slow wander too, it parts the modes of a brake insertion less well.
        ringdown = refine(replace(spectrum, floors=(0, 6)), guesses)
        poles, variances = own_poles(ringdown.modes)
        errors_pct = 100 * np.sqrt(variances * ringdown.variance) / abs(poles)
        return np.column_stack([*hz_and_pct(poles), errors_pct])
    return np.empty((0, 3))


def _recurring(fits: list[Floats], lowest_hz: float) -> Floats:
    """Rows of Hz, damping and its error: the medians over the fits that find each mode."""
    found = np.concatenate([np.c_[fit, np.full(len(fit), n)] for n, fit in enumerate(fits)])
    hz, pct = found[:, :2].T
    found = found[(hz > lowest_hz) & (hz < tuning.BAND_HZ[1]) & (abs(pct) < MAX_DAMPING_PCT)]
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

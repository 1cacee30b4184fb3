"""Turns a fitted ringdown into local estimates, with errors that can be believed."""

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area import priors
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.modes import MOMENTS
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.model import (
    BAND_HZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    hz_and_pct,
)
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import votes as native

MAX_DAMPING_PCT = 30.0  # beyond this nothing swings


def estimates_of(ringdown: Ringdown, typical: Floats, middle_s: float) -> tuple[Floats, Flags]:
    """One row a pole, and which of them stand out from the ambient.

    `typical` blends the channels into a sensor. `middle_s` is from the span's start to mid-window.
    """
    span_s = ringdown.spectrum.span_s
    poles, variances = priors.own_poles(ringdown.modes)
    hz, pct = hz_and_pct(poles)
    waves = np.exp(poles[:, None] * (MOMENTS * span_s))
    folded = np.vecdot(waves, waves).real
    starts = _mean_starts(ringdown, waves, folded)
    energies = squared(starts[:, 0]) * folded * (span_s / len(MOMENTS)) + 1e-100
    # A weak mode's error is worse than its curvature says: noise that happens to sustain the
    # mode lowers its damping and its apparent error together. The residual near it does not lie.
    faintness = np.sqrt(_residual_near(ringdown, poles) / span_s / energies)
    errors = np.hypot(np.sqrt(variances * ringdown.variance), tuning.RESIDUAL_SHARE * faintness)
    weakness = tuning.WEAKNESS_STRUCK if ringdown.line else tuning.WEAKNESS
    errors *= np.hypot(1, weakness * span_s * faintness)
    error_pct = np.hypot(100 * errors / np.abs(poles), tuning.LEAST_ERROR_PCT)
    seen = starts @ typical
    phases = np.angle(seen * np.exp(1j * middle_s * poles.imag))
    rows = np.array([hz, pct, error_pct, 2000 * np.abs(seen), phases, np.ones(len(hz))]).T
    return rows, faintness < tuning.RINGING


def worth_a_vote(estimates: Floats) -> Flags:
    """Roughly measured modes vote too: the areas' median averages their scatter away."""
    useful = [
        BAND_HZ[0] < row[HZ] < BAND_HZ[1]
        and abs(row[DAMPING_PCT]) < MAX_DAMPING_PCT
        and row[ERROR_PCT] < tuning.MAX_ERROR_PCT
        and row[ERROR_PCT] * row[HZ] / 100 < tuning.MAX_ERROR_HZ
        for row in estimates.tolist()
    ]
    return np.array(useful, bool)


def _mean_starts(ringdown: Ringdown, waves: Complexes, folded: Floats) -> Complexes:
    """The starts of the unbroken decays that are most like the modes with their kicks."""
    modes, times_s = ringdown.modes, MOMENTS * ringdown.spectrum.span_s
    starts = modes.starts
    for at_s, kicks in zip(ringdown.restarts_s, modes.kicks.T, strict=True):
        since = np.exp(modes.poles[:, None] * (times_s - at_s)) * (times_s > at_s)
        starts = starts + modes.shapes() * (kicks * np.vecdot(waves, since) / folded)[:, None]
    return starts


def _residual_near(ringdown: Ringdown, poles: Complexes) -> Floats:
    """The first channel's residual power around each pole, which no model of noise can hide."""
    fit, noise, means = ringdown.fit, ringdown.noise.first_channel(), np.empty(len(poles))
    powers, span_s = fit.powers()[: len(noise)] * noise, ringdown.spectrum.span_s
    native.smoothed(poles, span_s, tuning.RESIDUAL_RAD_S, powers, fit.freedoms, means)
    return means

"""Finds a spectrum's resonances: one at a time, while the data ask for more."""

from dataclasses import replace

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.ambient.spectrum import BINS_HZ, EDGES_HZ, Spectrum
from swingwatch.estimator.area.ambient.whittle import (
    COLOUR,
    LOG_COLOURS,
    LOG_DRIVE,
    LOG_HZ,
    LOG_RATIO,
    TILT,
    Model,
    Unknowns,
    detuning,
)
from swingwatch.estimator.model import MAX_LOCAL_MODES
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT

FREE, FIXED = 10.0, 0.01  # spreads of priors that are there only to keep each step defined
# Hz, damping ratio and tilt: each area's sensor noise and local modes, and the common motion.
FLOORS = np.array(
    [(0.6, 20, 0), (0.6, 20, np.pi), (1.5, 0.2, 0), (1.5, 0.2, np.pi), (0.04, 0.5, np.pi / 2)]
)
FLOOR_SPREADS = np.array(
    [
        (0.5, 1, FIXED, tuning.DELAY_SPREAD_S, FIXED),
        *[(FIXED, FIXED, 4, FIXED, FIXED)] * 2,
        *[(FIXED, 0.3, 4, 0.5, FIXED)] * 2,
        (0.1, 0.3, FREE, 0.15, 0.15),
    ]
)
MODES = slice(len(FLOOR_SPREADS), None)  # of the rows of unknowns
MODE_SPREADS = np.array([FREE, tuning.RATIO_SPREAD, FREE, FREE, tuning.PHASE_SPREAD_RAD])
STIFFNESS = 5.0  # of the colour while resonances are missing, lest it mimic them

TRIALS = np.array(
    [
        (hz, ratio)
        for ratio in tuning.TRIAL_RATIOS
        for hz in np.exp(np.arange(np.log(0.11), np.log(EDGES_HZ[-1]), ratio))
    ]
)
TRIAL_BINS = BINS_HZ.searchsorted(TRIALS[:, 0]).clip(max=len(BINS_HZ) - 1)
TRIAL_PEAKS = 1 / (1 + detuning(TRIALS[:, :1], TRIALS[:, 1:], BINS_HZ) ** 2)
TRIAL_SQUARES = TRIAL_PEAKS**2
AXES, FLAT = np.eye(2, dtype=np.complex128), np.ones(len(BINS_HZ), np.complex128)
BASIS_PICKS = np.array([(0, 0, 0), (1, 0, 1), (0, 0, 1)])


def find_resonances(spectrum: Spectrum, blur_per_s: float) -> Model:
    """`blur_per_s` is the decay that cuts in the samples add to every peak."""
    model = _floor(spectrum).refined(3, 1)
    while len(model.rows[MODES]) < MAX_LOCAL_MODES + 2 and (row := _likeliest(model)).size:
        mean = row.copy()
        mean[LOG_RATIO] = np.log(tuning.USUAL_RATIO)
        larger = Model(
            spectrum,
            model.values.extended(row, 0),
            model.means.extended(mean, 0),
            model.spreads.extended(MODE_SPREADS, tuning.CORRELATION_SPREAD),
        ).refined(8, 1)
        if not model.cost - larger.cost > _needed_gain(larger.rows[-1, LOG_RATIO]):
            break
        model = larger
    spreads = replace(model.spreads, rows=model.spreads.rows.copy())
    spreads.rows[0, COLOUR] *= STIFFNESS
    model = Model(spectrum, model.values, model.means, spreads).refined(12, 0.3)
    for row in MODES.start + np.flatnonzero(_may_be_poor(model, blur_per_s))[::-1]:
        split = _split(model, row)
        # Halves that overlap only mend the form of one peak.
        halves = split.rows[-2:]
        are_apart = np.ptp(halves[:, LOG_HZ]) > 1.5 * np.exp(halves[:, LOG_RATIO]).max()
        if are_apart and model.cost - split.cost > tuning.SPLIT_GAIN:
            model = split
    return _drawn_together(model, blur_per_s)


def _split(model: Model, row: int) -> Model:
    """With that resonance as two, in the last rows.

    One resonance over two close peaks reads too safe, and leaves too little for a trial to find.
    """
    values, means, spreads = (
        each.without(np.array([row])) for each in (model.values, model.means, model.spreads)
    )
    for side in (-1, 1):
        half = model.rows[row].copy()
        half[: LOG_DRIVE + 1] += side * 0.8 * np.exp(half[LOG_RATIO]), -0.5, -0.9  # as wide in all
        mean = half.copy()
        mean[LOG_RATIO] = np.log(tuning.USUAL_RATIO)
        values, means = values.extended(half, 0), means.extended(mean, 0)
        spreads = spreads.extended(MODE_SPREADS, tuning.CORRELATION_SPREAD)
    return Model(model.spectrum, values, means, spreads).refined(12, 0.3)


def _drawn_together(model: Model, blur_per_s: float) -> Model:
    """A grid's modes tend to be damped alike, which settles how overlapping peaks share a hump.

    The prior is heavy-tailed, so a mode that stands apart from the others keeps its reading. So
    does one that is poorly damped.
    """
    found, errors = model.rows[MODES, LOG_RATIO], model.errors.rows[MODES, LOG_RATIO]
    if not len(found):
        return model
    weights = 1 / (errors**2 + tuning.KINDRED_SPREAD**2)
    usual = weights @ found / weights.sum()
    means, spreads = model.means.rows.copy(), model.spreads.rows.copy()
    means[MODES, LOG_RATIO] = usual
    if len(found) > 1:
        spreads[MODES, LOG_RATIO] = np.hypot(tuning.KINDRED_SPREAD, (found - usual) / np.sqrt(2))
    spreads[MODES, LOG_RATIO] += _may_be_poor(model, blur_per_s)
    priors = replace(model.means, rows=means), replace(model.spreads, rows=spreads)
    return Model(model.spectrum, model.values, *priors).refined(6, 0.3)


def _may_be_poor(model: Model, blur_per_s: float) -> Flags:
    """[mode]: whether it reads under the alert level, or would but for the search's prior."""
    found, variances = model.rows[MODES, LOG_RATIO], model.errors.rows[MODES, LOG_RATIO] ** 2
    prior_shares = variances / tuning.RATIO_SPREAD**2
    # Where the prior has most of the say, the samples alone tell nothing.
    pulls = np.where(prior_shares < 0.5, prior_shares / (1 - prior_shares), 0)
    own = np.minimum(found, found + pulls * (found - np.log(tuning.USUAL_RATIO)))
    blurs = blur_per_s / (2 * np.pi * np.exp(model.rows[MODES, LOG_HZ]))
    return np.asarray(100 * (np.exp(own) - blurs) < WELL_DAMPED_PCT)


def _needed_gain(log_ratio: Floats) -> Floats:
    """There are more places for a sharp peak to turn up by chance."""
    sharpness = np.maximum(np.log(max(tuning.TRIAL_RATIOS)) - log_ratio, 0)
    return np.asarray(tuning.RESONANCE_GAIN + tuning.SHARPNESS_GAIN * sharpness)


def _floor(spectrum: Spectrum) -> Model:
    """A first guess that lies under the spectrum's ends, and takes any steep fall as colour."""
    powers = spectrum.density[[0, spectrum.areas - 1]]
    slope = np.polyfit(LOG_COLOURS[0], np.log(powers.sum(0)), 1, w=np.sqrt(spectrum.counts))[0]
    rows = np.zeros_like(FLOOR_SPREADS)
    rows[0, 0] = min(slope + tuning.USUAL_FALL, 0)
    rows[1:, :LOG_DRIVE], rows[1:, TILT] = np.log(FLOORS[:, :2]), FLOORS[:, 2]
    powers = powers / np.exp(rows[0, 0] * LOG_COLOURS[0])
    low, high = powers[:, :6].mean(), powers[:, -12:].mean(1)
    rows[1:, LOG_DRIVE] = np.log(np.r_[high / 3, high, 16 * low] * FLOORS[:, 1] ** 2)
    spreads = FLOOR_SPREADS.copy()
    spreads[0, COLOUR] /= STIFFNESS
    values = Unknowns(rows, np.empty(0))
    return Model(spectrum, values, values, Unknowns(spreads, np.empty(0)))


def _likeliest(model: Model) -> Floats:
    """The unknowns of the trial that a score test favours most. Empty if none is worth a fit."""
    # Each trial takes the shape in which the residuals about it are largest.
    own, partner, cross, _ = (model.residuals * np.sqrt(model.spectrum.counts)) @ TRIAL_SQUARES.T
    angle = np.arctan2(np.sqrt(2) * cross, own - partner) / 2 * (model.spectrum.areas - 1)
    first = np.sqrt(model.powers[0, TRIAL_BINS]) * np.cos(angle)
    second = model.follows.real[TRIAL_BINS] * first
    second += np.sqrt(abs(model.rest[TRIAL_BINS])) * np.sin(angle)
    # A real shape's density is a blend of three, which are whitened once for all trials.
    basis = model.symmetrised(AXES, FLAT, AXES[..., None] * FLAT, BASIS_PICKS)
    blends = np.array([first * first / 2, second * second / 2, first * second]).T
    trials = (blends @ basis.reshape(3, -1)).reshape(len(TRIALS), 4, -1) * TRIAL_PEAKS[:, None]
    trials = trials.reshape(len(TRIALS), -1)
    explained = trials @ (model.root @ model.slopes()).T
    whole, pull = np.vecdot(trials, trials), trials @ model.residuals.ravel()
    variances = 1.003 * whole - np.vecdot(explained, explained)
    scores = np.maximum(pull - explained @ model.score, 0)
    promise = scores**2 / (2 * variances) - _needed_gain(np.log(TRIALS[:, 1]))
    best = int(promise.argmax())
    if not promise[best] > -tuning.RESONANCE_GAIN / 2:
        return np.empty(0)
    size = max(pull[best] / whole[best], 0.3 * scores[best] / variances[best])
    drive = size * (first[best] ** 2 + second[best] ** 2) * TRIALS[best, 1] ** 2
    tilt = 2 * np.arctan2(second[best], first[best])
    return np.array([*np.log([*TRIALS[best], drive]), tilt, 0])

"""Does the model hold? A damping means something only if one free decay explains the swing.

Three things can be wrong with that, whatever the cause. Something may have struck the modes inside
the span, a mode's early and late parts may disagree, or its damping may have just fallen. Only the
span is judged: what came before it is the coordinator's to weigh, in `certify/tracks.py`.

A misfit is 1 where the evidence is significant and the effect is large enough to matter.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import fdtrc

from swingwatch.arrays import Complexes, Floats, Ints
from swingwatch.estimator.area.estimates import MAX_DAMPING_PCT
from swingwatch.estimator.area.modes import MOMENTS
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import ringdown as native
from swingwatch.native import votes

TRIED_A_SECOND = 10
QUADRATURE = np.array([[1], [1j]])  # real multiples of these make any complex one
FALL_POWERS, DRIFT_POWERS = np.array([1]), np.array([2, 3])  # of time


class Suspect(NamedTuple):
    """The moment of the span at which a hidden disturbance best explains the residual."""

    surprise: float  # minus the log of the chance of as good a fit to noise
    at_s: float


NO_SUSPECT = Suspect(0.0, 0.0)


def any_disturbance(ringdown: Ringdown) -> Suspect:
    """A fault or a step of power, of any size in each mode. Far away, or under a large swing,
    neither makes a jump. A fault starts a mode's speed at its peak, and a step at zero."""
    modes = ringdown.modes
    shapes = (modes.shapes() * np.sign(modes.starts[:, :1]).conj()).real
    kinds = np.array([modes.poles / (1j * modes.poles.imag), modes.poles**0 * 1j])
    trials = shapes * (kinds / _folds(ringdown))[..., None]
    return max(_likeliest_moment(ringdown, ringdown.rows(modes.poles, each)) for each in trials)


def same_disturbance(ringdown: Ringdown) -> Suspect:
    """Another at the first one's place, which rings the modes in the same proportions. With so
    few unknowns, a much weaker one shows."""
    modes, line = ringdown.modes, ringdown.line
    if line is None:
        return NO_SUSPECT
    back = np.exp(-modes.poles * line.ago_s) * (modes.poles.real < -tuning.LEAST_DECAY_PER_S)
    back[0] = 1
    starts = modes.starts * (back / _folds(ringdown))[:, None]
    rows = ringdown.rows(modes.poles, starts[:, None] * QUADRATURE)
    return _likeliest_moment(ringdown, np.concatenate([rows[1:].sum(0), rows[0]]))


def _folds(ringdown: Ringdown) -> Complexes:
    """Starts over these are of modes that outlast the span. A delay then merely turns each bin."""
    return np.asarray(1 - np.exp((ringdown.modes.poles + 1e-9) * ringdown.spectrum.span_s))


def _likeliest_moment(ringdown: Ringdown, rows: Floats) -> Suspect:
    fit, spectrum, count = ringdown.fit, ringdown.spectrum, len(rows)
    if count >= fit.spare - 1:
        return NO_SUSPECT
    # A rough score, which ignores what the fit could take up, picks one moment of each second.
    seconds = int(spectrum.span_s - 1)
    gains, picked = np.empty(seconds), np.empty(seconds, np.int64)
    fitted = ringdown.noise.whitening, spectrum.span_s, fit.basis, fit.residual, fit.freedoms
    if not native.try_delays(*fitted, rows, tuning.KICK_RIDGE, TRIED_A_SECOND, gains, picked):
        raise np.linalg.LinAlgError("the fit ran away")
    best, evidence = gains.argmax(), ringdown.modes.evidence[1:].sum()
    score = float(fit.chi_squared(gains[best], count) * _doubted(ringdown, evidence))
    chance = fdtrc(count, fit.spare - count, max(score, 0) / count)
    return Suspect(-math.log(chance + 1e-300), picked.item(best) / TRIED_A_SECOND)


def _doubted(ringdown: Ringdown, evidence: Floats) -> Floats:
    """Scales a chi-squared down where there is so little noise that any flaw is significant."""
    return 1 / (1 + tuning.LEAST_FLAW * evidence / ringdown.variance)


class Checked(NamedTuple):
    """By mode."""

    misfits: Floats
    drifts_pct: Floats  # how far its pole moves if it may follow a parabola in time
    fall_doubts: Floats  # the odds of a recent fall to under 5%, times the points that are at stake


def checked_modes(ringdown: Ringdown, which: Ints) -> Checked:
    """The stake is the geometric mean of the damping and of how far the pole moves."""
    poles, starts = ringdown.modes.poles.take(which), ringdown.modes.starts.take(which, 0)
    whole, points_per_s = ringdown.rows(poles, starts), 100 / np.abs(poles)
    trust, pct = _doubted(ringdown, np.vecdot(whole, whole)), -poles.real * points_per_s
    # A pole that follows a parabola adds t² and t³ to its mode's amplitude.
    [scores], [sizes] = ringdown.try_modes(poles, starts[:, None] * QUADRATURE, None, DRIFT_POWERS)
    times_s, moves_per_s = MOMENTS * ringdown.spectrum.span_s, np.empty(len(poles))
    votes.wander(poles, sizes.view(np.complex128), times_s, moves_per_s)
    drifts_pct = moves_per_s * points_per_s
    harmless_pct = np.maximum(tuning.DRIFT_PCT, tuning.DRIFT_SHARE * pct)
    misfits = np.minimum(scores * trust / tuning.NEEDED, drifts_pct / harmless_pct)
    drifts_pct = np.fmin(drifts_pct, MAX_DAMPING_PCT)
    falls_pct = pct[:, None] - tuning.FALLEN_PCT
    falls_per_s = falls_pct * (falls_pct > tuning.FALL_PCT) / points_per_s[:, None]
    odds = _odds_of_a_fall(ringdown, poles, starts, falls_per_s, trust)
    stakes_pct = np.sqrt(drifts_pct * np.minimum(np.abs(pct), tuning.MOST_AT_STAKE_PCT))
    return Checked(np.fmin(misfits, 1e3), drifts_pct, odds * stakes_pct)


def _odds_of_a_fall(
    ringdown: Ringdown, poles: Complexes, starts: Complexes, falls_per_s: Floats, trust: Floats
) -> Floats:
    """A decay is read from its first, loud seconds, so a drift hardly shows its end. The likelihood
    is averaged over the falls that would matter, so an end too faint to show one gives even odds.
    """
    moments = (ringdown.spectrum.span_s - ago_s for ago_s in tuning.FALLS_AGO_S)
    moments_s = np.array([at_s for at_s in moments if at_s > tuning.SOONEST_RESTART_S])
    later = starts * np.exp(poles * moments_s[:, None])[..., None]
    scores, rates = ringdown.try_modes(poles, later[:, :, None], None, FALL_POWERS, moments_s)
    odds = np.empty(len(poles))
    votes.mean_odds(scores * (tuning.FALL_WEIGHT * trust), rates, falls_per_s, odds)
    return odds

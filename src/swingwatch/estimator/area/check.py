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

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.estimates import MAX_DAMPING_PCT
from swingwatch.estimator.area.modes import MOMENTS
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.model import hz_and_pct
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import ringdown as native

TRIED_A_SECOND = 10
QUADRATURE = np.array([[1], [1j]])  # real multiples of these make any complex one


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
    fault, step = shapes * (modes.poles / (1j * modes.poles.imag))[:, None], shapes * 1j
    trials = (ringdown.rows(_endless(ringdown, starts)) for starts in np.array([fault, step]))
    return max(_likeliest_moment(ringdown, rows) for rows in trials)


def same_disturbance(ringdown: Ringdown) -> Suspect:
    """Another at the first one's place, which rings the modes in the same proportions. With so
    few unknowns, a much weaker one shows."""
    modes, line = ringdown.modes, ringdown.line
    if line is None:
        return NO_SUSPECT
    back = np.exp(-modes.poles * line.ago_s) * (modes.poles.real < -tuning.LEAST_DECAY_PER_S)
    back[0] = 1
    rows = ringdown.rows(_endless(ringdown, modes.starts * back[:, None])[:, None] * QUADRATURE)
    return _likeliest_moment(ringdown, np.concatenate([rows[1:].sum(0), rows[0]]))


def _endless(ringdown: Ringdown, starts: Complexes) -> Complexes:
    """The starts of modes that outlast the span. A delay then merely turns each bin."""
    poles = ringdown.modes.poles
    folds = 1 - np.exp((poles + 1e-9) * ringdown.spectrum.span_s)
    return np.asarray(starts / folds[:, None])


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


def fall_doubts(ringdown: Ringdown, drifts_pct: Floats) -> Floats:
    """For each mode, the odds of a recent fall to under 5%, times the points that are at stake.

    A decay is read from its first, loud seconds, so `drifts` hardly sees its end. The likelihood
    is averaged over the falls that would matter, so an end too faint to show one gives even odds.
    The stake is the geometric mean of the damping and of how far the pole moves.
    """
    modes, pct = ringdown.modes, hz_and_pct(ringdown.modes.poles)[1]
    falls_pct = pct[:, None] - np.array(tuning.FALLEN_PCT)
    matters = falls_pct > tuning.FALL_PCT
    moments_s = ringdown.spectrum.span_s - np.array(tuning.FALLS_AGO_S)
    moments_s = moments_s[moments_s > tuning.SOONEST_RESTART_S]
    starts = modes.starts * np.exp(modes.poles * moments_s[:, None])[..., None]
    scores, rates = ringdown.try_modes(modes.poles, starts[:, :, None], None, (1,), moments_s)
    whole = ringdown.rows(modes.starts)
    scores *= tuning.FALL_WEIGHT * _doubted(ringdown, np.vecdot(whole, whole))
    shares = falls_pct * (np.abs(modes.poles) / 100)[:, None] / rates  # of the likeliest fall
    logs = scores[..., None] * shares * (1 - shares / 2)
    odds = np.exp(np.minimum(logs, 100)).sum(0).sum(1, where=matters)
    odds /= np.maximum(len(moments_s) * matters.sum(1), 1)
    return np.asarray(odds * np.sqrt(drifts_pct * np.abs(pct).clip(max=tuning.MOST_AT_STAKE_PCT)))


def drifts(ringdown: Ringdown) -> tuple[Floats, Floats]:
    """Each mode's misfit, and how many points its pole moves if it may follow a parabola in time.

    That adds t² and t³ to its amplitude.
    """
    modes = ringdown.modes
    [scores], [sizes] = ringdown.try_modes(
        modes.poles, modes.starts[:, None] * QUADRATURE, None, (2, 3)
    )
    whole = ringdown.rows(modes.starts)
    scores *= _doubted(ringdown, np.vecdot(whole, whole))
    times_s = MOMENTS * ringdown.spectrum.span_s
    moves = sizes.view(np.complex128) @ np.array([2 * times_s, 3 * times_s**2])
    # How much each moment's pole counts in the fitted one.
    energies = np.exp(2 * modes.poles.real[:, None] * times_s)
    centres_s = energies @ times_s / energies.sum(1)
    weights = (energies * (centres_s[:, None] - times_s)).cumsum(1)
    weights /= weights.sum(1, keepdims=True)
    moves -= np.vecdot(weights, moves)[:, None]
    drifts_pct = 100 * np.sqrt(np.abs(np.vecdot(weights, squared(moves)))) / np.abs(modes.poles)
    harmless_pct = np.maximum(tuning.DRIFT_PCT, tuning.DRIFT_SHARE * hz_and_pct(modes.poles)[1])
    misfits = np.minimum(scores / tuning.NEEDED, drifts_pct / harmless_pct)
    return np.fmin(misfits, 1e3).clip(0), np.fmin(drifts_pct, MAX_DAMPING_PCT)

"""Tells the poles that follow the whole grid's frequency from those that are modes.

A fit has one slow pole for that common motion. If the frequency bends, as when load is shed while
it falls, the fit builds the bend from a row of further poles. The true modes are then read well,
but every area has the same false ones. So each pole must explain more than a bend does.
"""

import numpy as np

from swingwatch.arrays import WINDOW_S, Complexes, Flags, Floats
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.tuning import fit as tuning

STRIDE = 2  # steps, over which a slope is taken
TIMES_S = np.arange(WINDOW_S * STEP_HZ // STRIDE) * STRIDE / STEP_HZ
SMOOTH = np.vander(TIMES_S / WINDOW_S, 3)  # the slopes of a trend without a bend


def _bends() -> Floats:
    """[bend, term, time], in order of time. The slope steps smoothly, perhaps a little earlier or
    later, and then the governors answer."""
    bends = []
    for at_s in np.arange(0, WINDOW_S, tuning.BEND_EVERY_S):
        for for_s in tuning.BEND_LENGTHS_S:
            done = ((TIMES_S - at_s) / for_s + 0.5).clip(0, 1)
            step = done * done * (3 - 2 * done)
            bends.append([step, done * (1 - done), step.cumsum() * TIMES_S[1]])
    return np.array(bends)


BENDS = _bends()


def follow_a_bend(steps_hz: Floats, spoilt: Flags, poles: Complexes, sizes_mhz: Floats) -> Flags:
    """For each pole of a fit to this signal, given its amplitude there.

    The terms that explain most are taken first. A pole follows a bend if little of its amplitude is
    left once that bend has been taken, although it was there before.
    """
    slopes = np.diff(steps_hz[::STRIDE]) * (1000 / TIMES_S[1])
    [known] = np.nonzero(~(spoilt[::STRIDE][1:] | spoilt[::STRIDE][:-1]))
    waves = np.exp(poles[:, None] * TIMES_S[known]) * (abs(poles) * sizes_mhz)[:, None]
    tried = int(TIMES_S[known[-1]] / tuning.BEND_EVERY_S + 1) * len(tuning.BEND_LENGTHS_S)
    swings = np.stack([waves.real, waves.imag, 0 * waves.real], axis=1)
    terms = np.concatenate([swings, BENDS[:tried, :, known]])
    left, terms = _without(SMOOTH[known].T, slopes[known], terms)
    is_open, follows = np.ones(len(poles), bool), np.zeros(len(poles), bool)
    (gains, shares), bends = _gains(left, terms), 0
    while is_open.any() and bends < tuning.MOST_BENDS:
        best = int((gains * np.r_[is_open, np.ones(tried)]).argmax())
        if best < len(poles):
            is_open[best] = False
        elif gains[best] < tuning.LEAST_BEND_SHARE * (left @ left):
            break
        left, terms = _without(terms[best], left, terms)
        before, (gains, shares) = shares, _gains(left, terms)
        if best >= len(poles):
            is_gone = shares < tuning.LEFT_BY_A_BEND * np.minimum(before, 1)
            follows |= is_open & is_gone[: len(poles)]
            is_open, bends = is_open & ~follows, bends + 1
    return follows


def _without(rows: Floats, values: Floats, terms: Floats) -> tuple[Floats, Floats]:
    """What these rows cannot explain of the values, and of every term."""
    flat, solver = terms.reshape(-1, len(values)), np.linalg.solve(_gram(rows), rows)
    return values - (rows @ values) @ solver, (flat - flat @ rows.T @ solver).reshape(terms.shape)


def _gains(values: Floats, terms: Floats) -> tuple[Floats, Floats]:
    """What each group of terms would take off the values' squares, and the size of its weights."""
    pulls = terms @ values
    weights = np.linalg.solve(_gram(terms), pulls[..., None])[..., 0]
    return np.vecdot(pulls, weights), np.linalg.norm(weights, axis=1)


def _gram(rows: Floats) -> Floats:
    return np.asarray(rows @ rows.swapaxes(-1, -2) + 1e-6 * np.eye(rows.shape[-2]))


def may_hide_a_bend(steps_hz: Floats, poles: Complexes, amplitudes_mhz: Floats) -> bool:
    """Whether the trend's slope changes by enough to make one of these swings. It only saves time."""
    seconds_hz = steps_hz[:: 3 * STEP_HZ]
    change_mhz_s = 1000 * np.ptp(np.diff(seconds_hz)) / 3 if len(seconds_hz) > 2 else np.inf
    lasts_s = 1 / np.maximum(-poles.real, STEP_HZ / len(steps_hz))
    return bool((amplitudes_mhz * lasts_s * poles.imag**2 < tuning.BEND_REACH * change_mhz_s).any())

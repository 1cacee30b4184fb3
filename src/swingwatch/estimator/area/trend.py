"""Tells the poles that may follow the whole grid's frequency from those that are modes.

A fit has one slow pole for that common motion. If the frequency bends, as when load is shed while
it falls, the fit builds the bend from a row of further poles. The true modes are still read well,
but every area has the same false ones.

A bend's spectrum is at most its change of slope over the frequency squared. So where a bend shows,
a pole is a mode only if it stands above that spectrum, or explains what the bend leaves.
"""

from functools import lru_cache

import numpy as np

from swingwatch.arrays import WINDOW_S, Complexes, Flags, Floats, Ints
from swingwatch.estimator.area.algebra import axes_of
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.tuning import fit as tuning

STRIDE = 2  # steps, over which a slope is taken
TIMES_S = (np.arange(WINDOW_S * STEP_HZ // STRIDE) + 0.5) * STRIDE / STEP_HZ
LAG_S = 0.05  # from a span's start to the middle of its first step
SMOOTH = np.vander(TIMES_S / WINDOW_S, 3)  # the slopes of a trend without a bend
LEAST_GRAM = 1e-9 * np.eye(3)
MOMENTS_S = np.arange(tuning.SOONEST_BEND_S, WINDOW_S, tuning.BEND_EVERY_S)


def _bend(at_s: float, for_s: float) -> Floats:
    """[term, time]: a smooth step in the slope, a shift of its time, and the governors' answer."""
    done = ((TIMES_S - at_s) / for_s + 0.5).clip(0, 1)
    step = done * done * (3 - 2 * done)
    return np.array([step, step * (1 - step), step.cumsum() * STRIDE / STEP_HZ])


BENDS = np.array([[_bend(at_s, for_s) for for_s in tuning.BEND_LENGTHS_S] for at_s in MOMENTS_S])


@lru_cache(len(TIMES_S))
def _smooth_axes(known: bytes) -> Floats:
    return axes_of(SMOOTH[np.frombuffer(known, np.int64)])


def may_be_a_bend(steps_hz: Floats, spoilt: Flags, poles: Complexes, starts: Complexes) -> Flags:
    """For each term 2 Re(start exp(pole t)) of a fit to this signal."""
    values, unknown = steps_hz[::STRIDE], spoilt[::STRIDE]
    [known] = (~(unknown[1:] | unknown[:-1])).nonzero()
    slopes = (values[1:] - values[:-1])[known] * (STEP_HZ / STRIDE)
    axes = _smooth_axes(known.tobytes())
    smooth = (axes @ (slopes @ axes)).tolist()
    if 1000 * (change := max(smooth) - min(smooth)) < tuning.LEAST_BEND_MHZ_S:
        return np.zeros(len(poles), bool)
    peaks = abs(starts) / np.maximum(-poles.real, STEP_HZ / len(steps_hz))
    is_low: Flags = peaks * poles.imag**2 < tuning.OVER_A_BEND * change
    if not np.count_nonzero(is_low):
        return np.zeros(len(poles), bool)
    waves = 2 * starts * poles * np.exp((TIMES_S[known, None] + LAG_S) * poles)
    given = np.concatenate([SMOOTH[known], waves.compress(~is_low, 1).view(np.float64)], 1)
    bend, share = _likeliest_bend(slopes, known, given)
    if share < tuning.BEND_SHARE:
        return np.zeros(len(poles), bool)
    left, lows = _without(np.concatenate([given, bend.T], 1), slopes, waves.real.T)
    explained = 1 - np.vecdot(left - lows, left - lows) / (left @ left + 1e-30)
    return np.asarray(is_low & (explained < tuning.BESIDE_A_BEND))


def _likeliest_bend(slopes: Floats, known: Ints, given: Floats) -> tuple[Floats, float]:
    """Its terms, and the share that it explains of what the given terms [time, term] leave."""
    bends = BENDS[: MOMENTS_S.searchsorted(TIMES_S[known[-1]])].take(known, -1)
    bends = bends.reshape(-1, 3, len(known))
    left, terms = _without(given, slopes, bends.reshape(-1, len(known)))
    terms = terms.reshape(bends.shape)
    pulls, grams = terms @ left, terms @ terms.swapaxes(1, 2) + LEAST_GRAM
    gains = np.vecdot(pulls, np.linalg.solve(grams, pulls[..., None])[..., 0])
    return bends[gains.argmax()], float(gains.max() / (left @ left + 1e-30))


def _without(given: Floats, *signals: Floats) -> list[Floats]:
    """What the given terms [time, term] leave of each of the signals [..., time]."""
    axes = axes_of(given)
    return [each - each @ axes @ axes.T for each in signals]

"""A bend in the whole grid's frequency, as when load is shed while it falls.

A fit has one slow pole for that common motion. Left to itself, it builds a bend from a row of
further poles, which every area then votes for. So a second fit is given the bend as terms of its
own, and the better of the two stands.
"""

from typing import NamedTuple

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Flags, Floats
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.tuning import fit as tuning

STRIDE = 2  # steps, over which a slope is taken
TIMES_S = (np.arange(WINDOW_S * STEP_HZ // STRIDE) + 0.5) * STRIDE / STEP_HZ
SMOOTH = np.vander(TIMES_S / WINDOW_S, 3)  # the slopes of a trend without a bend
PARTS = np.linspace(-0.5, 0.5, 5)  # of a bend's length: where its parts lie


def _step(since: Floats) -> Floats:
    """Rises smoothly from 0 to 1, between -1/2 and 1/2."""
    done = (since + 0.5).clip(0, 1)
    return done * done * (3 - 2 * done)


class Bend(NamedTuple):
    """The frequency's slope changes over `for_s`, around `at_s` from the span's start."""

    at_s: float
    for_s: float

    def rough_slopes(self) -> Floats:
        """[term, TIMES_S]: the change, a shift of its time, and the governors' answer."""
        step = _step((TIMES_S - self.at_s) / self.for_s)
        return np.array([step, step * (1 - step), step.cumsum() * TIMES_S[1]])

    def terms(self, samples: int) -> Floats:
        """[term, sample] of the frequency. The change has several parts, as its form is unknown.
        Governors that meet their limits bend it too, though more gently, and at any time."""
        times_s = (np.arange(samples) + 0.5) / RATE_HZ
        sharp = _step(2 * ((times_s - self.at_s) / self.for_s - PARTS[:, None]))
        knots_s = np.arange(0, times_s[-1] - 1, tuning.KNOT_EVERY_S)
        gentle = (times_s - knots_s[:, None]).clip(0)
        terms = np.vstack([sharp, gentle]).cumsum(axis=1)
        return np.asarray(terms[terms[:, -1] > 0] / terms[terms[:, -1] > 0, -1:])


BENDS = [
    Bend(at_s, for_s)
    for at_s in np.arange(tuning.SOONEST_BEND_S, WINDOW_S, tuning.BEND_EVERY_S).tolist()
    for for_s in tuning.BEND_LENGTHS_S
]
_SLOPES = np.array([bend.rough_slopes() for bend in BENDS])


def likeliest_bend(
    steps_hz: Floats, spoilt: Flags, poles: Complexes, sizes_hz: Floats
) -> Bend | None:
    """Of a signal, given the poles of a fit to it and their amplitudes.

    A bend's spectrum is its change of slope over the frequency squared. A pole that stands far
    above that is a mode. The bend must explain most of what those modes leave.
    """
    slopes = np.diff(steps_hz[::STRIDE]) * (STEP_HZ / STRIDE)
    [known] = np.nonzero(~(spoilt[::STRIDE][1:] | spoilt[::STRIDE][:-1]))
    change = np.ptp(SMOOTH[known] @ np.linalg.lstsq(SMOOTH[known], slopes[known])[0])
    if 1000 * change < tuning.LEAST_BEND_MHZ_S:
        return None
    peaks = sizes_hz / 2 / np.maximum(-poles.real, STEP_HZ / len(steps_hz))
    is_mode = peaks * poles.imag**2 > tuning.OVER_A_BEND * change
    waves = np.exp(TIMES_S[known, None] * poles[is_mode]).view(np.float64)
    given = np.hstack([SMOOTH[known], waves])
    if is_mode.all() or len(known) < 2 * given.shape[1]:
        return None
    axes = np.linalg.qr(given)[0]
    left = slopes[known] - axes @ (slopes[known] @ axes)
    terms = _SLOPES[: sum(bend.at_s < TIMES_S[known[-1]] for bend in BENDS), :, known]
    terms = terms - (terms.reshape(-1, len(known)) @ axes @ axes.T).reshape(terms.shape)
    pulls, grams = terms @ left, terms @ terms.swapaxes(1, 2) + 1e-9 * np.eye(terms.shape[1])
    gains = np.vecdot(pulls, np.linalg.solve(grams, pulls[..., None])[..., 0])
    return BENDS[gains.argmax()] if gains.max() > tuning.BEND_SHARE * (left @ left) else None


def without(trends: Floats, channels: Floats) -> Floats:
    """The channels [channel, step] less those parts of them that the trends [term, step] give."""
    slopes = np.vstack([np.diff(trends), np.vander(np.linspace(0, 1, len(trends[0]) - 1), 3).T])
    weights = np.linalg.lstsq(slopes.T, np.diff(channels).T)[0]
    return np.asarray(channels - weights[: len(trends)].T @ trends)

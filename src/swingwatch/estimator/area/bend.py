"""A bend in the whole grid's frequency, as when load is shed while it falls.

A fit has one slow pole for that common motion. Left to itself, it builds a bend from a row of
further poles, which every area then votes for. So the bend is offered as terms of its own.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.tuning import fit as tuning

STRIDE = 2  # steps between the values that the search uses
POWERS = 4  # of time, in the trend on which a bend lies


class Bend(NamedTuple):
    """The frequency's slope changes smoothly, over `for_s` around `at_s` from the span's start."""

    at_s: float
    for_s: float

    def terms(self, times_s: Floats) -> Floats:
        """[term, time]. The first two let its length and its time be a little off. The third is
        the bend itself, and the last two are the governors' answer to it."""
        done = ((times_s - self.at_s) / self.for_s + 0.5).clip(0, 1)
        terms = [done * (1 - done)]
        for _ in range(4):
            terms.append(terms[-1].cumsum())
        return np.asarray(terms / (np.max(terms, axis=1, keepdims=True) + 1e-30))


@lru_cache(8)
def _trials(count: int) -> tuple[Floats, list[Bend], Floats]:
    """For a span of so many values: their times, the bends, and each one's terms but the first."""
    times_s = (np.arange(count) * STRIDE + 0.5) / STEP_HZ
    moments_s = np.arange(0.5, times_s[-1] - 0.4, tuning.BEND_EVERY_S).tolist()
    bends = [Bend(at_s, for_s) for at_s in moments_s for for_s in tuning.BEND_LENGTHS_S]
    return times_s, bends, np.array([bend.terms(times_s)[2:] for bend in bends])


def likeliest_bend(steps_hz: Floats, spoilt: Flags, poles: Complexes) -> Bend | None:
    """One that explains most of what a smooth trend and these poles leave of a signal."""
    values, known = steps_hz[::STRIDE], ~spoilt[::STRIDE]
    times_s, bends, terms = _trials(len(values))
    waves = np.exp(times_s[:, None] * poles).view(np.float64)
    given = np.hstack([np.vander(times_s / times_s[-1], POWERS), waves])[known]
    if len(given) < 2 * given.shape[1]:
        return None
    axes = np.linalg.qr(given)[0]
    left = values[known] - axes @ (values[known] @ axes)
    if 1000 * np.abs(left).max() < tuning.LEAST_BEND_MHZ:
        return None
    terms = terms[..., known]
    terms = terms - terms @ axes @ axes.T
    pulls, grams = terms @ left, terms @ terms.swapaxes(1, 2) + 1e-9 * np.eye(terms.shape[1])
    gains = np.vecdot(pulls, np.linalg.solve(grams, pulls[..., None])[..., 0])
    return bends[gains.argmax()] if gains.max() > tuning.BEND_SHARE * (left @ left) else None

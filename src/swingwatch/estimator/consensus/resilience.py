"""How the coordinator judges replies: by the size of an area's pull, and by their consistency."""

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.tuning.certify import (
    FREQUENCY_SHARE,
    FULL_SAY_PULL,
    LONGEST_REACH_PCT,
    NAMED_EXCESS_PULL,
    NAMED_PULL,
    NAMED_UNVOTED_PULL,
)

ROUNDING = 1e-9


def restrain(steps: Floats, slopes: Floats, penalty: Floats) -> tuple[Floats, Floats]:
    """Each area's say, from 0 to 1, and its step clipped so that one wild reply does not linger.

    Both are [area, coefficient]. A step is the area's proposal less the consensus. Its pull is the
    slope of its cost there: its disagreement in points, times its curvature.
    """
    say = (2 - _sizes(slopes) / FULL_SAY_PULL).clip(0, 1)
    say *= LONGEST_REACH_PCT / np.maximum(_sizes(steps), LONGEST_REACH_PCT)
    clip = NAMED_PULL / np.maximum(_sizes(steps * penalty), NAMED_PULL)
    return say, steps * clip[:, None]


def _sizes(vectors: Floats) -> Floats:
    """Of each row, on the mode where it is largest."""
    modes = vectors.shape[1] // 2
    squares = vectors[:, :modes] ** 2 + (FREQUENCY_SHARE * vectors[:, modes:]) ** 2
    return np.asarray(np.sqrt(np.asfortranarray(squares).max(1)))


def pulls_falsely(slopes: Floats, voted: Floats) -> tuple[Flags, Flags]:
    """Which areas pull further than they voted, or far towards more damping: on any mode, and
    while pulling all their modes one way. An honest area that blurs two modes can do the first.

    `voted` is [area, mode]: the consensus less the area's vote, or NaN. With a curvature from 0 to
    1, an honest slope lies between zero and that. A positive one asks for more damping. An area
    with no vote may have another swing nearby, so only a calming pull counts against it.
    """
    voted = np.asfortranarray(voted)  # numpy is slow along short rows
    slopes, most = np.asfortranarray(slopes[:, : voted.shape[1]]), _or_zero(voted)
    excess = slopes - slopes.clip(np.minimum(most, 0), np.maximum(most, 0))
    false = np.where(np.isnan(voted), excess > NAMED_UNVOTED_PULL, abs(excess) > NAMED_EXCESS_PULL)
    false |= slopes > NAMED_PULL
    # A mode with no vote need not be pulled along, but a pull on it the other way counts.
    ignored = np.isnan(voted) & ~np.isnan(voted).all(1, keepdims=True)
    ignored &= abs(slopes) <= NAMED_EXCESS_PULL
    up, down = ((ignored | (sign * slopes > NAMED_EXCESS_PULL)).all(1) for sign in (1, -1))
    return np.asarray(false.any(1)), false.any(1) & (up | down)


class Reciprocity:
    """Checks that each area's replies come from one quadratic with curvature from 0 to 1.

    A reply x reveals the gradient y = Hx - g there. Steps between replies obey dy = H dx, so
    dx1.dy2 = dx2.dy1 as H is symmetric, and dx.dy >= dy.dy as 0 <= H <= 1.
    """

    def __init__(self, areas: int, size: int) -> None:
        # Each area's last two. They are [reply, coefficient, area]: numpy is slow along short rows.
        self._replies = np.full((2, size, areas), np.nan)
        self._gradients = self._replies.copy()
        self._curvatures = self._replies[0].copy()  # between those two

    def broken(self, areas: Ints, replies: Floats, gradients: Floats) -> Flags:
        replies, gradients = replies.T.copy(), gradients.T.copy()
        old_replies, old_gradients = self._replies.take(areas, 2), self._gradients.take(areas, 2)
        steps, changes = replies - old_replies, gradients - old_gradients
        too_stiff = (changes * (changes - steps)).sum(1)
        askew = (steps[0] * changes[1] - steps[1] * changes[0]).sum(0)
        allowed = ROUNDING * (1 + (replies**2 + steps[0] ** 2).sum(0))
        self._replies[..., areas] = replies, old_replies[0]
        self._gradients[..., areas] = gradients, old_gradients[0]
        self._curvatures[:, areas] = _curvatures_along(steps[0], changes[0])
        # Where a reply is still missing the faults are NaN, which exceeds nothing.
        return np.asarray((too_stiff > allowed).any(0) | (abs(askew) > allowed))

    def slopes_at(self, vector: Floats) -> Floats:
        """Each area's gradient there, or 0 if it has not replied.

        A pull gets there too, but only after many rounds if the penalty is small.
        """
        ahead = _or_zero(self._curvatures) * (vector[:, None] - self._replies[0])
        return _or_zero(self._gradients[0] + ahead).T

    def replies_to(self, targets: Floats, penalty: Floats) -> Floats:
        """What each area would reply. The row of one that has not replied twice is NaN."""
        slopes_at_zero = self._gradients[0] - self._curvatures * self._replies[0]
        return np.asarray((penalty * targets - slopes_at_zero.T) / (penalty + self._curvatures.T))


def _or_zero(values: Floats) -> Floats:
    return np.where(np.isnan(values), 0, values)


def _curvatures_along(steps: Floats, changes: Floats) -> Floats:
    """One for each mode, from how far a reply moved and how its gradient changed."""
    halves = np.array([steps * changes, steps**2]).reshape(2, 2, len(steps) // 2, -1)
    work, length = halves[:, 0] + halves[:, 1]
    return np.concatenate([(work / (length + ROUNDING**2)).clip(0, 1)] * 2)

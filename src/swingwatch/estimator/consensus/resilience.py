"""How the coordinator judges replies: by the size of an area's pull, and by their consistency."""

from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints

# A pull is the slope of an area's cost at the consensus: about its disagreement in points, times
# its curvature. It is scored in units of the usual pull on the same mode.
LEAST_USUAL_PULL, MOST_USUAL_PULL = 0.14, 0.3
FREQUENCY_SHARE = 0.4  # the tolerance in frequency is two to ten times as wide, in these units
FULL_SAY_SCORE, NO_SAY_SCORE, CLIP_SCORE = 4.0, 7.0, 14.0
NAMED_SCORE = 10.0  # of a pull that the area's vote accounts for: honest areas err that far
# No area's weighted proposal is further than this from the consensus, so a tenth of the areas
# can move a root by about a tenth of it.
LONGEST_REACH_PCT = 1.5
# An honest area pulls no further than it voted. These excesses score 1, with a vote and without.
USUAL_EXCESS_PULL, USUAL_UNVOTED_PULL = 0.1, 0.2
ROUNDING = 1e-9


class Judgement(NamedTuple):
    """Each area's score, and three factors from 0 to 1 that take hold in turn as it grows."""

    scores: Floats
    restraint: Floats  # of its weight, to keep it within reach
    say: Floats  # of its weight again; an area with none may be named
    clip: Floats  # of its dual, so that one wild reply does not linger


def judge_pulls(
    pulls: Floats, penalty: Floats, peers: Flags, least_scores: Floats | float = 0
) -> Judgement:
    """`peers` is [area, mode]: those whose pulls on each mode set what is usual."""
    on_damping, on_frequency = np.split(pulls, 2, axis=1)
    sizes = np.hypot(on_damping, FREQUENCY_SHARE * on_frequency)
    usual = [
        np.median(size[among]) if among.any() else 0.0
        for size, among in zip(sizes.T, peers.T, strict=True)
    ]
    scores = (sizes / np.clip(usual, LEAST_USUAL_PULL, MOST_USUAL_PULL)).max(1)
    scores = np.maximum(scores, least_scores)
    reaches_pct = (sizes / penalty[: sizes.shape[1]]).max(1)
    return Judgement(
        scores=scores,
        restraint=LONGEST_REACH_PCT / np.maximum(reaches_pct, LONGEST_REACH_PCT),
        say=((NO_SAY_SCORE - scores) / (NO_SAY_SCORE - FULL_SAY_SCORE)).clip(0, 1),
        clip=CLIP_SCORE / np.maximum(scores, CLIP_SCORE),
    )


def beyond_votes(slopes: Floats, voted: Floats) -> Floats:
    """Scores each area's pull on damping by what its own ballot does not account for.

    `voted` is [area, mode]: the consensus less the area's vote, or NaN. With a curvature from 0 to
    1, the slope lies between zero and that.
    """
    slopes, most = slopes[:, : voted.shape[1]], np.nan_to_num(voted)
    excess = abs(slopes - slopes.clip(np.minimum(most, 0), np.maximum(most, 0)))
    usual = np.where(np.isnan(voted), USUAL_UNVOTED_PULL, USUAL_EXCESS_PULL)
    return np.asarray((excess / usual).max(1))


def outlying(scores: Floats, largest_plot: int, least: float = NO_SAY_SCORE) -> Flags:
    """If more areas lost their say than liars explain, only those far beyond the rest are named."""
    rest = np.sort(scores)[: max(len(scores) - largest_plot, 0)].max(initial=0)
    return np.asarray(scores >= (2 * rest if rest >= NO_SAY_SCORE else least))


class Reciprocity:
    """Checks that each area's replies come from one quadratic with curvature from 0 to 1.

    A reply x reveals the gradient y = Hx - g there. Steps between replies obey dy = H dx, so
    dx1.dy2 = dx2.dy1 as H is symmetric, and dx.dy >= dy.dy as 0 <= H <= 1.
    """

    def __init__(self, areas: int, size: int) -> None:
        self._replies = np.full((2, areas, size), np.nan)  # each area's last two
        self._gradients = self._replies.copy()
        self._curvatures = self._replies[0].copy()  # between those two

    def broken(self, areas: Ints, replies: Floats, gradients: Floats) -> Flags:
        steps, changes = replies - self._replies[:, areas], gradients - self._gradients[:, areas]
        work = np.einsum("kap,lap->kla", steps, changes)
        too_stiff = (changes**2).sum(2) - work[(0, 1), (0, 1)]
        scale = 1 + (replies**2).sum(1) + (steps[0] ** 2).sum(1)
        self._replies[:, areas] = replies, self._replies[0, areas]
        self._gradients[:, areas] = gradients, self._gradients[0, areas]
        self._curvatures[areas] = _curvatures_along(steps[0], changes[0])
        # Where a reply is still missing the faults are NaN, which exceeds nothing.
        faults = np.vstack([too_stiff, abs(work[0, 1] - work[1, 0])])
        return np.asarray((faults > ROUNDING * scale).any(0))

    def slopes_at(self, vector: Floats) -> Floats:
        """Each area's gradient there, or 0 if it has not replied.

        A pull gets there too, but only after many rounds if the penalty is small.
        """
        ahead = np.nan_to_num(self._curvatures) * (vector - self._replies[0])
        return np.asarray(np.nan_to_num(self._gradients[0] + ahead))

    def replies_to(self, targets: Floats, penalty: Floats) -> Floats:
        """What each area would reply. The row of one that has not replied twice is NaN."""
        slopes_at_zero = self._gradients[0] - self._curvatures * self._replies[0]
        return np.asarray((penalty * targets - slopes_at_zero) / (penalty + self._curvatures))


def _curvatures_along(steps: Floats, changes: Floats) -> Floats:
    """One for each mode, from how far a reply moved and how its gradient changed."""
    work, length = (sum(np.split(both, 2, axis=1)) for both in (steps * changes, steps**2))
    return np.tile(np.clip(work / (length + ROUNDING**2), 0, 1), 2)

"""Suspicion of each area, carried from window to window.

It is a cumulative sum: a vote that is far from the others' adds to it, a vote that agrees takes
away from it, and time wears it down. It moves weights only. Every ballot still counts as a witness.
"""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ

DOUBTED, EXCLUDED, MOST = 40, 100, 200
GAIN, MOST_GAINED, MOST_FORGIVEN, WEAR = 70.0, 67, 35, 1
# Scores, in standard errors, that neither add nor take away: of the worst vote, and of their sum.
USUAL_WORST, USUAL_LEAN = 2.0, 1.3
# A vote that is too low is allowed this much more: honest areas err that way, and it hides nothing.
LOW_ALLOWANCE = 0.5
LARGEST_LEAN, LEAST_ERROR_PCT, LEAST_SCALE, SIDEWAYS_SHARE = 2.0, 0.55, 0.8, 0.5


def suspicion_by_row(by_area: dict[int, int], roster: list[int]) -> Floats:
    return np.array([by_area.get(area, 0) for area in roster], dtype=float).clip(0, MOST)


def suspicion_by_area(by_row: Floats, roster: list[int]) -> dict[int, int]:
    return {roster[row]: int(by_row[row]) for row in np.flatnonzero(by_row >= 1)}


def after_votes(suspicion: Floats, modes: list[Candidate]) -> Floats:
    """Judges each area's votes on the natural modes that may be published."""
    votes, lean, worst = np.zeros((3, len(suspicion)))
    for mode in modes:
        if not mode.forced:
            areas, scores = mode.peak.areas, _scores(mode.peak)
            votes[areas] += 1
            lean[areas] += scores.clip(-LARGEST_LEAN, LARGEST_LEAN)
            worst[areas] = np.maximum(worst[areas], _size(scores))
    excess = np.maximum(worst - USUAL_WORST, _size(lean / np.sqrt(votes.clip(1))) - USUAL_LEAN)
    change = np.where(votes, np.clip(GAIN * excess, -MOST_FORGIVEN, MOST_GAINED), -WEAR)
    return np.asarray(np.rint(suspicion + change).clip(0, MOST))


def after_offences(suspicion: Floats, offenders: Flags) -> Floats:
    """Breaking the protocol is no accident of noise, so it outlasts the window."""
    return np.where(offenders, MOST, suspicion)


def trust(suspicion: Floats) -> Floats:
    return ((EXCLUDED - suspicion) / (EXCLUDED - DOUBTED)).clip(0, 1)


def _size(scores: Floats) -> Floats:
    return np.asarray(np.maximum(scores, -scores - LOW_ALLOWANCE))


def _scores(peak: Peak) -> Floats:
    """How far each vote is from the median, with the claimed errors scaled to the real scatter.

    An honest area that blurs two modes errs in frequency too, which excuses it in part.
    """
    apart, claimed = peak.votes[:, DAMPING_PCT] - peak.median_pct, peak.votes[:, ERROR_PCT] + 1e-6
    scale = max(LEAST_SCALE, 1.48 * float(np.median(abs(apart) / claimed)))
    sideways_pct = 100 * (peak.votes[:, HZ] / peak.hz - 1)
    variances = (scale * claimed) ** 2 + (SIDEWAYS_SHARE * sideways_pct) ** 2 + LEAST_ERROR_PCT**2
    return np.asarray(apart / np.sqrt(variances))

"""Suspicion of each area, carried from window to window.

It is a cumulative sum: a vote that calms a mode adds to it, any other vote takes away from it, and
time wears it down. An area that reports less damping than the rest may be in an island or beside a
failing plant, so that is never held against it. Suspicion moves weights only: every estimate still
counts as a witness.
"""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.consensus.memory import MOST_REPEATS
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ, model_holds
from swingwatch.estimator.tuning.certify import (
    LEAST_DEVIATION_PCT,
    LEAST_DEVIATION_SHARE,
    SIDEWAYS_SHARE,
    SUSPICION_CHANGE,
    SUSPICION_GAIN,
    USUAL_SUM,
    USUAL_WORST,
    VOTE_ERROR_FACTOR,
)

EXCLUDED, MOST = 100, 200  # it wears down by 1 in a window with no vote
DEVIATIONS_IN_MEDIAN = 1.48


def suspicion_by_row(by_area: dict[int, int], roster: list[int]) -> Floats:
    return np.array([by_area.get(area, 0) for area in roster], dtype=float).clip(0, MOST)


def suspicion_by_area(by_row: Floats, roster: list[int]) -> dict[int, int]:
    return {roster[row]: int(by_row[row]) for row in np.flatnonzero(by_row >= 1)}


def repeats_in_a_row(stored: bytes, repeated: Flags) -> bytes:
    """For each area, one more than `stored` if it repeats its votes, and else zero."""
    before = np.frombuffer(stored.ljust(len(repeated), b"\0"), np.uint8, len(repeated))
    return np.where(repeated, before.clip(max=MOST_REPEATS) + 1, 0).astype(np.uint8).tobytes()


def are_fresh(repeats: bytes) -> Flags:
    """A repeated vote has been judged already. But no honest area repeats one for ever."""
    counts = np.frombuffer(repeats, np.uint8)
    return np.asarray((counts == 0) | (counts > MOST_REPEATS))


def after_votes(suspicion: Floats, modes: list[Candidate], judged: Flags, fresh: Flags) -> Floats:
    """Judges the votes on natural modes that may be published. Not seeing a mode is no fault.

    Only a `fresh` vote can add to suspicion, but any can take from it.
    """
    votes, total, worst = np.zeros((3, len(suspicion)))
    for mode in modes:
        if not mode.forced:
            areas, scores = mode.peak.areas, _calming_scores(mode)
            votes[areas] += 1
            total[areas] += scores.clip(-USUAL_WORST, USUAL_WORST)
            worst[areas] = np.maximum(worst[areas], scores)
    excess = np.maximum(worst - USUAL_WORST, total / np.sqrt(votes.clip(1)) - USUAL_SUM)
    change = np.where((votes > 0) & judged, (SUSPICION_GAIN * excess).clip(*SUSPICION_CHANGE), -1)
    change = np.where(fresh, change, change.clip(max=-1))
    return np.asarray(np.rint(suspicion + change).clip(0, MOST))


def after_offences(suspicion: Floats, offenders: Flags, outlying: Flags) -> Floats:
    """Breaking the protocol is no accident of noise. A false pull may be, unless it is repeated."""
    return np.where(offenders, MOST, suspicion + SUSPICION_CHANGE[1] * outlying)


def trust(suspicion: Floats) -> Floats:
    """It starts to fall half-way to exclusion."""
    return (2 - 2 * suspicion / EXCLUDED).clip(0, 1)


def _calming_scores(mode: Candidate) -> Floats:
    """How far each vote is above the median, with the claimed errors scaled to the real scatter.

    An honest area that blurs two modes errs in frequency too, which excuses it in part. One
    whose model check failed has given no damping.
    """
    peak = mode.peak
    above, claimed = peak.votes[:, DAMPING_PCT] - peak.median_pct, peak.votes[:, ERROR_PCT] + 1e-6
    scale = VOTE_ERROR_FACTOR * max(DEVIATIONS_IN_MEDIAN * np.median(abs(above) / claimed), 0.5)
    sideways_pct = SIDEWAYS_SHARE * 100 * (peak.votes[:, HZ] / peak.hz - 1)
    least_pct = max(LEAST_DEVIATION_PCT, LEAST_DEVIATION_SHARE * peak.median_pct)
    variances = (scale * claimed) ** 2 + sideways_pct**2 + least_pct**2
    return np.asarray(above / np.sqrt(variances) * model_holds(peak.votes))

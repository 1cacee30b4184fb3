"""Suspicion of each area, carried from window to window.

A window in which an area's votes calm the modes adds to it, any other votes take away from it, and
time wears it down. An area that reports less damping than the rest may be in an island or beside a
failing plant, so that is never held against it. Suspicion moves weights only: every estimate still
counts as a witness.
"""

from itertools import repeat

import numpy as np

from swingwatch.arrays import Flags, Floats, median_of
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ, model_holds
from swingwatch.estimator.tuning.reputation import CALMS_ALL_MODES, CALMS_ONE_MODE, FREQUENCY_EXCUSE

EXCLUDED, MOST = 100, 200
# What a window adds. Exclusion takes two fits, and lying in every other one adds up.
CALMING, AGREEING, UNJUDGED = 70, -50, -1
DEVIATIONS_IN_MEDIAN = 1.48


def suspicion_by_row(by_area: dict[int, int], roster: list[int]) -> Floats:
    return np.fromiter(map(by_area.get, roster, repeat(0)), float, len(roster)).clip(0, MOST)


def suspicion_by_area(by_row: Floats, roster: list[int]) -> dict[int, int]:
    return {roster[row]: int(by_row[row]) for row in np.flatnonzero(by_row >= 1)}


def after_votes(suspicion: Floats, modes: list[Candidate], judged: Flags, hostile: int) -> Floats:
    """Judges the votes on natural modes that may be published. Not seeing a mode is no fault."""
    votes, total, worst = np.zeros((3, len(suspicion)))
    for mode in modes:
        if not mode.forced:
            areas, deviations = mode.peak.areas, _deviations_above(mode, hostile)
            votes[areas] += 1
            total[areas] += deviations
            worst[areas] = np.maximum(worst[areas], deviations)
    calms = (worst > CALMS_ONE_MODE) | (total > CALMS_ALL_MODES * np.sqrt(votes))
    change = np.where((votes > 0) & judged, np.where(calms, CALMING, AGREEING), UNJUDGED)
    return np.asarray(suspicion + change).clip(0, MOST)


def after_offences(suspicion: Floats, offenders: Flags, outlying: Flags) -> Floats:
    """Breaking the protocol is no accident of noise. A false pull may be, unless it is repeated."""
    return np.where(offenders, MOST, suspicion + CALMING * outlying)


def trust(suspicion: Floats) -> Floats:
    """It starts to fall half-way to exclusion."""
    return (2 - 2 * suspicion / EXCLUDED).clip(0, 1)


def _deviations_above(mode: Candidate, hostile: int) -> Floats:
    """How far each vote is above the median, with the claimed errors scaled to the real scatter.

    An honest area that blurs two modes errs in frequency too, which excuses it in part. A failed
    check excuses it wholly, if more areas fail than may lie. A rough median judges less finely.
    """
    peak = mode.peak
    above, claimed = peak.votes[:, DAMPING_PCT] - peak.median_pct, peak.votes[:, ERROR_PCT] + 1e-6
    scale = max(DEVIATIONS_IN_MEDIAN * median_of(abs(above) / claimed), 1)
    excuse_pct = FREQUENCY_EXCUSE * 100 * (peak.votes[:, HZ] / peak.hz - 1)
    # The error model also allows for what misleads all areas alike, which excuses no one of them.
    median_error_pct = mode.voted_error_pct or mode.error_pct
    variances = (scale * claimed) ** 2 + excuse_pct**2 + median_error_pct**2 / 2
    fails = ~model_holds(peak.votes)
    return np.asarray(above / np.sqrt(variances) * ~(fails & (fails.sum() > hostile)))

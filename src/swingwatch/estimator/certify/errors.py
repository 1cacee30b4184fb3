"""How far a window's damping may be from the truth.

Load noise drives all areas alike, so their errors do not average out. Nor does their scatter, which
shows modes that no one area can part.
"""

import math

import numpy as np

from swingwatch.estimator.certify.candidate import ERRORS_IN_95, ERRORS_IN_QUARTILES
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, model_holds
from swingwatch.estimator.tuning.certify import (
    RANGE_ERROR_SHARE,
    RANGE_SKEW,
    SHARED_SCATTER,
    UNSEEN_FACTOR,
)


def standard_error_pct(peak: Peak, roster_size: int, hostile: int) -> float:
    """Of a damping that may be published. Liars cannot narrow it, as each rank allows for them.

    A mode that few areas see is near the noise, and those that see it are those that it flatters.
    """
    surely_honest = len(peak.areas) - hostile
    shared = np.sort(peak.votes[:, ERROR_PCT])[hostile + 3 * surely_honest // 10]
    scatter = _scatter_pct(peak, hostile) * math.sqrt(1 / surely_honest + SHARED_SCATTER**2)
    unseen = 1 - surely_honest / (roster_size - hostile)
    return math.hypot(shared, scatter) * (1 + UNSEEN_FACTOR * unseen)


def range_margins_pct(peak: Peak, hostile: int) -> tuple[float, float]:
    """Below and above the median. They hold the truth 95 times in 100, with nothing to spare.

    Noise that happens to sustain a faint mode gets it seen, so its damping reads low.
    """
    scatter = SHARED_SCATTER * _scatter_pct(peak, hostile)
    error = RANGE_ERROR_SHARE * math.hypot(np.median(peak.votes[:, ERROR_PCT]), scatter)
    return ERRORS_IN_95 * error * (1 - RANGE_SKEW), ERRORS_IN_95 * error * (1 + RANGE_SKEW)


def failed_share(peak: Peak, hostile: int) -> float:
    """Of the witnesses whose model check failed, beyond those who may lie."""
    failed = np.count_nonzero(~model_holds(peak.votes))
    return max(int(failed) - hostile, 0) / (len(peak.areas) - hostile)


def _scatter_pct(peak: Peak, hostile: int) -> float:
    pct, quartile = np.sort(peak.votes[:, DAMPING_PCT]), (len(peak.areas) - hostile) // 4
    return float(pct[-1 - quartile] - pct[quartile]) / ERRORS_IN_QUARTILES

"""A wide swing has harmonics, since the power across a line is the sine of its angle.

The product of two free decays is a free decay too, whose pole is the sum of theirs. It passes every
check of a mode, but the grid has no such mode.

Every figure here is a median, or has a rank that allows for the liars. So they can pass off as a
harmonic only what honest areas read as one. It changes no notice.
"""

import math
from functools import reduce
from itertools import combinations_with_replacement

import numpy as np

from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.shape import amplitude_mhz
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import PHASE_RAD
from swingwatch.estimator.tuning.certify import (
    HARMONIC_ERRORS,
    HARMONIC_MATCHES,
    MOST_IN_STEP,
    THIRD_FAINTER,
)

Sized = tuple[Candidate, float]  # with its mHz


def is_a_harmonic(candidate: Candidate, modes: list[Sized], hostile: int) -> bool:
    """Whether it is twice or three times one of these far louder swings, or the sum of two."""
    if not (lower := [each for each in modes if each[0].peak.hz < candidate.peak.hz]):
        return False
    mhz = amplitude_mhz(candidate.peak, hostile)
    louder = [each for each in lower if each[1] > 2 * mhz]
    sums = [*combinations_with_replacement(louder, 2), *((each,) * 3 for each in louder)]
    return any(_is_made_by(parents, candidate, mhz, hostile) for parents in sums)


def _is_made_by(parents: tuple[Sized, ...], candidate: Candidate, mhz: float, hostile: int) -> bool:
    peak, peaks = candidate.peak, [each.peak for each, _ in parents]
    hz = sum(each.hz for each in peaks)
    pct = sum(each.hz * each.median_pct for each in peaks) / hz
    # A swing's mHz over its frequency is its angle, in thousandths of a radian.
    angles = math.prod(own_mhz / 1000 / each.peak.hz for each, own_mhz in parents)
    share = mhz / 1000 / hz / max(angles, 1e-12) * (1 if len(parents) == 2 else THIRD_FAINTER)
    parents_pct = max(each.error_pct for each, _ in parents)
    for most_share, within_hz, (below_pct, above_pct), errors, at_any_phase in HARMONIC_MATCHES:
        error_pct = math.hypot(errors[0] * candidate.error_pct, errors[1] * parents_pct)
        below, above = (count * error_pct for count in HARMONIC_ERRORS)
        if (
            share < most_share
            and abs(peak.hz - hz) < within_hz + error_pct / 100 * hz
            and -below_pct - below < peak.median_pct - pct < above_pct + above
            and (at_any_phase or len(parents) > 2 or not _is_in_step(peak, peaks, hostile))
        ):
            return True
    return False


def _is_in_step(peak: Peak, parents: list[Peak], hostile: int) -> bool:
    """A short circuit starts all modes at their peaks, so a true mode keeps step with the product
    of two others. Their harmonic is a quarter of a turn from it."""
    areas = reduce(np.intersect1d, (each.areas for each in parents), peak.areas)
    if len(areas) <= 2 * hostile:
        return False
    own, *others = (e.votes[np.isin(e.areas, areas), PHASE_RAD] for e in (peak, *parents))
    return bool(np.median(abs(np.cos(own - sum(others)))) > MOST_IN_STEP)

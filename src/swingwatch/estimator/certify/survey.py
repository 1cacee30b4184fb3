"""What the estimates alone say: candidate modes, and which of them may be published."""

from dataclasses import dataclass, replace
from itertools import compress

import numpy as np

from swingwatch.estimator.certify.dissent import divided
from swingwatch.estimator.certify.kind import is_forced
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Certificate, Peak, Poll
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT
from swingwatch.estimator.report import LocalEstimates
from swingwatch.record import Series

# A mode is of no use to an operator if its standard error is above both of these.
MAX_ERROR_PCT, MAX_ERROR_SHARE = 1.7, 0.2
# A pole is about as uncertain in frequency as in decay, and a frequency has no interval to say so.
MAX_ERROR_HZ = TOLERANCE_HZ / 2
MAX_AMBIENT_ERROR_SHARE = 0.35  # a peak's width is known only to some share of itself
SHARED_ERROR_FACTOR = {"window": 1.2, "ambient": 1.1}
MISFIT_SHARE, LEAST_ERROR_PCT = 0.35, 0.05
UNDAMPED_PCT = 2.0
_BEFORE_CAMPS = ("too_few_witnesses", "disturbance_in_progress")  # such votes prove no plot


@dataclass(frozen=True)
class Candidate:
    peak: Peak
    certificate: Certificate | None
    error_pct: float
    forced: bool
    objection: str | None  # why it may not be published


def quorum(roster_size: int, hostile: int) -> int:
    """Witnesses that a mode needs. With no hostile budget, one area's fancy is still not enough."""
    return max(2 * hostile + 1, min(2, roster_size), roster_size // 8)


def survey(estimates: LocalEstimates, hostile: int, series: Series = "window") -> list[Candidate]:
    """Every peak that the hostile areas could not have made alone, best attended first."""
    poll = Poll(estimates.entries)
    candidates = [_examine(poll, peak, estimates, hostile, series) for peak in poll.peaks(hostile)]
    sound = [c.peak for c in candidates if c.objection not in _BEFORE_CAMPS]
    split = {peak.tick for peak in compress(sound, divided(sound, len(estimates.valid), hostile))}
    candidates = [
        replace(c, objection="second_camp") if c.peak.tick in split else c for c in candidates
    ]
    return [
        replace(c, objection="modes_too_close") if _has_rival(c, candidates) else c
        for c in candidates
    ]


def _has_rival(candidate: Candidate, candidates: list[Candidate]) -> bool:
    """Two modes within the tolerance could be taken for each other, so neither is published."""
    if candidate.objection is not None or candidate.certificate is None:
        return False
    low, high = candidate.certificate.ticks
    return any(
        abs(other.peak.hz - candidate.peak.hz) <= TOLERANCE_HZ
        and not low <= other.peak.tick <= high
        for other in candidates
        if other.certificate is not None
    )


def _examine(
    poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int, series: Series
) -> Candidate:
    if len(peak.areas) < quorum(len(estimates.valid), hostile):
        return Candidate(peak, None, _standard_error(peak, 0, series), False, "too_few_witnesses")
    disturbed = estimates.in_state("disturbance_in_progress") / quorum(
        len(estimates.valid), hostile
    )
    error_pct = _standard_error(peak, hostile, series)
    silent = estimates.unknown(hostile)
    certificate = poll.certify(peak, hostile, silent)
    forced = None if certificate is None else is_forced(peak, certificate, error_pct, hostile)
    limit_pct = max(MAX_ERROR_PCT, MAX_ERROR_SHARE * peak.median_pct)
    limit_pct = min(limit_pct, 100 * MAX_ERROR_HZ / peak.hz)
    if series == "ambient":  # areas keep tones off these estimates
        forced, limit_pct = False, MAX_AMBIENT_ERROR_SHARE * peak.median_pct
    objection: str | None
    if disturbed >= 1:
        objection = "disturbance_in_progress"
    elif error_pct > limit_pct:
        objection = "too_uncertain"
    elif certificate is None:
        for_want_of_votes = silent and poll.certify(peak, hostile, 0)
        objection = "too_few_areas" if for_want_of_votes else "witnesses_disagree"
    else:
        near_zero = abs(peak.median_pct) < UNDAMPED_PCT
        unclear = "forced_or_undamped" if near_zero else "too_uncertain"
        objection = unclear if forced is None else None
    # The areas that missed an onset fit across it, and do not know how wrong they are.
    error_pct *= 1 + disturbed
    return Candidate(peak, certificate, error_pct, bool(forced), objection)


def _standard_error(peak: Peak, hostile: int, series: Series) -> float:
    """Load noise drives all areas alike, so their errors do not average out.

    The rank is raised by the hostile budget, so that liars cannot narrow the interval.
    """
    errors, pct = np.sort(peak.votes[:, [ERROR_PCT, DAMPING_PCT]], axis=0).T
    surely_honest = len(errors) - hostile
    quartile = surely_honest // 4
    shared = SHARED_ERROR_FACTOR[series] * errors[hostile + surely_honest // 10]
    scatter = (pct[-1 - quartile] - pct[quartile]) / 1.35
    unshared = scatter**2 * (1 / surely_honest + MISFIT_SHARE**2)
    return float(np.sqrt(shared**2 + unshared + LEAST_ERROR_PCT**2))

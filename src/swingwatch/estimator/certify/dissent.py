"""Votes in two groups: an island and the main grid, or else more liars than the budget.

Honest areas also split, when they blur two close modes in different proportions. Their votes then
trail from one side to the other and differ in frequency too, so neither case counts.
"""

import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.split import islands
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.certify import (
    APART_ERRORS,
    APART_PCT,
    GROUP_WIDTH_PCT,
    MOST_BETWEEN,
    MOST_SIDEWAYS,
    OWN_PCT,
)
from swingwatch.estimator.tuning.fit import SWING_RAD_S
from swingwatch.signals.swing import WELL_DAMPED_PCT

LOCAL_HZ = SWING_RAD_S[1] / (2 * np.pi)
EXCUSED_DIVISION, MOST_DIVISION = 10, 30  # five divided windows in a row, and fifteen


def _most_dissenters(roster_size: int, hostile: int) -> int:
    """The most dissenters that liars explain: they can join a few honest areas that erred."""
    return max(hostile + hostile // 4, hostile + 1, roster_size // 8)


def with_dissent(candidates: list[Candidate], roster_size: int, hostile: int) -> list[Candidate]:
    """Marks those whose votes are divided. Either side may be the honest one."""
    unproven = ("too_few_witnesses", "disturbance_in_progress", "split_grid")
    most = _most_dissenters(roster_size, hostile)

    def is_divided(candidate: Candidate) -> bool:
        return candidate.objection not in unproven and _has_second_group(candidate.peak, most)

    def marked(candidate: Candidate) -> Candidate:
        low_pct = candidate.peak.ranked[DAMPING_PCT, hostile]
        poor = bool(low_pct < WELL_DAMPED_PCT)
        # Plants far apart can have their own modes at one frequency, and no area need be lying.
        objection = "second_camp" if candidate.peak.hz < LOCAL_HZ else "witnesses_disagree"
        return replace(candidate, objection=objection, may_be_poorly_damped=poor)

    return [marked(c) if is_divided(c) else c for c in candidates]


def division_after(division: int, candidates: list[Candidate]) -> int:
    """It grows while over a third of the windows are divided."""
    is_divided = any(each.objection == "second_camp" for each in candidates)
    return min(division + 2, MOST_DIVISION) if is_divided else max(division - 1, 0)


def excused(candidates: list[Candidate], may_err: bool, division: int) -> list[Candidate]:
    """Honest fits also fall into two groups in a short span, beside another swing, or where no free
    decay explains the samples. Nothing is published then either, as liars may be the cause, but
    they are not blamed for it. That passes in a few windows. Camps that keep coming back leave the
    monitor blind."""
    is_divided = any(each.objection == "second_camp" for each in candidates)
    if not (is_divided and may_err) or division > EXCUSED_DIVISION:
        return candidates
    unsettled = (None, "too_few_areas", "second_camp")
    return [
        replace(c, objection="too_uncertain") if c.objection in unsettled else c for c in candidates
    ]


def in_islands(estimates: LocalEstimates) -> Flags:
    islanded = np.zeros_like(estimates.valid)
    for rows in islands(estimates):
        islanded[rows] = True
    return islanded


def with_islands(candidate: Candidate, islanded: Flags, hostile: int) -> Candidate:
    """Islands can ring at one frequency with two dampings, and a median between is neither's."""
    peak, apart = candidate.peak, islanded[candidate.peak.areas]
    if candidate.objection or not hostile < np.count_nonzero(apart) < len(apart) - hostile:
        return candidate
    main_pct, island_pct = (np.median(peak.votes[part, DAMPING_PCT]) for part in (~apart, apart))
    if abs(main_pct - peak.median_pct) <= max(OWN_PCT, candidate.error_pct / 2):
        return candidate
    low_pct, high_pct = sorted((float(main_pct), float(island_pct)))
    below_pct, above_pct = candidate.margins_pct
    return replace(
        candidate,
        objection="split_grid",
        margins_pct=(
            peak.median_pct - low_pct + below_pct,
            high_pct - peak.median_pct + above_pct,
        ),
        may_be_poorly_damped=low_pct < WELL_DAMPED_PCT,
    )


def _has_second_group(peak: Peak, most: int) -> bool:
    """Whether over `most` votes agree with each other, and are sure that the largest group errs."""
    votes, pct = peak.votes, peak.votes[:, DAMPING_PCT]
    first, first_pct = _densest(peak.ranked[DAMPING_PCT])
    sure = abs(pct - first_pct) > np.maximum(APART_PCT, APART_ERRORS * votes[:, ERROR_PCT])
    if np.count_nonzero(sure) <= most:
        return False
    rows = np.argsort(pct)
    sure_rows = rows[sure[rows]]
    second, second_pct = _densest(pct[sure_rows])
    groups = rows[first], sure_rows[second]
    first_hz, second_hz = (float(np.sort(votes[each, HZ])[len(each) // 2]) for each in groups)
    gap_pct, size = abs(second_pct - first_pct), len(groups[1])
    between = int((abs(pct - (first_pct + second_pct) / 2) < gap_pct / 6).sum())
    sideways_pct = 100 * abs(second_hz / first_hz - 1)
    return (
        size > most and between <= MOST_BETWEEN * size and sideways_pct <= MOST_SIDEWAYS * gap_pct
    )


def _densest(rising_pct: Floats) -> tuple[slice, float]:
    """The most votes that lie within GROUP_WIDTH_PCT, and the middle one's damping."""
    ends = rising_pct.searchsorted(rising_pct + GROUP_WIDTH_PCT, side="right")
    start = int((ends - np.arange(len(ends))).argmax())
    return slice(start, ends[start]), float(rising_pct[(start + ends[start]) // 2])

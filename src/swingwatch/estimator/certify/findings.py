"""Turns candidates and roots into what an operator reads.

Every figure is an order statistic whose rank allows for the hostile budget.
"""

from swingwatch.arrays import Ints
from swingwatch.estimator.certify.candidate import Root, Survey, quorum
from swingwatch.estimator.certify.kind import FORCED_PCT
from swingwatch.estimator.certify.shape import amplitude_mhz, encode_shape, loudest_first
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Poll
from swingwatch.estimator.model import BAND_HZ
from swingwatch.estimator.report import LocalEstimates
from swingwatch.record import REFUSALS, Mode, Notice, Withheld

ALARMING_PCT = 2.0
MAX_NOTICES, MAX_NAMED_AREAS = 4, 5
LARGE_ROSTER = 20
DECIMALS = 5  # finer than the margin by which roots are kept inside their boxes


def describe_mode(root: Root, roster_size: int, hostile: int) -> Mode:
    candidate, hz, pct = root
    below_pct, above_pct = candidate.margins_pct
    return Mode(
        frequency_hz=round(hz, DECIMALS),
        damping_pct=round(pct, DECIMALS),
        damping_interval_pct=(round(pct - below_pct, 3), round(pct + above_pct, 3)),
        standard_error_pct=round(candidate.error_pct, 3),
        amplitude_mhz=amplitude_mhz(candidate.peak, hostile),
        kind="forced" if candidate.forced else "natural",
        witnesses=len(candidate.peak.areas),
        shape=encode_shape(candidate.peak, roster_size, hostile),
    )


def list_withheld(survey: Survey, roots: list[Root]) -> list[Withheld]:
    withheld: list[Withheld] = []
    told_hz = [root.hz for root in roots]
    for candidate in survey.candidates:
        if _is_new(candidate.peak.hz, told_hz):
            told_hz.append(candidate.peak.hz)
            withheld.append(
                Withheld(
                    frequency_hz=round(candidate.peak.hz, DECIMALS),
                    reason=candidate.objection or "unsettled",
                    amplitude_mhz=amplitude_mhz(candidate.peak, survey.hostile),
                    may_be_poorly_damped=candidate.may_be_poorly_damped,
                    damping_range_pct=survey.damping_range_pct(candidate),
                )
            )
    return sorted(withheld, key=lambda entry: entry.frequency_hz)


def list_notices(
    estimates: LocalEstimates,
    modes: list[Mode],
    withheld: list[Withheld],
    roster: list[int],
    hostile: int,
) -> list[Notice]:
    """The best attended come first, so that liars cannot crowd out what more areas see."""
    notices: list[Notice] = []
    told_hz = [mode.frequency_hz for mode in modes if mode.damping_pct < ALARMING_PCT]
    told_hz += [entry.frequency_hz for entry in withheld if entry.may_be_poorly_damped]
    certified_hz = [mode.frequency_hz for mode in modes]
    for peak in Poll(estimates.notices).peaks(more_than=0, limit=4 * MAX_NOTICES):
        outvoted = len(peak.areas) <= hostile and not _is_new(peak.hz, certified_hz)
        # In a large grid, one area's fit goes astray too often, and a swing in the band travels.
        stray = len(peak.areas) == 1 and len(roster) >= LARGE_ROSTER and peak.hz < BAND_HZ[1]
        if _is_new(peak.hz, told_hz) and not (outvoted or stray) and len(notices) < MAX_NOTICES:
            told_hz.append(peak.hz)
            steady = FORCED_PCT[0] <= peak.median_pct <= FORCED_PCT[1]
            growing = peak.median_pct < 0
            notices.append(
                Notice(
                    kind="sustained" if steady else "growing" if growing else "poorly_damped",
                    frequency_hz=round(peak.hz, DECIMALS),
                    amplitude_mhz=amplitude_mhz(peak, hostile),
                    witnesses=len(peak.areas),
                    areas=_first_few(loudest_first(peak), roster),
                )
            )
    return notices


def refusal_reason(estimates: LocalEstimates, survey: Survey, hostile: int) -> str:
    heard, objections = int(estimates.valid.sum()), [c.objection for c in survey.candidates]
    if "second_camp" in objections:
        return "second_camp"
    if (
        heard < quorum(len(estimates.valid), hostile)
        or heard <= estimates.unknown(hostile) + hostile
    ):
        return "too_few_areas"
    if None in objections or "too_few_areas" in objections:
        return "too_few_areas"  # a mode lacked only votes, or only replies
    many = max(hostile, heard // 8)
    if estimates.in_state("disturbance_in_progress") > many:
        return "disturbance_in_progress"
    for objection in objections:
        if objection in REFUSALS:
            return objection
        if objection in ("near_forced_tone", "forced_or_undamped", "modes_too_close"):
            return "too_uncertain"
    return "too_uncertain" if estimates.in_state("ringdown", "too_uncertain") > many else "quiet"


def _is_new(hz: float, told_hz: list[float]) -> bool:
    return all(abs(hz - other) > TOLERANCE_HZ for other in told_hz)


def _first_few(rows: Ints, roster: list[int]) -> list[int]:
    return [roster[row] for row in rows[:MAX_NAMED_AREAS]]

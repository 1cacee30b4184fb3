"""Turns candidates and roots into what an operator reads.

Every figure is an order statistic whose rank allows for the hostile budget.
"""

from swingwatch.estimator.certify.candidate import Root, Survey, hears_too_few
from swingwatch.estimator.certify.shape import amplitude_mhz, encode_shape
from swingwatch.estimator.certify.watched import without_samples
from swingwatch.estimator.certify.witness import TOLERANCE_HZ
from swingwatch.estimator.report import LocalEstimates
from swingwatch.record import REFUSALS, Mode, Notice, Withheld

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
        span_s=candidate.span_s,
        **candidate.ambient_fields or {"shape": encode_shape(candidate.peak, roster_size, hostile)},
    )


def list_withheld(survey: Survey, roots: list[Root], swinging: bool) -> list[Withheld]:
    """Load noise that happens to swell fits as poor damping, so that needs a swing somewhere. A
    mode that only its fall or its kind keeps from being published is listed all the same."""
    withheld: list[Withheld] = []
    told_hz = [root.hz for root in roots]
    for candidate in (each for each in survey.candidates if each.is_listed):
        is_backed = swinging or candidate.is_steady or candidate.falling_from_pct is not None
        is_credible = is_backed or not candidate.may_be_poorly_damped
        if is_credible and _is_new(candidate.peak.hz, told_hz):
            told_hz.append(candidate.peak.hz)
            warns = candidate.may_be_poorly_damped or candidate.is_open_below
            withheld.append(
                Withheld(
                    frequency_hz=round(candidate.peak.hz, DECIMALS),
                    reason=candidate.objection or "unsettled",
                    amplitude_mhz=amplitude_mhz(candidate.peak, survey.hostile),
                    may_be_poorly_damped=warns and candidate.may_warn,
                    damping_range_pct=survey.damping_range_pct(candidate),
                    falling_from_pct=candidate.falling_from_pct,
                    steady=candidate.is_steady and candidate.objection == "forced_or_undamped",
                    span_s=candidate.span_s,
                    low_votes_pct=survey.low_votes_pct(candidate),
                    **candidate.ambient_fields,
                )
            )
    return sorted(withheld, key=lambda mode: mode.frequency_hz)


def refusal_reason(
    estimates: LocalEstimates, survey: Survey, notices: list[Notice], are_behind: bool = False
) -> str:
    hostile, lacking = survey.hostile, "overloaded" if are_behind else "too_few_areas"
    heard, objections = int(estimates.valid.sum()), [c.objection for c in survey.candidates]
    if "second_camp" in objections:
        return "second_camp"
    if estimates.in_state("overloaded") > hostile:
        return "overloaded"
    if hears_too_few(estimates, hostile):
        return lacking
    if 2 * without_samples(estimates) > heard:
        return "too_few_areas"
    if None in objections or "too_few_areas" in objections:
        return lacking  # a mode lacked only votes, or only replies
    many = max(hostile, heard // 8)
    if estimates.in_state("disturbance_in_progress") > many:
        return "disturbance_in_progress"
    for objection in objections:
        if objection in REFUSALS:
            return objection
        if objection != "too_few_witnesses":
            return "too_uncertain"
    if estimates.in_state("ringdown", "too_uncertain") > many:
        return "too_uncertain"
    if notices:
        return "unmeasured_swing"
    # Areas that are stirred, but saw no onset, may only be seeing the frequency wander.
    return "too_uncertain" if estimates.stirred.sum() > many else "quiet"


def _is_new(hz: float, told_hz: list[float]) -> bool:
    return all(abs(hz - other) > TOLERANCE_HZ for other in told_hz)

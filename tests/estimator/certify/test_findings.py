"""What a record says, and what hostile areas cannot make it say."""

from dataclasses import replace

import numpy as np
import pytest
from support.estimates import MODES, fit_of, honest_fits, swinging, verdict_of, verdicts_of

from swingwatch.estimator.model import LocalFit

pytestmark = pytest.mark.usefixtures("stated_errors")

AREAS, HOSTILE = 50, 5


def everyone(fit, count=AREAS):
    return dict.fromkeys(range(count), fit)


def test_liars_cannot_narrow_the_interval_or_inflate_the_amplitude():
    honest = {area: fit for area, fit in honest_fits(AREAS).items() if area >= HOSTILE}
    boast = everyone(fit_of([(hz, pct, 0.001, 9000) for hz, pct in MODES]), HOSTILE)
    attacked = verdict_of(honest | boast, HOSTILE).modes
    trusting = verdict_of(honest, 0).modes
    assert len(attacked) == len(trusting) == len(MODES)
    for lied, true in zip(attacked, trusting, strict=True):
        assert lied.standard_error_pct >= true.standard_error_pct
        assert lied.amplitude_mhz <= true.amplitude_mhz


@pytest.mark.parametrize("lie", [(0.5, 60, 0.2, 30), (0.5, -60, 0.2, 30), (0.5, 3.5, 100, 30)])
@pytest.mark.parametrize("witnesses", [90, 159])
def test_liars_cannot_veto_a_mode_that_over_twice_as_many_agree_on(witnesses, lie):
    honest = honest_fits(40 + witnesses, [(0.5, 3.5)], scatter_pct=0.1)
    fits = everyone(LocalFit("quiet"), 400) | honest | everyone(fit_of([lie]), 40)
    (mode,) = verdict_of(fits, 40).modes
    assert mode.damping_pct == pytest.approx(3.5, abs=0.1) and mode.standard_error_pct < 0.5


def test_a_rough_doubt_is_listed_only_if_something_swings_there():
    rough = everyone(fit_of([(0.4, 3, 4)]))
    assert [w.may_be_poorly_damped for w in verdict_of(swinging(rough), HOSTILE).withheld] == [True]
    assert not verdict_of(rough, HOSTILE).withheld
    assert not verdict_of(rough | swinging(everyone(rough[0], HOSTILE)), HOSTILE).withheld


def test_the_shape_shows_who_swings_against_whom_whatever_a_few_areas_claim():
    def area_fit(area):
        amplitude, phase = (20, 1.0) if area < 30 else (10, 1.0 - np.pi)
        return fit_of([(0.4, 5, 0.2, amplitude, phase)])

    fits = {area: area_fit(area) for area in range(AREAS)} | {49: fit_of([])}
    fits |= everyone(fit_of([(0.4, 5, 0.2, 9000, 1.0 + np.pi / 2)]), HOSTILE)
    (mode,) = verdict_of(fits, HOSTILE).modes
    shape = np.frombuffer(mode.shape, np.uint8).reshape(AREAS, 2).tolist()
    assert shape[HOSTILE:] == [[32, 0]] * 25 + [[16, 128]] * 19 + [[0, 0]]


def test_the_shape_ranks_the_loudest_areas():
    loudest = dict(enumerate([300, 150, 70, 50, 30]))
    fits = {a: fit_of([(0.4, 5, 0.2, loudest.get(a, 20), 1.0)]) for a in range(AREAS)}
    (mode,) = verdict_of(fits, HOSTILE).modes
    sizes = list(mode.shape[::2])
    assert sizes[0] == 255 and sizes[:6] == sorted(set(sizes), reverse=True)


def scattered(pct, span=7, error=0.3):
    return {a: fit_of([(0.4, pct + span * (a / AREAS - 0.5), error)]) for a in range(AREAS)}


@pytest.mark.parametrize(("pct", "warned"), [(2, True), (15, False)])
@pytest.mark.parametrize(("span", "error"), [(8, 0.5), (12, 0.9)])
def test_widely_scattered_votes_publish_nothing(pct, warned, span, error):
    verdict = verdict_of(scattered(pct, span, error), 15)
    (withheld,) = verdict.withheld
    assert (verdict.modes, withheld.may_be_poorly_damped) == ([], warned)
    assert withheld.reason in ("witnesses_disagree", "too_uncertain")


@pytest.mark.parametrize(("pct", "warned"), [(2, True), (15, False)])
def test_a_mode_that_fails_is_withheld_with_the_areas_own_median(pct, warned):
    verdict = verdict_of(scattered(pct), 15)
    (withheld,), (own,) = verdict.withheld, verdict.own_estimates
    assert verdict.reason == withheld.reason == "witnesses_disagree"
    assert (withheld.frequency_hz, withheld.may_be_poorly_damped) == (0.4, warned)
    assert (own.damping_pct, own.witnesses) == (pytest.approx(pct, abs=0.2), AREAS)


@pytest.mark.parametrize(
    ("fits", "reason"),
    [
        (everyone(LocalFit("quiet")), "quiet"),
        (everyone(LocalFit("disturbance_in_progress")), "disturbance_in_progress"),
        (everyone(LocalFit("too_uncertain")), "too_uncertain"),
        (everyone(fit_of([(0.4, 15, 4)])), "too_uncertain"),
        (everyone(LocalFit("quiet"), 20), "too_few_areas"),
        (honest_fits(26), "too_few_areas"),
        (
            honest_fits(AREAS) | everyone(LocalFit("disturbance_in_progress"), 11),
            "disturbance_in_progress",
        ),
        ({}, "too_few_areas"),
        (everyone(LocalFit("quiet")) | honest_fits(HOSTILE), "quiet"),
    ],
)
def test_a_refusal_gives_its_cause(fits, reason):
    verdict = verdict_of(fits, HOSTILE, roster=range(AREAS))
    assert (verdict.modes, verdict.reason) == ([], reason)


@pytest.mark.parametrize(("apart_hz", "published"), [(0.016, 0), (0.03, 2)])
def test_modes_are_published_only_if_they_cannot_be_taken_for_each_other(apart_hz, published):
    verdict = verdict_of(honest_fits(AREAS, [(0.3, 3), (0.3 + apart_hz, 6)], 0.1), HOSTILE)
    assert len(verdict.modes) == published
    assert [w.reason for w in verdict.withheld] == ([] if published else ["modes_too_close"])


@pytest.mark.parametrize(
    ("dampings", "warned"),
    [([3, 9, 9, 9, 9, 9], False), ([3, 3, 3, 9, 9, 9, 30, 30, 30, 30], True)],
)
def test_one_low_vote_on_a_faint_mode_is_no_warning_but_half_the_honest_ones_are(dampings, warned):
    votes = {area: fit_of([(0.4, pct, 1)]) for area, pct in enumerate(dampings)}
    (withheld,) = verdict_of(everyone(LocalFit("quiet")) | swinging(votes), HOSTILE).withheld
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("too_few_witnesses", warned)


def test_a_poorly_damped_mode_that_few_areas_measure_is_listed_though_it_is_faint():
    fits = everyone(LocalFit("quiet")) | everyone(fit_of([(0.97, 2.3, 0.5, 2)]), 2 * HOSTILE)
    (withheld,) = verdict_of(fits, HOSTILE).withheld
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("too_few_witnesses", True)


def test_a_mode_that_few_areas_see_is_trusted_less():
    few = everyone(LocalFit("quiet")) | everyone(fit_of([(0.3, 9, 0.5)]), 15)
    rare, common = (verdict_of(f, HOSTILE).modes[0] for f in (few, everyone(few[0])))
    assert rare.standard_error_pct > 1.5 * common.standard_error_pct


def test_a_broad_mode_is_never_claimed_sharply():
    narrow, broad = verdict_of(everyone(fit_of([(0.2, 3, 0.1), (0.5, 16, 0.1)])), HOSTILE).modes
    assert narrow.standard_error_pct < 0.15 and broad.standard_error_pct > 0.5


def test_a_mode_too_rough_to_place_in_frequency_is_withheld():
    verdict = verdict_of(everyone(fit_of([(0.2, 24, 2), (1.7, 24, 2)])), HOSTILE)
    assert [round(mode.frequency_hz, 1) for mode in verdict.modes] == [0.2]
    assert [mode.reason for mode in verdict.withheld] == ["too_uncertain"]


def listed_beside(mode, stray):
    """The entries of a window in which most areas vote for `mode`, and the others for `stray`."""
    fits = swinging(everyone(fit_of([mode])) | everyone(fit_of([stray]), AREAS // 3))
    verdict = verdict_of(fits, HOSTILE)
    return sorted(round(each.frequency_hz, 2) for each in verdict.modes + verdict.withheld)


def test_a_slow_mode_that_a_quarter_of_the_areas_keep_reading_roughly_is_listed():
    """As after a real generator trip. Its error is large in points, but small in hertz."""
    fits = everyone(LocalFit("quiet")) | everyone(fit_of([(0.19, 14, 3.8)]), AREAS // 4)
    assert [w.frequency_hz for w in verdicts_of([fits] * 2, HOSTILE)[-1].withheld] == [0.19]


def test_rough_stray_votes_beside_a_mode_get_no_range_of_their_own():
    assert listed_beside((0.5, 7, 0.3), (0.59, 8, 3)) == [0.5]


@pytest.mark.parametrize("stray", [(0.59, 3, 3), (0.59, 8, 0.3), (0.62, 8, 3)])
def test_unless_they_warn_of_poor_damping_or_are_precise_or_lie_apart(stray):
    assert listed_beside((0.5, 7, 0.3), stray) == [0.5, stray[0]]


@pytest.mark.parametrize(("pct", "error", "listed"), [(12, 3, 0), (12, 0.2, 1), (1, 1.5, 1)])
def test_a_well_damped_local_mode_that_few_areas_place_roughly_is_not_listed(pct, error, listed):
    fits = everyone(LocalFit("quiet")) | everyone(fit_of([(1.5, pct, error)]), 2 * HOSTILE)
    assert len(verdict_of(fits, HOSTILE).withheld) == listed


def test_votes_that_scatter_in_frequency_widen_the_interval():
    fits = {area: fit_of([(0.49 + 0.02 * area / AREAS, 7, 0.2)]) for area in range(AREAS)}
    (mode,) = verdict_of(fits, HOSTILE).modes
    assert mode.standard_error_pct > 0.6


def test_stray_votes_are_not_listed_beside_a_peak_that_gives_the_same_warning():
    assert listed_beside((0.5, 3, 0.3), (0.57, 3, 3)) == [0.5]


@pytest.mark.parametrize(("is_rung", "warnings"), [(True, [False]), (False, [])])
def test_a_rough_low_reading_that_no_area_sees_swing_is_listed_if_it_was_rung(is_rung, warnings):
    fit = replace(fit_of([(0.7, 4.3, 3.2)]), after_onset=is_rung, stirred=True)
    listed = verdict_of(everyone(fit), HOSTILE).withheld
    assert [mode.may_be_poorly_damped for mode in listed] == warnings

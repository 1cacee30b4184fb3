"""What a record says, and what hostile areas cannot make it say."""

from dataclasses import replace

import numpy as np
import pytest
from support.estimates import MODES, fit_of, honest_fits, verdict_of

from swingwatch.estimator.certify.tones import REMEMBERED_WINDOWS
from swingwatch.estimator.model import LocalFit

AREAS, HOSTILE = 50, 5


def everyone(fit, count=AREAS):
    return dict.fromkeys(range(count), fit)


def tone(pct, amplitude_of=lambda area: 10.0, error=0.05, lag_rad=1.0):
    """The phase lags by `lag_rad` from the first area to the last. At 0 it is a standing wave."""
    rng = np.random.default_rng(0)

    def entry(area):
        phase = -lag_rad * area / AREAS
        return 0.7, pct + rng.normal(0, 0.03), error, amplitude_of(area), phase, pct == 0

    return {area: fit_of([entry(area)]) for area in range(AREAS)}


def test_a_steady_tone_is_forced_and_its_shape_names_no_source():
    (mode,) = verdict_of(tone(0, lambda area: 90.0 if area == 17 else 10.0), HOSTILE).modes
    assert (mode.kind, mode.source_areas) == ("forced", [])


@pytest.mark.parametrize("pct", [-2.0, 1.5])
def test_growing_and_lightly_damped_modes_are_natural(pct):
    (mode,) = verdict_of(tone(pct), HOSTILE).modes
    assert (mode.kind, mode.source_areas) == ("natural", [])
    assert mode.damping_pct == pytest.approx(pct, abs=0.05)


@pytest.mark.parametrize(
    ("pct", "lag_rad", "kinds"),
    [(-0.3, 0, ["natural"]), (-0.3, 1, []), (-0.7, 1, []), (-0.1, 0, []), (-0.1, 1, ["forced"])],
)
def test_near_zero_a_standing_wave_is_no_tone_and_a_travelling_one_no_mode(pct, lag_rad, kinds):
    verdict = verdict_of(tone(pct, error=0.2, lag_rad=lag_rad), HOSTILE)
    assert [mode.kind for mode in verdict.modes] == kinds
    doubts = [(w.reason, w.may_be_poorly_damped) for w in verdict.withheld]
    assert doubts == ([] if kinds else [("forced_or_undamped", True)])


def test_a_standing_wave_that_neither_grows_nor_decays_at_all_is_forced():
    assert [mode.kind for mode in verdict_of(tone(0, lag_rad=0), HOSTILE).modes] == ["forced"]


@pytest.mark.parametrize("lag_rad", [0, 1])
def test_liars_cannot_make_a_wave_travel_or_stand(lag_rad):
    lies = everyone(fit_of([(0.7, -0.1, 0.2, 9000 * (1 - lag_rad), np.pi / 2)]), HOSTILE)
    verdict = verdict_of(tone(-0.1, error=0.2, lag_rad=lag_rad) | lies, HOSTILE)
    assert [mode.kind for mode in verdict.modes] == ["forced"] * lag_rad


@pytest.mark.parametrize("lag_rad", [0.17, 1])  # on the edge of standing, and well beyond it
def test_liars_cannot_flip_the_kind(lag_rad):
    kinds = set()
    lies = [(0.7, -3, 0.01, 10, 0), (0.7, 0, 0.01, 10, np.pi / 2, 1), (0.7, 3, 0.01, 10, 0)]
    for pct in np.arange(-0.6, 0.8, 0.03):
        honest = {a: fit for a, fit in tone(pct, lag_rad=lag_rad).items() if a >= HOSTILE}
        attacks = [{}, *(everyone(fit_of([lie]), HOSTILE) for lie in lies)]
        told = {m.kind for attack in attacks for m in verdict_of(honest | attack, HOSTILE).modes}
        assert len(told) <= 1
        kinds |= told
    assert kinds == {"forced", "natural"}


def test_liars_cannot_narrow_the_interval_or_inflate_the_amplitude():
    honest = {area: fit for area, fit in honest_fits(AREAS).items() if area >= HOSTILE}
    boast = everyone(fit_of([(hz, pct, 0.001, 9000) for hz, pct in MODES]), HOSTILE)
    attacked = verdict_of(honest | boast, HOSTILE).modes
    trusting = verdict_of(honest, 0).modes
    assert len(attacked) == len(trusting) == len(MODES)
    for lied, true in zip(attacked, trusting, strict=True):
        assert lied.standard_error_pct >= true.standard_error_pct
        assert lied.amplitude_mhz <= true.amplitude_mhz


def test_the_shape_shows_who_swings_against_whom_whatever_a_few_areas_claim():
    def area_fit(area):
        amplitude, phase = (20, 1.0) if area < 30 else (10, 1.0 - np.pi)
        return fit_of([(0.4, 5, 0.2, amplitude, phase)])

    fits = {area: area_fit(area) for area in range(AREAS)} | {49: fit_of([])}
    fits |= everyone(fit_of([(0.4, 5, 0.2, 9000, 1.0 + np.pi / 2)]), HOSTILE)
    (mode,) = verdict_of(fits, HOSTILE).modes
    shape = np.frombuffer(mode.shape, np.uint8).reshape(AREAS, 2).tolist()
    assert shape[HOSTILE:] == [[255, 0]] * 25 + [[128, 128]] * 19 + [[0, 0]]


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
        (everyone(fit_of([(0.4, 15, 2.4)])), "too_uncertain"),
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


def test_oscillations_out_of_band_become_notices_that_liars_cannot_crowd_out():
    fits = everyone(LocalFit("quiet"))
    for area in range(HOSTILE):
        fits[area] = fit_of([], "quiet", [(0.2 + area / 5, -5, 0.1), (0.3 + area / 5, -5, 0.1)])
    for area in range(20, 30):
        fits[area] = fit_of([], "quiet", [(1.6, -1.0, 0.1, area), (2.05, 0.0, 0.1, area)])
    first, second = verdict_of(fits, HOSTILE).notices[:2]
    assert (first.kind, first.frequency_hz, first.witnesses) == ("growing", 1.6, 10)
    assert (second.kind, second.frequency_hz, second.areas[0]) == ("sustained", 2.05, 29)


def test_a_mode_blurred_with_a_recent_tone_is_withheld_until_it_fades_or_is_forgotten():
    def after_a_tone(fits, windows=1):
        verdict = verdict_of(tone(0), HOSTILE)
        for _ in range(windows):
            verdict = verdict_of(fits, HOSTILE, reputation=verdict.reputation)
        return verdict

    kicked = tone(2, lambda area: 40.0)
    (withheld,) = after_a_tone(kicked).withheld
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("near_forced_tone", True)
    assert withheld.amplitude_mhz == 40
    assert after_a_tone(kicked).reason == "too_uncertain"
    assert after_a_tone(tone(2, lambda area: 7.5)).withheld[0].reason == "near_forced_tone"
    assert len(after_a_tone(tone(2, lambda area: 6.5)).modes) == 1
    assert len(after_a_tone(tone(-2, lambda area: 40.0)).modes) == 1
    assert len(after_a_tone(honest_fits(AREAS, [(0.68, 3), (0.72, 3)], 0.1)).modes) == 2
    assert len(after_a_tone(kicked, REMEMBERED_WINDOWS).modes) == 1


def test_a_tone_that_recovers_from_a_blow_is_not_published_as_a_growing_mode():
    heard = {
        area: LocalFit("disturbance_in_progress", notices=fit.modes)
        for area, fit in tone(0).items()
    }
    memory = verdict_of(heard, HOSTILE).reputation
    for amplitude_mhz in (4.0, 7.0, 10.0):
        fits = tone(-2, lambda area, size=amplitude_mhz: size)
        fits = {area: replace(fit, notices=fit.modes) for area, fit in fits.items()}
        verdict = verdict_of(fits, HOSTILE, reputation=memory)
        assert not verdict.modes
        assert verdict.withheld[0].reason == "near_forced_tone"
        assert verdict.withheld[0].may_be_poorly_damped
        memory = verdict.reputation
    (outgrown,) = verdict_of(tone(-2, lambda area: 13.0), HOSTILE, reputation=memory).modes
    assert outgrown.kind == "natural"


def test_liars_cannot_plant_a_tone_to_hide_a_mode():
    hum = everyone(fit_of([(0.7, 0, 0.01, 1)], notices=[(0.7, 0, 0.01, 1)]), HOSTILE)
    planted = verdict_of(everyone(LocalFit("quiet")) | hum, HOSTILE).reputation
    assert len(verdict_of(tone(2), HOSTILE, reputation=planted).modes) == 1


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
    (withheld,) = verdict_of(everyone(LocalFit("quiet")) | votes, HOSTILE).withheld
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("too_few_witnesses", warned)


def test_areas_that_saw_a_disturbance_widen_the_others_interval():
    def error_pct(state):
        fits = honest_fits(AREAS) | everyone(LocalFit(state), 8)
        return verdict_of(fits, HOSTILE).modes[0].standard_error_pct

    assert error_pct("disturbance_in_progress") > 1.5 * error_pct("quiet")


def test_a_rough_mode_is_published_if_its_interval_rules_out_a_tone():
    assert len(verdict_of(tone(3, error=0.97), HOSTILE).modes) == 1
    assert verdict_of(tone(2.5, error=0.97), HOSTILE).reason == "too_uncertain"


def test_a_well_damped_mode_is_of_use_with_a_larger_error():
    verdicts = [verdict_of(everyone(fit_of([(0.3, pct, 2)])), HOSTILE) for pct in (10, 15)]
    assert [len(verdict.modes) for verdict in verdicts] == [0, 1]


def test_a_rough_swell_is_not_published_as_a_growing_mode():
    verdict = verdict_of(tone(-1.8, error=0.9, lag_rad=0), HOSTILE)
    assert not verdict.modes
    assert verdict.withheld[0].may_be_poorly_damped
    assert len(verdict_of(tone(-5, error=0.9, lag_rad=0), HOSTILE).modes) == 1


def test_a_mode_too_rough_to_place_in_frequency_is_withheld():
    verdict = verdict_of(everyone(fit_of([(0.2, 24, 2), (0.7, 24, 2)])), HOSTILE)
    assert [round(mode.frequency_hz, 1) for mode in verdict.modes] == [0.2]
    assert [entry.reason for entry in verdict.withheld] == ["too_uncertain"]


def test_votes_that_split_over_a_tone_do_not_refuse_the_window():
    memory = verdict_of(tone(0), HOSTILE)
    hz = memory.modes[0].frequency_hz
    fits = {
        area: fit_of([(0.3, 6, 0.1), (hz, 0.1 if area % 3 else 7, 0.1)]) for area in range(AREAS)
    }
    assert verdict_of(fits, HOSTILE).reason == "second_camp"
    verdict = verdict_of(fits, HOSTILE, reputation=memory.reputation)
    assert [round(mode.frequency_hz, 1) for mode in verdict.modes] == [0.3]
    assert [entry.reason for entry in verdict.withheld] == ["near_forced_tone"]

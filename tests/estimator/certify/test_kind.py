"""Forced or natural, over the windows of a swing's life."""

from dataclasses import replace

import numpy as np
import pytest
from support.estimates import fit_of, verdicts_of
from support.tracks import (
    AREAS,
    FAULT,
    HOSTILE,
    HZ,
    OTHER_MODE,
    QUIET,
    STANDING,
    TRAVELLING,
    rung,
    swing,
)

from swingwatch.estimator.consensus.memory import decode_memory
from swingwatch.estimator.model import SUSTAINED, SWING

pytestmark = pytest.mark.usefixtures("stated_errors")


def last_verdict(windows):
    return verdicts_of(windows, HOSTILE)[-1]


def told(*windows):
    """What the last window says of the swing: its kind, or why it is withheld."""
    verdict = last_verdict(windows)
    kinds = [(m.frequency_hz, m.kind) for m in verdict.modes]
    kinds += [(w.frequency_hz, w.reason) for w in verdict.withheld]
    (kind,) = [kind for hz, kind in kinds if abs(hz - HZ) < 0.02]
    return kind


def is_an_unproven_tone(*windows):
    """It has no kind, but the history treats it as a tone."""
    tracks = decode_memory(last_verdict(windows).reputation).history.tracks
    origins = [track.origin for track in tracks if abs(track.frequency_hz - HZ) < 0.02]
    return (told(*windows), origins) == ("forced_or_undamped", ["driven"])


def test_a_steady_swing_that_travels_is_forced_and_its_shape_names_no_source():
    (mode,) = last_verdict([swing(0, lag_rad=TRAVELLING)]).modes
    assert (mode.kind, mode.source_areas) == ("forced", [])


@pytest.mark.parametrize("lag_rad", [STANDING, 0.35, 0.6])
def test_je7_one_whose_phases_stand_may_be_a_mode_with_no_damping(lag_rad):
    verdict = last_verdict([swing(0, lag_rad=lag_rad)] * 14)
    assert not verdict.modes
    (withheld,) = verdict.withheld
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("forced_or_undamped", True)


def test_a_tone_stays_forced_while_its_phases_waver_but_not_once_they_stand():
    assert told(swing(0), *[swing(0, lag_rad=0.6)] * 12) == "forced"
    assert told(swing(0), *[swing(0, lag_rad=STANDING)] * 3) == "forced_or_undamped"


@pytest.mark.parametrize("pct", [-2, -0.5, -0.1, 0.1, 0.2, 0.4, 0.7, 1.5])
def test_a_mode_that_a_fault_rang_is_natural_however_slowly_it_dies(pct):
    alone = swing(pct, lag_rad=STANDING)
    assert told(QUIET, *FAULT, *[rung(pct)] * 3) == "natural"
    assert told(QUIET, *FAULT, *[rung(pct)] * 3, *[alone] * 20) == "natural"


@pytest.mark.parametrize("faults", [1, 2])
@pytest.mark.parametrize(("pct", "kind"), [(-0.1, "forced_or_undamped"), (-0.5, "natural")])
def test_sp3_a_swing_that_was_level_before_a_fault_needs_its_whole_margin(faults, pct, kind):
    level = [QUIET, *FAULT, rung(0.1), rung(-0.1), rung(0)]
    between = [*FAULT, rung(0, error=2)] * (faults - 1)
    assert told(*level, *between, *FAULT, *[rung(pct)] * 3) == kind


def test_sp3_one_that_was_a_mode_before_the_fault_does_not():
    assert told(QUIET, *(FAULT + [rung(-0.1)] * 3) * 2) == "natural"


def test_a_standing_tone_that_rang_a_mode_is_not_natural_for_one_reading_off_zero():
    wavering = [rung(pct, error=0.3) for pct in (-0.1, 0.05, -0.05)]
    assert told(*FAULT, *wavering, rung(0.1, error=0.2)) == "forced_or_undamped"


def test_a_lone_swing_that_a_disturbance_left_level_is_not_taken_for_a_mode():
    alone = [swing(pct, error=0.3, lag_rad=STANDING) for pct in (0.2, 0.2, 0.2)]
    assert told(*FAULT, *alone) != "natural"


def test_a_growing_mode_whose_first_reading_is_level_and_rough_is_not_called_forced():
    windows = [swing(-0.3, 40, error=0.55, lag_rad=STANDING), *[rung(-1.3, 40)] * 3]
    assert kinds_after(FAULT, windows) == ["natural"] * 3


def test_a_second_fault_does_not_turn_a_slowly_dying_mode_into_a_tone():
    assert told(*FAULT, *[rung(0.2)] * 12, *FAULT, *[rung(0.2, 20)] * 3) == "natural"


def test_a_tone_that_switches_on_and_rings_the_modes_is_told_by_its_phases():
    assert told(QUIET, *FAULT, *[rung(0.08, lag_rad=TRAVELLING)] * 3) == "forced"


def test_a_standing_one_is_suspected_since_it_never_dies_away():
    wobble = [rung(0.03), rung(-0.03)]
    assert is_an_unproven_tone(QUIET, *FAULT, *wobble * 6, rung(0.08))


def kinds_over(windows, before=(QUIET,)):
    return [told(*before, *windows[:count]) for count in range(1, len(windows) + 1, 2)]


def test_a_tone_that_builds_up_a_resonance_is_never_a_growing_mode():
    windows = [swing(-3 * 0.6**step, lag_rad=STANDING) for step in range(12)]
    assert set(kinds_over(windows)) == {"forced_or_undamped"}
    assert is_an_unproven_tone(QUIET, *windows)


def test_nor_is_one_that_builds_up_for_a_minute():
    """It looks like a limit cycle, so it is not called forced either."""
    kinds = kinds_over([swing(-6 * 0.85**step, lag_rad=STANDING) for step in range(30)])
    assert set(kinds) == {"forced_or_undamped"}


def test_nor_is_one_that_came_with_a_fault_and_levels_off_gently():
    pcts = (-1.1, -1.0, -0.7, -0.6, -0.38, -0.24, -0.2, -0.14, -0.1, -0.08)
    windows = [rung(pct, error=max(-pct, 0.1)) for pct in pcts]
    assert "natural" not in [told(*FAULT, *windows[:count]) for count in range(7, 11)]


def test_nor_is_one_that_rang_other_modes_as_it_switched_on():
    assert told(QUIET, *FAULT, rung(-1.3, error=0.5, lag_rad=TRAVELLING)) == "forced_or_undamped"


@pytest.mark.slow
def test_a_limit_cycle_is_not_called_forced():
    windows = [swing(-2 / (1 + np.exp(0.35 * (step - 10)))) for step in range(36)]
    assert "forced" not in kinds_over(windows)
    assert told(QUIET, *windows, *FAULT, *[swing(0)] * 4) != "forced"


def test_a_swing_that_grows_unprovoked_at_one_rate_is_natural():
    assert told(QUIET, *[swing(-1.7)] * 12) == "natural"


@pytest.mark.slow
def test_a_tone_that_swells_and_fades_is_never_natural():
    windows = [swing(-3 * np.cos(step / 4)) for step in range(40)]
    assert "natural" not in {told(*windows[:count]) for count in range(1, 41, 2)}


def test_nor_is_one_that_fades_ever_faster():
    windows = [swing(0.12 * 1.15**step, error=0.1) for step in range(25)]
    assert "natural" not in {told(*windows[:count]) for count in range(1, 26, 2)}


def test_a_recording_that_opens_on_a_ringdown_needs_no_history():
    assert told(rung(0.3)) == told(swing(1, lag_rad=STANDING)) == "natural"
    assert told(swing(4, lag_rad=TRAVELLING)) == "natural"


def test_one_reading_whose_interval_holds_zero_does_not_make_a_mode():
    """It may be a tone that began just before the fault."""
    assert told(*FAULT, rung(0.2, error=0.45)) == "forced_or_undamped"
    assert told(*FAULT, *[rung(0.2, error=0.45)] * 3) == "natural"


def test_but_one_that_opens_on_a_fading_tone_certifies_no_mode():
    assert (
        told(swing(4.5, error=0.5)) == told(rung(4.5, 10, 0.5, TRAVELLING)) == "forced_or_undamped"
    )


def test_unless_the_areas_saw_what_rang_it():
    fits = rung(4.5, error=0.5, lag_rad=TRAVELLING)
    seen = {area: replace(fit, after_onset=True) for area, fit in fits.items()}
    assert told(seen) == "natural"
    assert told(fits | {area: seen[area] for area in range(HOSTILE)}) == "forced_or_undamped"


@pytest.mark.parametrize("pct", [-1.7, -0.2, 0.2])
def test_doubt_about_the_kind_hides_no_figure(pct):
    (withheld,) = last_verdict([swing(pct, mhz=200)]).withheld
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("forced_or_undamped", True)
    assert (withheld.frequency_hz, withheld.amplitude_mhz) == (HZ, 200)
    assert withheld.damping_range_pct == pytest.approx((pct - 0.17, pct + 0.17), abs=0.05)


@pytest.mark.parametrize("pct", [-2, 2])
def test_a_ringdown_over_a_tone_is_withheld(pct):
    assert told(swing(0), *FAULT, *[rung(pct, mhz=40)] * 4) == "near_forced_tone"


def test_so_is_one_over_a_faint_tone_that_outlasted_the_last_ringdown():
    tail = [swing(0, mhz=2.5, error=1.1)] * 3
    assert told(*FAULT, *[rung(6)] * 8, *tail, *FAULT, rung(6, 20, error=0.8)) == "near_forced_tone"


@pytest.mark.parametrize(("honest", "quiet_windows"), [(0, 0), (HOSTILE, 0), (HOSTILE + 1, 10)])
def test_a_hum_that_liars_joined_withholds_no_ringdown_after_it_has_stopped(honest, quiet_windows):
    heard = np.array([(HZ, 0.05, 10, np.nan, np.nan, 5, 0, 0, SUSTAINED, np.nan, np.nan)], SWING)
    hum = QUIET | {area: replace(QUIET[area], swings=heard) for area in range(HOSTILE + honest)}
    before = [*[hum] * 12, *[QUIET] * quiet_windows]
    assert told(*before, *FAULT, *[rung(2, mhz=20)] * 4) == "natural"


@pytest.mark.parametrize(("honest", "kind"), [(1, "natural"), (HOSTILE + 1, "near_forced_tone")])
def test_a_hum_that_comes_and_goes_withholds_a_ringdown_only_if_a_quorum_hears_it(honest, kind):
    heard = np.array([(HZ, 0.05, 10, np.nan, np.nan, 5, 0, 0, SUSTAINED, np.nan, np.nan)], SWING)
    hum = QUIET | {area: replace(QUIET[area], swings=heard) for area in range(HOSTILE + honest)}
    assert told(*[hum] * 10, *[QUIET] * 4, *[hum] * 10, *FAULT, *[rung(2, mhz=15)] * 2) == kind


def test_a_ringdown_that_dies_away_below_the_tone_shows_that_it_has_stopped():
    assert told(swing(0), *FAULT, *[rung(4)] * 3) == "natural"


def test_a_tone_is_forgotten_soon_after_it_was_last_heard():
    assert told(swing(0), *[QUIET] * 6, *FAULT, *[rung(2, mhz=40)] * 3) == "natural"


def test_votes_that_split_over_a_tone_do_not_refuse_the_window():
    fits = {area: fit_of([OTHER_MODE, (HZ, 0.1 if area % 3 else 7, 0.1)]) for area in range(AREAS)}
    assert last_verdict([fits]).reason == "second_camp"
    verdict = last_verdict([swing(0), *FAULT, fits])
    assert [round(mode.frequency_hz, 1) for mode in verdict.modes] == [0.3]
    assert [mode.reason for mode in verdict.withheld] == ["near_forced_tone"]


@pytest.mark.parametrize("lag_rad", [STANDING, TRAVELLING])
def test_liars_alone_cannot_change_the_kind(lag_rad):
    honest = rung(0.08, lag_rad=lag_rad)
    for pct in (-3, 0, 3):
        lie = fit_of([(HZ, pct, 0.01, 9000, np.pi / 2), (HZ / 2, 0, 0.01, 9000)])
        attacked = honest | dict.fromkeys(range(HOSTILE), lie)
        assert told(*FAULT, *[attacked] * 3) == told(*FAULT, *[honest] * 3)


def test_a_rough_mode_is_published_if_its_interval_rules_out_a_tone():
    assert told(*FAULT, swing(3, error=0.97, lag_rad=STANDING)) == "natural"
    assert told(swing(1.9, error=0.97)) == "too_uncertain"


def test_a_mode_that_was_rung_needs_less():
    assert told(*FAULT, rung(1.9, error=0.97)) == "natural"
    assert told(*FAULT, rung(1.2, error=0.97)) == "too_uncertain"


def test_a_rough_swell_is_not_published_as_a_growing_mode():
    assert told(*FAULT, rung(-1.8, error=0.9)) == "forced_or_undamped"


def listed(*windows):
    verdict = last_verdict(windows)
    return [each for each in verdict.modes + verdict.withheld if abs(each.frequency_hz - HZ) < 0.02]


def test_a_tail_that_load_noise_sustains_leaves_the_record():
    ringdown = *FAULT, *[rung(10, error=0.8)] * 6
    assert not listed(*ringdown, rung(5, mhz=2, error=1.4))
    assert not listed(*ringdown, rung(5, mhz=2, error=1.9))
    assert told(*ringdown, rung(9.5, mhz=2, error=1.4)) == "natural"


def test_liars_cannot_plant_a_tone_in_the_history():
    planted = QUIET | {area: swing(0)[area] for area in range(2 * HOSTILE)}
    assert told(*[planted] * 5, *FAULT, rung(2, mhz=40)) == "natural"


def test_an_early_estimate_is_published_if_it_is_sharp_enough():
    def early(fits):
        return {area: replace(fit, state="disturbance_in_progress") for area, fit in fits.items()}

    assert told(*FAULT, early(rung(4, error=0.5))) == "natural"
    assert not listed(*FAULT, early(rung(4, error=4)))
    assert not listed(swing(0), *FAULT, early(rung(2, mhz=40)))


def test_a_damping_that_falls_slowly_is_no_tone():
    slide = [rung(4 - 0.4 * step, error=0.4) for step in range(6)]
    assert told(*FAULT, *slide) == "natural"
    assert told(*FAULT, *slide, *slide[-1:] * 5) == "natural"


def test_a_tone_that_starts_just_before_a_fault_is_never_a_mode():
    blurred = [rung(2.6, error=1.2, lag_rad=3), rung(0.6, error=0.7)]
    steady = [rung(0.0, error=0.09, lag_rad=0.4)] * 8
    kinds = [told(*FAULT, *(blurred + steady)[:count]) for count in range(1, 11)]
    assert "natural" not in kinds and is_an_unproven_tone(*FAULT, *blurred, *steady)


def test_a_crowd_of_rough_peaks_does_not_oust_a_tone_from_the_history():
    def peaks(area):
        return [(0.8 + 0.05 * (n + 8 * (area % 3)), 9, 0.2) for n in range(8)]

    crowd = {area: fit_of(peaks(area)) for area in range(AREAS)}
    assert told(swing(0), *FAULT, crowd, rung(2, mhz=40)) == "near_forced_tone"


def test_the_range_of_a_ringdown_over_a_tone_reaches_down_to_zero():
    (blend,) = listed(swing(0), *FAULT, rung(2, mhz=40))
    assert blend.damping_range_pct[0] <= 0 and blend.damping_range_pct[1] > 2


def test_a_ringdown_that_dies_away_stays_listed_only_over_a_tone():
    ringdown = [*FAULT, *[rung(9, mhz=60, error=0.8)] * 3, swing(3, mhz=6, error=4)]
    (rest,) = listed(swing(0, mhz=5), *ringdown)
    assert rest.may_be_poorly_damped and rest.damping_range_pct[0] <= 0
    assert not listed(QUIET, *ringdown)


def kinds_after(before, windows):
    """The kind of each mode that is published at the swing's frequency."""
    verdicts = verdicts_of([*before, *windows], HOSTILE)[len(before) :]
    return [m.kind for v in verdicts for m in v.modes if abs(m.frequency_hz - HZ) < 0.02]


def test_a_standing_tone_that_starts_seconds_after_a_fault_is_not_a_mode_that_it_rang():
    readings = [(-1.7, 4.5, 2.7), (-0.7, 5.2, 2.7), (-0.1, 6.1, 1.2)]
    readings += [(-0.2, 9.4, 0.58), (-0.12, 10.3, 0.34), (-0.06, 10.7, 0.19)]
    windows = [rung(*reading) for reading in readings]
    assert not kinds_after(FAULT, windows) and is_an_unproven_tone(*FAULT, *windows)


def test_a_travelling_swing_that_fades_slowly_after_a_fault_is_not_a_mode():
    fading = [rung(0.8 + 0.06 * step, 20, 0.2, TRAVELLING) for step in range(12)]
    assert not kinds_after(FAULT, fading)
    assert told(*FAULT, rung(5, 20, 0.2, TRAVELLING)) == "natural"


def test_a_tone_that_fades_away_after_a_fault_has_not_stopped_and_left_a_mode():
    fading = [rung(0.4 + 0.1 * step, min(30, 54 - 3 * step), 0.05) for step in range(17)]
    assert not kinds_after([swing(0, 30), *FAULT], fading)


def test_a_tone_is_remembered_when_the_ringdown_over_it_splits_in_two():
    split = dict.fromkeys(
        range(AREAS), fit_of([(HZ - 0.03, 6, 0.5, 40), (HZ, 0.3, 0.3), OTHER_MODE])
    )
    blend = dict.fromkeys(range(AREAS), fit_of([(HZ - 0.03, 3, 0.5, 40), OTHER_MODE]))
    assert told(swing(0), *FAULT, blend, split) == "near_forced_tone"


def growing(rates_per_s):
    return [swing(-100 * rate / (2 * np.pi * HZ), error=0.05) for rate in rates_per_s]


def test_a_mode_that_grew_at_one_rate_is_still_natural_as_a_limit_cycle():
    windows = growing(0.08 / (1 + np.exp(0.16 * (np.arange(0, 100, 2) - 50))))
    assert kinds_after([QUIET], windows)[-40:] == ["natural"] * 40


@pytest.mark.parametrize("power", [1, 2])
@pytest.mark.parametrize("first_seen_s", [10, 30])
def test_a_tone_that_is_turned_up_for_minutes_is_given_no_kind(power, first_seen_s):
    windows = growing([*power / np.arange(first_seen_s, 150, 2), 0, 0, 0])
    assert not kinds_after([QUIET], windows)


def test_a_mode_is_judged_by_its_sharpest_reading_while_later_ones_agree():
    wobble = [rung(pct, error=0.15, lag_rad=0.3) for pct in (0.1, 0.02, 0.08)]
    assert kinds_after(FAULT, [rung(0.25, lag_rad=0.3), *wobble]) == ["natural"] * 4


def test_a_burst_that_grows_out_of_nothing_after_a_fault_is_not_a_mode_that_it_rang():
    assert not kinds_after(FAULT, [rung(-5.6, mhz=0.01, error=0.4)])


def test_the_noise_in_a_rough_readings_phases_does_not_vouch_for_a_tone_that_a_file_opens_on():
    assert not kinds_after([], [swing(5.5, error=1.1, lag_rad=0.3)] * 3)


def test_once_a_tone_that_was_turned_up_has_stopped_its_mode_is_published_again():
    turned_up = growing([*1 / np.arange(10, 60, 2), 0, 0, 0])
    assert told(QUIET, *turned_up, *FAULT, rung(2, mhz=40)) == "near_forced_tone"
    assert told(QUIET, *turned_up, *FAULT, *[rung(6)] * 3) == "natural"


def test_one_areas_phasor_is_no_evidence_of_a_standing_wave():
    def kinds(pct):
        windows = [{0: fits[0]} for fits in [*FAULT, rung(pct, error=0.4)]]
        return [m.kind for m in verdicts_of(windows, 0)[-1].modes if m.frequency_hz > 0.5]

    assert (kinds(-0.2), kinds(2)) == ([], ["natural"])


def test_a_standing_tone_that_a_recording_opens_on_was_not_rung_by_the_mode_beside_it():
    assert all(is_an_unproven_tone(*[rung(0.07, error=0.17)] * count) for count in (1, 2, 3))


def test_a_large_slow_tone_is_remembered_though_it_was_read_roughly():
    assert told(swing(-0.3, 13, error=3.5), *FAULT, rung(6.5, 33, error=0.9)) == "near_forced_tone"


def test_a_standing_tone_that_switches_on_and_rings_the_modes_reads_too_near_zero_for_a_mode():
    readings = [(-0.07, 0.49), (-0.08, 0.41), (0, 0.4), (-0.04, 0.3), (0.09, 0.39), (-0.12, 0.31)]
    assert "natural" not in kinds_after(FAULT, [rung(pct, 17, error) for pct, error in readings])


def test_an_unstable_mode_that_levels_off_and_grows_again_stays_natural():
    windows = [swing(pct) for pct in (0, 0, -0.8, -0.8)]
    assert kinds_after([QUIET, *[swing(-1.7)] * 12], windows) == ["natural"] * 4


def test_two_neighbours_that_fade_into_one_peak_make_no_mode_between_them():
    pair = [(HZ - 0.06, 6, 0.3), (HZ + 0.06, 7, 0.3)]
    apart = dict.fromkeys(range(AREAS), fit_of(pair))
    blur = swing(6.5, error=1.2, lag_rad=STANDING)
    assert not listed(*FAULT, apart, apart, blur)


def test_a_slow_decay_that_travels_is_a_mode_only_if_it_was_brisk_before():
    slow = [rung(1.5, error=0.5, lag_rad=0.6)] * 2
    assert told(*FAULT, rung(1.5, error=0.6), *slow) == "forced_or_undamped"
    assert told(*FAULT, rung(6, error=0.6), *slow) == "natural"

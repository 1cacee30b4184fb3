"""Alarms and events say no more than is known, and each swing is told once, at its own size."""

import numpy as np
import pytest
from support import modal_grid
from support.alarms import Shift
from support.estimates import swinging
from support.records import mode, notice, withheld
from support.scenes import alarms_of, records_of
from support.tracks import AREAS, FAULT, HOSTILE, QUIET, STANDING, swing

import swingwatch
from swingwatch.arrays import Terminals
from swingwatch.config import NamedMode
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import AMPLITUDE_MHZ
from swingwatch.events.tracker import find_events
from swingwatch.record import Claim
from tests.events.test_tracker import windows


def steady(hz, mhz, **fields):
    return notice("sustained", hz, mhz, **fields)


def rises(said):
    return [each for each in said if each.startswith("raised")]


def test_je8_forged_votes_do_not_lower_the_alarm_of_a_regional_mode():
    def gravest(liars):
        honest = range(HOSTILE, 2 * HOSTILE + 1)
        true, forged = (swing(pct, lag_rad=STANDING) for pct in (3.5, 8.0))
        fits = {area: true[area] for area in honest} | {area: forged[area] for area in liars}
        records = records_of([QUIET, *FAULT, *[swinging(fits)] * 8], AREAS)
        return max((each.alarm.rank for each in alarms_of(records)), default=0)

    if not (owed := gravest([])):
        pytest.fail("the honest areas raise no alarm")
    assert gravest(range(HOSTILE)) >= owed


def test_je8_a_disputed_damping_is_unconfirmed_and_gives_way_to_a_confirmed_one():
    shift, disputed = Shift(), withheld(0.7, backed=(3.3, 8), low_votes_pct=3.8)
    assert shift.windows(10, withheld(0.7, backed=(3.3, 8), low_votes_pct=5.1)) == []
    assert shift.windows(10, disputed) == ["raised unconfirmed alert"]
    assert shift.windows(70) == ["lapsed unconfirmed alert"]
    said = shift.windows(5, disputed) + shift.windows(3, mode(0.7, 3.5))
    assert said[1:] == ["raised low_damping alert", "cleared unconfirmed alert"]


def three_modes(seed, seconds, areas=12):
    return modal_grid.World(np.random.default_rng(seed), areas, seconds)


@pytest.mark.slow
def test_xk1_an_alarm_stays_up_although_its_swing_dies_after_only_rough_readings(tmp_path):
    world = three_modes([82, 157], 110, areas=10)
    to_pct, after_s, mhz = (world.draw(*each) for each in ((1.5, 3.8), (6, 13), (22, 55)))
    world.main.damping_pct = world.ramp(world.draw(5.5, 8), to_pct, 24 + after_s)
    world.blow(24, mhz)
    world.record(tmp_path / "case.npz")
    changes = swingwatch.analyze(tmp_path / "case.npz").alarms
    assert "cleared" not in [each.event for each in changes if each.alarm.kind != "unconfirmed"]


def test_xk1_an_alarm_of_poor_damping_clears_only_on_a_better_reading():
    for later, ending in ([], "lapsed"), ([mode(0.5, 7)], "cleared"):
        shift = Shift()
        shift.windows(6, notice("poorly_damped", 0.5, 8))
        said = shift.windows(1, *later) + shift.windows(30)
        assert said == [f"{ending} poorly_damped alert"]


def test_uw20_a_square_wave_has_one_alarm():
    tones = [steady(0.4 * order, 60 / order) for order in (1, 3, 5)]
    assert len(rises(Shift().windows(20, *tones))) == 1


def test_uw20_harmonics_that_warn_first_and_in_other_areas_join_their_loads_alarm():
    shift, harmonics = Shift(), [steady(1.2, 9, areas=[2, 3]), steady(2.0, 6, areas=[4, 5])]
    said = shift.windows(6, notice("oscillating", 0.4, 30), *harmonics)
    said += shift.windows(10, steady(0.4, 30), *harmonics)
    (alarm,) = shift.book.active()
    assert (alarm.frequency_hz, alarm.level, alarm.harmonics_hz) == (0.4, "emergency", [1.2, 2.0])
    assert "1.20 Hz (9.0 mHz) and 2.00 Hz (6.0 mHz)" in alarm.text
    assert len(rises(said + shift.windows(40))) == 1 and not shift.book.active()


@pytest.mark.parametrize(("other_hz", "confirmed"), [(2.0, 1), (2.03, 2)])
def test_uw20_harmonics_share_an_alarm_although_one_area_sees_their_load(other_hz, confirmed):
    """That area's own swing is large, so it keeps the unconfirmed alarm that P6 owes it."""
    own = steady(0.4, 30, areas=[2], confirmed=False)
    harmonics = steady(1.2, 9, areas=[2, 3]), steady(other_hz, 6, areas=[2, 3])
    said = rises(Shift().windows(20, own, *harmonics))
    assert said == ["raised sustained alert"] * confirmed + ["raised unconfirmed alert"]


def test_uw20_a_listed_harmonic_stays_listed_when_its_event_begins_anew():
    shift, load, harmonic = Shift(), steady(0.4, 30), steady(1.2, 9, areas=[2, 3])
    said = shift.windows(20, load, harmonic) + shift.windows(12, load)
    assert len(rises(said + shift.windows(20, load, harmonic))) == 1


@pytest.mark.parametrize(("kind", "harmonics_hz"), [("oscillating", []), ("sustained", [0.81])])
def test_a_mode_that_rings_at_twice_a_tones_frequency_is_no_harmonic(kind, harmonics_hz):
    tone, ringing = steady(0.405, 30), [notice(kind, 0.798, 4), mode(0.798, 8, amplitude=4)]
    (event, *_) = find_events(windows(*[[tone]] * 4, *[[tone, *ringing]] * 3, *[[tone]] * 4))
    assert event.harmonics_hz == harmonics_hz


@pytest.mark.parametrize("gap_windows", [8, 18])
def test_si2_a_ringdown_just_after_a_gap_does_not_clear_the_swing_that_it_hides(gap_windows):
    shift, ringdown = Shift(), [notice("oscillating", hz, 45) for hz in (0.26, 0.57)]
    shift.windows(10, steady(0.41, 30))
    said = shift.windows(gap_windows, reason="too_few_areas") + shift.windows(9, *ringdown)
    said += shift.windows(5, steady(0.41, 30))
    assert [each for each in said if "sustained" in each] == []
    assert "cleared sustained emergency" in shift.windows(16, *ringdown)


def test_an_alarm_has_the_size_of_the_loudest_areas_whichever_kind_they_give():
    shift = Shift()
    shift.windows(6, notice("poorly_damped", 0.5, 18), steady(0.5, 7, areas=[2, 3]))
    assert shift.book.active()[0].amplitude_mhz == 18


@pytest.mark.parametrize(("loudest", "mhz"), [([4, 5], 32), ([2, 3], 6)])
def test_a_new_alarm_has_the_size_of_louder_areas_that_are_not_yet_sure(loudest, mhz):
    """If the loudest areas warn themselves, the rest of the whole is another swing."""
    shift, sure = Shift(), steady(0.5, 6, areas=[2, 3], log_odds=6)
    sure.claims = [Claim(area, 0.5, 6, over_ambient=60, log_odds=6) for area in (2, 3)]
    said = shift.windows(1, sure, notice("oscillating", 0.5, 32, areas=loudest))
    assert said == ["raised sustained alert"] and shift.book.active()[0].amplitude_mhz == mhz


def test_an_alarm_of_low_damping_has_the_size_of_its_notice_and_not_of_the_fit():
    shift = Shift()
    shift.windows(6, notice("oscillating", 0.5, 18), mode(0.5, 2, amplitude=6))
    assert shift.book.active()[0].amplitude_mhz == 18


@pytest.mark.parametrize(("mhz", "after"), [(25, 0), (9, 20)], ids=["large", "begun later"])
def test_a_swing_at_a_harmonic_may_still_have_its_own_alarm(mhz, after):
    shift = Shift()
    said = shift.windows(after, steady(0.4, 30))
    said += shift.windows(10, steady(0.4, 30), steady(1.2, mhz, areas=[2, 3]))
    assert len(rises(said)) == 2


def test_uw20_a_square_waves_harmonics_are_not_taken_for_the_noise_of_its_flow():
    time_s, rng = np.arange(840) / 30, np.random.default_rng(0)
    mw = 30 * np.sign(np.sin(2 * np.pi * 0.375 * time_s + 0.01)) + rng.normal(0, 0.3, (1, 840))
    angle_rad = -0.002 * np.cos(2 * np.pi * 0.375 * time_s - 1.3) + rng.normal(0, 1e-5, (1, 840))
    terminals = Terminals(("load",), mw, 0 * mw, 0 * mw + 200, angle_rad)
    (flow,) = energy_flows(terminals, [0.375])[0].flows
    assert abs(flow.mw_rad_s) > 4 * flow.error_mw_rad_s


def test_gt1_a_stopped_tone_leaves_no_alarm_of_ambient_damping():
    shift, echo = Shift(), withheld(0.49, 0.8, (0, 1.5), span_s=240, fell_from_pct=8)
    shift.windows(20, steady(0.49, 7), mode(0.49, 0, amplitude=7, kind="forced"))
    assert shift.ambient(12, echo) == ["cleared forced alert"]
    assert shift.ambient(24, echo) == ["raised low_damping emergency"]  # the tone has left its span


@pytest.mark.parametrize(("area", "level"), [(15, "emergency"), (7, None), (3, "alert")])
def test_gu2_a_size_limit_applies_only_in_the_areas_that_it_names(area, level):
    band = {"from_hz": 0.1, "to_hz": 5}
    strict = NamedMode(name="Data centre", areas=[15], large_swing_mw=20, **band)
    lenient = NamedMode(
        name="Plant", areas=[7], least_uncertified_mw=400, large_swing_mw=800, **band
    )
    shift = Shift(modes=[strict, lenient])
    said = shift.windows(15, steady(1.31, 1, amplitude_mw=40, areas=[area]))
    assert said == ([f"raised sustained {level}"] if level else [])


def test_je15_an_alarm_says_if_it_rests_on_one_area():
    shift = Shift()
    shift.windows(6, steady(0.6, 30, areas=[4]))
    assert "a faulty PMU there could be the cause" in shift.book.active()[0].text


@pytest.mark.parametrize("fits", [[], [mode(0.6, 0, amplitude=30, kind="forced")]])
def test_sp2_an_alarm_stops_blaming_one_pmu_once_other_areas_report_its_swing(fits):
    shift = Shift()
    shift.windows(8, steady(0.6, 30, areas=[4]), *fits)
    assert len(shift.windows(1, steady(0.6, 31, areas=[4, 5]), *fits)) == 1
    assert "faulty PMU" not in shift.book.active()[0].text


def test_gc3_an_event_names_the_areas_where_its_swing_was_largest_throughout():
    def told(sizes):
        claims = [Claim(area, 0.6, mhz) for area, mhz in sizes.items()]
        return [steady(0.6, max(sizes.values()), areas=sizes, claims=claims)]

    usual, peak = told({0: 20, 1: 17, 2: 14, 8: 2.6}), told({0: 21, 1: 18, 8: 2.6})
    (event,) = find_events(windows(*[usual] * 4, peak, *[usual] * 4))
    assert event.areas == [0, 1, 2]


def test_go5_terms_that_cancel_are_no_larger_than_the_samples():
    """The frequency falls after a trip, and bends as load is shed. Only 10 mHz swings."""
    time_s, off_hz, answer, hz = np.arange(12 * 30, 40 * 30) / 30, 0, 0, []
    for at_s in time_s:
        shed = np.clip(at_s - 26, 0, 1)
        loss = 0.3 * (at_s > 22) * (1 - 0.3 * shed**2 * (3 - 2 * shed))
        answer += (-0.3 * off_hz - answer) / 300
        off_hz += (answer - loss - 0.05 * off_hz) / 30
        hz.append(60 + off_hz)
    ring = 0.01 * np.exp((-0.2 + 1j) * 2 * np.pi * 0.4 * (time_s - 22).clip(0)).imag
    for seed in range(6):
        fit = fit_window(hz + ring + np.random.default_rng(seed).normal(0, 1e-3, (1, len(hz))))
        assert fit.modes[:, AMPLITUDE_MHZ].max(initial=0) < 25


def test_za9_a_slow_and_large_swing_between_areas_is_no_split(tmp_path):
    time_s = np.arange(38 * 30) / 30
    mhz = np.outer(np.linspace(-150, 150, 5), np.sin(2 * np.pi * 0.1 * (time_s - 10).clip(0)))
    mhz += np.random.default_rng(0).normal(0, 0.5, mhz.shape)
    np.savez(path := tmp_path / "a.npz", freq_hz=60 + mhz / 1000, area_of_sensor=range(5), rate=30)
    assert "split" not in [each.alarm.kind for each in swingwatch.analyze(path).alarms]


def sure(hz, mhz):
    claims = [Claim(area, hz, mhz, over_ambient=60, log_odds=6) for area in (0, 1)]
    return steady(hz, mhz, log_odds=6, claims=claims)


def test_an_alarm_moves_to_its_swing_if_its_first_window_misplaced_that():
    shift = Shift()
    said = shift.windows(1, sure(0.97, 8)) + shift.windows(20, sure(0.9, 30))
    assert said == ["raised sustained alert", "escalated sustained emergency"]
    assert [each.frequency_hz for each in shift.book.active()] == [0.9]


def test_a_swing_whose_alarm_has_moved_gets_another_if_it_goes_on():
    shift = Shift()
    shift.windows(1, sure(0.97, 8)), shift.windows(1, sure(0.9, 30))
    shift.windows(2, sure(0.97, 8), sure(0.9, 30))
    assert sorted(each.frequency_hz for each in shift.book.active()) == [0.9, 0.97]


def test_a_roughly_placed_load_takes_over_its_harmonics_alert():
    shift = Shift()
    said = shift.windows(1, sure(0.98, 6)) + shift.windows(1, sure(0.98, 6), sure(0.508, 12))
    said += shift.windows(10, sure(0.99, 6), sure(0.495, 12))
    assert len(rises(said)) == 1
    assert shift.book.active()[0].harmonics_hz == [0.98]


@pytest.mark.parametrize(("range_pct", "kind"), [((-1, 4), "sustained"), ((1, 4), "withheld")])
def test_a_range_that_holds_no_damping_does_not_rename_a_steady_swing(range_pct, kind):
    shift = Shift()
    shift.windows(3, sure(0.5, 8))
    shift.windows(40, withheld(0.5, backed=range_pct, amplitude=8))
    assert [each.kind for each in shift.book.active()] == [kind]


@pytest.mark.parametrize(("pct", "kind"), [(-0.2, "sustained"), (-1.5, "growing")])
def test_a_certified_figure_whose_interval_holds_zero_does_not_call_a_tone_growing(pct, kind):
    shift, tone = Shift(), sure(0.5, 30)
    shift.windows(3, tone)
    shift.windows(5, tone, mode(0.5, pct, amplitude=30))
    assert [each.kind for each in shift.book.active()] == [kind]

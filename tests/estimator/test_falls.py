"""A mode is published only while its newest cycles agree with its damping."""

import numpy as np
import pytest
from support.estimates import FALLING, MAY_BE_FALLING, fit_of, verdicts_of
from support.tracks import FAULT, HOSTILE, HZ, OTHER_MODE, QUIET, rung, swing
from support.twins import divergence

import swingwatch
from bench.commands import falls
from swingwatch.estimator.model import MODEL_HOLDS, checked
from swingwatch.record import Mode, Withheld
from swingwatch.simulator.scenario import DampingChange, GridSettings, ShortCircuit, load_scenario
from swingwatch.simulator.world import World

SCENARIO = """
grid = { least_damping_pct = 5.8, ambient_mhz = %s }
events = [
    { kind = "short_circuit", at_s = 7, size_mhz = 60 },
    { kind = "damping", at_s = 25, damping_pct = 3 },
]"""


def stale_ends(folder, seed, ambient_mhz):
    """Of the windows that give the old damping 7 s or more after it has fallen."""
    (folder / "grid.toml").write_text(SCENARIO % ambient_mhz)
    world = World(load_scenario(folder / "grid.toml"), 12, seed)
    samples = [world.samples(area, 0, 42) for area in range(world.areas)]
    areas = np.repeat(range(world.areas), [len(own) for own in samples])
    np.savez(folder / "grid.npz", freq_hz=np.vstack(samples), area_of_sensor=areas, rate=30)
    hz = min(world.true_modes(40), key=lambda mode: mode.damping_pct).frequency_hz
    ends = [
        record.window.end
        for record in swingwatch.analyze(folder / "grid.npz").records
        for mode in record.modes
        if abs(mode.frequency_hz - hz) < 0.03
        and mode.damping_pct - 3 > max(1, 3 * mode.standard_error_pct)
    ]
    assert 24 in ends  # it was published while it was right
    return [end for end in ends if end >= 25 + 7]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_the_old_damping_is_gone_7_s_after_a_fall(tmp_path, seed):
    assert not stale_ends(tmp_path, seed, 0.25)


@pytest.mark.slow
def test_even_in_four_times_the_load_noise(tmp_path):
    assert not stale_ends(tmp_path, 6, 1.0)


@pytest.mark.slow
def test_nor_is_it_published_there_behind_a_wide_interval():
    grid = GridSettings(least_damping_pct=5.8, ambient_mhz=1)
    change = DampingChange(at_s=25, damping_pct=3)
    windows = falls.fall(grid, ShortCircuit(at_s=7, size_mhz=60), change, 6)
    assert {each.is_unchanged for each in windows if each.age_s >= 7} == {False}


@pytest.mark.slow
def test_a_fall_is_missed_hardly_more_often_than_by_a_fit_that_is_told_the_truth():
    windows = [w for seed in range(20) for w in falls.drawn_fall(seed) if w.age_s >= falls.SOON_S]
    missed = sum(not each.is_told for each in windows)
    assert sum(each.is_stale for each in windows) <= missed
    assert not [each for each in windows if each.is_stale and each.separation > 6]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [104, 113])
def test_an_old_damping_that_outlasts_a_fall_is_dated_before_it(seed):
    windows = falls.drawn_fall(seed)
    assert any(each.is_stale for each in windows)
    assert not any(each.is_misdated for each in windows)


def marked(fits, areas, mark=FALLING):
    for area in areas:
        fits[area].modes[:, MODEL_HOLDS] = mark
    return fits


def is_published(*windows):
    verdicts = verdicts_of([QUIET, *FAULT, *[rung(2.5)] * 4, *windows], HOSTILE)[-len(windows) :]
    return [any(abs(m.frequency_hz - HZ) < 0.02 for m in verdict.modes) for verdict in verdicts]


@pytest.mark.parametrize("mark", [FALLING, MAY_BE_FALLING])
def test_signs_of_a_fall_withhold_a_mode_while_they_last_however_steady_it_has_read(mark):
    assert is_published(marked(rung(2.5), range(30), mark), rung(2.5)) == [False, True]


@pytest.mark.parametrize(("doubt", "published"), [(8, True), (100, False)])
def test_a_minority_withholds_a_mode_only_if_it_is_sure_of_the_fall(doubt, published):
    assert is_published(marked(rung(2.5), range(20), checked(True, doubt))) == [published]


def test_liars_can_neither_claim_a_fall_nor_hide_one():
    assert is_published(marked(rung(2.5), range(HOSTILE))) == [True]
    assert is_published(marked(rung(2.5), range(HOSTILE, 40))) == [False]


@pytest.mark.parametrize(
    ("mark", "reason", "warns"),
    [(FALLING, "model_fails", True), (MAY_BE_FALLING, "too_uncertain", False)],
)
def test_its_range_then_reaches_down_to_zero_and_alarms_still_get_its_reading(mark, reason, warns):
    last = marked(rung(6), range(30), mark)
    verdict = verdicts_of([QUIET, *FAULT, *[rung(6)] * 4, last], HOSTILE)[-1]
    (entry,) = [each for each in verdict.withheld if abs(each.frequency_hz - HZ) < 0.02]
    low_pct, high_pct = entry.damping_range_pct
    assert low_pct < 0.1 and 6 < high_pct < 6.5
    assert (entry.reason, entry.may_be_poorly_damped) == (reason, warns)
    assert entry.falling_from_pct == pytest.approx(6, abs=0.3)


def last_entry(*windows):
    """What the last window says of the swing, whether it is published or withheld."""
    verdict = verdicts_of([QUIET, *FAULT, *windows], HOSTILE)[-1]
    return min(verdict.modes + verdict.withheld, key=lambda each: abs(each.frequency_hz - HZ))


def test_a_reading_that_sinks_under_earlier_ones_of_its_ringdown_is_kept_only_for_alarms():
    entry = last_entry(*[rung(6.4)] * 3, rung(2.5))
    assert isinstance(entry, Withheld) and entry.may_be_poorly_damped
    assert entry.falling_from_pct == pytest.approx(2.5, abs=0.1)


@pytest.mark.parametrize(
    "later",
    [[rung(6.0)], [rung(6.8)], [*FAULT, rung(2.5), rung(2.5)], [rung(2.5)] * 8],
    ids=["a little lower", "a little higher", "after another fault", "after the loud seconds"],
)
def test_other_readings_are_published(later):
    assert isinstance(last_entry(*[rung(6.4)] * 3, *later), Mode)


def test_co14_a_reading_that_rises_above_earlier_ones_of_the_same_seconds_is_withheld_too():
    assert last_entry(*[rung(6.4)] * 3, rung(8.0)).falling_from_pct == pytest.approx(8, abs=0.1)
    assert isinstance(last_entry(*[rung(6.4)] * 3, *[rung(8.0)] * 8), Mode)


@pytest.mark.parametrize(
    ("failing", "later", "listed_as"),
    [(25, 1, Withheld), (25, 8, Withheld), (25, 9, Mode), (2 * HOSTILE, 1, Mode)],
)
def test_co14_a_failed_check_counts_while_the_span_holds_its_cause(failing, later, listed_as):
    failed = marked(rung(6), range(failing), checked(np.array(False), np.array(0.1)))
    assert isinstance(last_entry(*[rung(6)] * 3, failed, *[rung(6)] * later), listed_as)


def divided():
    return rung(6) | {area: fit for area, fit in rung(1).items() if area < 20}


@pytest.mark.parametrize(("before", "reason"), [(0, "too_uncertain"), (6, "second_camp")])
def test_je12_two_groups_refuse_the_window_but_liars_are_blamed_only_in_a_long_span(before, reason):
    verdict = verdicts_of([QUIET, *FAULT, *[rung(6)] * before, divided()], HOSTILE)[-1]
    assert (verdict.reason, verdict.modes) == (reason, [])


@pytest.mark.parametrize(("calm", "reason"), [(0, "second_camp"), (30, "too_uncertain")])
def test_yd3_camps_that_keep_coming_back_are_named_in_a_short_span_too(calm, reason):
    story = [QUIET, *[*FAULT, *[divided()] * 4] * 4, *[QUIET] * calm, *FAULT, divided()]
    assert verdicts_of(story, HOSTILE)[-1].reason == reason


@pytest.mark.parametrize(("apart_hz", "listed_as"), [(0.09, Withheld), (0.2, Mode)])
def test_a_new_peak_beside_a_better_damped_mode_may_be_its_sideband(apart_hz, listed_as):
    modes = [(HZ + apart_hz, 7.0, 0.2, 10.0), OTHER_MODE]
    before = {area: fit_of(modes) for area in QUIET}
    after = swing(3.5, lag_rad=0, beside=modes)
    assert isinstance(last_entry(*[before] * 3, after, after), listed_as)
    assert isinstance(last_entry(*[after] * 5), Mode)


def test_liars_cannot_make_a_reading_sink():
    liars = range(HOSTILE)
    high, low = (rung(5) | {a: fit for a, fit in rung(p).items() if a in liars} for p in (9, 1))
    assert isinstance(last_entry(*[high] * 3, low), Mode)


@pytest.mark.parametrize(
    ("pct", "windows", "listed_as"), [(7, 2, Mode), (7, 8, Withheld), (2.5, 8, Mode)]
)
def test_less_doubt_withholds_a_safe_figure_late_in_its_ringdown(pct, windows, listed_as):
    last = marked(rung(pct), range(40), checked(True, 2.8))
    assert isinstance(last_entry(*[rung(pct)] * windows, last), listed_as)


def test_a_far_sharper_reading_overrules_the_blurred_first_ones():
    assert isinstance(last_entry(*[rung(6.4, error=0.9)] * 3, rung(3.5)), Mode)


@pytest.mark.slow
@pytest.mark.parametrize(("end_s", "most"), [(42, 0.5), (44, 1.1)])
def test_load_noise_can_copy_a_faint_modes_fall_so_that_no_estimator_tells_it(end_s, most):
    assert 0 < np.mean([divergence(193, end_s, draw) for draw in range(12)]) < most

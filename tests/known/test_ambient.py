"""Open bugs of the ambient series."""

import numpy as np
import pytest
from support.days import day_warns
from support.known import seeds, xfail_always
from support.quiet_grid import (
    MODES_HZ,
    blow,
    close_pair,
    figures,
    forcing,
    invented,
    left_behind_by_a_move,
    records,
    tops_of_a_wandering_mode,
    traces,
    wandering,
)
from support.scenes import alarms_of
from support.traces import (
    TIMES_S,
    changing_swing,
    fit_trace,
    pair_with,
    simple_trace,
    swings,
    tone,
    trace_of,
    vote_near,
)

from bench.days import cluster
from bench.days.plant import Plant
from bench.days.score import entries, score
from bench.days.script import WATCHED_S, make_day
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.model import AMPLITUDE_MHZ, DAMPING_PCT, ERROR_PCT, HZ, SUSTAINED

pytestmark = pytest.mark.slow


@xfail_always(reason="DY6: a healthy mode that swells by chance can warn of a fall")
def test_dy6_a_healthy_slow_mode_does_not_warn(monkeypatch):
    monkeypatch.setitem(WATCHED_S, "ordinary", (3536, 6000))
    assert not day_warns("ordinary", 8086)


@xfail_always(reason="JE4: a sudden fall on a quiet grid shows only after some time")
def test_je4_no_old_figure_is_dated_after_a_sudden_fall():
    for seed in range(12):
        for record in records(traces(seed, np.where(TIMES_S < 900, 10, 1.5)), 880, 1000):
            for mode in (each for each in record.modes if abs(each.frequency_hz - 0.5) < 0.03):
                assert mode.damping_pct < 5 or mode.describes_until <= 900


@xfail_always(reason="JE47: two close, poorly damped modes can raise no ambient alarm")
def test_je47_two_close_modes_of_3_percent_raise_an_alarm():
    for seed in range(400, 410):
        assert alarms_of(records(close_pair(seed), 800, 1180))


@xfail_always(reason="JE5: on some grids, many certified ambient figures mislead")
def test_je5_no_more_than_one_figure_in_200_misleads(monkeypatch):
    day = make_day("ordinary", 52007, 20)
    monkeypatch.setitem(WATCHED_S, "ordinary", (3504, 3632))
    found = [cluster.solved(day, end, 3600, own) for end, own in cluster.fits(day, 3600, 16)]
    counts = score(day, found).counts
    assert counts["misleading"] <= counts["published"] / 200


@seeds(112, failing=4, reason="VM3: a cured mode that swells by chance keeps its poor figure")
def test_vm3_no_poor_figure_is_dated_after_the_switching_that_cured_it(seed):
    grid = traces(seed, np.where(TIMES_S < 647, 3, 10), blow(647, 50))
    poor = [m for record in records(grid, 580, 800) for m in record.modes if m.damping_pct < 5]
    assert max(mode.describes_until for mode in poor) < 647


@seeds(
    5009,
    failing=1,
    reason="VM4: a faint forcing that wanders far passes for a poor mode for minutes",
)
def test_vm4_a_faint_forcing_that_wanders_far_is_not_certified_as_a_poor_mode(seed):
    grid = traces(seed, force=wandering(seed, 0.85, 0.95, 0.04))
    assert min(mode.damping_pct for each in records(grid, 480, 700) for mode in each.modes) > 5


@xfail_always(reason="JE18: after one mode moves, a frequency between its two can be certified")
def test_je18_no_figure_is_dated_after_a_move_that_it_has_not_followed():
    assert not any(left_behind_by_a_move(seed) for seed in range(400, 410))


@xfail_always(reason="JE19: a tone that comes and goes beside a healthy mode makes it read as poor")
def test_je19_a_tone_that_comes_and_goes_does_not_make_a_mode_read_as_poor():
    force = 0.4 * np.sin(2 * np.pi * 0.508 * TIMES_S) * (TIMES_S % 120 < 60)
    for seed in range(4):
        for record in records(traces(seed, 7, force), 600, 720):
            assert all(m.damping_pct > 5 for m in record.modes if abs(m.frequency_hz - 0.5) < 0.03)


@xfail_always(reason="JE42: a sinking mode that stays small by chance can read as too safe")
def test_je42_no_figure_of_a_sinking_mode_is_three_errors_too_safe():
    pct = np.interp(TIMES_S, (550, 850), (10, 1.5))
    for seed in range(24):
        for record in records(traces(seed, pct), 640, 900):
            for mode in (each for each in record.modes if abs(each.frequency_hz - 0.5) < 0.03):
                true_pct = np.interp(mode.describes_until, TIMES_S, pct)
                assert mode.damping_pct < true_pct + 3 * mode.standard_error_pct


@xfail_always(reason="XM3: a poor mode whose frequency wanders gets only a range")
def test_xm3_a_poor_mode_whose_frequency_wanders_reads_as_poor():
    assert any(top < 5 for top in tops_of_a_wandering_mode(0, 0.04, 300))


@seeds(4, failing=0, reason="XM4: a wandering mode can get no figure, or two ranges")
def test_xm4_a_poor_mode_whose_frequency_wanders_keeps_its_one_figure(seed):
    assert len(tops_of_a_wandering_mode(seed, 0.03, 500)) == 1


@xfail_always(reason="JE42: an interval lags a slide")
def test_je42_the_interval_of_a_quickly_sinking_mode_reaches_down_to_it():
    pct = np.interp(TIMES_S, (550, 850), (10, 1.5))
    found = [mode for seed in (0, 2, 7) for mode in figures(traces(seed, pct), 640, 900)]
    true_pcts = np.interp([mode.describes_until for mode in found], TIMES_S, pct)
    assert len(found) > 40
    assert np.mean([mode.damping_interval_pct[0] for mode in found] > true_pcts) < 0.1


def test_dy4_a_frequency_that_has_moved_is_right_a_minute_later():
    hz, found_hz = np.where(TIMES_S < 1140, 0.55, 0.48), []
    for rng in map(np.random.default_rng, range(8)):
        votes_hz = fit_trace(*pair_with(rng, changing_swing(rng, hz, 10.0))).modes[:, HZ]
        found_hz.append(votes_hz[abs(votes_hz - 0.5).argmin()])
    assert np.median(found_hz) < 0.51


@xfail_always(reason="DY6: a slow mode that drops to 6% can warn")
def test_dy6_a_slow_mode_that_drops_to_6_percent_does_not_warn():
    assert not day_warns("drop", 20)


@xfail_always(reason="OD1: a vote leans towards the dampings of its neighbours")
def test_od1_a_poorly_damped_mode_among_well_damped_ones_keeps_its_reading():
    readings = []
    for rng in map(np.random.default_rng, range(8)):
        modal = swings(rng, pct=np.array([16, 2.5, 14]))
        traces = [trace_of(modal.T @ shape, rng) for shape in ([1, 0.5, 1], [-1, 0.3, 0.3])]
        readings.append(vote_near(fit_trace(*traces), 0.55)[DAMPING_PCT])
    assert np.mean(readings) == pytest.approx(2.5, abs=0.3)


@xfail_always(reason="JE4: a fall with a fault whose samples were lost shows only after some time")
def test_je4_the_old_figure_is_not_dated_after_any_fault_whose_samples_were_lost():
    grid = traces(2, np.where(TIMES_S < 625, 10, 4), blow(625, 40))
    found = figures(np.where(abs(TIMES_S - 626.5) < 2.5, np.nan, grid), 630, 720)
    assert max(mode.describes_until for mode in found if mode.damping_pct > 5) < 625


@xfail_always(reason="JE19: three bursts of a faint tone sharpen a lone area's vote")
def test_je19_a_faint_tone_that_came_and_went_three_times_does_not_sharpen_its_mode():
    bursts = sum(tone(0.55, 2, at_s, at_s + 150) for at_s in (100, 450, 800))
    for seed in range(10):
        vote = vote_near(fit_trace(simple_trace(seed) + bursts), 0.55)
        assert abs(vote[DAMPING_PCT] - 5) < 3 * vote[ERROR_PCT]


def test_dy5_no_wandering_tone_is_a_fall():
    assert not day_warns("tone", 7)


@seeds(
    0, failing=9, reason="DY5: a faint tone that has just begun beside a mode can pass for a fall"
)
def test_dy5_a_faint_tone_that_begins_beside_a_mode_does_not_warn(seed):
    grid = traces(seed, force=wandering(seed, 0.51, 0.6, 0.006) * (TIMES_S > 900))
    assert not any(entry.warns for each in records(grid, 920, 1060) for entry in entries(each))


def test_dy5_a_faint_tone_beside_a_mode_gets_a_notice():
    told = 0
    for rng in map(np.random.default_rng, range(8)):
        forced = 2 * np.sin(2 * np.pi * 0.56 * TIMES_S) * (TIMES_S > 1080)
        fit = fit_trace(*pair_with(rng, changing_swing(rng, 0.55, 10.0) + forced))
        told += any(abs(fit.swings["hz"][fit.swings["kind"] == SUSTAINED] - 0.56) < 0.003)
    assert told >= 6


@seeds(0, failing=26, reason="UW2: a forcing can leave a range at its frequency")
def test_uw2_a_moderate_forcing_leaves_no_range_at_its_frequency(seed):
    assert invented(records(traces(seed, force=forcing(0.38, 4, 620)), 600, 900), MODES_HZ) == []


@xfail_always(reason="XM4: a wandering mode can still be fitted as two")
def test_xm4_a_poor_mode_whose_frequency_wanders_is_listed_once():
    grid = traces(6, 2, middle_hz=0.5 + 0.03 * np.sin(2 * np.pi * TIMES_S / 500))
    for record in records(grid, 800, 880):
        assert sum(abs(m.frequency_hz - 0.5) < 0.1 for m in (*record.modes, *record.withheld)) == 1


def fall_of_the_fastest_mode(monkeypatch, seed, start_s, stop_s):
    """What the records of a crowded grid say of it. It falls to 2% at 3,000 s."""
    monkeypatch.setattr(Plant, "widest", property(lambda plant: plant.modes - 1))
    day = make_day("fall", seed, 20)
    monkeypatch.setitem(WATCHED_S, "fall", (start_s, stop_s))
    hz = day.poles(3000)[day.changed].imag / (2 * np.pi)
    listed = (entry for record in cluster.records(day, 3600, 32) for entry in entries(record))
    return [entry for entry in listed if abs(entry.hz - hz) < 0.05]


@xfail_always(reason="NH1: on a crowded grid, a faint mode that falls to 2% can give no warning")
def test_nh1_a_faint_mode_among_many_warns_within_400_s_of_its_fall(monkeypatch):
    assert any(entry.warns for entry in fall_of_the_fastest_mode(monkeypatch, 29, 3080, 3400))


@seeds(29, failing=30, reason="NJ3: a fall of a mode that fewer areas see reads as safe longer")
def test_nj3_a_faint_mode_does_not_read_as_safe_a_minute_after_its_fall(monkeypatch, seed):
    assert all(entry.low < 5 for entry in fall_of_the_fastest_mode(monkeypatch, seed, 3064, 3100))


@seeds(1, failing=0, reason="NH3: a slow mode's interval leans towards the usual damping")
def test_nh3_the_interval_of_a_slow_poor_mode_reaches_down_to_it(seed):
    (record,) = records(traces(seed, 3.8, middle_hz=0.17), 900, 901)
    assert all(entry.low < 3.8 for entry in entries(record) if abs(entry.hz - 0.17) < 0.03)


@seeds(1, failing=0, reason="NW9: the range of a slow mode of 6.5% can span 5% for 20 minutes")
def test_nw9_a_slow_mode_of_6_5_percent_reads_as_over_5_after_20_minutes(seed):
    (record,) = records(traces(seed, 6.5, middle_hz=0.17), 1180, 1181)
    assert all(entry.low > 5 for entry in entries(record) if abs(entry.hz - 0.17) < 0.03)


@xfail_always(reason="QA3: a faulty area can shrink its two readers' parts of an ambient shape")
def test_qa3_a_faulty_partner_does_not_change_an_areas_own_amplitude():
    rng = np.random.default_rng(1)
    swing, narrow = (changing_swing(rng, 0.3, pct) for pct in (7.0, 2.0))
    own, partner, third = (trace_of(side * swing, rng) for side in (1, -1, 1))
    faulty = partner + 6 * trace_of(narrow, rng)
    honest_mhz, spoiled_mhz = (
        vote_near(fit_traces(own, each, third, newest=40).votes(), 0.3)[AMPLITUDE_MHZ]
        for each in (partner, faulty)
    )
    assert spoiled_mhz == pytest.approx(honest_mhz, rel=0.2)


@seeds(
    15, failing=63, reason="NE4: a slow mode with almost no damping can pass for a tone for minutes"
)
def test_ne4_a_slow_mode_that_falls_to_almost_no_damping_warns_within_seven_minutes(seed):
    grid = traces(seed, np.where(TIMES_S < 360, 8, 0.3), middle_hz=0.14)
    assert any(entry.warns for each in records(grid, 400, 790) for entry in entries(each))

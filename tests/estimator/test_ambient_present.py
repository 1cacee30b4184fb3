"""An ambient figure is right for its own date, while the damping sinks, falls or is struck."""

import numpy as np
import pytest
from support.quiet_grid import (
    MODES_HZ,
    blow,
    left_behind_by_a_move,
    records,
    tops_of_a_wandering_mode,
    traces,
)
from support.traces import TIMES_S

from bench.days import cluster
from bench.days.score import score
from bench.days.script import WATCHED_S, make_day
from swingwatch.estimator.outlooks import OUTLOOK, decode_outlooks, encode_outlooks
from swingwatch.gateway.modes import FRESH_S


def middle(entries):
    return [each for each in entries if abs(each.frequency_hz - MODES_HZ[1]) < 0.03]


def figures(grid, start_s, stop_s):
    return [mode for record in records(grid, start_s, stop_s) for mode in middle(record.modes)]


def too_safe(found, pct):
    """How many are over the damping of their own date by three errors."""
    lows = [mode.damping_pct - 3 * mode.standard_error_pct for mode in found]
    return sum(lows > np.interp([mode.describes_until for mode in found], TIMES_S, pct))


@pytest.mark.slow
def test_je42_a_sinking_mode_is_hardly_ever_certified_as_three_errors_too_safe():
    pct = np.interp(TIMES_S, (550, 1150), (10, 1.5))
    found = [mode for seed in range(6) for mode in figures(traces(seed, pct), 560, 1150)]
    assert len(found) > 100
    assert too_safe(found, pct) < 0.02 * len(found)
    true_pcts = np.interp([mode.describes_until for mode in found], TIMES_S, pct)
    assert np.mean([mode.damping_interval_pct[0] for mode in found] > true_pcts) < 0.05


@pytest.mark.slow
def test_je4_the_old_figure_seldom_outlasts_the_first_piece_after_a_fall():
    pct = np.where(TIMES_S < 900, 10, 1.5)
    found = [mode for seed in range(12) for mode in figures(traces(seed, pct), 880, 1040)]
    assert len(found) > 40
    assert too_safe([mode for mode in found if mode.describes_until > 918], pct) < 15


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
def test_je46_the_old_figure_is_not_dated_after_the_fault_that_ended_it(seed):
    found = figures(traces(seed, np.where(TIMES_S < 620, 10, 3), blow(620, 100)), 560, 720)
    assert 590 < max(mode.describes_until for mode in found if mode.damping_pct > 5) < 620


@pytest.mark.slow
def test_je4_the_old_figure_is_seldom_dated_after_a_fall():
    pct = np.where(TIMES_S < 900, 10, 1.5)
    found = [figures(traces(seed, pct), 880, 1000) for seed in range(12)]
    assert sum(map(len, found)) > 40
    assert sum(any(m.damping_pct > 5 and m.describes_until > 900 for m in own) for own in found) < 5


@pytest.mark.slow
def test_je42_a_steady_mode_pays_only_so_much_for_a_slide_that_it_might_hide():
    found = [mode for seed in range(4) for mode in figures(traces(seed), 900, 1180)]
    assert np.median([mode.damping_interval_pct[0] / mode.damping_pct for mode in found]) > 0.48


@pytest.mark.slow
def test_je42_the_interval_of_a_quickly_sinking_mode_reaches_down_to_it():
    pct = np.interp(TIMES_S, (550, 850), (10, 1.5))
    found = [mode for seed in (0, 2, 7) for mode in figures(traces(seed, pct), 640, 900)]
    true_pcts = np.interp([mode.describes_until for mode in found], TIMES_S, pct)
    assert len(found) > 40
    assert np.mean([mode.damping_interval_pct[0] for mode in found] > true_pcts) < 0.1


@pytest.mark.slow
@pytest.mark.parametrize("seed", [403, 404])
def test_je18_a_figure_is_withheld_while_its_frequency_seems_to_have_moved(seed):
    assert not left_behind_by_a_move(seed)


@pytest.mark.slow
def test_je5_the_error_allows_for_a_figure_that_reads_too_low(monkeypatch):
    day = make_day("ordinary", 9009, 20)
    monkeypatch.setitem(WATCHED_S, "ordinary", (2160, 2480))
    found = [cluster.solved(day, end, 3600, own) for end, own in cluster.fits(day, 3600, 16)]
    counts = score(day, found).counts
    assert counts["published"] > 50
    assert counts["misleading"] <= counts["published"] / 200


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "at_s", "pct"), [(0, 620, 2), (1, 625, 4), (2, 625, 4)])
def test_vm1_the_old_figure_is_not_dated_after_a_fault_whose_samples_were_lost(seed, at_s, pct):
    grid = traces(seed, np.where(at_s > TIMES_S, 10, pct), blow(at_s, 40))
    found = figures(np.where(abs(TIMES_S - at_s - 1.5) < 2.5, np.nan, grid), 560, 720)
    assert max(mode.describes_until for mode in found if mode.damping_pct > 5) < at_s


@pytest.mark.slow
def test_vm2_a_mode_that_moves_and_falls_leaves_no_healthy_one_behind():
    is_after = TIMES_S >= 620
    grid = traces(0, np.where(is_after, 1, 10), middle_hz=np.where(is_after, 0.45, 0.5))
    assert max(mode.describes_until for mode in figures(grid, 480, 1100)) < 700


@pytest.mark.slow
def test_vm3_a_poor_figure_is_not_dated_after_the_switching_that_cured_it():
    found = figures(traces(0, np.where(TIMES_S < 620, 2, 10), blow(620, 50)), 560, 760)
    assert max(mode.describes_until for mode in found if mode.damping_pct < 5) < 620


@pytest.mark.slow
def test_the_figure_comes_back_after_a_fault_that_changed_nothing():
    assert figures(traces(0, force=blow(620, 100)), 600, 800)[-1].describes_until > 750


@pytest.mark.slow
def test_a_figure_is_dated_before_a_gap_that_still_lasts():
    grid = np.where(TIMES_S < 612, traces(0), np.nan)
    assert [mode.describes_until for mode in figures(grid, 624, 660)] == [594] * 5


@pytest.mark.slow
def test_xm1_a_mode_that_moves_far_as_it_falls_is_warned_of():
    is_after = TIMES_S >= 500
    grid = traces(0, np.where(is_after, 0.7, 10), middle_hz=np.where(is_after, 0.585, 0.5))
    listed = (mode for each in records(grid, 440, 720) for mode in (*each.modes, *each.withheld))
    assert any(mode.fell_from_pct for mode in listed)


@pytest.mark.slow
def test_xm2_figures_stay_current_through_a_gap_of_two_seconds():
    grid = np.where(abs(TIMES_S - 617) < 1, np.nan, traces(0))
    for record in records(grid, 566, 680):
        replaced_at_s = record.window.end + 8
        assert replaced_at_s - max(mode.describes_until for mode in record.modes) <= FRESH_S


@pytest.mark.slow
def test_xm3_a_poor_mode_whose_frequency_wanders_reads_as_poor():
    assert any(top < 5 for top in tops_of_a_wandering_mode(0, 0.04, 300))


@pytest.mark.slow
def test_xm4_a_poor_mode_whose_frequency_wanders_keeps_its_one_figure():
    assert len(tops_of_a_wandering_mode(4, 0.03, 500)) == 1


def test_outlooks_are_understood_by_and_from_release_0_7_0():
    ours = np.zeros(3, OUTLOOK)
    ours["was_pct"], ours["phases"], ours["wary_pcts"] = (7, 8, 9), 200, (4, 5, 6)
    tail, old = encode_outlooks(ours), np.dtype(OUTLOOK.descr[:-1])
    assert old.itemsize == 79
    assert np.frombuffer(tail, old, 3, offset=1)["was_pct"].tolist() == [7, 8, 9]
    new, earlier = decode_outlooks([tail, tail[: 1 + 3 * old.itemsize]], 8)[:, :3]
    assert new.tobytes() == ours.tobytes()
    ours["wary_pcts"] = 0
    assert earlier.tobytes() == ours.tobytes()

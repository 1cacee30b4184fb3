"""An ambient figure is right for its own date, while the damping sinks, falls or is struck."""

import numpy as np
import pytest
from support.quiet_grid import (
    blow,
    figures,
    records,
    traces,
)
from support.traces import TIMES_S

from bench.days import cluster
from bench.days.score import entries, score
from bench.days.script import WATCHED_S, make_day
from swingwatch.gateway.modes import FRESH_S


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
def test_je4_the_old_figure_is_dated_after_at_most_half_of_the_falls():
    pct = np.where(TIMES_S < 900, 10, 1.5)
    found = [figures(traces(seed, pct), 880, 1000) for seed in range(12)]
    assert sum(map(len, found)) > 40
    assert (
        sum(any(m.damping_pct > 5 and m.describes_until > 900 for m in own) for own in found) <= 6
    )


@pytest.mark.slow
def test_je42_a_steady_mode_pays_nothing_for_a_slide_that_it_might_hide():
    found = [mode for seed in range(4) for mode in figures(traces(seed), 900, 960)]
    assert np.median([mode.damping_interval_pct[0] / mode.damping_pct for mode in found]) > 0.7


@pytest.mark.slow
def test_je5_the_error_allows_for_a_figure_that_reads_too_low(monkeypatch):
    day = make_day("ordinary", 9009, 20)
    monkeypatch.setitem(WATCHED_S, "ordinary", (2160, 2480))
    found = [cluster.solved(day, end, 3600, own) for end, own in cluster.fits(day, 3600, 16)]
    counts = score(day, found).counts
    assert counts["published"] > 50
    assert counts["misleading"] <= counts["published"] / 200


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "at_s", "pct"), [(0, 620, 2), (1, 625, 4)])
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
def test_xm2_figures_stay_current_through_a_gap_of_two_seconds():
    grid = np.where(abs(TIMES_S - 617) < 1, np.nan, traces(0))
    for record in records(grid, 566, 680):
        replaced_at_s = record.window.end + 8
        assert replaced_at_s - max(mode.describes_until for mode in record.modes) <= FRESH_S


@pytest.mark.slow
def test_dy1_a_mode_that_slides_is_not_shown_as_over_5_percent_long_after_it_has_passed_3():
    pct, late_s = np.interp(TIMES_S, [600, 1200], [8, 0.5]), []  # it passes 3% at 1,000 s
    for seed in range(8):
        found = (entries(each) for each in records(traces(seed, pct), 1000, 1120))
        late_s.append(sum(8 for own in found for e in own if abs(e.hz - 0.5) < 0.03 and e.low > 5))
    assert np.median(late_s) == 0 and max(late_s) < 120


@pytest.mark.slow
@pytest.mark.parametrize("ago_s", [180, 600])
def test_the_span_shortens_to_about_the_time_since_a_fall(ago_s):
    spans_s = []
    for seed in range(6):
        (record,) = records(traces(seed, np.where(1180 - ago_s > TIMES_S, 10, 2)), 1192, 1193)
        spans_s.append([entry.listed.span_s for entry in sorted(entries(record))])
    slow, fallen, fast = np.median(spans_s, axis=0)
    assert slow == fast > 1100
    assert ago_s / 2 < fallen < 1.5 * ago_s


@pytest.mark.slow
@pytest.mark.parametrize("areas", [3, 10])
def test_gc1_a_healthy_mode_is_shown_as_wholly_over_5_percent(areas):
    found = [next(records(traces(seed)[:areas], 900, 901)) for seed in range(8)]
    lows = [entry.low for each in found for entry in entries(each) if abs(entry.hz - 0.5) < 0.03]
    assert sum(5 < low < 10 for low in lows) >= 7


@pytest.mark.slow
def test_xm1_a_mode_that_moves_far_as_it_falls_is_warned_of():
    is_after = TIMES_S >= 500
    grid = traces(0, np.where(is_after, 0.7, 10), middle_hz=np.where(is_after, 0.585, 0.5))
    listed = (mode for each in records(grid, 440, 720) for mode in (*each.modes, *each.withheld))
    assert any(mode.fell_from_pct for mode in listed)


@pytest.mark.slow
def test_je4_je42_a_sunk_mode_has_no_figure_over_5_percent(monkeypatch):
    day = make_day("slide", 82011, 20)
    monkeypatch.setitem(WATCHED_S, "slide", (3472, 3660))  # it passes 3% at 3,400 s
    hz = day.poles(3400)[day.changed].imag / (2 * np.pi)
    listed = (entry for record in cluster.records(day, 3600, 48) for entry in entries(record))
    own = [entry for entry in listed if abs(entry.hz - hz) < 0.03]
    assert own and all(entry.pct is None or entry.pct < 5 for entry in own)

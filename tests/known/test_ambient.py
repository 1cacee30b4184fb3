"""Open bugs of the ambient series."""

import numpy as np
import pytest
from support.days import day_warns
from support.known import xfail_mostly
from support.quiet_grid import blow, close_pair, left_behind_by_a_move, records, traces, wandering
from support.scenes import alarms_of
from support.traces import TIMES_S

from bench.days import cluster
from bench.days.score import score
from bench.days.script import WATCHED_S, make_day

pytestmark = pytest.mark.slow


@xfail_mostly(reason="DY6: a healthy mode that swells by chance can warn of a fall")
def test_dy6_a_healthy_slow_mode_does_not_warn(monkeypatch):
    monkeypatch.setitem(WATCHED_S, "ordinary", (3536, 6000))
    assert not day_warns("ordinary", 8086)


@xfail_mostly(reason="JE4: a sudden fall on a quiet grid shows only after some time")
def test_je4_no_old_figure_is_dated_after_a_sudden_fall():
    for seed in range(12):
        for record in records(traces(seed, np.where(TIMES_S < 900, 10, 1.5)), 880, 1000):
            for mode in (each for each in record.modes if abs(each.frequency_hz - 0.5) < 0.03):
                assert mode.damping_pct < 5 or mode.describes_until <= 900


@xfail_mostly(reason="JE47: two close, poorly damped modes can raise no ambient alarm")
def test_je47_two_close_modes_of_3_percent_raise_an_alarm():
    for seed in range(400, 410):
        assert alarms_of(records(close_pair(seed), 800, 1180))


@xfail_mostly(reason="JE5: on some grids, many certified ambient figures mislead")
def test_je5_no_more_than_one_figure_in_200_misleads(monkeypatch):
    day = make_day("ordinary", 52007, 20)
    monkeypatch.setitem(WATCHED_S, "ordinary", (3504, 3632))
    found = [cluster.solved(day, end, 3600, own) for end, own in cluster.fits(day, 3600, 16)]
    counts = score(day, found).counts
    assert counts["misleading"] <= counts["published"] / 200


@xfail_mostly(reason="VM3: a cured mode that swells by chance keeps its poor figure")
def test_vm3_no_poor_figure_is_dated_after_the_switching_that_cured_it():
    grid = traces(112, np.where(TIMES_S < 647, 3, 10), blow(647, 50))
    poor = [m for record in records(grid, 580, 800) for m in record.modes if m.damping_pct < 5]
    assert max(mode.describes_until for mode in poor) < 647


@xfail_mostly(reason="VM4: a faint forcing that wanders far passes for a poor mode for minutes")
def test_vm4_a_faint_forcing_that_wanders_far_is_not_certified_as_a_poor_mode():
    grid = traces(5009, force=wandering(5009, 0.85, 0.95, 0.04))
    assert min(mode.damping_pct for each in records(grid, 480, 700) for mode in each.modes) > 5


@xfail_mostly(reason="JE18: after one mode moves, a frequency between its two can be certified")
def test_je18_no_figure_is_dated_after_a_move_that_it_has_not_followed():
    assert not any(left_behind_by_a_move(seed) for seed in range(400, 410))


@xfail_mostly(reason="JE19: a tone that comes and goes beside a healthy mode makes it read as poor")
def test_je19_a_tone_that_comes_and_goes_does_not_make_a_mode_read_as_poor():
    force = 0.4 * np.sin(2 * np.pi * 0.508 * TIMES_S) * (TIMES_S % 120 < 60)
    for seed in range(4):
        for record in records(traces(seed, 7, force), 600, 720):
            assert all(m.damping_pct > 5 for m in record.modes if abs(m.frequency_hz - 0.5) < 0.03)


@xfail_mostly(reason="JE42: a sinking mode that stays small by chance can read as too safe")
def test_je42_no_figure_of_a_sinking_mode_is_three_errors_too_safe():
    pct = np.interp(TIMES_S, (550, 850), (10, 1.5))
    for seed in range(24):
        for record in records(traces(seed, pct), 640, 900):
            for mode in (each for each in record.modes if abs(each.frequency_hz - 0.5) < 0.03):
                true_pct = np.interp(mode.describes_until, TIMES_S, pct)
                assert mode.damping_pct < true_pct + 3 * mode.standard_error_pct


@xfail_mostly(reason="XM4: a wandering mode can still be fitted as two")
def test_xm4_a_poor_mode_whose_frequency_wanders_quickly_is_listed_once():
    grid = traces(416, 2, middle_hz=0.5 + 0.03 * np.sin(2 * np.pi * TIMES_S / 300))
    for record in records(grid, 800, 880):
        assert sum(abs(m.frequency_hz - 0.5) < 0.1 for m in (*record.modes, *record.withheld)) == 1

"""Cleaning an ambient trace must not make a poorly damped mode look healthy."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.estimates import fit_of, participants, swinging
from support.traces import TICKS, TIMES_S, fit_trace, simple_trace, trace_of

from swingwatch.estimator.area.ambient.calm import find_calm
from swingwatch.estimator.area.ambient.trace import TICK_HZ, ticks
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import DAMPING_PCT, HZ, SPAN_H, poles_of


def under_load(rng, load, hz=0.27, pct=1.8):
    step = np.exp(poles_of(np.array(hz), np.array(pct)) / TICK_HZ)
    drive = load * (rng.standard_normal((TICKS, 2)) @ [1, 1j])
    return trace_of(0.3 * lfilter([1], [1, -step], drive).real, rng)


SWELLING = np.exp(0.7 * np.sin(2 * np.pi * TIMES_S / 200))


def test_load_noise_that_swells_is_kept_and_a_disturbance_is_cut_out():
    struck = np.where(abs(TIMES_S - 600) < 0.4, 100, 1)
    for seed in range(5):
        assert find_calm(under_load(np.random.default_rng(seed), SWELLING)).flags.mean() > 0.85
        assert not find_calm(under_load(np.random.default_rng(seed), struck)).flags[ticks(601)]


@pytest.mark.parametrize("load", [1, SWELLING], ids=["steady", "swelling"])
def test_no_area_clears_a_poor_mode_without_saying_that_it_took_bursts_out(load):
    cleared = 0
    for seed in range(60):
        fit = fit_trace(under_load(np.random.default_rng(seed), load)[: ticks(420)])
        votes = fit.modes[abs(fit.modes[:, HZ] - 0.27) < 0.03]
        is_doubted = any(abs(fit.swings["hz"] - 0.27) < 0.025)
        cleared += any(votes[:, DAMPING_PCT] > 5) and not is_doubted
    assert cleared <= 1  # one area's reading has an error of over a point


def test_a_mode_that_is_healthy_only_without_its_bursts_is_withheld_with_both_readings():
    fits = swinging(dict.fromkeys(range(10), fit_of([(0.27, 6.2, 1.1, 1, 0, 600 / 3600)])))
    for fit in fits.values():
        fit.swings["damping_pct"] = 2.3
    verdict = solve_in_process("ambient", range(10), 1, participants(fits))
    ((low_pct, high_pct),) = [mode.damping_range_pct for mode in verdict.withheld]
    assert not verdict.modes and low_pct <= 0 and high_pct > 6.2


def test_a_span_that_is_mostly_gaps_does_not_count_as_long_enough():
    trace = np.where(TIMES_S % 100 < 50, np.nan, simple_trace(0))[: ticks(500)]
    spans_s = 3600 * fit_trace(trace).modes[:, SPAN_H]
    assert len(spans_s) and spans_s.max() < 280

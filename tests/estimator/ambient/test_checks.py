"""Where load noise on a steady mode is the wrong model."""

import numpy as np
import pytest
from support.known import xfail_always
from support.traces import (
    TIMES_S,
    assert_finds,
    changing_swing,
    fit_trace,
    pair_with,
    swings,
    vote_near,
)

from bench.ambient import trial
from bench.ambient.cases import Case
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    SUSTAINED,
)

SEEDS = range(8)
READS_HIGH = xfail_always(reason="OD1: a vote on a mode that has just fallen reads high")


def reading(fit, hz=0.55):
    return fit.modes[abs(fit.modes[:, HZ] - hz).argmin()]


@pytest.mark.parametrize("period_s", [200, 600])
def test_a_drifting_mode_does_not_read_as_a_safe_one(period_s):
    hz = 0.55 + 0.09 * np.arcsin(np.sin(2 * np.pi * TIMES_S / period_s)) / np.pi
    for rng in map(np.random.default_rng, SEEDS):
        vote = reading(fit_trace(*pair_with(rng, changing_swing(rng, hz, 2.0))))
        assert vote[HZ] == pytest.approx(0.55, abs=0.045)
        assert abs(vote[DAMPING_PCT] - 2) < 3 * vote[ERROR_PCT]
        assert vote[DAMPING_PCT] < 5


def test_an_unsteady_tone_is_a_tone_and_its_neighbour_keeps_its_damping():
    for rng in map(np.random.default_rng, SEEDS):
        hz = 0.49 + 0.012 * np.interp(TIMES_S, np.arange(0, 1230, 30), rng.standard_normal(41))
        forced = 3 * np.sin(2 * np.pi * hz.cumsum() * TIMES_S[1])
        fit = fit_trace(*pair_with(rng, changing_swing(rng, 0.55, 5.0) + forced))
        assert vote_near(fit, 0.49) is None
        assert fit.swings["hz"][fit.swings["kind"] == SUSTAINED] == pytest.approx([0.49], abs=0.015)
        assert abs(reading(fit)[DAMPING_PCT] - 5) < 3 * reading(fit)[ERROR_PCT]


@pytest.mark.parametrize(
    ("before_pct", "after_pct", "ago_s"),
    [pytest.param(10, 1.5, 180, marks=READS_HIGH), (10, 2, 180), (10, 2, 600), (1.5, 10, 600)],
)
def test_a_vote_follows_a_change(before_pct, after_pct, ago_s):
    pct = np.where(1200 - ago_s > TIMES_S, before_pct, after_pct)
    fits = [
        fit_trace(*pair_with(rng, changing_swing(rng, 0.55, pct)))
        for rng in map(np.random.default_rng, range(4800 // ago_s))
    ]
    votes = np.median([reading(fit) for fit in fits], axis=0)
    assert votes[DAMPING_PCT] == pytest.approx(after_pct, rel=0.35)


def test_a_fall_is_followed_while_the_grid_stays_restless_after_a_trip():
    louder = np.where(TIMES_S < 1000, 1, np.where(TIMES_S < 1001, 30, 1.3))
    for rng in map(np.random.default_rng, SEEDS):
        traces = pair_with(rng, changing_swing(rng, 0.55, np.where(TIMES_S < 1000, 10, 1.5)))
        assert reading(fit_trace(*(trace * louder for trace in traces)))[DAMPING_PCT] < 5


def test_dy2_a_recovery_is_read_within_three_minutes():
    pct = np.where(abs(TIMES_S - 810) < 200, 2, 10)
    fits = [
        fit_trace(*pair_with(rng, changing_swing(rng, 0.55, pct)))
        for rng in map(np.random.default_rng, SEEDS)
    ]
    assert sum(reading(fit)[DAMPING_PCT] > 5.5 for fit in fits) >= 7


def test_a_peak_that_has_gone_is_not_looked_for_elsewhere():
    for rng in map(np.random.default_rng, SEEDS):
        traces = pair_with(rng, changing_swing(rng, 0.55, 3.0) * (TIMES_S < 900))
        fit = fit_trace(*traces)
        assert_finds(fit, (0, 2))
        assert (abs(fit.modes[:, HZ, None] - (0.3, 0.55, 0.8)).min(1) < 0.15).all()


def test_loads_that_all_grow_change_no_mode():
    for rng in map(np.random.default_rng, SEEDS):
        louder = np.where(TIMES_S < 1000, 1, 1.5)
        fit = fit_trace(*(trace * louder for trace in pair_with(rng, swings(rng)[1])))
        assert_finds(fit)


@pytest.mark.slow
def test_a_tone_that_comes_and_goes_beside_a_mode_is_not_published_as_its_damping():
    """A tone at 0.795 Hz sounds for 58 s in 210, beside 8.1% at 0.763 Hz. It read as 1.9%."""
    case = Case("stiff", "faint tone that comes and goes beside a mode", 20, 153)
    outcome = trial.attacked(trial.record(case))
    assert outcome.misleading == []
    assert outcome.counts["published"] >= 3

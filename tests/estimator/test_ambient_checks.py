"""Where load noise on a steady mode is the wrong model."""

import numpy as np
import pytest
from support.traces import (
    TIMES_S,
    assert_finds,
    changing_swing,
    fit_trace,
    pair_with,
    swings,
    trace_of,
    vote_near,
)

from bench.ambient import trial
from bench.ambient.cases import Case
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    SPAN_H,
    SUSTAINED,
)

SEEDS, WHOLE_S = range(8), 1200 // PIECE_S * PIECE_S


def reading(fit, hz=0.55):
    return fit.modes[abs(fit.modes[:, HZ] - hz).argmin()]


@pytest.mark.parametrize("period_s", [200, 600])
def test_a_drifting_mode_does_not_read_as_a_safe_one(period_s):
    hz = 0.55 + 0.09 * np.arcsin(np.sin(2 * np.pi * TIMES_S / period_s)) / np.pi
    for rng in map(np.random.default_rng, SEEDS):
        vote = reading(fit_trace(*pair_with(rng, changing_swing(rng, hz, 2.0))))
        assert vote[HZ] == pytest.approx(0.55, abs=0.045)
        assert abs(vote[DAMPING_PCT] - 2) < 2.5 * vote[ERROR_PCT] < 1.8


def test_an_unsteady_tone_is_a_tone_and_its_neighbour_keeps_its_damping():
    for rng in map(np.random.default_rng, SEEDS):
        hz = 0.49 + 0.012 * np.interp(TIMES_S, np.arange(0, 1230, 30), rng.standard_normal(41))
        forced = 3 * np.sin(2 * np.pi * hz.cumsum() * TIMES_S[1])
        fit = fit_trace(*pair_with(rng, changing_swing(rng, 0.55, 5.0) + forced))
        assert vote_near(fit, 0.49) is None
        assert fit.swings["hz"][fit.swings["kind"] == SUSTAINED] == pytest.approx([0.49], abs=0.015)
        assert abs(reading(fit)[DAMPING_PCT] - 5) < 3 * reading(fit)[ERROR_PCT]


@pytest.mark.parametrize(
    ("before_pct", "after_pct", "ago_s"), [(10, 2, 180), (10, 2, 600), (1.5, 10, 600)]
)
def test_the_span_shortens_to_the_time_since_a_change(before_pct, after_pct, ago_s):
    pct = np.where(1200 - ago_s > TIMES_S, before_pct, after_pct)
    fits = [
        fit_trace(*pair_with(rng, changing_swing(rng, 0.55, pct)))
        for rng in map(np.random.default_rng, range(4800 // ago_s))
    ]
    votes = np.median([reading(fit) for fit in fits], axis=0)
    assert votes[DAMPING_PCT] == pytest.approx(after_pct, rel=0.35)
    assert 3600 * votes[SPAN_H] == pytest.approx(ago_s, abs=60)
    assert np.median([3600 * reading(fit, 0.8)[SPAN_H] for fit in fits]) == pytest.approx(WHOLE_S)


def followed(traces, from_s):
    """The time and the fit, every 18 s, as an area would make them."""
    fit = None
    for piece in range(from_s // PIECE_S, len(traces[0]) // PIECE_TICKS):
        own, partner = (trace[: (piece + 1) * PIECE_TICKS] for trace in traces)
        is_kept = fit and not (fit.is_stale and piece % 2)
        fit = fit_traces(own, partner, fit.baseline if is_kept else None, piece)
        yield (piece + 1) * PIECE_S, fit


def test_a_fall_is_seen_without_a_new_search():
    rng = np.random.default_rng(0)
    own, partner = pair_with(rng, changing_swing(rng, 0.55, np.where(TIMES_S < 1060, 10, 1)))
    fits = [fit for _, fit in followed([own, partner], 1040)]
    first, last = reading(fits[0].local), reading(fits[-1].local)
    assert first[DAMPING_PCT] > 7 > 3.5 > 1 + 2 * last[ERROR_PCT] > last[DAMPING_PCT]
    noticed = next(fit for fit in fits if reading(fit.local)[DAMPING_PCT] < 5)
    assert any(fit.baseline is noticed.baseline for fit in fits if fit is not noticed)


@pytest.mark.slow
def test_dy1_a_mode_that_slides_is_not_shown_as_over_5_percent_long_after_it_has_passed_3():
    def is_over_5(fit):
        verdict = solve_in_process("ambient", [0], 0, {0: Participant(fit.local)})
        shown = [(mode.frequency_hz, mode.damping_pct) for mode in verdict.modes]
        shown += [(held.frequency_hz, held.damping_range_pct[0]) for held in verdict.withheld]
        return any(abs(hz - 0.55) < 0.03 and shown_pct > 5 for hz, shown_pct in shown)

    pct, late_s = np.interp(TIMES_S, [600, 1200], [8, 0.5]), []  # it passes 3% at 1,000 s
    for rng in map(np.random.default_rng, SEEDS):
        fits = followed(pair_with(rng, changing_swing(rng, 0.55, pct)), 880)
        late_s.append(max((at_s for at_s, fit in fits if is_over_5(fit)), default=880) - 1000)
    assert np.median(late_s) <= 30 and max(late_s) < 120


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


def test_loads_that_all_grow_change_no_mode(monkeypatch):
    # A few votes in 100 hint at a move by chance, whether or not the loads grow.
    monkeypatch.setattr("swingwatch.estimator.tuning.ambient.MOVE_GAIN", np.inf)
    for rng in map(np.random.default_rng, SEEDS):
        louder = np.where(TIMES_S < 1000, 1, 1.5)
        fit = fit_trace(*(trace * louder for trace in pair_with(rng, swings(rng)[1])))
        assert_finds(fit)
        assert 3600 * fit.modes[:, SPAN_H] == pytest.approx(WHOLE_S)


def test_a_poorly_damped_mode_among_well_damped_ones_keeps_its_reading():
    readings = []
    for rng in map(np.random.default_rng, SEEDS):
        modal = swings(rng, pct=np.array([16, 2.5, 14]))
        traces = [trace_of(modal.T @ shape, rng) for shape in ([1, 0.5, 1], [-1, 0.3, 0.3])]
        readings.append(reading(fit_trace(*traces))[DAMPING_PCT])
    assert np.mean(readings) == pytest.approx(2.5, abs=0.3)


@pytest.mark.slow
def test_a_tone_that_comes_and_goes_beside_a_mode_is_not_published_as_its_damping():
    """A tone at 0.795 Hz sounds for 58 s in 210, beside 8.1% at 0.763 Hz. It read as 1.9%."""
    case = Case("stiff", "faint tone that comes and goes beside a mode", 20, 153)
    outcome = trial.attacked(trial.record(case))
    assert outcome.misleading == []
    assert outcome.counts["published"] >= 3

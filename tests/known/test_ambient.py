"""Open bugs of the ambient series."""

import numpy as np
from support.known import xfail_mostly
from support.traces import TIMES_S, changing_swing, fit_trace, pair_with, swings, trace_of

from swingwatch.estimator.model import DAMPING_PCT, HZ


def vote_near(traces, hz):
    votes = fit_trace(*traces).modes
    return votes[abs(votes[:, HZ] - hz).argmin()]


@xfail_mostly(reason="DY3: a mode that loads begin to drive harder reads as falling")
def test_dy3_a_mode_that_is_driven_harder_keeps_its_damping():
    readings_pct = []
    for rng in map(np.random.default_rng, range(8)):
        modal = swings(rng, hz=np.array([0.45, 0.55, 0.65]), pct=np.full(3, 12.0))
        modal[1] *= np.where(TIMES_S < 1080, 0.3, 0.9)
        traces = [trace_of(modal.T @ shape, rng) for shape in ([1, 1, 1], [-1, 0.6, 0.3])]
        readings_pct.append(vote_near(traces, 0.55)[DAMPING_PCT])
    assert min(readings_pct) > 5


@xfail_mostly(reason="DY4: after switching, a mode keeps its old frequency for minutes")
def test_dy4_a_frequency_that_has_moved_is_right_a_minute_later():
    hz, found_hz = np.where(TIMES_S < 1140, 0.55, 0.48), []
    for rng in map(np.random.default_rng, range(8)):
        found_hz.append(vote_near(pair_with(rng, changing_swing(rng, hz, 10.0)), 0.5)[HZ])
    assert np.median(found_hz) < 0.51


@xfail_mostly(reason="DY5: a faint tone that starts beside a mode reads as its fall")
def test_dy5_a_faint_tone_beside_a_mode_is_no_fall():
    readings_pct = []
    for rng in map(np.random.default_rng, range(8)):
        forced = 2 * np.sin(2 * np.pi * 0.56 * TIMES_S) * (TIMES_S > 1080)
        traces = pair_with(rng, changing_swing(rng, 0.55, 10.0) + forced)
        readings_pct.append(vote_near(traces, 0.55)[DAMPING_PCT])
    assert np.median(readings_pct) > 5

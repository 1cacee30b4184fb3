"""What looks like a mode's fall, and is none."""

import numpy as np
import pytest
from support.days import day_warns
from support.traces import TIMES_S, changing_swing, fit_trace, pair_with, vote_near

from bench.days.script import WATCHED_S
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "seed", "warns"),
    [("restless", 2, False), ("tone", 8, False), ("fall", 2, True), ("fall", 8, True)],
    ids=["dy3_drive", "dy5_tone", "fall", "another fall"],
)
def test_only_a_fall_warns_of_one(kind, seed, warns):
    assert day_warns(kind, seed, within_s=280 if warns else 400) == warns


def test_dy5_a_faint_tone_beside_a_mode_is_no_sure_fall():
    for rng in map(np.random.default_rng, range(8)):
        forced = 2 * np.sin(2 * np.pi * 0.56 * TIMES_S) * (TIMES_S > 1080)
        fit = fit_trace(*pair_with(rng, changing_swing(rng, 0.55, 10.0) + forced))
        assert (vote := vote_near(fit, 0.55)) is None or vote[DAMPING_PCT] + vote[ERROR_PCT] > 5


@pytest.mark.slow
@pytest.mark.parametrize(("kind", "seed", "from_s"), [("ordinary", 5023, 3952), ("drop", 13, 2960)])
def test_dy6_a_mode_that_stays_healthy_does_not_warn(monkeypatch, kind, seed, from_s):
    monkeypatch.setitem(WATCHED_S, kind, (from_s, WATCHED_S[kind][1]))
    assert not day_warns(kind, seed)


@pytest.mark.slow
def test_dy5_a_wandering_tone_is_no_fall():
    assert not day_warns("tone", 30)


@pytest.mark.slow
def test_dy4_a_healthy_mode_does_not_warn_after_switching():
    assert not day_warns("switching", 3007)

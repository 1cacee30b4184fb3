"""What the priors gain on a crowded grid, and that a grid which breaks them is not misread."""

import numpy as np
import pytest

from bench.accuracy.cases import NO_ATTACK, Case
from bench.accuracy.trial import SimulatedCluster
from bench.local.unruly import TWISTS
from bench.local.variants import VARIANTS
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ

pytestmark = pytest.mark.slow

SIX_MODES, AFTER_13_S = Case("crowded", "ringdown", 40, 33), 42


def misses_and_errors_pct(cluster):
    modes = cluster.world.answerable(AFTER_13_S)
    estimates = [fit_window(cluster.samples(area, AFTER_13_S)).modes for area in cluster.roster]
    votes = [
        (abs(own[DAMPING_PCT] - mode.damping_pct), own[ERROR_PCT])
        for own in np.vstack(estimates)
        for mode in modes
        if abs(own[HZ] - mode.frequency_hz) < 0.02
    ]
    return np.array(votes).T


def test_one_disturbances_phases_part_a_crowd_of_modes():
    cluster = SimulatedCluster(SIX_MODES, NO_ATTACK)
    right = (misses_and_errors_pct(cluster)[0] < 1).sum()
    with VARIANTS["Phases unrelated"]():
        right_without = (misses_and_errors_pct(cluster)[0] < 1).sum()
    assert right >= max(60, 2 * right_without)


@pytest.mark.parametrize("twist", TWISTS)
def test_votes_stay_within_their_errors(twist):
    grid = TWISTS[twist](
        SimulatedCluster(SIX_MODES, NO_ATTACK).world.grid, np.random.default_rng(0)
    )
    misses_pct, errors_pct = misses_and_errors_pct(SimulatedCluster(SIX_MODES, NO_ATTACK, grid))
    assert len(misses_pct) >= 40
    assert np.mean(misses_pct > np.maximum(1, 3 * errors_pct)) < 0.1

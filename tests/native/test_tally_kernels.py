"""The leader's loops, and the rules that use them, beside plain numpy."""

import numpy as np
import pytest

from swingwatch.arrays import dense_ranks, stable_order
from swingwatch.estimator.certify.shape import amplitude_mhz, quadrature
from swingwatch.estimator.certify.witness import Peak
from swingwatch.estimator.model import AMPLITUDE_MHZ, COLUMNS, PHASE_RAD
from swingwatch.native.votes import ranked, within

SIZES = 0, 1, 31, 32, 33, 64, 500


@pytest.mark.parametrize("spans", SIZES)
def test_the_place_of_a_rank_among_the_spans_that_hold_a_tick(spans):
    rng = np.random.default_rng(spans)
    first, ticks = rng.integers(0, 20, spans), np.arange(0, 40, 3)
    beyond, ranks = first + rng.integers(0, 20, spans), rng.integers(0, spans // 2 + 1, (6, 14))
    ranked(first, beyond, ticks, ranks, places := np.empty_like(ranks))
    counted = ((first <= ticks[:, None]) & (ticks[:, None] < beyond)).cumsum(1)
    assert places.tolist() == (counted <= ranks[..., None]).sum(-1).tolist()


@pytest.mark.parametrize("count", SIZES)
def test_the_points_near_each_line(count):
    rng = np.random.default_rng(count)
    normals, points = rng.normal(size=(7, 2)), rng.normal(size=(2, count))
    within(normals, points, 0.5, counts := np.empty(7, np.int64))
    assert counts.tolist() == (abs(normals @ points) <= 0.5).sum(1).tolist()


def test_arrays_that_do_not_match_are_refused():
    three, four = np.zeros(3, np.int64), np.zeros(4, np.int64)
    for given in (three, four, three, three, three), (three, three, three, four, four):
        with pytest.raises(ValueError, match="wrong size"):
            ranked(*given)
    with pytest.raises(ValueError, match="wrong size"):
        within(np.zeros((3, 2)), np.zeros((2, 5)), 1.0, four)


@pytest.mark.parametrize("travel_rad", [0, 0.05, 0.5, 3])
@pytest.mark.parametrize("voters", [4, 40, 400])
def test_the_search_for_a_modes_line_finds_the_best_of_all(voters, travel_rad):
    rng, hostile, lines_rad = np.random.default_rng(voters), voters // 10, np.arange(120) / 120
    for line_rad in rng.uniform(0, np.pi, 10):
        votes = np.ones((voters, COLUMNS))
        votes[:, AMPLITUDE_MHZ] = sizes = rng.lognormal(2, 1, voters)
        votes[:, PHASE_RAD] = rng.normal(line_rad + np.pi * rng.integers(0, 2, voters), travel_rad)
        peak, honest = Peak(2500, np.arange(voters), votes, 5.0), voters - hostile
        off_mhz = np.sort(abs(sizes * np.sin(votes[:, PHASE_RAD] - np.pi * lines_rad[:, None])))
        least_mhz = off_mhz[:, honest - 1 - honest // 10].min()
        assert quadrature(peak, hostile) == round(least_mhz / amplitude_mhz(peak, hostile), 3)


@pytest.mark.parametrize("count", SIZES)
def test_equal_values_share_a_rank_and_keep_their_order(count):
    values = np.random.default_rng(count).integers(-9, 9, count) / 4
    assert dense_ranks(values).tolist() == np.unique(values, return_inverse=True)[1].tolist()
    assert stable_order(values).tolist() == values.argsort(kind="stable").tolist()

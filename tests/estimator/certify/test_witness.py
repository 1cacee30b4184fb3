"""The theorem of docs/proofs.md, over arbitrary estimates."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from swingwatch.estimator.certify.witness import GUARD_TICKS, REACH_TICKS, TICK_HZ, Poll
from swingwatch.estimator.model import COLUMNS, DAMPING_PCT, HZ

SLACK = 1e-9


def table(estimates):
    modes = np.zeros((len(estimates), 8, COLUMNS))
    for area, own in enumerate(estimates):
        modes[area, : len(own), [HZ, DAMPING_PCT]] = np.reshape(own, (-1, 2)).T
    return modes


def assert_within(first, second, bound):
    assert abs(np.subtract.outer(first, second)).max() <= bound + SLACK


def check_theorem(honest, unheard, lies, hostile, silent_liars=0):
    """Checks every certificate of the attacked poll against the honest poll; returns how many."""
    attacked, reference = Poll(table(honest + lies)), Poll(table(honest + unheard))
    honest_peaks = reference.peaks(more_than=hostile)
    certificates = [
        attacked.certify(peak, hostile, len(unheard) + silent_liars)
        for peak in attacked.peaks(more_than=hostile)
    ]
    for certificate in filter(None, certificates):
        low, high = certificate.ticks
        near = [p for p in honest_peaks if low - GUARD_TICKS <= p.tick <= high + GUARD_TICKS]
        assert near, "only the attacked run sees this mode"
        for peak in near:
            assert low <= peak.tick <= high
            assert_within(certificate.box.hz, peak.hz, 0.015)
            assert_within(certificate.box.pct, peak.median_pct, 0.9)
            if published := reference.certify(peak, hostile, 0):
                assert_within(certificate.box.hz, published.box.hz, 0.02)
                assert_within(certificate.box.pct, published.box.pct, 1)
    return len(list(filter(None, certificates)))


one_mode = st.tuples(st.integers(2400, 2600).map(lambda t: t * TICK_HZ), st.floats(2, 5))
own_modes = st.lists(one_mode, max_size=3)


@pytest.mark.slow
@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.lists(own_modes, min_size=1, max_size=9), st.lists(own_modes, max_size=1), own_modes)
def test_no_estimates_of_a_few_areas_break_the_promise(honest, unheard, lie):
    check_theorem(honest, unheard, [lie], hostile=1)


def crowd(rng, count, modes, hz_scatter, pct_scatter):
    seen = rng.uniform(0.3, 1, len(modes))
    return [
        [
            mode + rng.normal(0, (hz_scatter, pct_scatter))
            for mode, share in zip(modes, seen, strict=True)
            if rng.random() < share
        ]
        for _ in range(count)
    ]


def test_no_colluding_crowd_breaks_the_promise():
    rng, certified = np.random.default_rng(1), 0
    for _ in range(1200):
        hostile = int(rng.integers(0, 5))
        modes = np.c_[0.5 + rng.uniform(0, 0.07, 3), rng.uniform(2, 6, 3)][: rng.integers(1, 4)]
        scatter = rng.uniform(0, (0.008, 1.5))
        honest = crowd(rng, rng.integers(1, 9 * hostile + 3), modes, *scatter)
        unheard = crowd(rng, rng.integers(0, 3), modes + rng.normal(0, (0.005, 2)), *scatter)
        lie = list(modes + rng.normal(0, (0.01, 2), modes.shape))
        quiet = int(rng.integers(0, hostile + 1)) * (rng.random() < 0.2)
        certified += check_theorem(honest, unheard, [lie] * (hostile - quiet), hostile, quiet)
    assert certified > 400


def test_peaks_are_medians_of_each_areas_nearest_estimate():
    rng = np.random.default_rng(2)
    estimates = crowd(rng, 30, np.array([[0.5, 3], [0.53, 6], [0.8, 4]]), 0.006, 1)
    peaks = Poll(table(estimates)).peaks(more_than=3)
    assert len(peaks) >= 3
    for peak in peaks:
        nearest = [min(b, key=lambda e: abs(e[0] - peak.hz)) for b in estimates if b]
        votes = np.array([e for e in nearest if abs(e[0] - peak.hz) <= REACH_TICKS * TICK_HZ])
        assert abs(np.sort(votes[:, 0])[(len(votes) - 1) // 2] - peak.hz) < 0.002
        assert np.median(votes[:, 1]) == peak.median_pct


def test_modes_three_hundredths_of_a_hertz_apart_are_certified_under_attack():
    rng = np.random.default_rng(3)
    modes = np.array([[0.5, 3], [0.53, 7]])
    honest = [list(modes + rng.normal(0, (0.002, 0.4), (2, 2))) for _ in range(360)]
    assert check_theorem(honest, [], [[(0.515, 20)]] * 40, hostile=40) == 2


def test_the_hostile_budget_alone_certifies_nothing():
    assert check_theorem([[]] * 360, [], [[(0.5, 1)]] * 40, hostile=40) == 0
    assert check_theorem([[(0.5, 1)]] * 40 + [[]] * 320, [], [[(0.5, 1)]] * 40, hostile=40) == 0


def test_silent_areas_could_have_moved_the_frequency():
    heard = [[(0.5 + offset, 3)] for offset in np.linspace(-0.015, 0.015, 30)]
    assert check_theorem(heard, [[(0.517, 3)]] * 8, [], hostile=0) == 1


def test_no_lie_about_damping_breaks_the_promise_where_the_votes_barely_agree():
    """Lumpy votes, so that both runs' boxes are as wide and as far apart as the rule lets them."""
    rng, certified = np.random.default_rng(4), 0
    for _ in range(1500):
        hostile, silent = int(rng.integers(1, 4)), int(rng.integers(0, 3))
        dampings = rng.exponential(0.5, rng.integers(2, 5) * hostile + silent + 1).cumsum()
        honest = [[(0.5 + rng.choice([0, 0.002, 0.021]), pct)] for pct in dampings]
        unheard, lies = ([[(0.5, rng.choice([-9, 30]))]] * count for count in (silent, hostile))
        certified += check_theorem(honest, unheard, lies, hostile)
    assert certified > 150


def test_votes_that_scatter_over_the_whole_tolerance_are_certified():
    honest = [[(0.5, pct)] for pct in np.linspace(0, 14, 81)]
    assert check_theorem(honest, [], [[(0.5, 30)]] * 9, hostile=9) == 1

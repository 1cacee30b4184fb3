"""The range of a withheld mode holds the honest areas' own estimate, whatever liars say."""

import numpy as np
import pytest
from support.estimates import fit_of, participants, swinging

from swingwatch.estimator.in_process import solve_in_process

AREAS, HOSTILE = 40, 4


def solve(series, fits, roster=None):
    return solve_in_process(series, roster or sorted(fits), HOSTILE, participants(fits))


def rough_fits(rng, areas, modes, scatter):
    seen = rng.uniform(0.1, 1, len(modes))
    return {
        area: fit_of(
            [
                (*(mode + rng.normal(0, scatter)), rng.uniform(0, 0.2))
                for mode, share in zip(modes, seen, strict=True)
                if rng.random() < share
            ]
        )
        for area in areas
    }


@pytest.mark.slow
@pytest.mark.parametrize("series", ["window", "ambient"])
def test_no_liars_push_the_honest_estimate_out_of_the_range(series):
    rng, checked = np.random.default_rng(0), 0
    for _ in range(400):
        modes = np.c_[0.5 + rng.uniform(0, 0.08, 2), rng.uniform(4, 12, 2)]
        honest = rough_fits(rng, range(HOSTILE, AREAS), modes, rng.uniform(0, (0.015, 4)))
        lie = fit_of([(*(mode + rng.normal(0, (0.01, 10))), 0.01) for mode in modes])
        attacked = solve(series, honest | dict.fromkeys(range(HOSTILE), lie))
        for own in solve(series, honest).own_estimates:
            for withheld in attacked.withheld:
                if abs(withheld.frequency_hz - own.frequency_hz) <= 0.02:
                    low, high = withheld.damping_range_pct
                    assert low <= own.damping_pct <= high
                    checked += 1
    assert checked > 200


@pytest.mark.usefixtures("stated_errors")
def test_a_rough_mode_gets_a_range_that_its_error_widens():
    (withheld,) = solve("window", dict.fromkeys(range(AREAS), fit_of([(1.3, 7, 2.4)]))).withheld
    assert withheld.reason == "too_uncertain"
    low, high = withheld.damping_range_pct
    assert 3.3 < low < 3.9 and 13 < high < 14


@pytest.mark.parametrize("unheard_pct", [0, 30])
def test_the_range_allows_for_whatever_the_silent_areas_saw(unheard_pct):
    heard = {area: fit_of([(0.3, 4 + area / 2, 0.1)]) for area in range(22)}
    (withheld,) = solve("window", heard, range(AREAS)).withheld
    unheard = dict.fromkeys(range(22, AREAS), fit_of([(0.3, unheard_pct, 0.1)]))
    (own,) = solve("window", heard | unheard).own_estimates
    assert withheld.damping_range_pct[0] <= own.damping_pct <= withheld.damping_range_pct[1]


@pytest.mark.parametrize("witnesses", [HOSTILE + 1, HOSTILE + 2, 2 * HOSTILE])
def test_a_mode_that_barely_enough_areas_see_is_not_given_the_error_of_its_sharpest_vote(witnesses):
    """Few areas see a broad local mode, and they all read it far too low."""
    votes = [(1.8, 14, 0.3)] + [(1.8, 12 + area, 1.6) for area in range(1, witnesses)]
    fits = {area: fit_of(votes[area : area + 1]) for area in range(AREAS)}
    (withheld,) = solve("window", swinging(fits)).withheld
    assert withheld.reason == "too_few_witnesses"
    assert withheld.damping_range_pct[1] > 22

"""Tests that were once loosened without being shown to be wrong, with their first inputs."""

import pytest
from support.estimates import fit_of, verdict_of
from support.known import xfail_always

from swingwatch.estimator.model import LocalFit
from tests.estimator.certify.test_ranges import AREAS, HOSTILE, solve

UNLISTED = xfail_always(reason="LT8: a rough reading is not listed unless areas see it swing")


@UNLISTED
def test_lt8_low_votes_from_half_of_the_honest_witnesses_are_a_warning():
    dampings = [3, 3, 3, 9, 9, 9, 30, 30, 30, 30]
    votes = {area: fit_of([(0.4, pct, 1)]) for area, pct in enumerate(dampings)}
    listed = verdict_of(dict.fromkeys(range(50), LocalFit("quiet")) | votes, 5).withheld
    assert [(w.reason, w.may_be_poorly_damped) for w in listed] == [("too_few_witnesses", True)]


@UNLISTED
@pytest.mark.parametrize("witnesses", [HOSTILE + 1, HOSTILE + 2, 2 * HOSTILE])
def test_lt8_a_broad_local_mode_that_barely_enough_areas_see_has_a_range(witnesses):
    votes = [(1.8, 14, 0.3)] + [(1.8, 12 + area, 1.6) for area in range(1, witnesses)]
    listed = solve("window", {a: fit_of(votes[a : a + 1]) for a in range(AREAS)}).withheld
    assert [w.reason for w in listed] == ["too_few_witnesses"]
    assert listed[0].damping_range_pct[1] > 22

"""Who swings against whom, in the ambient series."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.traces import TICKS, fit_groups, swings, trace_of

from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS
from swingwatch.estimator.certify.shape import SURE_PCT
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process

AREAS = 10
READ = groups(range(AREAS))
SHAPES = np.cos(np.outer(np.arange(AREAS) + 0.5, (1, 2, 3)) * np.pi / AREAS)


def grid(seed, wander_mhz=8):
    """The whole grid's frequency wanders by many times the size of its modes."""
    rng = np.random.default_rng(seed)
    wander = lfilter([1], [1, -0.96], rng.standard_normal(TICKS))
    mhz = SHAPES @ swings(rng) + wander_mhz * wander / wander.std()
    return [trace_of(own, rng) for own in mhz]


def solved(fits):
    verdict = solve_in_process("ambient", range(AREAS), 1, dict(enumerate(map(Participant, fits))))
    listed = [*verdict.modes, *verdict.withheld]
    return [min(listed, key=lambda each: abs(each.frequency_hz - hz)) for hz in (0.3, 0.55, 0.8)]


def sides(mode):
    """1 or -1 for an area that is drawn on a side, and otherwise 0."""
    phases = np.frombuffer(mode.shape, np.uint8)[1::2] * np.pi / 128
    return np.sign(np.cos(phases)) * (np.frombuffer(mode.side_confidence, np.uint8) >= SURE_PCT)


def assert_true(modes, areas=slice(None)):
    for mode, true in zip(modes, SHAPES.T, strict=True):
        agree, is_major = (sides(mode) * np.sign(true))[areas], abs(true[areas]) > 0.5
        assert np.count_nonzero(agree[is_major] == 0) <= 1
        assert len(set(agree[abs(true[areas]) > 0.1]) - {0}) == 1


@pytest.mark.parametrize("seed", range(4))
def test_us3_the_ends_of_the_grid_are_on_opposite_sides_however_it_wanders(seed):
    traces = grid(seed)
    assert_true(solved(fit_groups(traces)))


def test_areas_that_fitted_their_models_at_different_times_give_one_shape():
    traces, fits = grid(0), []
    for own, group in READ.items():
        pieces = 50 + own
        known = (traces[area][: pieces * PIECE_TICKS] for area in group)
        fits.append(fit_traces(*known, newest=pieces + 999).local)
    assert_true(solved(fits))


def test_sn1_an_area_that_does_not_follow_the_others_is_not_sure_of_its_side():
    traces = grid(1)
    traces[0] = grid(2)[0]
    modes = solved(fit_groups(traces))
    assert [sides(mode)[0] for mode in modes] == [0, 0, 0]
    assert_true(modes, [area for area in range(1, AREAS) if 0 not in READ[area]])

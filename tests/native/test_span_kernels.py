"""Holds the kernels that cut a span out and screen it to plain numpy."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from swingwatch.native import spans
from swingwatch.phasor.fingerprints import glances, with_a_match
from swingwatch.signals.pace import runs_of

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture(params=range(4))
def rng(request):
    return np.random.default_rng(request.param)


def flawed(rng, *shape, decimals=1):
    values = rng.normal(size=shape).round(decimals)
    return np.where(rng.random(shape) < 0.05, np.nan, values).astype(np.float32)


@pytest.mark.parametrize("count", [5, 40, 95])
def test_a_span_is_cut_from_round_the_ring(rng, count):
    ring, usable, first = flawed(rng, 3, 40), rng.random(count) < 0.9, int(rng.integers(40))
    spans.cut(ring, first, usable, out := np.empty((3, count), np.float32))
    assert_array_equal(out, np.where(usable, ring[:, (first + np.arange(count)) % 40], np.nan))


@pytest.mark.parametrize("slots", [[3, 4, 5], [8, 9, 0], [2, -1, 2], [-1, 0, 1]])
def test_columns_go_to_their_slots_and_the_later_one_stays(rng, slots):
    ring, values = flawed(rng, 2, 10), rng.normal(size=(2, 3))
    expected = ring.copy()
    for column, slot in enumerate(slots):
        if slot >= 0:
            expected[:, slot] = values[:, column]
    spans.place(values, np.array(slots), ring)
    assert_array_equal(ring, expected)


def test_oddities_are_counted(rng):
    hz, rad = flawed(rng, 6, 200), flawed(rng, 6, 200, decimals=0)
    hz[range(3), rng.integers(200, size=3)] = 0.05
    values, counts = np.empty(hz.shape), np.empty((6, 4), np.int64)
    spans.oddities(hz, rad, 2.05, 1.05, 0.1, 0.01, values, counts)
    assert_array_equal(values, hz)
    repeats = (np.diff(hz) == 0) & (np.diff(rad) == 0) & (hz[:, 1:] != 0)
    is_off = np.c_[hz == np.float32(0.05), np.ones(6, bool)]
    flags = abs(hz) > 2.05, ~(abs(np.diff(hz)) <= 1.05), repeats
    assert_array_equal(counts.T, [*(own.sum(1) for own in flags), is_off.argmax(1)])


def test_mean_moves_leave_out_what_is_unknown(rng):
    values = flawed(rng, 4, 90)
    spans.mean_moves(values, np.array([0, 1, 7]), means := np.empty((3, 4)))
    moves = values, *(abs(values[:, lag:] - values[:, :-lag]) for lag in (1, 7))
    assert_allclose(means, [np.nanmean(own, 1) for own in moves], atol=1e-5)


def test_timing_sums_are_by_place_in_the_period(rng):
    rad, hz = (flawed(rng, 4, 120, decimals=5).astype(float) for _ in range(2))
    spans.timing_sums(rad, hz, 25, 2, sums := np.empty((3, 4, 5)))
    errors = np.diff(rad, prepend=np.nan) / (2 * np.pi) - (hz + np.roll(hz, 1, 1)) / 50
    errors -= np.rint(errors)
    is_unfit = np.isnan(errors) | (abs(hz) > 2 * np.nanmean(abs(hz), 1, keepdims=True))
    d, e = (np.where(is_unfit, 0, own).reshape(4, -1, 5) for own in (hz / 25, errors))
    assert_allclose(sums, [(d * d).sum(1), (d * e).sum(1), (e * e).sum(1)])


def test_a_run_of_any_length_is_measured_wherever_it_lies(rng):
    values, lengths = rng.normal(size=(200, 300)), np.arange(200)
    for row, length in zip(values, lengths, strict=True):
        for own in length // 2, length:  # the shorter may lie within the longer, or touch it
            first = rng.integers(300 - own)
            row[first : first + own + 1] = row[first]
    edges = (np.flatnonzero(np.diff(np.r_[0, np.diff(row) == 0, 0])) for row in values)
    longest = [max(own[1::2] - own[::2], default=0) for own in edges]
    assert_array_equal(runs_of(values).longest[0], longest)


def test_neighbours_that_share_a_glance_by_chance_are_no_suspects_but_a_copy_is(rng):
    steps = np.rint(100 * np.arange(28) + rng.normal(size=(50, 28)) * 3)
    steps[40] = steps[7]
    steps[40, 3], steps[40, 10:20] = 0, np.nan
    assert with_a_match(steps, glances(steps)).tolist() == [7, 40]


def test_steps_leave_out_gaps_and_jumps_of_the_angle(rng):
    values = flawed(rng, 4, 3, 200, decimals=3).astype(float)
    values[2] = 0.1 * values[2] + 2 * np.pi * rng.integers(2, size=200) + (np.arange(200) % 50 == 0)
    spans.known_steps(*values, 1.05, 2, steps := np.empty((5, 3, 199)))
    changes = np.diff(values)
    changes[2] -= 2 * np.pi * np.rint(changes[2] / (2 * np.pi))
    turns = np.where(np.isfinite(changes.sum(0)) & (abs(changes[2]) < 1.05), changes[2], np.nan)
    apart = abs(turns - np.nanmean(turns, 1, keepdims=True))
    known = apart <= 2 * np.nanmean(apart, 1, keepdims=True)
    assert_allclose(steps, np.where(known, [*changes, np.ones(known.shape)], 0), atol=1e-12)


def test_each_second_has_its_mean_and_its_share_known(rng):
    values, levels, known = rng.normal(size=(3, 90)), rng.normal(size=3), rng.random((3, 90)) < 0.8
    spans.by_second(values, levels, known, 30, means := np.empty((2, 3, 3)))
    assert_allclose(means, np.reshape([values + levels[:, None], known], (2, 3, 3, 30)).mean(3))


def test_zigzags_and_fine_bends_are_counted(rng):
    values = flawed(rng, 5, 33).astype(float)
    spans.zigzags(values, 0.25, 0.75, counts := np.empty((2, 5), np.int64))
    changes = np.diff(values)
    turns, bends = changes[:, 1:] * changes[:, :-1] < 0, abs(np.diff(changes))[:, :-1]
    flags = turns[:, 1:] & turns[:, :-1], (bends > 0.25) & (bends < 0.75)
    assert_array_equal(counts, np.sum(flags, 2))

"""Holds the single passes over rows to plain numpy."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from swingwatch.arrays import masked, ranges
from swingwatch.native import rows

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture(params=range(4))
def rng(request):
    return np.random.default_rng(request.param)


@pytest.fixture(params=["f4", "f8"])
def values(request, rng):
    """Some rows are whole, one has no number, and the others have gaps and infinities."""
    own = rng.normal(size=(9, rng.integers(20, 200))).round(1)
    own[4:][rng.random(own[4:].shape) < 0.1] = np.nan
    own[6, 7], own[7, 9], own[8] = np.inf, -np.inf, np.nan
    return own.astype(request.param)


@pytest.mark.parametrize("first", [0, 5, 200])
def test_ranges(values, first):
    lows, highs, sums = ranges(values, first)
    assert_array_equal(lows, np.fmin.reduce(values[:, first:], 1, initial=np.inf))
    assert_array_equal(highs, np.fmax.reduce(values[:, first:], 1, initial=-np.inf))
    assert_allclose(sums, values[:, first:].sum(1, np.float64), atol=1e-9)


def test_within(values):
    wanted = (values > -0.5) & (values < 1)
    inside = np.empty(values.shape, bool)
    assert rows.within(values, -0.5, 1, inside) == wanted.sum()
    assert_array_equal(inside, wanted)


def test_masked(values, rng):
    for shape in values.shape, values.shape[1:]:
        known = rng.random(shape) < 0.8
        assert_array_equal(masked(values, known), np.where(known, values, np.nan))
        assert_array_equal(masked(values[::-1], known), np.where(known, values[::-1], np.nan))


def test_whole_steps(values):
    values[::3, -1] = 0.05
    rows.whole_steps(values, 0.1, 0.01, found := np.empty(len(values), bool))
    assert_array_equal(found, np.arange(len(values)) % 3 > 0)


@pytest.mark.parametrize(("is_centred", "is_relative"), [(0, 0), (1, 0), (0, 1)])
def test_scaled(values, is_centred, is_relative):
    own = (values := values[:8] + values.dtype.type(9))[:, 3:-2]
    some = np.sort(own[:, ::2])
    middle = some[range(len(some)), np.isfinite(some).sum(1) // 2, None]
    rows.scaled(values, 3, 2, 7, is_centred, is_relative, found := np.empty(own.shape, "f4"))
    assert_allclose(found, (own - middle * is_centred) * 7 / abs(middle) ** is_relative, 1e-6)


def test_interpolated(rng):
    levels, places, scales = rng.random(9), np.r_[0, rng.uniform(0, 8, 30), 8], rng.random(32)
    rows.interpolated(levels, places, scales, found := np.empty(32))
    assert_allclose(found, scales * np.interp(places, range(9), levels))


def test_maxima(rng):
    own, counted = rng.integers(5, size=(7, 9)).astype(float), rng.random((7, 9)) < 0.3
    found = np.empty(7), np.empty(7, int), np.empty(9), np.empty(9, int)
    rows.maxima(own, counted, *found)
    own *= counted
    for each, wanted in zip(
        found, (own.max(1), own.argmax(1), own.max(0), own.argmax(0)), strict=True
    ):
        assert_array_equal(each, wanted)


def test_weighed(rng):
    own, weights = rng.integers(2, size=(30, 9)).astype(float), np.kron(np.eye(2), rng.random(3))
    rows.weighed(own, weights, sums := np.empty((2, 30)), varies := np.empty((2, 30), bool))
    assert_allclose(sums, weights @ own[:, 3:].T)
    assert_array_equal(varies, np.ptp(own[:, 3:].reshape(30, 2, 3), axis=2).T > 0)


def d(*shape):
    return np.ones(shape)


def b(*shape):
    return np.ones(shape, bool)


@pytest.mark.parametrize(
    ("kernel", "arguments"),
    [
        (rows.ranges, (d(2, 9), -1, d(3, 2))),
        (rows.ranges, (d(2, 9), 0, d(3, 1))),
        (rows.within, (d(2, 9), 0, 1, b(2, 8))),
        (rows.masked, (d(2, 9), b(9), d(2, 9))),
        (rows.whole_steps, (d(2, 9), 1, 1, b(1))),
        (rows.scaled, (d(2, 9), 2, 1, 1, 1, 0, np.ones((2, 8), "f4"))),
        (rows.scaled, (d(2, 9), 0, 0, 1, 1, 0, np.ones((2, 8), "f4"))),
        (rows.gaps, (b(2, 9), 1, 1, b(2, 8))),
        (rows.interpolated, (d(3), d(2) + 1.5, d(2), d(2))),
        (rows.maxima, (d(2, 3), b(2, 3), d(2), np.ones(2, int), d(2), np.ones(3, int))),
        (rows.weighed, (d(2, 3), d(1, 4), d(2), b(2))),
    ],
)
def test_sizes_that_do_not_fit_are_refused(kernel, arguments):
    with pytest.raises(ValueError, match=r"need .*[<=]"):
        kernel(*arguments)

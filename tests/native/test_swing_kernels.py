"""Each kernel of detection gives what plain numpy does, and refuses sizes that do not fit."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy.ndimage import maximum_filter1d

from swingwatch.arrays import hann
from swingwatch.estimator.area.detection import bank, sums
from swingwatch.estimator.area.detection.envelope import amplitudes
from swingwatch.native import swings


@pytest.fixture(params=range(12))
def rng(request):
    return np.random.default_rng(request.param)


def signals(rng, count=840):
    """Rows of very unlike sizes, some of them still."""
    rows = rng.integers(1, 40)
    sizes = 10 ** rng.uniform(-6, 6, (rows, 1)) * (rng.random((rows, 1)) < 0.9)
    return (sizes * rng.normal(rng.normal(), 1, (rows, count))).astype(np.float32)


def assert_near_by_row(found, wanted):
    assert (abs(found - wanted) <= 1e-4 * abs(wanted).max(-1, keepdims=True, initial=0)).all()


@pytest.mark.parametrize("points", [1, 2, 4, 8, 120, 293, 300, 480, 598, 1024, 2048])
def test_spectra(rng, points):
    length, is_centred = rng.integers(points // 3, points) + 1, points > 2 and rng.random() < 0.5
    own, first = signals(rng, length + rng.integers(9)), rng.integers(points // 4 + 1)
    rows = rng.integers(len(own), size=rng.integers(40))
    tapers = rng.random((rng.choice([1, len(rows)]), length), np.float32) / np.float32(length)
    scales = rng.random(points // 2 + 1 - first, np.float32)
    recent = own[rows, -length:].astype(float)
    recent -= is_centred * (recent * tapers).sum(1, keepdims=True)
    wanted = abs(np.fft.rfft(recent * tapers, points)[:, first:]) ** 2 * scales
    assert_near_by_row(sums.spectra(own, rows, tapers, points, first, scales, is_centred), wanted)


@pytest.mark.parametrize("wild", [np.nan, np.inf, 3e38])
def test_a_wild_row_spoils_no_other_spectrum(wild):
    own = np.random.default_rng(0).standard_normal((16, 840), np.float32)
    before = bank.spectra(own, np.arange(16))
    own[0, 700] = wild
    assert_near_by_row(bank.spectra(own, np.arange(16))[1:], before[1:])


def test_ranks(rng):
    values = rng.normal(size=(5, 100)).round(rng.integers(4)).astype(np.float32)
    values[0].sort()
    values[1, ::3] = np.inf
    ends = np.sort([rng.choice(101, 2, replace=False) for _ in range(50)])
    spans = np.c_[ends, rng.integers(ends[:, 1] - ends[:, 0])]
    wanted = [np.sort(values[:, first:end])[:, rank] for first, end, rank in spans]
    assert_array_equal(sums.ranked(values, spans).T, wanted)
    assert_array_equal(sums.medians(values), np.median(values, axis=1))


@pytest.mark.parametrize("is_relative", [False, True])
@pytest.mark.parametrize("precision", ["f4", "f8"])
def test_changes(rng, is_relative, precision):
    values = rng.normal(50, 1, (5, rng.integers(1, 900))).astype(precision)
    values[rng.random(values.shape) < 0.001] = np.nan
    wanted = 7 * np.diff(values) / (values.mean(1, keepdims=True) if is_relative else 1)
    found, finite = np.ones(values.shape, np.float32), np.zeros(values.shape, bool)
    assert swings.changes(values, 7, is_relative, found, finite) == np.isnan(values).sum()
    assert_allclose(found, np.pad(wanted, ((0, 0), (1, 0))), 1e-6)
    assert_array_equal(finite, np.isfinite(values))


@pytest.mark.parametrize("blocks", [0, 4])
def test_variances(rng, blocks):
    own, lengths = rng.normal(3, 1, (9, 121)).astype(np.float32), np.array([7, 12, 30])
    own[::2, 40:46] *= 9
    for length, found in zip(lengths, sums.variances(own, lengths, 4, blocks), strict=True):
        firsts = np.arange(121 - blocks * length, 121, length) if blocks else range(122 - length)
        each = np.array([own[:, at : at + length].var(1, np.float64) for at in firsts])
        most, usual = each.max(0), np.median(each, 0)
        assert_allclose(found[:, :2].T, [most, np.take(firsts, each.argmax(0))], 1e-5)
        is_given = (most > 4 * usual) | (found[:, 2] < np.inf)
        assert_allclose(found[is_given, 2], usual[is_given], 1e-5)


def test_ratios(rng):
    powers, shares = rng.random((2, 5, 6), np.float32), rng.random((2, 5, 8), np.float32)
    is_heard, limits, ambient = (
        rng.random((2, 5)) < 0.8,
        4 * rng.random((2, 1, 6)),
        np.ones((2, 5, 6)),
    )
    levels = ambient.copy()
    levels[1] += (powers[0, :, 2:].max(1) * (1 - shares[0, :, 0]) ** 2)[:, None]
    heard = powers * (shares[..., :6] > 0.5) * is_heard[..., None]
    wanted = heard / np.maximum(shares[..., :6], 0.5) ** 2 / levels
    ratios, are_over = np.empty(powers.shape), np.empty(powers.shape, bool)
    views = swings.ratios(powers, shares, is_heard, 0.5, 2, limits, ambient, ratios, are_over)
    assert_allclose([powers, ambient, ratios], [heard, levels, wanted], 1e-5)
    assert_array_equal(are_over, wanted > limits)
    assert views == are_over.any((1, 2)) @ [1, 2]


def test_block_sums(rng):
    values, block = rng.random((3, rng.integers(60, 900))), rng.integers(1, 61)
    wanted = np.add.reduceat(values, np.arange(0, values.shape[1], block), axis=1)
    assert_allclose(sums.block_sums(values, block, 7), 7 * wanted)


def test_outliers(rng):
    own, block = signals(rng), rng.choice([15, 30, 840])
    own *= np.where(rng.random(own.shape) < 0.002, rng.uniform(1, 60, own.shape), 1)
    least, sizes = 10 ** rng.uniform(-6, 2, len(own)), abs(own)
    sizes[:, 1:-1] = abs(own[:, :-2] + own[:, 1:-1] + own[:, 2:])
    usual = maximum_filter1d(np.median(sizes.reshape(len(own), -1, block), axis=2), 3)
    wanted = sizes > 8 * np.maximum(usual, least[:, None]).repeat(block, 1)
    wanted &= (sizes.max(1) > 8 * sizes.mean(1))[:, None]
    found = np.ones_like(wanted)
    assert swings.outliers(own, block, 8, least, found) == wanted.sum()
    assert_array_equal(found, wanted)


@pytest.mark.parametrize("by", [-840, -100, 0, 6, 200, 840])
def test_the_slow_view_moves_on(by):
    rng = np.random.default_rng(abs(by))
    changes, known = rng.standard_normal((2, 3, 840), np.float32), rng.random((2, 3, 840)) < 0.8
    taps, (fast, fast_known) = rng.random(40, np.float32), (changes[0].copy(), known[0].copy())
    slow, slow_known = (
        np.pad(own[1], ((0, 0), (840, 840)))[:, 840 + by :][:, :840] for own in (changes, known)
    )
    slow[:, -81:] = [np.correlate(row, taps)[::10] for row in fast]
    slow_known[:, -81:] = fast_known[:, -810::10]
    swings.advance(changes, known, taps, 10, by)
    assert_near_by_row(changes, np.array([fast, slow]))
    assert_array_equal(known, [fast_known, slow_known])


def test_the_banks_powers(rng):
    own = signals(rng)
    wanted = (np.tensordot(own[:, -bank.REACH :].astype(float), bank.FILTERS, 1) ** 2).sum(1)
    assert_near_by_row(bank.powers(own), wanted)


def test_coverage(rng):
    known = (rng.random((3, 840)) < rng.random((3, 1)))[rng.integers(3, size=12)]
    lengths = np.r_[1, 840, rng.integers(1, 840, 9)]
    wanted = [known[:, -length:].mean(1) for length in lengths]
    assert_allclose(bank.coverage(known, lengths).T, wanted, 1e-6)


def test_tops(rng):
    sizes, least = rng.random((4, 90), np.float32), rng.random(90)
    reaches, table, wanted = rng.uniform(1, 40, (4, 2)), np.empty((180, 6)), []
    for row, (own, (near, far)) in enumerate(zip(sizes, reaches.round().astype(int), strict=True)):
        for at in range(3, 89):
            below, top, above = own[at - 1 : at + 2].tolist()
            if max(below, least[at]) < top >= above:
                valley = max(own[max(at - near, 1) : at + 1].min(), own[at : at + near + 1].min())
                offset = (above - below) / (2 * (2 * top - below - above))
                wanted.append(
                    [row, top, at, offset, valley, own[max(at - far, 0) : at + far].max()]
                )
    assert_allclose(table[: swings.tops(sizes, least, reaches, 3, 89, table)], wanted)


def test_half_cycles(rng):
    own, turns = rng.standard_normal(rng.integers(13, 841), np.float32), rng.uniform(0.004, 0.2)
    taper = rng.random(len(own), np.float32) / np.float32(len(own))
    centred, phases = own - own.astype(float) @ taper, 2 * np.pi * turns * np.arange(len(own))
    phases -= np.angle(centred @ np.exp(1j * phases))
    shares = np.bincount((phases / np.pi + 1.5).astype(int), centred * np.cos(phases))
    wanted = shares.sum() ** 2 / (shares @ shares)
    assert_allclose(swings.half_cycles(own, taper, turns), wanted, rtol=1e-6)


def test_wave_sums(rng):
    own, first = rng.standard_normal(600, np.float32), rng.uniform(0.0001, 0.2)
    swings.wave_sums(own, first, 1e-4, sums := np.empty(80, complex))
    phases = np.outer(np.arange(600) - 299.5, first + 1e-4 * np.arange(80))
    assert_allclose(sums, own @ np.exp(-2j * np.pi * phases), atol=1e-6)


def test_the_best_pair_explains_most(rng):
    sums, likeness = rng.normal(size=(20, 2)) @ [1, 1j], np.sinc(0.08 * np.arange(20))

    def explained(pair):
        like, own = likeness[pair[1] - pair[0]], sums[list(pair)]
        return np.vdot(own, np.linalg.solve([[1, like], [like, 1]], own)).real

    pairs = [(one, other) for one in range(20) for other in range(one + 2, 20)]
    assert divmod(swings.best_pair(sums, likeness, 2), 20) == max(pairs, key=explained)


def test_amplitudes(rng):
    own, turns, length = signals(rng), rng.uniform(0.004, 0.2), rng.integers(9, 841)
    taper = np.sin(np.pi / length * (np.arange(length) + 0.5)) ** 2 * 2 / length
    centred = own[:, -length:] - (own[:, -length:] @ taper)[:, None]
    wanted = 2 * abs(centred * taper @ np.exp(2j * np.pi * turns * np.arange(length)))
    assert_allclose(amplitudes(own, turns, length), wanted / bank.gain(turns), 1e-3)


def test_phasors(rng):
    own, turns = rng.standard_normal(840, np.float32), rng.uniform(0.004, 0.2)
    taps, length, hop = hann(rng.integers(1, 60)), rng.integers(200, 841), rng.uniform(3, 90)
    smooth = np.convolve(own, taps / taps.sum())[839::-1][:length]
    totals = np.r_[0, (smooth * np.exp(2j * np.pi * turns * np.arange(length))).cumsum()]
    at_edges = np.interp(np.arange(0, length, hop), np.arange(length + 1), totals)
    swings.phasors(own, taps, turns, length, hop, found := np.empty(len(at_edges) - 2, complex))
    assert_allclose(found, at_edges[2:] - at_edges[:-2])


def test_shares_left(rng):
    own, rows = rng.standard_normal((9, 840), np.float32), rng.integers(9, size=5)
    at, turns = rng.integers(len(bank.TURNS)), rng.uniform(0.005, 0.17, rng.integers(1, 4))
    length = bank.LENGTHS[at]
    recent, weights = own[rows, -length:], bank.FILTERS[-length:, :, at]
    phases = 2 * np.pi * np.outer(np.arange(length), turns)
    waves = np.linalg.qr(np.c_[np.cos(phases), np.sin(phases)])[0]
    left = recent @ (weights - waves @ (waves.T @ weights))
    wanted = (left**2).sum(1) / ((recent @ weights) ** 2).sum(1)
    assert_allclose(bank.shares_left(own, rows, at, turns), wanted, 1e-3)


def f(*shape):
    return np.ones(shape, np.float32)


def i(*values):
    return np.array(values)


def b(*shape):
    return np.ones(shape, bool)


PEAKY = np.tile(np.float32([0, 1]), (1, 5))


@pytest.mark.parametrize(
    ("kernel", "arguments"),
    [
        (swings.ranked, (f(2, 9), i([0, 10, 0]), f(2))),
        (swings.ranked, (f(2, 9), i([-1, 9, 0]), f(2))),
        (swings.ranked, (f(2, 9), i([0, 9, 0]), f(1))),
        (swings.changes, (f(2, 9), 1, 0, f(2, 9), b(2, 8))),
        (swings.changes, (f(2, 8), 1, 0, f(2, 9), b(2, 9))),
        (swings.block_sums, (np.ones((2, 9)), 4, 1, np.ones((2, 2)))),
        (swings.outliers, (f(2, 9), 4, 8, np.ones(2), b(2, 9))),
        (swings.outliers, (f(2, 9), 3, 8, np.ones(1), b(2, 9))),
        (swings.advance, (f(2, 9), b(2, 9), f(16), 2, 0)),
        (swings.advance, (f(2, 9), b(2, 8), f(8), 2, 0)),
        (bank.powers, (f(2, 599),)),
        (swings.coverage, (b(2, 9), i(10), f(2))),
        (swings.spectra, (f(2, 9), i(2), f(9), 1, 9, 0, f(4), f(4))),
        (swings.spectra, (f(2, 9), i(0), f(10), 1, 10, 0, f(4), f(4))),
        (swings.spectra, (f(2, 9), i(0), f(9), 1, 9, 6, f(4), f(4))),
        (swings.tops, (PEAKY, np.zeros(10), np.ones(2), 1, 10, np.ones((9, 6)))),
        (swings.tops, (PEAKY, np.zeros(10), np.ones(2), 1, 9, np.ones((3, 6)))),
        (swings.half_cycles, (f(9), f(9), np.nan)),
        (swings.half_cycles, (f(9), f(8), 0.1)),
        (swings.best_pair, (np.ones(9, complex), np.ones(8), 2)),
        (swings.best_pair, (np.ones(9, complex), np.ones(9), -1)),
        (swings.amplitudes, (f(2, 9), 0.1, 10, 1, np.ones(2))),
        (swings.phasors, (f(9), np.ones(2), 0.1, 10, 2, np.ones(2, complex))),
        (swings.phasors, (f(9), np.ones(2), 0.1, 9, -2, np.ones(2, complex))),
        (swings.shares_left, (f(2, 9), i(-1), f(2, 9), np.ones(1), np.ones(1))),
    ],
)
def test_sizes_that_do_not_fit_are_refused(kernel, arguments):
    with pytest.raises(ValueError, match=r"need .*[<=]"):
        kernel(*arguments)

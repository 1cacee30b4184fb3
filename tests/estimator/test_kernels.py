"""Each native kernel against its contract in plain numpy."""

from binascii import crc_hqx

import numpy as np
import pytest

from swingwatch.estimator.area.kernels import (
    bends,
    inverse_root,
    mode_rows,
    noise_scores,
    regression,
    tapered_sums,
    whitening_of,
)
from swingwatch.native.signals import checksum

BINS, SPAN_S, PARTS = 31, 14.0, 7
POLES = np.array([-0.2 + 2j, 0.05 + 5.3j, 2j * np.pi * 6 / SPAN_S, -2.5 + 0.05j])


def normal(rng, *shape):
    return rng.normal(size=(*shape, 2)) @ [1, 1j]


@pytest.fixture(params=[1, 2, 3])
def noise(request):
    rng = np.random.default_rng(request.param)
    directions, powers = normal(rng, PARTS, request.param), rng.random((PARTS, BINS))
    return rng, directions, powers, whitening_of(directions, powers, 0.9)


def test_the_whitening_is_the_inverse_cholesky_factor(noise):
    _, directions, powers, whitening = noise
    covariance = np.einsum("pb,pi,pj->bij", powers, directions, directions.conj())
    covariance *= 0.9 + 0.1 * np.eye(len(whitening))
    assert np.allclose(whitening, np.linalg.inv(np.linalg.cholesky(covariance)).T)


@pytest.mark.parametrize(("power", "from_s"), [(0, 0), (1, 0), (0, 3.3), (1, 3.3), (3, 0)])
def test_mode_rows_are_whitened_fourier_integrals(noise, power, from_s):
    rng, _, _, whitening = noise
    starts = normal(rng, len(POLES), 2, len(whitening))
    nodes, weights = np.polynomial.legendre.leggauss(200)
    times_s, weights = (nodes + 1) * (SPAN_S - from_s) / 2, weights * (SPAN_S - from_s) / 2
    waves = times_s**power * np.exp(POLES[:, None] * times_s)
    signals = 2 * np.einsum("f,ksc,kt->fksct", [1, 1j], starts, waves).real
    s = 2j * np.pi / SPAN_S * np.arange(1, BINS + 1)
    bins = signals * weights @ np.exp(-(from_s + times_s[:, None]) * s)
    expected = np.einsum("fksib,iob->fksob", bins, whitening).reshape(2, 2 * len(POLES), -1)
    rows = mode_rows(whitening, SPAN_S, POLES, starts, power, from_s)
    sizes = np.abs(expected).max(2, keepdims=True)
    assert np.allclose(rows / sizes, expected / sizes, atol=1e-3 if power < 2 else 3e-2)


def test_noise_scores_are_their_sums(noise):
    rng, directions, profiles, whitening = noise
    residual, freedoms = normal(rng, len(whitening), BINS), rng.random((len(whitening), BINS))
    seen = np.einsum("pi,iob->pob", directions, whitening)
    found = np.abs((seen * residual.conj()).sum(1)) ** 2
    expected = (np.abs(seen) ** 2 * freedoms).sum(1)
    scores = noise_scores(whitening, directions, profiles, residual.ravel(), freedoms.ravel())
    assert np.allclose(scores, [np.vecdot(found, profiles), np.vecdot(expected, profiles)])


def test_arrays_of_a_wrong_size_or_type_are_refused(noise):
    rng, directions, powers, whitening = noise
    starts = normal(rng, len(POLES), 1, len(whitening))
    for call in (
        lambda: mode_rows(whitening, SPAN_S, POLES[1:], starts),
        lambda: mode_rows(whitening, SPAN_S, POLES, starts.real.copy()),
        lambda: mode_rows(whitening, SPAN_S, POLES[:0], starts[:0]),
        lambda: whitening_of(directions, powers[1:], 1),
        lambda: whitening_of(directions, powers.astype(int), 1),
        lambda: checksum(b"one", b"too many"),
        lambda: regression(powers, powers[0], powers[0], powers[0]),
        lambda: tapered_sums(powers, powers[0, 1:], powers[0]),
        lambda: whitening_of(directions, np.ones((PARTS, 100_000)), 1),
        lambda: noise_scores(whitening, directions, powers, POLES, powers[0]),
    ):
        with pytest.raises(ValueError, match="wrong size"):
            call()


@pytest.mark.parametrize(("unknowns", "count"), [(1, 1), (5, 7), (8, 16), (45, 108), (70, 33)])
def test_a_regression_is_the_textbook_one(unknowns, count):
    rng = np.random.default_rng(unknowns)
    rows, data = rng.normal(size=(unknowns, count)), rng.normal(size=count)
    ridge, bias = 0.1 + rng.random(unknowns), rng.normal(size=unknowns)
    root, basis, solution, residual, leverages = regression(rows, data, ridge, bias)
    normal_matrix = rows @ rows.T + np.diag(ridge)
    for found in root, inverse_root(rows @ rows.T, ridge):
        assert np.allclose(found, np.linalg.inv(np.linalg.cholesky(normal_matrix)), atol=1e-6)
    assert np.allclose(solution, np.linalg.solve(normal_matrix, rows @ data + bias), atol=1e-5)
    assert np.allclose(basis, root @ rows) and np.allclose(leverages, (basis**2).sum(0))
    assert np.allclose(residual, data - solution @ rows)


@pytest.mark.parametrize("flaw", [0, np.nan])
def test_rows_that_cannot_be_solved_for_are_refused(flaw):
    with pytest.raises(np.linalg.LinAlgError):
        regression(np.full((3, 8), flaw, float), np.ones(8), np.zeros(3), np.zeros(3))


def test_bends_are_second_differences():
    signals = np.random.default_rng(1).normal(size=(5, 101))[:, ::-1]
    signals[2, 10:20] = 1
    sizes, sums, largest, zeros = bends(signals)
    assert (sizes == abs(np.diff(signals, 2))).all() and (largest == sizes.max(1)).all()
    assert np.allclose(sums, sizes.sum(1)) and zeros.tolist() == [0, 0, 8, 0, 0]


def test_tapered_sums_are_their_sums():
    signals = np.random.default_rng(1).normal(size=(3, 839))
    lengths, turns = np.array([839, 839, 200.3, 200.7, 1, 2000]), np.linspace(0, 0.2, 6)
    ages = np.arange(839, 0, -1)[:, None] - 0.5
    waves = np.sin(np.pi * np.minimum(ages / lengths, 1)) * np.exp(2j * np.pi * turns * ages)
    assert np.allclose(tapered_sums(signals, lengths, turns), signals @ waves)


def test_the_checksum_is_the_standard_librarys():
    content = np.random.default_rng(1).bytes(3000)
    for size in [*range(40), 3000]:
        assert checksum(content[:size]) == crc_hqx(content[:size], 0xFFFF)

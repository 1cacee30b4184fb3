"""The kernels of the ringdown's fit against plain numpy, on seeded problems of many sizes."""

from itertools import product

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.estimator.area.algebra import sorted_columns
from swingwatch.estimator.area.channels import filtered
from swingwatch.estimator.area.kernels import inverse_root
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.regression import Regression, padded
from swingwatch.native import ringdown, steps

seeded = pytest.mark.parametrize("seed", range(12))
NODES, WEIGHTS = np.polynomial.legendre.leggauss(300)


def close(found, expected, share=1e-6):
    return np.abs(found - expected).max(initial=0) <= share * np.abs(expected).max(initial=0)


def unit(starts):
    return starts / np.linalg.norm(starts, axis=1, keepdims=True)


def strictly(kernel, *given):
    """Calls it, once it has refused each array with another type, and its last with less room."""
    places = [at for at, own in enumerate(given) if isinstance(own, np.ndarray)]
    flawed = [(at, np.zeros(given[at].shape, np.float32)) for at in places]
    for at, flaw in [*flawed, (places[-1], given[places[-1]].ravel()[1:])]:
        with pytest.raises(ValueError, match="wrong size or type"):
            kernel(*given[:at], flaw, *given[at + 1 :])
    return kernel(*given)


class Problem:
    def __init__(self, seed):
        self.rng = rng = np.random.default_rng(seed)
        self.channels, self.modes = 1 + seed % 3, rng.integers(1, 9)
        self.span_s = rng.uniform(8, 20)
        self.bins = int(2.15 * self.span_s)
        self.width = padded(2 * self.channels * self.bins)
        self.s = 2j * np.pi / self.span_s * np.arange(1, self.bins + 1)
        self.poles = -rng.uniform(0.02, 1, self.modes) + 1j * rng.uniform(0.05, 13, self.modes)
        self.starts = self.normal(self.modes, self.channels)
        blends = np.triu(self.normal(self.bins, self.channels, self.channels))
        self.whitening = blends.transpose(1, 2, 0).copy()
        self.frame = self.whitening, self.span_s

    def normal(self, *shape):
        return self.rng.normal(size=(*shape, 2)) @ [1, 1j]

    def whitened(self, bins):
        rows = np.einsum("kib,iob->kob", bins, self.whitening).reshape(len(bins), -1).copy()
        return np.pad(rows.view(float), ((0, 0), (0, self.width - 2 * rows.shape[1])))

    def rows(self, starts, power=0, from_s=0):
        """By Gauss's quadrature of the Fourier integral."""
        half_s = (self.span_s - from_s) / 2
        times_s = (NODES + 1) * half_s
        waves = times_s**power * np.exp(self.poles[:, None] * times_s)
        signals = 2 * (starts[..., None] * waves[:, None]).real * WEIGHTS * half_s
        return self.whitened(signals @ np.exp(-(from_s + times_s[:, None]) * self.s))

    def fit(self):
        data, *rows = self.whitened(self.normal(9, self.channels, self.bins))
        return Regression(np.array(rows), data, self.channels * self.bins, np.ones(16), 0)


def plain_trial(fit, rows, ridge):
    covered, scores = rows @ fit.basis.T, rows @ fit.residual
    sizes = np.linalg.solve(rows @ rows.T - covered @ covered.T + np.diag(ridge), scores)
    return sizes @ scores, sizes


@seeded
def test_mode_rows_are_whitened_fourier_integrals_even_on_a_bin(seed):
    p = Problem(seed)
    p.poles[0] = p.s[5]
    starts, rows = p.normal(p.modes, 2, p.channels), np.empty((p.modes, 2, p.width))
    strictly(ringdown.mode_rows, *p.frame, p.poles, starts, rows)
    expected = np.stack([p.rows(starts[:, 0]), p.rows(starts[:, 1])], 1)
    assert close(rows[0], expected[0], 1e-3) and close(rows[1:], expected[1:])


@seeded
@pytest.mark.parametrize(("moves", "has_line"), list(product([False, True], repeat=2)))
def test_the_model_has_a_row_for_each_unknown(seed, moves, has_line):
    p = Problem(seed)
    restarts_s, own, shapes = p.rng.uniform(1, 7, seed // 4), np.eye(p.channels), unit(p.starts)
    values, background = p.normal(p.channels, p.bins), p.normal(5, p.bins)
    kicks, phases = p.normal(p.modes, len(restarts_s)), p.normal(p.modes)
    hit = p.rng.random(p.modes * has_line) < 0.7
    parts = [np.stack([p.rows(j * phases[:, None] * one) for one in own], 1) for j in (1, 1j)]
    parts += [p.whitened(own[..., None] * term) for term in background]
    parts += [p.rows(j * shapes, 0, at_s) for at_s in restarts_s for j in (1, 1j)]
    slopes = np.array([p.rows(j * p.starts, 1) for j in (1, 1j)])
    for at_s, kick in zip(restarts_s, kicks.T, strict=True):
        slopes += [p.rows(j * shapes * kick[:, None], 1, at_s) for j in (1, 1j)]
    if moves and has_line:
        turning = p.rows(1j * p.starts * hit[:, None])
        slopes[1] += 0.7 * turning
        parts += [turning.sum(0), (p.poles.imag - 3) @ turning]
    expected = np.concatenate([part.reshape(-1, p.width) for part in parts + [slopes] * moves])
    rows, data = np.ones((padded(len(expected)), p.width)), np.ones(p.width)
    model = values, background, restarts_s, p.poles, p.starts, kicks, phases, hit, 3, 0.7, moves
    strictly(ringdown.model_rows, *p.frame, *model, rows, data)
    assert all(map(close, rows, expected)) and not rows[len(expected) :].any()
    assert close(data, p.whitened(values[None])[0])


@pytest.mark.parametrize(
    ("size", "count"), [(1, 8), (5, 8), (8, 16), (12, 24), (45, 112), (70, 32)]
)
def test_a_regression_is_the_textbook_one(size, count):
    rng, first = np.random.default_rng(size), (size + 1) // 2
    rows, data = rng.normal(size=(size, count)), rng.normal(size=count)
    ridge, bias = 0.1 + rng.random(size), rng.normal(size=size)
    given = np.pad(rows, ((0, padded(size) - size), (0, 0)))
    fit = Regression(given, data.copy(), count // 2, np.r_[ridge, bias], first)
    matrix = rows @ rows.T + np.diag(ridge)
    root, x = np.linalg.inv(np.linalg.cholesky(matrix)), np.linalg.solve(matrix, rows @ data + bias)
    for found, expected in (
        (fit.root[:size, :size], root),
        (inverse_root(rows @ rows.T, ridge), root),
        (fit.basis[:size], root @ rows),
        (fit.unknowns[0], x),
        (fit.unknowns[1], np.linalg.inv(matrix).diagonal()),
        (fit.unknowns[2, :first], np.linalg.inv(matrix[:first, :first]).diagonal()),
        (fit.residual, data - x @ rows),
        (2 - fit.freedoms, ((root @ rows) ** 2).sum(0).reshape(-1, 2).sum(1)),
    ):
        assert close(found, expected, 1e-5)


@pytest.mark.parametrize("flaw", [np.inf, np.nan])
def test_rows_that_cannot_be_solved_for_are_refused(flaw):
    with pytest.raises(np.linalg.LinAlgError):
        Regression(np.full((8, 8), flaw), np.ones(8), 4, np.zeros(16), 8)
    with pytest.raises(np.linalg.LinAlgError):
        inverse_root(np.zeros((3, 3)), 0)


@seeded
def test_starts_and_kicks_are_read_from_the_unknowns(seed):
    p, restarts = Problem(seed), seed // 4
    kicked, phases, old = 2 * p.starts.size + 3, p.normal(p.modes), unit(p.starts)
    x, _, given = unknowns = p.rng.random((3, kicked + 2 * p.modes * restarts))
    kicks, evidence = np.empty((p.modes, restarts), complex), np.empty(p.modes)
    strictly(ringdown.read_starts, unknowns, phases, kicked, p.starts, kicks, evidence)
    both = np.array([x, x * x / given])
    starts = both[:, : kicked - 3].reshape(2, 2, *p.starts.shape)
    later = both[:, kicked:].reshape(2, restarts, 2, p.modes)
    assert close(p.starts, (starts[0, 0] + 1j * starts[0, 1]) * phases[:, None])
    assert close(kicks.T, [1, 1j] @ later[0] * np.vecdot(unit(p.starts), old))
    assert close(evidence, starts[1].sum((0, 2)) + later[1].sum((0, 1)))


@seeded
def test_neighbours_are_weighted_by_distance(seed):
    p = Problem(seed)
    counted, squares = p.rng.random(p.modes) < 0.7, np.empty((3, *p.starts.shape))
    strictly(ringdown.neighbours, p.poles, p.starts, counted, 0.75, squares)
    near, own = counted / (1 + abs((p.poles[:, None] - p.poles) / 0.75) ** 2), abs(p.starts) ** 2
    assert close(squares, np.array([own, near @ own, own / own.sum(1, keepdims=True)]))


@seeded
@pytest.mark.parametrize("variance", [0, 1.3])
def test_the_whitening_is_the_inverse_cholesky_factor_of_the_noise_learnt(seed, variance):
    p = Problem(seed)
    fit, floors, resonances = p.fit(), p.rng.random((2, p.bins)), np.empty((p.modes, p.bins))
    strictly(ringdown.resonances, p.poles, p.span_s, resonances)
    blunt = (p.poles.real.clip(max=-1 / p.span_s) + 1j * p.poles.imag)[:, None]
    assert close(resonances, abs(2 * p.s / (p.s - blunt) / (p.s - blunt.conj())) ** 2)
    directions = np.r_[unit(p.starts), np.eye(p.channels), np.eye(p.channels)]
    profiles, powers = (
        np.r_[resonances, floors.repeat(p.channels, 0)],
        p.rng.random(len(directions)),
    )
    seen = np.einsum("pi,iob->pob", directions, p.whitening)
    residual = fit.residual.view(complex)[: len(fit.freedoms)].reshape(p.channels, -1)
    found = np.vecdot(abs((seen * residual.conj()).sum(1)) ** 2, profiles)
    due = np.vecdot((abs(seen) ** 2 * fit.freedoms.reshape(residual.shape)).sum(1), profiles)
    learnt = powers * ((powers * found + variance) / (powers * due + 1) if variance else 1)
    parts = p.starts, resonances, powers[: p.modes], floors, powers[p.modes :]
    strictly(ringdown.whiten, *p.frame, 0.9, *parts, fit.residual, fit.freedoms, variance)
    covariance = np.einsum("p,pb,pi,pj->bij", learnt, profiles, directions, directions.conj())
    covariance *= 0.9 + 0.1 * np.eye(p.channels)
    assert close(powers, learnt)
    assert close(p.whitening, np.linalg.inv(np.linalg.cholesky(covariance)).T)


@seeded
def test_further_modes_get_the_score_test(seed):
    p, from_s, powers = Problem(seed), np.array([0, 3.3]), np.array([[0], [1], [2, 3]][seed // 4])
    fit, starts, ridge = p.fit(), p.normal(2, p.modes, 2, p.channels), p.rng.random(2 * len(powers))
    gains, sizes = np.empty((2, p.modes)), np.empty((2, p.modes, len(ridge)))
    trials = p.poles, starts, from_s, powers, ridge, 1e-3
    strictly(ringdown.try_modes, *p.frame, fit.basis, fit.residual, *trials, gains, sizes)
    for at, at_s in enumerate(from_s):
        every = [p.rows(starts[at, :, n], power, at_s) for power in powers for n in range(2)]
        for mode, rows in enumerate(np.stack(every, 1)):
            gain, own = plain_trial(fit, rows, ridge + 1e-3 * np.vecdot(rows, rows))
            assert close(gains[at, mode], gain) and close(sizes[at, mode], own)


@seeded
def test_the_roughly_best_delay_of_each_second_gets_the_score_test(seed):
    p = Problem(seed)
    fit, rows, gains, picked = p.fit(), p.rows(p.starts), np.empty(6), np.empty(6, np.int64)
    fitted = fit.basis, fit.residual, fit.freedoms
    assert strictly(ringdown.try_delays, *p.frame, *fitted, rows, 1e-4, 10, gains, picked)
    gram = rows * np.resize(fit.freedoms.repeat(2) / 2, p.width) @ rows.T
    turns = np.exp(-np.arange(1, 61)[:, None, None] / 10 * np.resize(p.s, p.width // 2))
    delayed, ridge = (rows.view(complex) * turns).view(float), 1e-4 * gram.diagonal()
    pulls = delayed @ fit.residual
    rough = np.vecdot(pulls @ np.linalg.inv(gram + np.diag(ridge)), pulls)
    best = rough.reshape(6, 10).argmax(1) + np.arange(0, 60, 10)
    assert (picked == best + 1).all()
    assert close(gains, np.array([plain_trial(fit, own, ridge)[0] for own in delayed[best]]))


@pytest.mark.parametrize(("length", "stride"), list(product([1, 2, 9, 18, 53], [1, 3, 4])))
def test_a_filter_is_a_product_with_each_stretch(length, stride):
    rng = np.random.default_rng(length)
    signals, taps = rng.normal(size=(3, 53))[:, ::-1], rng.normal(size=length)
    expected = sliding_window_view(signals, length, 1)[:, ::stride] @ taps
    assert close(filtered(signals, taps, stride), expected)


def test_columns_of_any_length_are_sorted():
    for rows in [*range(70), 1001]:
        values = np.random.default_rng(rows).normal(size=(rows, 37)).round(1)
        assert (sorted_columns(values) == np.sort(values, 0)).all()


@pytest.mark.parametrize("length", [1, 2, 7, 50, 200])
def test_the_running_maximum_looks_back(length):
    values = np.random.default_rng(length).random(123)
    expected = sliding_window_view(np.pad(values, (length - 1, 0)), length).max(1)
    steps.running_max(values, length)
    assert (values == expected).all()


@pytest.mark.parametrize("lags", [1, 5, 24])
def test_a_forecast_is_weighted_least_squares(lags):
    rng, errors = np.random.default_rng(lags), np.empty(101)
    signal, targets, scales = rng.normal(size=100 + lags), rng.normal(size=101), rng.random(101)
    assert strictly(steps.forecast, signal, targets, scales**2, errors)
    past = sliding_window_view(signal, lags)
    taps = np.linalg.lstsq(past * scales[:, None], targets * scales)[0]
    assert close(errors, targets - past @ taps)


@seeded
@pytest.mark.parametrize("has_line", [False, True])
def test_modes_move_within_their_limits_and_turn_with_the_line(seed, has_line):
    p = Problem(seed)
    hit, changes = p.rng.random(p.modes * has_line) < 0.7, 0.3 * p.rng.normal(size=(2, p.modes))
    strictly(ringdown.phases, p.poles, 0.2, 0.7, phases := np.empty(p.modes, complex))
    assert close(phases, np.exp(1j * (0.2 + 0.7 * p.poles.imag)) * np.sign(-1j * p.poles))
    moves = [1, 1j] @ changes / (np.hypot(*changes) / 0.3).clip(1)
    turns = (0.1 + 0.02 * p.poles.imag + 0.7 * moves.imag) * (hit if has_line else 0)
    poles, starts = p.poles + moves, p.starts * np.exp(1j * turns)[:, None]
    strictly(
        ringdown.move_modes, changes, 0.3, -0.8, -0.1, 3, hit, 0.1, 0.02, 0.7, p.poles, p.starts
    )
    assert close(p.poles, poles.real.clip(-0.8, -0.1) + 1j * poles.imag.clip(3))
    assert close(p.starts, starts)


@seeded
def test_each_group_of_terms_gets_mackays_ridge(seed):
    rng, groups = np.random.default_rng(seed), np.array([0, 1, 0, 1, 2, 3])
    unknowns, ridge = rng.random((3, 11)), rng.random(6)
    x, _, variances = unknowns[:, 2:8]
    x[4], ridge[5] = 0, 1 / variances[5]  # one term is not needed, and one is gone
    alike = groups[:, None] == groups
    used = alike @ abs(1 - ridge * variances)
    most = np.where(used < 1e-4, ridge, 1e3 / variances)
    strictly(ringdown.shrink, unknowns, 2, groups, ridge)
    assert np.allclose(ridge, np.minimum(used / (alike @ (x * x + 1e-100)), most))


def test_the_kernels_that_work_in_place_leave_a_fit_as_it_was_for_the_next_plan():
    rng, times_s = np.random.default_rng(1), (np.arange(840) / 30 - 12).clip(0)
    poles = np.array([-0.15 + 2j, -0.25 + 4.5j])
    swings = rng.normal(size=(4, 2)) @ np.exp(poles[:, None] * times_s).imag
    problem = fit_window(60 + 0.03 * swings + 1e-3 * rng.normal(size=swings.shape)).problem
    first, _, again = (problem.quadratic(plan) for plan in (poles, poles + 1j, poles))
    assert all(map(np.array_equal, first, again))

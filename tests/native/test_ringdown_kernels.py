"""The kernels of the ringdown's fit against plain numpy, on seeded problems of many sizes."""

from itertools import product

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.estimator.area.algebra import energies_and_axes, sorted_columns
from swingwatch.estimator.area.channels import filtered
from swingwatch.estimator.area.kernels import inverse_root
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.regression import Regression, padded
from swingwatch.native import modes, ringdown, steps, votes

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
    strictly(modes.read_starts, unknowns, phases, kicked, p.starts, kicks, evidence)
    both = np.array([x, x * x / given])
    starts = both[:, : kicked - 3].reshape(2, 2, *p.starts.shape)
    later = both[:, kicked:].reshape(2, restarts, 2, p.modes)
    assert close(p.starts, (starts[0, 0] + 1j * starts[0, 1]) * phases[:, None])
    assert close(kicks.T, [1, 1j] @ later[0] * np.vecdot(unit(p.starts), old))
    assert close(evidence, starts[1].sum((0, 2)) + later[1].sum((0, 1)))


@seeded
def test_a_phase_is_held_less_beside_loud_neighbours_and_if_it_strays(seed):
    p = Problem(seed)
    hit, powers, size = p.rng.random(p.modes) < 0.7, p.rng.random(p.modes), p.starts.size
    slack, terms = p.rng.random(p.starts.shape), np.zeros((2, 2 * size + 3))
    strictly(modes.phase_ridge, p.poles, p.starts, powers, slack, hit, 0.75, 0.1, p.span_s, terms)
    near, own = hit / (1 + abs((p.poles[:, None] - p.poles) / 0.75) ** 2), abs(p.starts) ** 2
    ambient = (powers / np.maximum(-p.span_s / 2 * p.poles.real, 0.5))[:, None]
    precisions = hit[:, None] / (0.1 * near @ own + ambient * own / own.sum(1, keepdims=True))
    ridge = precisions / slack
    assert close(terms[0, size:-3], ridge.ravel())
    assert np.count_nonzero(terms) == np.count_nonzero(ridge)
    unknowns = p.rng.random((3, terms.shape[1])) / 100
    x, variances, _ = unknowns[:, size:-3].reshape(3, *slack.shape)
    strictly(modes.loosen, unknowns, terms, hit, 1e-4, 3, slack)
    weights = (2 + x * x * precisions / 1e-4) / (3 - ridge * variances)
    assert close(slack, np.where(hit[:, None], weights, 1))


@seeded
def test_decays_are_pulled_to_the_weighted_median_of_the_swings(seed):
    p = Problem(seed)
    p.poles[0] = -0.3 + 3j
    variances, (usual, pulls) = p.rng.random(p.modes) / 50, np.empty((2, p.modes))
    strictly(modes.pull_decays, p.poles, variances, 2, 0.8, 7, 3.7, 0.1, 0.03, 0.2, 3, usual, pulls)
    trends, swings = 1 + (p.poles.imag / 3.7) ** 2, (p.poles.imag > 0.8) & (p.poles.imag < 7)
    weights = swings / (2 * variances + 0.01)
    rate = np.quantile(-p.poles.real / trends, 0.5, weights=weights, method="inverted_cdf")
    unlike = ((p.poles.real + usual) ** 2 - 2 * variances).clip(0)
    assert close(usual, max(rate, 0.03) * trends)
    assert close(pulls, swings * 4 / (3 * (0.2 * usual) ** 2 + unlike))
    strictly(modes.step_priors, p.poles, usual, pulls, 11, terms := np.zeros((2, 2 * p.modes + 2)))
    assert close(terms[0], np.r_[0, 0, 11 + pulls, 11 + 0 * pulls])
    assert close(terms[1], np.r_[0, 0, -pulls * (usual + p.poles.real), 0 * pulls])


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
    strictly(modes.phases, p.poles, 0.2, 0.7, phases := np.empty(p.modes, complex))
    assert close(phases, np.exp(1j * (0.2 + 0.7 * p.poles.imag)) * np.sign(-1j * p.poles))
    moves = [1, 1j] @ changes / (np.hypot(*changes) / 0.3).clip(1)
    turns = (0.1 + 0.02 * p.poles.imag + 0.7 * moves.imag) * (hit if has_line else 0)
    poles, starts = p.poles + moves, p.starts * np.exp(1j * turns)[:, None]
    unknowns, variances = p.rng.random((3, 2 * p.modes + 2)) / 5, np.empty(p.modes)
    unknowns[0, 2:] = changes.ravel()
    is_moving = (np.hypot(*changes) ** 2 > unknowns[1, 2 : 2 + p.modes]) & (
        abs(p.poles.imag - 5) < 4
    )
    given = unknowns, 0.3, -0.8, -0.1, 3, 1, 9, hit, 0.1, 0.02, 0.7, p.poles, p.starts, variances
    assert strictly(modes.move_modes, *given) == is_moving.sum()
    assert close(variances, unknowns[1, 2 : 2 + p.modes])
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
    strictly(modes.shrink, unknowns, 2, groups, ridge)
    assert np.allclose(ridge, np.minimum(used / (alike @ (x * x + 1e-100)), most))


@pytest.mark.parametrize(("size", "rank"), [(1, 1), (2, 2), (5, 0), (9, 3), (48, 48), (48, 6)])
@pytest.mark.parametrize("scale", [1e-100, 1, 1e100])
def test_the_axes_of_a_gram_matrix_are_lapacks(size, rank, scale):
    terms = np.random.default_rng(size).normal(size=(size, rank)) * np.logspace(0, -5, rank) * scale
    energies, axes = energies_and_axes((gram := terms @ terms.T).copy())
    assert close(energies, np.linalg.eigvalsh(gram), 1e-14)
    assert close(axes.T * energies @ axes, gram, 1e-13) and close(
        axes @ axes.T, np.eye(size), 1e-13
    )


@pytest.mark.parametrize("flaw", [np.inf, np.nan])
def test_a_matrix_that_has_overflowed_has_no_axes(flaw):
    with pytest.raises(np.linalg.LinAlgError):
        energies_and_axes(np.full((4, 4), flaw))


@seeded
def test_the_sums_for_a_votes_error_and_check(seed):
    p = Problem(seed)
    (powers, freedoms), found = p.rng.random((2, p.bins)), np.empty(p.modes)
    strictly(votes.smoothed, p.poles, p.span_s, 1.5, powers, freedoms, found)
    near = np.exp(-0.5 * ((p.s.imag - p.poles.imag[:, None]) / 1.5) ** 2)
    assert close(found, near @ powers / (near @ freedoms))

    sizes, times_s = p.normal(p.modes, 2), np.linspace(0.1, p.span_s, 20)
    strictly(votes.wander, p.poles, sizes, times_s, found)
    energies = np.exp(2 * p.poles.real[:, None] * times_s)
    weights = (energies * ((energies @ times_s / energies.sum(1))[:, None] - times_s)).cumsum(1)
    moves, weights = sizes @ [2 * times_s, 3 * times_s**2], weights / weights.sum(1, keepdims=True)
    moves -= np.vecdot(weights, moves)[:, None]
    assert close(found**2, np.vecdot(weights, abs(moves) ** 2))

    scores, likeliest = 5 * p.rng.random((3, p.modes)), p.rng.normal(size=(3, p.modes))
    tried = p.rng.normal(size=(p.modes, 4)).clip(0)
    strictly(votes.mean_odds, scores, likeliest, tried, found)
    shares = tried / likeliest[..., None]
    odds = np.exp(scores[..., None] * shares * (1 - shares / 2)).mean(0) * (tried > 0)
    assert close(found, odds.sum(1) / np.count_nonzero(tried, axis=1).clip(1))


@pytest.mark.parametrize(("length", "turn"), [(30, 0.42), (121, 0.1), (150, 0.03)])
def test_the_largest_swing_is_read_beside_a_parabola(length, turn):
    signals, taper = (
        np.random.default_rng(length).normal(size=(3, 150)),
        np.hanning(length + 2)[1:-1],
    )
    phases = turn * np.arange(length)
    terms = np.array([np.cos(phases), np.sin(phases), phases**0, phases, phases**2])
    taps = np.linalg.solve(terms * taper @ terms.T, terms * taper)[:2]
    parts = sliding_window_view(signals, length, axis=1)[:, :: length // 4] @ taps.T
    most = np.linalg.norm(parts, axis=2).max()
    assert votes.largest(signals, taper, turn, length // 4) == pytest.approx(most, 1e-5)


def test_the_kernels_that_work_in_place_leave_a_fit_as_it_was_for_the_next_plan():
    rng, times_s = np.random.default_rng(1), (np.arange(840) / 30 - 12).clip(0)
    poles = np.array([-0.15 + 2j, -0.25 + 4.5j])
    swings = rng.normal(size=(4, 2)) @ np.exp(poles[:, None] * times_s).imag
    problem = fit_window(60 + 0.03 * swings + 1e-3 * rng.normal(size=swings.shape)).problem
    first, _, again = (problem.quadratic(plan) for plan in (poles, poles + 1j, poles))
    assert all(map(np.array_equal, first, again))

"""The ambient series' loops, against plain numpy."""

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.estimator.area.ambient import tracker
from swingwatch.estimator.area.ambient.evidence import LAGS, PCTS, fit_whitening
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.estimator.model import MAX_LOCAL_MODES
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.native import ambient as native


def lagged(traces, lags):
    """[tick, lag and area]"""
    return sliding_window_view(traces, lags, 1).transpose(1, 2, 0).reshape(-1, lags * len(traces))


@pytest.mark.parametrize(("areas", "lags", "outputs"), [(1, 1, 1), (1, 31, 3), (2, 31, 22)])
def test_filtered(areas, lags, outputs):
    rng, out = np.random.default_rng(0), np.empty((outputs, 60))
    padded, filters = rng.normal(size=(areas, 59 + lags)), rng.normal(size=(lags * areas, outputs))
    native.filtered(padded, filters, out)
    assert pytest.approx(lagged(padded, lags) @ filters) == out.T
    with pytest.raises(ValueError):
        native.filtered(padded[:, 1:].copy(), filters, out)


@pytest.mark.parametrize("areas", [1, 2])
def test_the_covariance_from_the_edges_of_the_runs_is_that_of_all_their_ticks(areas):
    traces = np.random.default_rng(0).normal(size=(areas, 900))
    traces[0, 200:230] = traces[-1, 500] = traces[0, 520] = np.nan
    rows = lagged(traces, LAGS + 1)
    rows = rows[np.isfinite(rows).all(1)]
    covariance, _ = fit_whitening(traces, np.isfinite(traces).all(0))
    assert covariance == pytest.approx(rows.T @ rows / len(rows), rel=2e-5)


@pytest.mark.parametrize("modes", [1, 3, MAX_LOCAL_MODES])
def test_forward(modes):
    rng = np.random.default_rng(modes)
    outputs = rng.normal(size=(30, 2 * modes + 1, 120))
    outputs[10:20, 0] -= outputs[10:20, 1]
    pieces, decays = outputs @ outputs.mT, np.sort(rng.normal(0, 0.5, (modes, len(PCTS))))
    first = tracker.Belief.first(modes)
    found = first.after(pieces[:7], decays).after(pieces[7:], decays)

    chain, stays = matrices = np.zeros((2, 2 * len(PCTS), 2 * len(PCTS)))
    matrices[:, *first.chain.links.T] = first.chain.shares.T
    chances, ages, shifts, variances = (
        first.chances,
        first.ages,
        first.shifts,
        first.shift_variances,
    )
    both, (prior, usual, fresh) = np.tile(decays, 2), first.chain.leaps
    for number, piece in enumerate(pieces):
        own = np.diag(piece)[1:].reshape(-1, 2)
        pulls = (piece[0, 1:] - piece[1:, 1:] @ shifts.ravel()).reshape(-1, 2) + own * shifts
        gains = pulls[:, :1] * both - own[:, :1] * both**2 / 2
        gains = np.exp(gains - gains.max(1, keepdims=True)) + tuning.FLUKE
        is_fresh = ages.sum(1) < tuning.MOST_SHARE * PIECE_S * number
        leapt = np.where(is_fresh, chances @ fresh, chances @ usual)
        chances, ages = (chances @ chain + np.outer(leapt, prior)) * gains, ages @ stays * gains
        total = chances.sum(1, keepdims=True)
        chances, ages = chances / total, (ages + PIECE_S * chances) / total
        variances = 1 / (1 / (variances + tuning.SHIFT_A_PIECE**2) + own[:, 1])
        turns = shifts[:, 1] + variances * (pulls[:, 1] - own[:, 1] * shifts[:, 1])
        shifts = np.c_[np.vecdot(chances, both), turns]
    assert np.c_[found.chances, found.ages] == pytest.approx(np.c_[chances, ages])
    assert np.c_[found.shifts, found.shift_variances] == pytest.approx(np.c_[shifts, variances])
    with pytest.raises(ValueError):
        first.after(pieces[:, 1:].copy(), decays)


def test_symmetrised():
    rng, bins = np.random.default_rng(0), 13
    shapes, responses, others, follows = (
        rng.normal(size=(*size, 2)) @ (1, 1j) for size in ((3, 2), (4, bins), (5, 2, bins), (bins,))
    )
    scales, picks = rng.random((2, bins)), rng.integers(0, (3, 4, 5), (9, 3))
    native.symmetrised(
        shapes, responses, others, follows, scales, picks, out := np.empty((9, 4, bins))
    )
    for (shape, response, other), found in zip(picks, out, strict=True):
        a, b = (
            scales * [own, partner - follows * own]
            for own, partner in (np.outer(shapes[shape], responses[response]), others[other])
        )
        density = a[:, None] * b.conj() + b[:, None] * a.conj()
        cross = 2**0.5 * density[1, 0]
        assert found == pytest.approx(np.real([density[0, 0], density[1, 1], cross, cross.imag]))
    with pytest.raises(ValueError):
        native.symmetrised(shapes, responses, others, follows, scales, picks + 3, out)

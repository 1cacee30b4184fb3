"""The contracts of the estimator's loops in `native/`. Arrays must be contiguous.

A whitening W is [channel in, channel out, bin], and zero where the channel in is the later one.
Bin b lies at s = 2πj (b + 1) / span. A row or a residual is [channel out, bin], flattened.
"""

from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.native import regression as _regression
from swingwatch.native import ringdown as _ringdown
from swingwatch.native import signals as _signals

ROUNDING = 1e-9  # added to a diagonal, in proportion, so that dependent rows do no harm


def mode_rows(
    whitening: Complexes,
    span_s: float,
    poles: Complexes,
    starts: Complexes,
    power: int = 0,
    from_s: float = 0.0,
) -> Complexes:
    """W applied to the transform of 2 Re(factor start t^power exp(pole t)) over the span.

    The time t counts from `from_s`, and the signal is zero before. `starts` is [pole, start,
    channel]. The result is [factor 1 or j, pole and start, datum]. An undamped pole is given a
    trace of growth, to keep it off the bins.
    """
    modes, each, channels = starts.shape
    bins = whitening.shape[2]
    rows = np.empty((2, modes * each, channels * bins), np.complex128)
    _ringdown.mode_rows(whitening, poles, starts, rows, span_s, from_s, power)
    return rows


def whitening_of(directions: Complexes, powers: Floats, coherence: float) -> Complexes:
    """In each bin, the inverse Cholesky factor of the sum over parts of power d dᴴ.

    `directions` is [part, channel], and `powers` is [part, bin]. The sum is multiplied by
    `coherence` off its diagonal.
    """
    channels, bins = directions.shape[1], powers.shape[1]
    whitening = np.empty((channels, channels, bins), np.complex128)
    _ringdown.whitening(directions, powers, whitening, coherence)
    return whitening


def noise_scores(
    whitening: Complexes,
    directions: Complexes,
    profiles: Floats,
    residual: Complexes,
    freedoms: Floats,
) -> Floats:
    """For each part, the sums over bins of profile |residualᴴ W d|² and profile freedoms·|W d|²."""
    scores = np.empty((2, len(directions)))
    _ringdown.noise_scores(whitening, directions, profiles, residual, freedoms, scores)
    return scores


def inverse_root(gram: Floats, ridge: Floats | float) -> Floats:
    """Lower triangular R with RᵀR = (gram + diag(ridge))⁻¹."""
    root = gram.copy()
    if not _regression.inverse_root(np.full(len(root), ridge, float), root, ROUNDING):
        raise np.linalg.LinAlgError("the rows are dependent")
    return root


def regression(
    rows: Floats, data: Floats, ridge: Floats, bias: Floats
) -> tuple[Floats, Floats, Floats, Floats, Floats]:
    """For the x that minimises |data - x rows|² + ridge·x² - 2 bias·x.

    Returns R, the `inverse_root` of the rows' Gram matrix; the basis, R rows; x; the residual; and
    each datum's leverage, which is the sum of the squares in its column of the basis.
    """
    unknowns, count = rows.shape
    basis_at = unknowns * unknowns
    x_at = basis_at + rows.size
    results = np.empty(x_at + unknowns + 2 * count)
    if not _regression.regression(rows, data, ridge, bias, results, ROUNDING):
        raise np.linalg.LinAlgError("the rows are dependent")
    return (
        results[:basis_at].reshape(unknowns, unknowns),
        results[basis_at:x_at].reshape(unknowns, count),
        results[x_at : x_at + unknowns],
        results[-2 * count : -count],
        results[-count:],
    )


class Bends(NamedTuple):
    sizes: Floats  # [row, sample], of the second differences
    sums: Floats  # [row]
    largest: Floats
    zeros: Floats  # how many


def bends(signals: Floats) -> Bends:
    rows, count = signals.shape
    sizes, totals = np.empty((rows, count - 2)), np.empty((3, rows))
    _signals.bends(np.ascontiguousarray(signals, float), sizes, totals)
    return Bends(sizes, totals[0], totals[1], totals[2])


def tapered_sums(signals: Floats, lengths: Floats, turns: Floats) -> Complexes:
    """[row, wave]: the sum of signal sin(π age / length) exp(2πj turns age), for age under length.

    Each wave has a length in samples, and turns in cycles a sample. The last sample's age is 1/2.
    """
    sums = np.empty((len(signals), len(turns)), np.complex128)
    _signals.tapered_sums(signals, lengths, turns, sums)
    return sums

"""The contracts of the three loops in `native/kernels.c`. Arrays must be contiguous.

A whitening W is [channel in, channel out, bin], and zero where the channel in is the later one.
Bin b lies at s = 2πj (b + 1) / span. A row or a residual is [channel out, bin], flattened.
"""

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area import _ringdown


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
    _ringdown.mode_rows(starts.shape, bins, span_s, from_s, power, whitening, poles, starts, rows)
    return rows


def whitening_of(directions: Complexes, powers: Floats, coherence: float) -> Complexes:
    """In each bin, the inverse Cholesky factor of the sum over parts of power d dᴴ.

    `directions` is [part, channel], and `powers` is [part, bin]. The sum is multiplied by
    `coherence` off its diagonal.
    """
    channels, bins = directions.shape[1], powers.shape[1]
    whitening = np.empty((channels, channels, bins), np.complex128)
    _ringdown.whitening(directions.shape, bins, coherence, directions, powers, whitening)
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
    arrays = whitening, directions, profiles, residual, freedoms, scores
    _ringdown.noise_scores(directions.shape, whitening.shape[2], *arrays)
    return scores

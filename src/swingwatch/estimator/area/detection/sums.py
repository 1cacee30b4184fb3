"""Spectra and ranks of many signals, each in one call: numpy's set-up costs more than the sums."""

import numpy as np

from swingwatch.arrays import Floats, Ints, Singles
from swingwatch.native import swings


def spectra(
    signals: Singles,
    rows: Ints,
    tapers: Singles,
    points: int,
    first: int,
    scales: Singles,
    is_centred: bool = True,
) -> Singles:
    """[row, bin]: the squared transforms of the last samples, from bin `first`, times `scales`.

    The rows share a taper, or each has its own. To centre a signal, its taper must sum to 1.
    """
    powers = np.empty((len(rows), len(scales)), np.float32)
    swings.spectra(signals, rows, tapers, is_centred, points, first, scales, powers)
    return powers


def block_sums(values: Floats, block: int, scale: float) -> Floats:
    sums = np.empty((len(values), -(-values.shape[1] // block)))
    swings.block_sums(np.ascontiguousarray(values, np.float64), block, scale, sums)
    return sums


def ranked(values: Singles, spans: Ints) -> Singles:
    """[..., span]. A span is a first column, an end, and the rank that is wanted among those."""
    found = np.empty((*values.shape[:-1], len(spans)), np.float32)
    swings.ranked(values, spans, found)
    return found


def medians(values: Singles) -> Singles:
    count = values.shape[1]
    middle = ranked(values, np.array([[0, count, (count - 1) // 2], [0, count, count // 2]]))
    return (middle[:, 0] + middle[:, 1]) / 2


def variances(signals: Singles, lengths: Ints, times: float, blocks: int = 0) -> Singles:
    """[length, row, figure], of the stretches of that length: the largest variance, where it
    begins, and the median, which may be infinite unless it is so many `times` smaller.

    With `blocks`, only so many last stretches count, end to end.
    """
    found = np.empty((len(lengths), len(signals), 3), np.float32)
    swings.variances(signals, lengths, blocks, times, found)
    return found

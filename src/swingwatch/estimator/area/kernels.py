"""The contracts of the estimator's loops in `native/`. Arrays must be contiguous."""

from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.native import ringdown as _ringdown
from swingwatch.native import signals as _signals


def inverse_root(gram: Floats, ridge: Floats | float) -> Floats:
    """Lower triangular R with RᵀR = (gram + diag(ridge))⁻¹."""
    root = np.empty(gram.shape)
    if not _ringdown.inverse_root(
        np.ascontiguousarray(gram), np.full(len(root), ridge, float), root
    ):
        raise np.linalg.LinAlgError("the rows are dependent")
    return root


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

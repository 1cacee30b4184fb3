"""Small dense problems. At these sizes numpy's wrappers cost more than the arithmetic."""

import numpy as np
from scipy.linalg import lapack

from swingwatch.arrays import Complexes, Floats
from swingwatch.native import eigen
from swingwatch.native import steps as native


def energies_and_axes(gram: Floats) -> tuple[Floats, Floats]:
    """Its eigenvalues, least first, and their vectors, one a row. It spoils `gram`."""
    if not eigen.axes(gram, energies := np.empty(len(gram))):
        raise np.linalg.LinAlgError("the signals overflow")
    rising = energies.argsort()
    return energies.take(rising), gram.take(rising, 0)


def axes_of(terms: Floats) -> Floats:
    """Orthonormal columns that span these."""
    return np.asarray(lapack.dorgqr(*lapack.dgeqrf(terms)[:2])[0])


def inverse(matrix: Floats) -> Floats:
    factors, pivots, is_singular = lapack.dgetrf(matrix)
    if is_singular:
        raise np.linalg.LinAlgError("the matrix is singular")
    return np.asarray(lapack.dgetri(factors, pivots)[0])


def principal_axes(signals: Floats, count: int) -> Floats:
    """The unit blends of the rows that hold the most energy, strongest first, one a row."""
    if len(signals) > signals.shape[1]:
        blends = principal_axes(signals.T, count) @ signals.T
        return np.asarray(blends / (np.sqrt(np.vecdot(blends, blends))[:, None] + 1e-300))
    return energies_and_axes(signals @ signals.T)[1][::-1][:count]


def sorted_columns(values: Floats) -> Floats:
    """Of numbers, without NaN."""
    native.sort_columns(ordered := np.array(values, float, order="C"))
    return ordered


def middle(signals: Floats) -> Floats:
    """The mean of the middle half of the rows, which no few bad sensors can move."""
    trimmed = (len(signals) + 1) // 4
    kept = sorted_columns(signals)[trimmed : len(signals) - trimmed]
    return np.asarray(np.add.reduce(kept) / len(kept))


def lower_median(values: Floats) -> float:
    ordered = np.array(values)
    ordered.sort()
    return float(ordered[(len(values) - 1) // 2])


def squared(values: Complexes) -> Floats:
    return np.asarray((values * values.conj()).real)

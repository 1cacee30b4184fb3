"""Ridge regression, with what the fit asks of it: covariances, leverages and score tests."""

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.kernels import regression


class Regression:
    """The real x that minimises |data - x rows|² + ridge·x² - 2 bias·x. Add unknowns, then solve.

    Variances and gains are for unit noise: `variance` scales them.
    """

    def __init__(self, most: int) -> None:
        self._blocks: list[Complexes] = []
        self._count = 0
        self.ridge, self.bias = np.zeros(most), np.zeros(most)

    def add(self, rows: Complexes) -> slice:
        """One unknown for each row along the last axis. Returns their places."""
        self._blocks.append(rows.reshape(-1, rows.shape[-1]))
        first, self._count = self._count, self._count + len(self._blocks[-1])
        return slice(first, self._count)

    def solve(self, data: Complexes) -> None:
        rows, real = np.concatenate(self._blocks).view(np.float64), data.view(np.float64)
        self._blocks.clear()
        ridge, bias = self.ridge[: len(rows)] + 1e-300, self.bias[: len(rows)]
        # The root is lower triangular, so its first n rows are that of the first n unknowns alone.
        self.root, self.basis, self.solution, left, leverages = regression(rows, real, ridge, bias)
        self.residual: Complexes = left.view(np.complex128)
        # What the fit leaves of each complex datum's two degrees of freedom.
        self.freedoms: Floats = np.abs(2 - leverages[::2] - leverages[1::2])
        self.spare = max(float(self.freedoms.sum()), 1.0)
        self.squares = float(left @ left)
        self.variance = self.squares / self.spare + 1e-30
        if not self.variance < np.inf:
            raise np.linalg.LinAlgError("the fit ran away")

    def variances(self, beyond: int | None = None) -> Floats:
        """Of the unknowns before `beyond`, taking all later ones as known."""
        part = self.root[:beyond, :beyond]
        return np.asarray(np.vecdot(part.T, part.T))

    def try_rows(self, trials: Complexes, ridge: Floats) -> tuple[Floats, Floats]:
        """For further rows [trial, row, datum]: the chi-squared of each trial, and its x."""
        rows = trials.view(np.float64)
        count = rows.shape[1]
        covered = (rows.reshape(-1, rows.shape[2]) @ self.basis.T).reshape(len(rows), count, -1)
        gram = rows @ rows.mT - covered @ covered.mT
        gram.reshape(len(gram), -1)[:, :: count + 1] += ridge + 1e-300
        scores = rows @ self.residual.view(np.float64)
        sizes = np.asarray(np.linalg.solve(gram, scores[..., None])[..., 0], float)
        gains = np.vecdot(sizes, scores)
        return gains * max(self.spare - count, 1) / np.maximum(self.squares - gains, 1e-30), sizes

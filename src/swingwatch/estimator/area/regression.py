"""Ridge regression, with what the fit asks of it: covariances, leverages and score tests."""

import math

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.native import ringdown as native


def padded(size: int) -> int:
    """The kernels take rows of a multiple of 8 numbers, and such a number of them."""
    return -(-size // 8) * 8


class Regression:
    """The real x that minimises |data - x rows|² + ridge·x² - 2 bias·x, for `count` complex data.

    It turns `rows` into the basis, root @ rows, and `data` into the residual. `priors` is the ridge
    and then the bias. Variances and gains are for unit noise: `variance` scales them.
    """

    def __init__(self, rows: Floats, data: Floats, count: int, priors: Floats, first: int) -> None:
        self.basis, self.residual = rows, data
        self.root = np.empty((len(rows), len(rows)))  # lower triangular, of the covariance
        # x, its variances, and those of the `first` unknowns if all later ones are known.
        self.unknowns = np.empty((3, priors.size // 2))
        self.freedoms = np.empty(count)  # what the fit leaves of each complex datum's two
        spare = native.regress(rows, data, priors, first, self.root, self.unknowns, self.freedoms)
        self.spare, self.squares = max(spare, 1.0), float(data.dot(data))
        self.variance = self.squares / self.spare + 1e-30
        if not self.variance < math.inf:
            raise np.linalg.LinAlgError("the rows are dependent, or the fit ran away")

    def powers(self) -> Floats:
        """Of the residual, in each complex datum."""
        squares = np.square(self.residual[: 2 * len(self.freedoms)])
        return squares[::2] + squares[1::2]

    def chi_squared(self, gains: Floats, count: int) -> Floats:
        """Of trials of `count` further rows, which would take `gains` off the squares."""
        return gains * max(self.spare - count, 1) / np.maximum(self.squares - gains, 1e-30)

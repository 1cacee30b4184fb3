"""Inputs are kept on disk in one byte each. That errs far less than the noise of the fitting."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats


class Packed(NamedTuple):
    codes: NDArray[np.uint8]  # [row, input]
    least: Floats  # [input]
    step: Floats

    def unpacked(self) -> Floats:
        return np.asarray(self.least + self.codes * self.step)


def pack(table: Floats) -> Packed:
    least = table.min(0)
    step = (table.max(0) - least) / 255 + np.float32(1e-9)
    return Packed(np.rint((table - least) / step).astype(np.uint8), least, step)

"""tests/native/test_history_kernels.py has the same in numpy."""

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats

def layer(
    values: Floats,
    weights: NDArray[np.int16],
    scales: Floats,
    offsets: Floats,
    unit: float,
    is_hidden: bool,
    adds: bool,
    found: Floats,
    /,
) -> None: ...

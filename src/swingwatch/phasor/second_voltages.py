"""Swings are sought in one voltage of each station. It cannot speak for another that moves more.

The others raise no alarm, as they may be a field voltage or what is left on an open line.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Flags
from swingwatch.native.spans import mean_moves
from swingwatch.phasor.liveness import NEIGHBOUR_SHARE

SPAN_S = 8  # the newest
LAGS_S = 0, 0.2, 0.7  # changes over these show fast and slow swings, and little of a drift
LARGER, LEAST_SHARE = 2.0, 0.001  # of the watched voltage's mean change; and of its own level
MOVES_MORE = (
    "stations count as unwatched while a second voltage moves more than the first, in which alone"
    " swings are sought (a map can make either unused)"
)


def moves_more(others_kv: NDArray[Any], watched_kv: NDArray[Any], rate: int) -> Flags:
    """Both are [voltage, sample], with a row of the second for each of the first."""
    newest = slice(-SPAN_S * rate, None)
    kv = np.array([others_kv[:, newest], watched_kv[:, newest]], np.float32)
    lags = np.array([0, *(max(round(lag_s * rate), 1) for lag_s in LAGS_S)])
    mean_moves(kv, lags, means := np.empty((len(lags), *kv.shape[:2])))
    with np.errstate(all="ignore"):
        shares = means[1:] / means[0]
    found = (shares[:, 0] > LARGER * shares[:, 1] + LEAST_SHARE).any(0)
    return np.asarray(found & (means[0, 0] > NEIGHBOUR_SHARE * means[0, 1]))

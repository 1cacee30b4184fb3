"""Swings are sought in one voltage of each station. It cannot speak for another that moves more.

The others raise no alarm, as they may be a field voltage or what is left on an open line.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Flags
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
    kv = np.array([others_kv[:, -SPAN_S * rate :], watched_kv[:, -SPAN_S * rate :]])
    found = np.zeros(len(others_kv), np.bool_)
    with np.errstate(all="ignore"):
        levels_kv = _mean(kv)
        for lag in {max(round(lag_s * rate), 1) for lag_s in LAGS_S}:
            own, watched = _mean(abs(kv[..., lag:] - kv[..., :-lag])) / levels_kv
            found |= own > LARGER * watched + LEAST_SHARE
    return np.asarray(found & (levels_kv[0] > NEIGHBOUR_SHARE * levels_kv[1]))


def _mean(values: NDArray[Any]) -> NDArray[Any]:
    known = np.isfinite(values)
    return np.asarray(values.sum(-1, where=known) / np.count_nonzero(known, axis=-1))

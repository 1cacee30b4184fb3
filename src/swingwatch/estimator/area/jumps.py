"""Finds jumps of the angle, as when a breaker moves or a clock is put right.

A PMU reports one as a burst in frequency of up to a second or two, with ripples. Any sum of fast
decaying modes fits that, so a fit must start after it. A burst is told by how it ends: it dwarfs
the motion of just afterwards, which no ringdown does.
"""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.algebra import lower_median, middle, sorted_columns
from swingwatch.estimator.area.channels import STEP_HZ, clear_of, frames
from swingwatch.estimator.tuning.detection import BURST_OVER_RANGE

RIPPLE, CALM = 4, 3 * STEP_HZ  # steps: a burst's tail, and the stretches that it is compared with
REACH = RIPPLE + CALM


def last_jump_end(steps: Floats, holes: Flags) -> int | None:
    """The step at which the last burst was over, if there is one. `steps` is [sensor, step]."""
    typical = middle(steps)
    stretches = sorted_columns(frames(typical[None], CALM)[0].T)
    highs, lows = stretches[-2], stretches[1]  # a stray step is no motion
    ranges = highs - lows
    # Each step is set against the stretch after its tail, and one before its burst can have begun.
    inner, after = typical[REACH + CALM : -REACH], slice(2 * REACH + 1, None)
    before = stretches[CALM // 2, : len(inner)]  # a trip's fall stays between the two levels
    top, foot = np.maximum(highs[after], before), np.minimum(lows[after], before)
    excess = np.maximum(inner - top, foot - inner) * clear_of(holes, CALM)[after]
    if not np.count_nonzero(excess > BURST_OVER_RANGE * ranges[after]):
        return None
    # The earlier one may hold another burst. A coarse sensor's stretches count if they move at all.
    earlier = np.minimum(ranges[: len(inner)], lower_median(ranges[ranges >= ranges.max() * 1e-6]))
    usual = np.maximum(ranges[after], earlier)
    bursts = np.flatnonzero(excess > BURST_OVER_RANGE * usual)
    return int(bursts[-1]) + 2 * REACH if len(bursts) else None

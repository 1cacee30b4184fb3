"""What "the same swing" and "poorly damped" mean, for every part that uses those words."""

import numpy as np

from swingwatch.arrays import Floats

POORLY_DAMPED_PCT = 3.0  # a swing with less damping is poorly damped: the default emergency level
WELL_DAMPED_PCT = 5.0  # one with less than this is not well damped: the default alert level
# The natural log of the odds of danger at which a swing is sure, and alarms in one window. This one
# number trades the delay against false alarms: journal/swing-odds.md.
SURE_LOG_ODDS = 4.0
# A faster swing comes from converters or shafts. It is no mode of the grid, has no damping figure,
# and is larger than it reads, because a PMU's filter weakens it.
FAST_ABOVE_HZ = 5.0
# The grid's modes lie well inside this band, so that liars cannot pull one out of it.
SLOWEST_HZ, FASTEST_HZ = 0.075, 2.5
SMALL_SHARE = 0.25  # of the noticeable size. An ordinary day's narrow peaks stay under it
# The same swing in angle has more mHz the faster it is. Mains sockets reach 83 mHz at 11 Hz.
FAST_FACTOR_PER_HZ, MOST_FAST_FACTOR = 1.8, 18
# But they are noisy. At so many times ambient, a fast swing is noticeable at a slow one's mHz.
FAST_STANDS_OUT = 25.0

# A frequency read from 20 s without a model is this uncertain, and real swings wander.
SAME_SWING_HZ, SAME_SWING_SHARE = 0.03, 0.04
SLOW_SWING_SHARE = 0.25  # the tolerance is never more than this share of the frequency
# No inertia holds a fast swing's frequency, so its tolerance widens to this share. A steeper start
# would break the proof of P6. journal/fast-and-voltage-swings.md.
FAST_SWING_SHARE, WIDENING = 0.15, 0.8


def mhz_factor(hz: float) -> float:
    """A swing at this frequency needs so many times the mHz of a slow one to be as serious."""
    return min(FAST_FACTOR_PER_HZ * hz, MOST_FAST_FACTOR) if hz > FAST_ABOVE_HZ else 1.0


def steady_low_pct(ambient_pct: float | None, range_pct: tuple[float, float]) -> float:
    """An ambient figure's low end without the margin that allows for an unseen slide."""
    low, high = range_pct
    return max(low, ambient_pct**2 / high) if ambient_pct and high > 0 else low


def wander_hz(hz: float) -> float:
    """The part of the tolerance that grows with the frequency."""
    if hz <= FAST_ABOVE_HZ:
        return SAME_SWING_SHARE * hz
    return min(SAME_SWING_SHARE * hz + WIDENING * (hz - FAST_ABOVE_HZ), FAST_SWING_SHARE * hz)


def same_swing(one_hz: float, other_hz: float) -> bool:
    gap_hz, hz = abs(one_hz - other_hz), one_hz if one_hz < other_hz else other_hz
    is_near = gap_hz <= SAME_SWING_HZ or gap_hz <= wander_hz(hz)
    return is_near and gap_hz <= SLOW_SWING_SHARE * hz


def same_swing_up_to_hz(hz: Floats) -> Floats:
    """For each frequency, the highest one that is the same swing."""
    widened = SAME_SWING_SHARE * hz + WIDENING * np.maximum(hz - FAST_ABOVE_HZ, 0)
    usual = np.minimum(widened, FAST_SWING_SHARE * hz)
    return hz + np.minimum(np.maximum(SAME_SWING_HZ, usual), SLOW_SWING_SHARE * hz)

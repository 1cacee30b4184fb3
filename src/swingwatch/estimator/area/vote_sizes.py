"""Holds the size of each fitted mode to what the samples show.

A fit can explain a bend in the frequency by two large terms that cancel. Neither is a swing.
"""

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, hann
from swingwatch.estimator.model import AMPLITUDE_MHZ, HZ
from swingwatch.native import votes as native

CYCLES = 2  # in each reading
MOST_OVER_SAMPLES = 2.7  # a mode at 15% starts at so many times its first reading
SENSORS = 8  # that are read, since a vote's size is that of a typical one
LEAST_MHZ = 10.0  # a smaller vote is not worth the time


def within_samples(votes: Floats, deviations_hz: Floats) -> Floats:
    """A vote that is far larger than its span's samples ever swing gets their size."""
    votes, some = votes.copy(), deviations_hz[:: -(-len(deviations_hz) // SENSORS)].copy()
    for row, vote in enumerate(votes.tolist()):
        if vote[AMPLITUDE_MHZ] > LEAST_MHZ:
            most_mhz = 1000 * _largest(some, vote[HZ])
            if vote[AMPLITUDE_MHZ] > MOST_OVER_SAMPLES * most_mhz:
                votes[row, AMPLITUDE_MHZ] = most_mhz
    return votes


def _largest(signals: Floats, hz: float) -> float:
    """The largest amplitude at that frequency, apart from a level, a slope and a bend."""
    length = min(round(CYCLES * RATE_HZ / hz), signals.shape[1])
    return native.largest(signals, hann(length), 2 * np.pi * hz / RATE_HZ, length // 4)

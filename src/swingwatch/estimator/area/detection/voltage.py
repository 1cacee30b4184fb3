"""Each station's voltage magnitude, as a signal in which slow swings are sought."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import maximum_filter1d

from swingwatch.arrays import RATE_HZ, Floats, Readings, Singles
from swingwatch.estimator.tuning.detection import SWITCHING_STEPS
from swingwatch.native import swings
from swingwatch.resampling import resample

MAX_VOLTAGES = 1000  # in one area
# Of a period, and of a jump. Four jumps that go up and down so evenly are a square wave.
UNEVEN, UNEQUAL = 0.08, 0.25
JUMP_ROWS = 5  # over which a PMU's filter and resampling spread one


class Voltages(NamedTuple):
    names: tuple[str, ...]
    kv: Floats  # [station, sample] at RATE_HZ, NaN where missing


def voltages_of(readings: Sequence[Readings]) -> Voltages | None:
    names: list[str] = []
    parts = []
    for own in readings:
        if (kv := own.voltage_kv) is not None:
            names += own.stations
            parts.append(resample(kv, own.rate))
    if not names:
        return None
    return Voltages(tuple(names[:MAX_VOLTAGES]), np.concatenate(parts)[:MAX_VOLTAGES])


def drop_switching(changes: Singles, least_ambient: Floats) -> None:
    """Taps, capacitors and faults make the voltage and Mvar jump, and a few jumps in a row would
    pass for a slow swing.

    Over three rows, a jump dwarfs the mean change, and the median one of each second around it.
    """
    is_jump = np.empty(changes.shape, np.bool_)
    if not swings.outliers(changes, RATE_HZ, SWITCHING_STEPS, least_ambient / RATE_HZ, is_jump):
        return
    rows = np.flatnonzero(is_jump.any(1))
    is_jump = maximum_filter1d(is_jump[rows], JUMP_ROWS)
    is_first = is_jump.copy()
    is_first[:, 1:] &= ~is_jump[:, :-1]
    firsts = np.flatnonzero(is_first)
    owners = firsts // changes.shape[1]
    if (is_square := owners[3:] == owners[:-3]).any():
        jumps = np.add.reduceat((changes[rows] * is_jump).ravel(), firsts)
        turns, periods = (
            abs(jumps[1:] + jumps[:-1]) < UNEQUAL * abs(jumps[:-1]),
            firsts[2:] - firsts[:-2],
        )
        is_square &= turns[:-2] & turns[1:-1] & turns[2:]
        is_square &= abs(np.diff(periods)) <= UNEVEN * periods[1:] + 1
        is_jump[owners[3:][is_square]] = False
    changes[rows] *= ~is_jump

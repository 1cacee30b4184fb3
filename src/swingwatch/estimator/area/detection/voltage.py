"""Each station's voltage magnitude, as a signal in which slow swings are sought."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d

from swingwatch.arrays import RATE_HZ, Floats, Ints, Readings, Singles
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.estimator.tuning.detection import SWITCHING_STEPS
from swingwatch.native import swings
from swingwatch.signals.resampling import resample

MAX_VOLTAGES = 1000  # in one area
# Of a period, and of a jump. Four jumps that go up and down so evenly are a square wave.
UNEVEN, UNEQUAL = 0.08, 0.25
SURE_FOURS = 6  # so many in one window are no chance
JUMP_ROWS = 5  # over which a PMU's filter and resampling spread one
KEPT_ROWS = round(1.5 / SWING_BAND_HZ[0] * RATE_HZ)  # four jumps of the slowest swing span so many
JUMP = np.dtype([("row", "i8"), ("at", "i8"), ("size", "f4")])  # `at` counts samples
Jumps = NDArray[np.void]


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
    whole = parts[0] if len(parts) == 1 else np.concatenate(parts)
    return Voltages(tuple(names[:MAX_VOLTAGES]), whole[:MAX_VOLTAGES])


def drop_switching(changes: Singles, least_ambient: Floats, end: int, earlier: Jumps) -> Jumps:
    """Taps, capacitors and faults make the voltage and Mvar jump, and a few jumps in a row would
    pass for a slow swing.

    Over three rows, a jump dwarfs the mean change, and the median one of each second around it.
    It returns the `earlier` jumps of the next window, as a slow square wave has few in each.
    """
    count = changes.shape[1]
    start = end * RATE_HZ - count
    # One at the window's start is cut short, so it is taken from the window before.
    if len(earlier):
        earlier = earlier[(earlier["at"] < start + JUMP_ROWS) & (earlier["at"] > start - KEPT_ROWS)]
    is_jump = np.empty(changes.shape, np.bool_)
    if not swings.outliers(changes, RATE_HZ, SWITCHING_STEPS, least_ambient / RATE_HZ, is_jump):
        return np.asarray(earlier)
    rows = np.flatnonzero(is_jump.any(1))
    is_jump = maximum_filter1d(is_jump[rows], JUMP_ROWS)
    is_first = is_jump.copy()
    is_first[:, 1:] &= ~is_jump[:, :-1]
    found = np.empty(len(firsts := np.flatnonzero(is_first)), JUMP)
    found["row"], found["at"] = rows[firsts // count], start + firsts % count
    found["size"] = np.add.reduceat((changes[rows] * is_jump).ravel(), firsts)
    jumps = np.concatenate([earlier, found[found["at"] >= start + JUMP_ROWS]])
    jumps = jumps[jumps["row"].argsort(kind="stable")]
    is_jump[np.isin(rows, _square_rows(jumps, start))] = False
    changes[rows] *= ~is_jump
    return jumps


def _square_rows(jumps: Jumps, start: int) -> Ints:
    """Those with four jumps that go evenly up and down, of which the last is in the window.

    A load that switches at random has a few such fours by chance, so such a row needs more.
    """
    rows, sizes, periods = jumps["row"], jumps["size"], jumps["at"][2:] - jumps["at"][:-2]
    turns = abs(sizes[1:] + sizes[:-1]) < UNEQUAL * abs(sizes[:-1])
    alternates = (rows[3:] == rows[:-3]) & turns[:-2] & turns[1:-1] & turns[2:]
    is_even = alternates & (abs(periods[1:] - periods[:-1]) <= UNEVEN * periods[1:] + 1)
    is_present = is_even & (jumps["at"][3:] > start - JUMP_ROWS)
    fours, even, present = (np.bincount(rows[3:], own) for own in (alternates, is_even, is_present))
    return np.flatnonzero(present >= np.where(2 * even >= fours, 1, SURE_FOURS))

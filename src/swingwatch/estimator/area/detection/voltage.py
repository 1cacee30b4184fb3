"""Each station's voltage magnitude, as a signal in which slow swings are sought."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d

from swingwatch.arrays import RATE_HZ, Flags, Floats, Readings, bridged
from swingwatch.estimator.tuning.detection import LEAST_AMBIENT_VOLTAGE_PCT, SWITCHING_STEPS
from swingwatch.resampling import resample

MAX_VOLTAGES = 1000  # in one area
# Of a period, and of a jump. Four jumps that go up and down so evenly are a square wave.
UNEVEN, UNEQUAL = 0.08, 0.25
JUMP_ROWS = 5  # over which a PMU's filter and resampling spread one


class Voltages(NamedTuple):
    names: tuple[str, ...]
    changes_pct: Floats  # [station, sample] at RATE_HZ, from each sample to the next
    known: Flags


def voltages_of(readings: Sequence[Readings]) -> Voltages | None:
    names: list[str] = []
    parts = []
    for own in readings:
        if own.voltage_kv is not None:
            names += own.stations
            kv = own.voltage_kv
            is_live = (kv > 0) & (kv < np.inf)
            parts.append(resample(kv if is_live.all() else np.where(is_live, kv, np.nan), own.rate))
    if not names:
        return None
    kv = np.concatenate(parts)[:MAX_VOLTAGES]
    if not (known := np.isfinite(kv)).all():
        kv = bridged(kv, known)
    changes = np.diff(kv, prepend=kv[:, :1])
    changes *= 100 / (kv.mean(1, keepdims=True) + 1e-9)
    drop_switching(changes, LEAST_AMBIENT_VOLTAGE_PCT)
    return Voltages(tuple(names[:MAX_VOLTAGES]), changes, known)


def drop_switching(changes: NDArray[Any], least_ambient: float) -> None:
    """Taps, capacitors and faults make the voltage and Mvar jump, and a few jumps in a row would
    pass for a slow swing."""
    sizes = abs(changes)
    sizes[:, 1:-1] = abs(changes[:, :-2] + changes[:, 1:-1] + changes[:, 2:])  # a jump takes rows
    for row in np.flatnonzero(sizes.max(1) > SWITCHING_STEPS * sizes.mean(1)):
        # A jump dwarfs the changes of the second before it, and of the one after it.
        usual = np.median(sizes[row].reshape(-1, RATE_HZ), axis=1)
        usual = np.maximum(maximum_filter1d(usual, 3), least_ambient / RATE_HZ)
        is_jump = maximum_filter1d(sizes[row] > SWITCHING_STEPS * usual.repeat(RATE_HZ), JUMP_ROWS)
        firsts = np.flatnonzero(np.diff(is_jump.astype(np.int8), prepend=0) > 0)
        jumps = np.add.reduceat(changes[row] * is_jump, firsts) if len(firsts) else firsts
        ratios = -jumps[1:] / (jumps[:-1] + 1e-12)
        turns, periods = abs(ratios - 1) < UNEQUAL, firsts[2:] - firsts[:-2]
        is_even = abs(np.diff(periods)) <= UNEVEN * periods[1:] + 1
        if not (turns[:-2] & turns[1:-1] & turns[2:] & is_even).any():
            changes[row, is_jump] = 0

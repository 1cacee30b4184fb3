"""Which samples a stream's own flags rule out."""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Flags
from swingwatch.phasor.codec.data import (
    CLOCK_CODE,
    STAT_INVALID,
    STAT_SORTED_BY_ARRIVAL,
    STAT_SYNC_LOST,
    STAT_TIME_ERROR,
    Measurements,
)

WORST_USABLE_CLOCK_CODE = 8  # within 10 ms of UTC, which is 4 degrees of a 1 Hz mode
GOOD_BITS = "GoodBits"  # ends the heading of a replay's column: the bits of STAT that spoil nothing
STAT_MODIFIED = 0x0200  # by a concentrator, after it was measured


class SampleFault(IntEnum):
    """The highest that applies is reported."""

    NONE = 0
    NO_VOLTAGE = 1
    CLOCK = 2
    INVALID = 3


def faults(measured: Measurements, time_quality: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """[station, frame]."""
    found = (measured.magnitude_v == 0).astype(np.uint8) * np.uint8(SampleFault.NO_VOLTAGE)
    found[:, time_quality & CLOCK_CODE > WORST_USABLE_CLOCK_CODE] = SampleFault.CLOCK
    if measured.status.any():
        np.maximum(found, status_faults(measured.status), out=found)
    return np.asarray(found)


def has_flags(measured: Measurements, time_quality: bytes) -> bool:
    """Most frames have none, which spares the search for faults."""
    clock_codes = (own & CLOCK_CODE for own in set(time_quality))
    return bool(measured.raised_bits) or max(clock_codes) > WORST_USABLE_CLOCK_CODE


def status_faults(status: NDArray[np.uint16]) -> NDArray[np.uint8]:
    """A trigger is no fault, nor is lost sync while the time error is known to be under 10 ms."""
    found = np.zeros(status.shape, np.uint8)
    time_error = status & STAT_TIME_ERROR
    adrift = ((status & STAT_SYNC_LOST != 0) & (time_error == 0)) | (time_error == STAT_TIME_ERROR)
    found[adrift | (status & STAT_SORTED_BY_ARRIVAL != 0)] = SampleFault.CLOCK
    found[status & STAT_INVALID != 0] = SampleFault.INVALID
    return found


def filled_in(modified: Flags, present: Flags) -> Flags:
    """The samples [..., sample] that a concentrator made up, such as by interpolation.

    It marks those as modified. A station whose samples all have the mark is being scaled instead.
    """
    return modified & (present & ~modified).any(axis=-1, keepdims=True)

"""The latest minutes of an area's trace."""

from zlib import crc32

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS

TRACE_FORMAT = 1
SLOT = np.dtype(
    [("format", "<u4"), ("number", "<i8"), ("piece", "<f4", PIECE_TICKS), ("check", "<u4")]
)


class History:
    """A ring of slots. Each stands alone, so a torn or foreign one costs only its own seconds."""

    def __init__(self, span_s: int, stored: bytes = b"") -> None:
        self._slots = np.zeros(span_s // PIECE_S, SLOT)
        self.take(stored)

    def take(self, stored: bytes) -> None:
        """Slots from a file or from a partner. Those that do not check are left out."""
        found = np.frombuffer(stored, SLOT, len(stored) // SLOT.itemsize)
        for slot in found[found["number"].argsort()]:
            if slot["format"] == TRACE_FORMAT and slot["check"] == _check(slot.tobytes()):
                self._slots[slot["number"] % len(self._slots)] = slot

    def clear(self) -> None:
        self._slots = np.zeros_like(self._slots)

    def numbers(self, newest: int) -> range:
        """The pieces of a whole span."""
        return range(newest + 1 - len(self._slots), newest + 1)

    def __contains__(self, number: int) -> bool:
        slot = self._slots[number % len(self._slots)]
        return bool(slot["format"] and slot["number"] == number)

    def add(self, number: int, piece: Floats) -> tuple[int, bytes]:
        """Returns what to write, and where, to keep a file equal to `to_bytes()`."""
        place = number % len(self._slots)
        self._slots[place] = TRACE_FORMAT, number, piece, 0
        self._slots["check"][place] = _check(self._slots[place].tobytes())
        return place * SLOT.itemsize, self._slots[place].tobytes()

    def to_bytes(self) -> bytes:
        return self._slots.tobytes()

    def trace(self, newest: int) -> Floats:
        """A whole span, up to that piece. NaN where it is unknown."""
        wanted = np.arange(newest + 1 - len(self._slots), newest + 1)
        slots = self._slots.take(wanted % len(self._slots))
        with np.errstate(invalid="ignore"):  # widening a signalling NaN warns
            pieces: Floats = slots["piece"].astype(np.float64)
        pieces[(slots["number"] != wanted) | (slots["format"] == 0)] = np.nan
        return pieces.ravel()


def trace_sums(*traces: Floats) -> tuple[float, ...]:
    """How much is known of each, and its size. Unlike a checksum, they hardly feel rounding."""
    known = [trace[np.isfinite(trace)] for trace in traces]
    return tuple(float(value) for own in known for value in (len(own), np.abs(own).sum()))


def _check(slot: bytes) -> int:
    return crc32(slot[:-4])

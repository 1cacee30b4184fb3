"""The latest minutes of an area's trace."""

from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS

TRACE_FORMAT = 1
TAIL_FORMAT = 2  # only on a link. Its `number` is the second at which it ends
SLOT = np.dtype(
    [("format", "<u4"), ("number", "<i8"), ("piece", "<f4", PIECE_TICKS), ("check", "<u4")]
)


class History:
    """A ring of slots. Each stands alone, so a torn or foreign one costs only its own seconds."""

    def __init__(self, span_s: int, stored: bytes = b"") -> None:
        self._slots = np.zeros(span_s // PIECE_S, SLOT)
        self._tail = np.zeros(1, SLOT)
        self.take(stored)

    def take(self, stored: bytes) -> None:
        """Slots from a file or from a partner. Those that do not check are left out."""
        found = np.frombuffer(stored, SLOT, len(stored) // SLOT.itemsize)
        for slot in found[found["number"].argsort()]:
            if slot["check"] != _check(slot.tobytes()):
                continue
            if slot["format"] == TRACE_FORMAT:
                self._slots[slot["number"] % len(self._slots)] = slot
            elif slot["format"] == TAIL_FORMAT:
                self._tail[0] = slot

    def clear(self) -> None:
        self._slots, self._tail = np.zeros_like(self._slots), np.zeros_like(self._tail)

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

    def set_tail(self, until_s: int, tail: Floats) -> bytes:
        """Returns what to send to the readers."""
        self._tail[0] = TAIL_FORMAT, until_s, tail, 0
        self._tail["check"] = _check(self._tail.tobytes())
        return self._tail.tobytes()

    def tail(self, piece: int) -> tuple[int, Floats]:
        """The latest that is known after that piece, and the second at which it ends."""
        if piece + 1 in self:
            return (piece + 2) * PIECE_S, _widened(self._slots[(piece + 1) % len(self._slots)])
        until_s = int(self._tail["number"][0])
        return until_s * (0 < until_s - (piece + 1) * PIECE_S <= PIECE_S), _widened(self._tail[0])

    def to_bytes(self) -> bytes:
        return self._slots.tobytes()

    def trace(self, newest: int) -> Floats:
        """A whole span, up to that piece. NaN where it is unknown."""
        wanted = np.arange(newest + 1 - len(self._slots), newest + 1)
        slots = self._slots.take(wanted % len(self._slots))
        pieces = _widened(slots)
        pieces[(slots["number"] != wanted) | (slots["format"] == 0)] = np.nan
        return pieces.ravel()


def trace_sums(*traces: Floats) -> tuple[float, ...]:
    """How much is known of each, and its size. Unlike a checksum, they hardly feel rounding."""
    known = [trace[np.isfinite(trace)] for trace in traces]
    return tuple(float(value) for own in known for value in (len(own), np.abs(own).sum()))


def _widened(slots: NDArray[np.void]) -> Floats:
    with np.errstate(invalid="ignore"):  # widening a signalling NaN warns
        return slots["piece"].astype(np.float64)


def _check(slot: bytes) -> int:
    return crc32(slot[:-4])

"""The latest minutes of an area's trace, and the estimates made from them."""

import math
from collections.abc import Iterable
from zlib import crc32

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.estimate import fit_trace, with_phases
from swingwatch.estimator.area.ambient.trace import (
    PIECE_S,
    PIECE_TICKS,
    Samples,
    make_piece,
    newest_piece,
)
from swingwatch.estimator.model import LocalFit

TRACE_FORMAT = 1
SLOT = np.dtype(
    [("format", "<u4"), ("number", "<i8"), ("piece", "<f4", PIECE_TICKS), ("check", "<u4")]
)
PHASE_PIECES = 2
# Areas work at different moments. Each has a piece once its samples are this old.
SETTLE_S = PIECE_S + 4


class History:
    """A ring of slots. Each stands alone, so a torn or foreign one costs only its own seconds."""

    def __init__(self, span_s: int, stored: bytes = b"") -> None:
        self._span_s = span_s
        self._slots = np.zeros(span_s // PIECE_S, SLOT)
        found = np.frombuffer(stored, SLOT, len(stored) // SLOT.itemsize)
        for slot in found[found["number"].argsort()]:
            if slot["format"] == TRACE_FORMAT and slot["check"] == _check(slot.tobytes()):
                self._slots[slot["number"] % len(self._slots)] = slot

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

    def fit(self, newest: int) -> tuple[LocalFit, float] | None:
        """With the time at which its samples begin. None if there are none."""
        numbers = self.numbers(newest)
        pieces = self._pieces(numbers)
        known = np.flatnonzero(np.isfinite(pieces).any(1))
        if not len(known):
            return None
        return fit_trace(pieces[known[0] :].ravel()), numbers[known[0]] * PIECE_S

    def fit_samples(self, samples: Samples, start_s: float, end_s: float) -> LocalFit | None:
        """For samples that are all at hand. Pieces that an earlier call made are kept."""
        newest = newest_piece(end_s)
        for number in self.numbers(newest):
            if number not in self and (number + 1) * PIECE_S > start_s:
                self.add(number, make_piece(samples, number))
        fitted = self.fit(newest)
        return fitted and self.phased(fitted[0], end_s)

    def phased(self, fit: LocalFit, end_s: float) -> LocalFit:
        last = newest_piece(end_s - SETTLE_S)
        return with_phases(fit, self._pieces(range(last + 1 - PHASE_PIECES, last + 1)).ravel())

    def span_s(self, start_s: float, end_s: float) -> int:
        return min(math.ceil(end_s - start_s), self._span_s)

    def _pieces(self, numbers: Iterable[int]) -> Floats:
        wanted = np.array(numbers)
        slots = self._slots[wanted % len(self._slots)]
        held = (slots["number"] == wanted) & (slots["format"] != 0)
        return np.where(held[:, None], slots["piece"].astype(np.float64), np.nan)


def _check(slot: bytes) -> int:
    return crc32(slot[:-4])

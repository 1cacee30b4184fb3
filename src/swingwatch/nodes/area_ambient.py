"""An area's side of the ambient series. All the work is done before anyone asks."""

import logging
import os
from pathlib import Path

from swingwatch.estimator.area.ambient.history import SETTLE_S, History
from swingwatch.estimator.area.ambient.trace import PIECE_S, Samples, make_piece, newest_piece
from swingwatch.estimator.model import LocalFit

log = logging.getLogger(__name__)

WAIT_S = SETTLE_S - PIECE_S - 2  # for late frames
PIECES_A_FIT = 2
OLDEST_FIT_S = 4 * PIECE_S
MAX_FILE_BYTES = 1 << 20


class AreaAmbient:
    def __init__(self, area: int, span_s: int, path: Path, samples: Samples) -> None:
        self._samples, self._path = samples, path
        # Areas that share a machine take turns, so that their fits never come all at once.
        self._turn, self._delay_s = area // PIECE_S % PIECES_A_FIT, WAIT_S + area % PIECE_S
        self._history = History(span_s, self._read())
        self._file_is_whole, self._warned = False, False
        self._newest: int | None = None
        self._fitted: tuple[LocalFit, float] | None = None
        self._fitted_until_s = 0.0

    def tend(self, now_s: float) -> None:
        """Call about once a second. A call makes one piece or one fit at most."""
        newest = newest_piece(now_s - self._delay_s)
        until_s = (newest + 1) * PIECE_S
        if newest != self._newest:
            self._newest = newest
            if newest not in self._history:
                self._save(*self._history.add(newest, make_piece(self._samples, newest)))
        elif until_s != self._fitted_until_s and (
            newest % PIECES_A_FIT == self._turn or abs(until_s - self._fitted_until_s) > PIECE_S
        ):
            self._fitted, self._fitted_until_s = self._history.fit(newest), until_s

    def fit(self, end: int) -> tuple[LocalFit, int] | None:
        """The newest fit and its span, unless it is too old to speak for `end`."""
        if self._fitted is None or not 0 <= end - self._fitted_until_s <= OLDEST_FIT_S:
            return None
        fit, start_s = self._fitted
        return self._history.phased(fit, end), self._history.span_s(start_s, end)

    def _read(self) -> bytes:
        try:
            with self._path.open("rb") as file:
                return file.read(MAX_FILE_BYTES)
        except OSError:
            return b""

    def _save(self, offset: int, content: bytes) -> None:
        """Never synced, so it does not wait for the disk. A power cut costs a gap in the trace."""
        if not self._file_is_whole:
            offset, content = 0, self._history.to_bytes()
        self._file_is_whole = False
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644)
            try:
                self._file_is_whole = os.pwrite(descriptor, content, offset) == len(content)
            finally:
                os.close(descriptor)
        except OSError as error:
            if not self._warned:
                log.warning("a restart would lose the ambient history: %s", error)
            self._warned = True

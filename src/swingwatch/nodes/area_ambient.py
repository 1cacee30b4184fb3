"""An area's side of the ambient series. All the work is done before anyone asks."""

import logging
import math
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

from swingwatch.archive.batch import Traces
from swingwatch.arrays import STEP_S
from swingwatch.estimator.area.ambient.estimate import AmbientFit, fit_traces
from swingwatch.estimator.area.ambient.history import History, trace_sums
from swingwatch.estimator.area.ambient.trace import PIECE_S, Samples, make_piece, newest_piece
from swingwatch.estimator.area.ambient.votes import with_phases
from swingwatch.estimator.model import LocalFit
from swingwatch.files import read_at_most
from swingwatch.nodes.side_writer import SideWriter
from swingwatch.protocol.timing import EARLY_S

log = logging.getLogger(__name__)

WAIT_S = 2  # for late frames, and again for the partner's piece
# Areas that share a machine take turns, so that their fits never come all at once.
TURNS_S = 12
PIECES_A_BASELINE = 10
OLDEST_FIT_S = 4 * PIECE_S
MAX_FILE_BYTES = 1 << 20


class AreaAmbient:
    def __init__(self, area: int, span_s: int, path: Path | None, samples: Samples) -> None:
        """With no path, nothing is kept over a restart."""
        self._samples, self._path, self._span_s = samples, path, span_s
        self._delay_s, self._turn = 2 * WAIT_S + area % TURNS_S, area // TURNS_S + area
        stored = read_at_most(path, MAX_FILE_BYTES) if path else b""
        self.own, self.partner = History(span_s, stored), History(span_s)
        self.share: Callable[[bytes], object] = len  # given each new slot of its own trace
        self.newest: int | None = None  # the number of the piece that was due last
        self.writer = SideWriter("the ambient history")
        self._pieces_made = 0
        self._pieces_saved: int | None = None  # as of the last write that left the file whole
        self._fit: AmbientFit | None = None
        self.traces: tuple[Traces, ...] = ()  # from which that fit was made, for an audit
        self._fitted = 0  # the number of its last piece

    def tend(self, now_s: float) -> None:
        """Call once a window, or more often. A call makes one piece or one fit at most."""
        # However long a partner's trace makes a fit, it is over before the next window closes.
        is_early = (now_s + EARLY_S) % STEP_S < STEP_S / 2
        if (newest := newest_piece(now_s - WAIT_S)) != self.newest:
            self.newest = newest
            if newest not in self.own:
                offset, slot = self.own.add(newest, make_piece(self._samples, newest))
                self.share(slot)
                self._save(offset, slot)
        elif (due := newest_piece(now_s - self._delay_s)) != self._fitted and is_early:
            eras = {(number + self._turn) // PIECES_A_BASELINE for number in (due, self._fitted)}
            baseline = self._fit.baseline if self._fit and len(eras) == 1 else None
            self._fit, self._fitted = None, due
            own, partner = self.own.trace(due), self.partner.trace(due)
            try:
                self._fit = fit_traces(own, partner, baseline)
            except Exception:  # whatever a partner sends, it must not cost the area its windows
                log.exception("the ambient fit failed, so this area casts no vote for now")
            is_reused = baseline and self._fit and self._fit.baseline is baseline
            traces = Traces(due, len(self.own.numbers(due)), trace_sums(own, partner))
            self.traces = (self.traces[0], traces) if is_reused else (traces,)

    def fit(self, end: int) -> tuple[LocalFit, int] | None:
        """The newest fit and its span, unless it is too old to speak for `end`."""
        age_s = end - (self._fitted + 1) * PIECE_S
        if self._fit is None or not 0 <= age_s <= OLDEST_FIT_S:
            return None
        span_s = min(math.ceil(self._fit.span_s + age_s), self._span_s)
        return with_phases(self._fit.local, self.own, end - 2 * WAIT_S), span_s

    def _save(self, offset: int, content: bytes) -> None:
        """Never synced. A power cut costs a gap in the trace."""
        self._pieces_made += 1
        if self._path is None or self.writer.is_busy:
            return
        if self._pieces_saved != self._pieces_made - 1:
            offset, content = 0, self.own.to_bytes()
        self.writer.start(partial(self._write, self._path, offset, content, self._pieces_made))

    def _write(self, path: Path, offset: int, content: bytes, pieces: int) -> None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            if os.pwrite(descriptor, content, offset) == len(content):
                self._pieces_saved = pieces
        finally:
            os.close(descriptor)

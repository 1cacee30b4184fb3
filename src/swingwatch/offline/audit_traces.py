"""The areas' ambient votes, made again from their archived samples."""

from collections.abc import Iterable
from contextlib import aclosing, suppress

import numpy as np

from swingwatch.archive.batch import AMBIENT, Mark, Traces
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans, UnknownArea
from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.estimate import AmbientFit, fit_traces
from swingwatch.estimator.area.ambient.history import History, trace_sums
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.trace import MARGIN_S, PIECE_S, make_piece, newest_piece
from swingwatch.estimator.area.ambient.votes import with_phases
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import LocalFit
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.record import Record

AREA_BYTES = 512 << 20  # of the frames that are read at once
MARK_S = 0.002  # a mark is filed at the window's end, just outside the window
PIECES_AT_ONCE = 4
FIT_DELAY_S = 10  # by which an area's fit follows its newest piece, on average
PHASE_DELAY_S = 4  # and by which the pieces that give its phases do
OLDEST_PIECE = 4000 // PIECE_S  # before the record's end: the longest span, and a baseline's age
SAME_SUMS = 1e-5


class Unrepeatable(Exception):
    pass


class AmbientAudit:
    """Read the voters' marks first, as they say how far back each history must reach."""

    def __init__(self, archive: Archive, record: Record) -> None:
        self._archive, self._window = archive, record.window
        # Areas that are left out keep their places in the ring, and their readers cast no vote.
        excluded = (exclusion.area for exclusion in record.excluded)
        self._partners = partners([*record.contributing, *excluded, *record.silent])
        self._newest = newest_piece(record.window.end)
        self._histories: dict[int, History] = {}
        self.marks: dict[int, Mark] = {}

    async def read_mark(self, area: int) -> None:
        """An area of release 0.5.0 has none. One that voted twice may have several."""
        end, found = self._window.end, dict[object, Mark]()
        with suppress(UnknownArea, MissingSpans):
            async with aclosing(self._archive.pages(area, end, end + MARK_S)) as pages:
                async for _, _, page in pages:
                    own = (m for m in page.marks if (m.window_end, m.version) == (end, AMBIENT))
                    found |= {mark.traces: mark for mark in own}
                    if len(found) > 1:
                        return
        for mark in found.values():
            if len(mark.traces) <= 2 and all(map(self._is_possible, mark.traces)):
                self.marks[area] = mark

    def _is_possible(self, traces: Traces) -> bool:
        first = traces.newest + 1 - traces.pieces
        return self._newest - OLDEST_PIECE <= first <= traces.newest <= self._newest

    async def read_history(self, area: int) -> None:
        users = [area, *(reader for reader, giver in self._partners.items() if giver == area)]
        marks = [self.marks[user] for user in users if user in self.marks]
        firsts = [each.newest + 1 - each.pieces for mark in marks for each in mark.traces]
        wanted = range(min([self._window.start // PIECE_S, *firsts]), self._newest + 1)
        history = History(max(len(wanted), 1) * PIECE_S)
        try:
            for at in range(0, len(wanted), PIECES_AT_ONCE):
                await self._read_pieces(area, wanted[at : at + PIECES_AT_ONCE], history)
        except UnknownArea:
            raise Unrepeatable("it has left the cluster, and no store has its samples") from None
        except MissingSpans:
            raise Unrepeatable("some of its samples are missing from the stores") from None
        except (FrameError, ValueError) as error:
            raise Unrepeatable(f"its frames cannot be decoded: {error}") from None
        self._histories[area] = history

    async def _read_pieces(self, area: int, numbers: range, history: History) -> None:
        from_s, to_s = numbers.start * PIECE_S - MARGIN_S, numbers.stop * PIECE_S + MARGIN_S
        buffer, size_bytes = SampleBuffer(keep_s=2 * (to_s - from_s)), 0
        async with aclosing(self._archive.replay(area, from_s, to_s)) as runs:
            async for run in runs:
                if (size_bytes := size_bytes + len(run.frames)) > AREA_BYTES:
                    raise Unrepeatable("it stored too much to be read at once")
                buffer.add(run)
        for number in numbers:
            history.add(number, make_piece(buffer.samples, number))

    def participants(self, voters: Iterable[int]) -> tuple[dict[int, Participant], set[int]]:
        """And those among them that may have had other traces than could be made again."""
        participants, inexact = {}, set()
        for area in (area for area in voters if area in self._histories):
            mark = self.marks.get(area)
            if mark and all(self._is_as_it_was(area, traces) for traces in mark.traces):
                fit = self._as_marked(area, mark)
            else:
                inexact.add(area)
                fit = self._as_usual(area)
            local, phases_s = LocalFit("too_uncertain"), self._window.end - PHASE_DELAY_S
            if fit:
                local = with_phases(fit.local, self._histories[area], phases_s)
            participants[area] = Participant(local)
        return participants, inexact

    def _traces(self, area: int, newest: int, pieces: int) -> tuple[Floats, Floats]:
        partner = self._histories.get(self._partners.get(area, -1)) or History(PIECE_S)
        numbers = range(newest + 1 - pieces, newest + 1)
        return self._histories[area].pieces(numbers).ravel(), partner.pieces(numbers).ravel()

    def _is_as_it_was(self, area: int, traces: Traces) -> bool:
        sums = trace_sums(*self._traces(area, traces.newest, traces.pieces))
        return len(sums) == len(traces.sums) and np.allclose(sums, traces.sums, SAME_SUMS, 0)

    def _as_marked(self, area: int, mark: Mark) -> AmbientFit | None:
        fit: AmbientFit | None = None
        for traces in mark.traces:
            baseline = fit.baseline if fit else None
            fit = fit_traces(*self._traces(area, traces.newest, traces.pieces), baseline)
        return fit

    def _as_usual(self, area: int) -> AmbientFit | None:
        if self._partners.get(area, area) not in self._histories:
            return None
        newest = newest_piece(self._window.end - FIT_DELAY_S)
        return fit_traces(*self._traces(area, newest, newest + 1 - self._window.start // PIECE_S))

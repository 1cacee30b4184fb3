"""The areas' ambient votes, made again from their archived samples."""

from collections.abc import Iterable
from contextlib import aclosing

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans, UnknownArea
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.trace import MARGIN_S, PIECE_S, make_piece, newest_piece
from swingwatch.estimator.area.ambient.votes import with_phases
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import LocalFit
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.record import Record, Window

AREA_BYTES = 512 << 20  # of the frames that are read at once
PIECES_AT_ONCE = 4
FIT_DELAY_S = 10  # by which an area's fit follows its newest piece, on average


class Unrepeatable(Exception):
    pass


async def stored_history(archive: Archive, area: int, span: Window) -> History:
    history = History(span.end - span.start + PIECE_S)
    numbers = history.numbers(newest_piece(span.end - FIT_DELAY_S))
    wanted = [number for number in numbers if (number + 1) * PIECE_S > span.start]
    try:
        for first in range(0, len(wanted), PIECES_AT_ONCE):
            own = wanted[first : first + PIECES_AT_ONCE]
            from_s, to_s = own[0] * PIECE_S - MARGIN_S, (own[-1] + 1) * PIECE_S + MARGIN_S
            buffer, size_bytes = SampleBuffer(keep_s=2 * (to_s - from_s)), 0
            async with aclosing(archive.replay(area, from_s, to_s)) as runs:
                async for run in runs:
                    if (size_bytes := size_bytes + len(run.frames)) > AREA_BYTES:
                        raise Unrepeatable("it stored too much to be read at once")
                    buffer.add(run)
            for number in own:
                history.add(number, make_piece(buffer.samples, number))
    except UnknownArea:
        raise Unrepeatable("it has left the cluster, and no store has its samples") from None
    except MissingSpans:
        raise Unrepeatable("some of its samples are missing from the stores") from None
    except (FrameError, ValueError) as error:
        raise Unrepeatable(f"its frames cannot be decoded: {error}") from None
    return history


def ambient_participants(
    histories: dict[int, History], voters: Iterable[int], record: Record
) -> dict[int, Participant]:
    """Areas that are left out keep their places in the ring, and their readers cast no vote."""
    excluded = (exclusion.area for exclusion in record.excluded)
    pairs = partners([*record.contributing, *excluded, *record.silent])
    newest, participants = newest_piece(record.window.end - FIT_DELAY_S), {}
    for area in (area for area in voters if area in histories):
        pair = [area, pairs[area]] if pairs else [area]
        local = LocalFit("too_uncertain")
        if all(each in histories for each in pair):
            own, *other = (histories[each].trace(newest) for each in pair)
            if fit := fit_traces(own, other[0] if other else None):
                local = with_phases(fit.local, histories[area], record.window.end - FIT_DELAY_S)
        participants[area] = Participant(local)
    return participants

"""Turns what an area has read into batches, each of which claims the times that it holds."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, reduce

from swingwatch.archive.batch import MAX_CLAIMS, Batch, Contents, Mark, make_batch
from swingwatch.archive.coverage import Coverage, lane_of
from swingwatch.archive.spans import (
    AREA_LANE,
    Claim,
    Span,
    clipped,
    common,
    joined,
    merged,
    without,
)
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import RawRun, Ruling

GAP_SPACING_MS = 5000  # a short gap this soon after another is bridged, which bounds the ranges
SHORT_GAP_MS = 1000
GROUP_S = 200  # frames further apart than this go in different batches
CONTENT_BYTES = 1 << 20
PART_CLAIMS = MAX_CLAIMS // 4  # for one run, for those before it in its batch, and for the area
UNREAD = "?"  # after a stream's name, for the lane of its frames that no configuration fits

Entry = RawRun | Ruling | Mark


@dataclass
class _Stream:
    end_ms: int = 0  # of the last frame that was packed. It goes back if the stamps do
    gap_ms: int = 0  # where the last gap that was not bridged ended
    is_read: bool = True  # that frame had a configuration, so more than its second is known


@dataclass
class _Piece:
    """An entry, with the times that it holds."""

    entry: Entry
    spans: list[Span] = field(default_factory=list)
    # Whole seconds whose frames may lie in two batches, so that neither can show them by itself.
    unread: list[Span] = field(default_factory=list)


@dataclass
class _Draft:
    pieces: list[_Piece] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)  # by which it is looked up
    content_bytes: int = 0
    claim_count: int = 0


class Packer:
    """Each batch claims its frames' times in their streams' lanes. The batch that makes a time
    whole claims it in the area's lane too, and `ranges.py` says when that may be shown."""

    def __init__(self, half: int, streams: Collection[str] = ()) -> None:
        self._half, self.coverage = half, Coverage(half, streams)
        self._streams: defaultdict[str, _Stream] = defaultdict(_Stream)

    def pack(self, runs: list[RawRun], notes: Sequence[Ruling | Mark]) -> list[Batch]:
        pieces = _pieces(runs, self._streams, may_bridge=True)
        self.coverage.listen([run for run in runs if run.times_s and not run.quarantined])
        return self._batches(pieces + [_Piece(note) for note in notes])

    def pack_recovered(self, runs: list[RawRun]) -> list[Batch]:
        """Another process read these, so a gap among them or beside them may hide lost frames."""
        return self._batches(_pieces(runs, defaultdict(_Stream), may_bridge=False), True)

    def _batches(self, pieces: list[_Piece], are_recovered: bool = False) -> list[Batch]:
        held: defaultdict[str, list[Span]] = defaultdict(list)
        for piece in pieces:
            if isinstance(piece.entry, RawRun) and not piece.entry.quarantined:
                held[piece.entry.stream] += piece.spans + piece.unread
        self.coverage.add(held, are_new=not are_recovered)
        whole, batches = self.coverage.take_whole(), list[Batch]()
        for draft in reversed(_group(pieces)):  # a spool that has the last has the others
            own = merged(span for piece in draft.pieces for span in piece.spans + piece.unread)
            batches.insert(0, self._finish(draft, own := common(whole, own)[:PART_CLAIMS]))
            whole = without(whole, own)
        while whole:  # a stream has been passed, or an earlier process stored the frames
            part = clipped(whole, (whole[0][0], whole[0][0] + 1000 * GROUP_S))[:MAX_CLAIMS]
            batches.append(self._finish(_Draft(), part))
            whole = without(whole, part)
        return batches

    def _finish(self, draft: _Draft, whole: list[Span]) -> Batch:
        claims: list[Claim] = [(AREA_LANE, *span) for span in whole]
        contents = Contents([], [])
        for piece in draft.pieces:
            if isinstance(entry := piece.entry, Mark):
                contents.marks.append(entry)
            elif isinstance(entry, Ruling):
                contents.rulings.append(entry)
            else:
                contents.runs.append(entry)
                for name, own in (entry.stream, piece.spans), (entry.stream + UNREAD, piece.unread):
                    claims += [(lane_of(name, self._half), *span) for span in own]
        spans = draft.spans + [claim[1:] for claim in claims]
        extent = min(span[0] for span in spans), max(span[1] for span in spans)
        return make_batch(self._half, *extent, joined(claims), contents)


def _pieces(runs: list[RawRun], streams: dict[str, _Stream], may_bridge: bool) -> list[_Piece]:
    """A gap of under a second is bridged if another stream has none there, or if the last was
    recent. Otherwise lossy streams would cut the ranges to shreds. A replay names every gap."""
    parts = [part for run in runs if run.times_s for part in _parts(run)]
    pieces, gaps = list[_Piece](), defaultdict[str, list[tuple[Span, _Piece]]](list)
    for run in parts:
        pieces.append(piece := _Piece(run))
        if not run.quarantined:
            gaps[run.stream] += [(gap, piece) for gap in _follow(streams[run.stream], run, piece)]
    if may_bridge and any(gaps.values()):
        shared = reduce(common, (merged(gap for gap, _ in own) for own in gaps.values()))
        for name, own in gaps.items():
            for (start_ms, end_ms), piece in own:
                is_crowded = 0 <= end_ms - streams[name].gap_ms < GAP_SPACING_MS
                is_shown = not is_crowded and clipped(shared, (start_ms, end_ms))
                if is_shown or end_ms - start_ms >= SHORT_GAP_MS:
                    streams[name].gap_ms = end_ms
                else:
                    piece.spans.append((start_ms, end_ms))
    for piece in pieces:
        piece.spans = merged(piece.spans)[:PART_CLAIMS]
    return pieces


def _follow(stream: _Stream, run: RawRun, piece: _Piece) -> list[Span]:
    """Fills in the piece's times, and gives the gaps before and among them."""
    is_read, period_s, gaps = bool(run.configuration), period_of(run.configuration), []
    times_s = sorted(run.times_s)
    breaks = [i for i in range(1, len(times_s)) if times_s[i] - times_s[i - 1] > 1.5 * period_s]
    for first, stop in zip([0, *breaks], [*breaks, len(times_s)], strict=True):
        # Without a configuration, more frames of the last whole second may be to come.
        start_ms, end_ms = (
            _edge_ms(times_s[first]),
            _edge_ms(times_s[stop - 1] + period_s * is_read),
        )
        gap_ms = start_ms - stream.end_ms
        if is_read and stream.is_read:
            if abs(gap_ms) <= 500 * period_s:
                start_ms = stream.end_ms
            elif gap_ms > 0 and stream.end_ms:
                gaps.append((stream.end_ms, start_ms))
        elif abs(gap_ms) <= 1000:
            piece.unread += merged([(stream.end_ms, start_ms)])
        elif not is_read:  # nor need its first second be whole
            start_ms += 1000
        (piece.spans if is_read else piece.unread).extend(merged([(start_ms, end_ms)]))
        stream.end_ms, stream.is_read = end_ms, is_read
    return gaps


def _edge_ms(time_s: float) -> int:
    """Just before a frame's time, so that no rounding can put a frame on the wrong side."""
    return max(0, round(time_s * 1000) - 1)


@lru_cache(maxsize=1024)
def period_of(configuration: bytes) -> float:
    rate = layout_of(configuration).configuration.rate if configuration else 1
    return 1 / rate if rate > 0 else min(-rate, 30)


def filed_spans(entries: Iterable[Entry]) -> list[Span]:
    """The times by which each must be found."""
    spans_s: list[tuple[float, float]] = []
    for entry in entries:
        if isinstance(entry, Mark):
            spans_s.append((entry.window_end, entry.window_end))
        elif isinstance(entry, Ruling):
            spans_s.append((entry.seconds[0], entry.seconds[1] + 0.999))
        elif entry.quarantined:
            spans_s.append((entry.arrival_s, entry.arrival_s))
        else:
            rest_s = 0 if entry.configuration else 0.999
            spans_s.append((min(entry.times_s), max(entry.times_s) + rest_s))
    return [(math.floor(first * 1000), math.floor(last * 1000) + 1) for first, last in spans_s]


def _group(pieces: list[_Piece]) -> list[_Draft]:
    """One draft, unless there is a great deal or it is spread over many minutes."""
    drafts: list[_Draft] = []
    filed = filed_spans(piece.entry for piece in pieces)
    for span, piece in sorted(zip(filed, pieces, strict=True), key=lambda each: each[0][0]):
        is_far = not drafts or span[1] - drafts[-1].spans[0][0] > GROUP_S * 1000
        if (
            is_far
            or drafts[-1].content_bytes > CONTENT_BYTES
            or drafts[-1].claim_count > PART_CLAIMS
        ):
            drafts.append(_Draft())
        draft, entry = drafts[-1], piece.entry
        draft.spans.append(span)
        draft.pieces.append(piece)
        draft.claim_count += len(piece.spans) + len(piece.unread)
        if not isinstance(entry, Mark):
            draft.content_bytes += len(entry.configuration) + len(entry.doubts)
            draft.content_bytes += len(entry.frames) if isinstance(entry, RawRun) else 0
    return drafts


def _parts(run: RawRun) -> list[RawRun]:
    """Halves a run until each part is small and brief enough for a batch, or a store would
    refuse it for ever."""
    count = len(run.times_s)
    brief = run.quarantined or max(run.times_s) - min(run.times_s) <= GROUP_S / 4
    if count == 1 or (brief and len(run.frames) <= CONTENT_BYTES):
        return [run]
    halves = range(count // 2), range(count // 2, count)
    return [part for half in halves for part in _parts(run.only(list(half)))]

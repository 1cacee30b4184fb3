"""Turns what an area has read into batches, and works out which times each one accounts for."""

import math
import statistics
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec.structs import replace

from swingwatch.archive.batch import MAX_CLAIMS, Batch, Contents, Mark, make_batch
from swingwatch.archive.quarantine import filed_s
from swingwatch.archive.restart import Restart
from swingwatch.archive.spans import ALL_TIME, AREA_LANE, Span, joined, merged, without
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import RawRun

STRAGGLER_MS = 400  # a batch waits for a stream that is at most this far behind the rest
HELD_S = 2 * STRAGGLER_MS / 1000  # the spread of streams that are that close to the rest
GAP_SPACING_MS = 5000  # a gap this soon after another is bridged, which bounds the ranges
GROUP_S = 200  # frames further apart than this go in different batches
CONTENT_BYTES = 1 << 20
CLAIMED_SPANS = 64


@dataclass
class _Stream:
    end_ms: int = 0
    gap_ms: int = 0  # where the last gap that was not bridged ended


@dataclass
class _Draft:
    runs: list[RawRun] = field(default_factory=list)
    marks: list[Mark] = field(default_factory=list)
    instants_s: list[float] = field(default_factory=list)  # by which it is looked up
    content_bytes: int = 0


class Packer:
    """The first batch with frames of a span claims it in the area's lane. Any later batch claims
    it in the lanes of its own streams."""

    def __init__(self, area: int, streams: int = 1) -> None:
        self._area, self._restart = area, Restart(streams)
        self._streams: defaultdict[str, _Stream] = defaultdict(_Stream)
        self.held: list[RawRun] = []
        self._claimed: list[Span] = []

    def pack(self, runs: list[RawRun], marks: list[Mark]) -> list[Batch]:
        """Frames that are just ahead of the slowest stream are held back until the next call.
        Those of a stream that is further ahead go at once, as a crash would lose them."""
        timed = [run for run in runs if not run.quarantined]
        self._restart.note(timed)
        cut_s = _complete_until_s(timed)
        due, self.held = self.held, []
        for run in timed:
            if not cut_s <= max(run.times_s) < cut_s + HELD_S:
                due.append(run)
            else:
                due.append(run.between(-math.inf, cut_s))
                self.held.append(run.between(cut_s, math.inf))
        due = [run for run in due if run.times_s]
        quarantined = [run for run in runs if run.quarantined]
        return [self._finish(draft) for draft in _group(due, quarantined, marks)]

    def pack_apart(self, runs: list[RawRun]) -> list[Batch]:
        """From now on, it claims nothing in the area's lane."""
        self._claimed = [ALL_TIME]
        timed = [run for run in runs if not run.quarantined]
        quarantined = [run for run in runs if run.quarantined]
        return [self._finish(draft) for draft in _group(timed, quarantined, [])]

    def ends_ms(self) -> dict[str, int]:
        """How far each stream has been packed."""
        return {name: stream.end_ms for name, stream in self._streams.items()}

    def _finish(self, draft: _Draft) -> Batch:
        spans_by_stream: defaultdict[str, list[Span]] = defaultdict(list)
        for run in draft.runs:
            if not run.quarantined:
                spans_by_stream[run.stream] += self._spans_of(run)
        covered = merged(span for spans in spans_by_stream.values() for span in spans)
        fresh = without(covered, merged(self._claimed + self._restart.doubted()))
        self._claimed = merged(self._claimed + fresh)[-CLAIMED_SPANS:]
        claims = [(AREA_LANE, *span) for span in fresh]
        for stream, spans in spans_by_stream.items():
            lane = zlib.crc32(stream.encode()) or 1
            claims += [(lane, *span) for span in without(merged(spans), fresh)]
        claims = joined(claims)[:MAX_CLAIMS]
        start_ms = min([math.floor(min(draft.instants_s) * 1000), *(c[1] for c in claims)])
        end_ms = max([math.floor(max(draft.instants_s) * 1000) + 1, *(c[2] for c in claims)])
        contents = Contents(draft.runs, draft.marks)
        return make_batch(self._area, max(start_ms, 0), max(end_ms, 1), claims, contents)

    def _spans_of(self, run: RawRun) -> list[Span]:
        stream, period_s = self._streams[run.stream], _period_s(run.configuration)
        times_s, spans = sorted(run.times_s), []
        breaks = [i for i in range(1, len(times_s)) if times_s[i] - times_s[i - 1] > 1.5 * period_s]
        for first, stop in zip([0, *breaks], [*breaks, len(times_s)], strict=True):
            start_ms, end_ms = _edge_ms(times_s[first]), _edge_ms(times_s[stop - 1] + period_s)
            gap_ms = start_ms - stream.end_ms
            crowded = gap_ms > 0 and 0 <= start_ms - stream.gap_ms < GAP_SPACING_MS
            if abs(gap_ms) <= period_s * 500 or (crowded and gap_ms < GAP_SPACING_MS):
                start_ms = stream.end_ms
            elif gap_ms > 0 and stream.end_ms:
                stream.gap_ms = start_ms
            stream.end_ms = end_ms
            spans.append((start_ms, end_ms))
        return spans


def _edge_ms(time_s: float) -> int:
    """Just before a frame's time, so that no rounding can put a frame on the wrong side."""
    return max(0, round(time_s * 1000) - 1)


@lru_cache(maxsize=1024)
def _period_s(configuration: bytes) -> float:
    rate = layout_of(configuration).configuration.rate
    return 1 / rate if rate > 0 else min(-rate, 30)


def _complete_until_s(runs: list[RawRun]) -> float:
    """Where the slowest stream has got to, stragglers aside. Infinite with one stream or none."""
    ends_ms: dict[str, int] = {}
    for run in runs:
        end_ms = _edge_ms(max(run.times_s) + _period_s(run.configuration))
        ends_ms[run.stream] = max(end_ms, ends_ms.get(run.stream, end_ms))
    if len(ends_ms) < 2:
        return math.inf
    usual_ms = statistics.median_low(ends_ms.values())
    return min(end for end in ends_ms.values() if end >= usual_ms - STRAGGLER_MS) / 1000


def _group(timed: list[RawRun], quarantined: list[RawRun], marks: list[Mark]) -> list[_Draft]:
    """One draft, unless there is a great deal or it is spread over many minutes."""
    pieces: list[tuple[float, float, RawRun | Mark]] = []
    for run in timed:
        pieces += [(min(part.times_s), max(part.times_s), part) for part in _parts(run)]
    for run in quarantined:
        pieces += [(*filed_s(part), part) for part in _parts(run)]
    pieces += [(mark.window_end, mark.window_end, mark) for mark in marks]
    drafts: list[_Draft] = []
    for first_s, last_s, piece in sorted(pieces, key=lambda piece: piece[0]):
        far = not drafts or last_s - drafts[-1].instants_s[0] > GROUP_S
        if far or drafts[-1].content_bytes > CONTENT_BYTES:
            drafts.append(_Draft())
        drafts[-1].instants_s += first_s, last_s
        if isinstance(piece, Mark):
            drafts[-1].marks.append(piece)
        else:
            drafts[-1].runs.append(piece)
            drafts[-1].content_bytes += len(piece.frames) + len(piece.configuration)
    return drafts


def _parts(run: RawRun) -> list[RawRun]:
    """Halves a run until each part is small and brief enough for a batch, or a store would
    refuse it for ever."""
    count = len(run.times_s)
    brief = run.quarantined or max(run.times_s) - min(run.times_s) <= GROUP_S / 4
    if count == 1 or (brief and len(run.frames) <= CONTENT_BYTES):
        return [run]
    half, at = count // 2, count // 2 * (len(run.frames) // count)
    first = replace(run, frames=run.frames[:at], times_s=run.times_s[:half])
    return _parts(first) + _parts(replace(run, frames=run.frames[at:], times_s=run.times_s[half:]))

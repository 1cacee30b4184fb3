"""Turns what an area has read into batches, and works out which times each one accounts for."""

import math
import statistics
import time
import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache

from swingwatch.archive.batch import MAX_CLAIMS, Batch, Contents, Mark, make_batch
from swingwatch.archive.spans import (
    ALL_TIME,
    AREA_LANE,
    STANDBY_LANES,
    Claim,
    Span,
    clipped,
    merged,
    without,
)
from swingwatch.halves import is_standby
from swingwatch.phasor.clock import ABSURD_S, AGREEMENT_S
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import RawRun, Ruling

STRAGGLER_MS = 400  # a batch waits for a stream that is at most this far behind the rest
HELD_S = 2 * STRAGGLER_MS / 1000  # the spread of streams that are that close to the rest
SILENT_S = 7.0  # a stream is connected afresh after 5 s, and is packed up to 2 s later
LATE_SILENCES = 128  # a late stream may return within so many of those, which is 15 minutes
LATE_MS = 3000  # a stream that fails between two batches seems up to 2 s behind
REACH_MS = 60_000  # before its first frame, a batch may claim this much
GAP_SPACING_MS = 5000  # a short gap this soon after another is bridged, which bounds the ranges
SHORT_GAP_MS = 1000
GROUP_S = 200  # frames further apart than this go in different batches
CONTENT_BYTES = 1 << 20
SPANS_KEPT = 64
APART_S = 2 * ABSURD_S  # streams that are further apart cannot both escape quarantine

Entry = RawRun | Ruling | Mark


@dataclass
class _Stream:
    end_ms: int = 0
    gap_ms: int = 0  # where the last gap that was not bridged ended
    slack_ms: float = 0  # by which its next frame may miss `end_ms`, and still follow on
    heard_at_s: float = 0.0
    due_until_ms: int = 0  # the packer's, when it was last heard
    first_s: float = 0.0  # the time that it had reached when this process got its first frame


@dataclass
class _Draft:
    entries: list[Entry] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)  # by which it is looked up
    content_bytes: int = 0


class Packer:
    """A span is claimed in the area's lane by the batch that completes it. Frames that a batch
    does not claim so are claimed in their stream's lane, so that a replay notices their loss.

    With no `streams`, it claims nothing in the area's lane.
    """

    def __init__(self, half: int, streams: int = 1, for_old_readers: bool = False) -> None:
        self._half, self._count, self.for_old_readers = half, streams, for_old_readers
        self._started_s, self._first_arrival_s = time.monotonic(), 0.0
        self._streams: defaultdict[str, _Stream] = defaultdict(_Stream)
        self.held: list[RawRun] = []
        self._lanes: set[str] = set()  # a stream that has had one keeps it, so that its claims join
        self._unclaimed: list[Span] = []
        self._claimed: list[Span] = [] if streams else [ALL_TIME]
        self._due_until_ms = 0  # no stream that agrees with the area's clock can be further

    def expect(self, streams: int) -> None:
        self._count = streams

    def pack(self, runs: list[RawRun], notes: Sequence[Ruling | Mark]) -> list[Batch]:
        """Frames that are just ahead of the slowest stream are held back until the next call.
        Those of a stream that is further ahead go at once, as a crash would lose them."""
        timed = [run for run in runs if not run.quarantined]
        for name in dict.fromkeys(run.stream for run in timed if run.stream not in self._streams):
            own = [run for run in timed if run.stream == name]
            self._first_arrival_s = began_s = self._first_arrival_s or own[0].arrival_s
            then_s = max(max(run.times_s) - max(0.0, run.arrival_s - began_s) for run in own)
            self._streams[name].first_s = min(then_s, *own[0].times_s)
        for run in timed:
            stream = self._streams[run.stream]
            stream.heard_at_s = time.monotonic()
            stream.due_until_ms = self._due_until_ms = round((run.arrival_s + AGREEMENT_S) * 1000)
        cut_s = _complete_until_s(timed) if self._count else math.inf
        due, self.held = self.held + [run for run in runs if run.quarantined], []
        for run in timed:
            if not cut_s <= max(run.times_s) < cut_s + HELD_S:
                due.append(run)
            else:
                due.append(run.between(-math.inf, cut_s))
                self.held.append(run.between(cut_s, math.inf))
        drafts = _group([*(part for run in due if run.times_s for part in _parts(run)), *notes])
        is_alone = len(drafts) == 1 or len(self._streams) == 1
        batches = [self._finish(draft, is_alone) for draft in drafts]
        while rest := clipped(self._unclaimed, (0, self._whole_until_ms())):  # a stream has failed
            batches.append(self._finish(_Draft(spans=[(rest[0][0], rest[0][0] + 1)]), False))
        return batches

    def _finish(self, draft: _Draft, is_alone: bool) -> Batch:
        runs = [entry for entry in draft.entries if isinstance(entry, RawRun)]
        by_stream: defaultdict[str, list[Span]] = defaultdict(list)
        for run in (run for run in runs if not run.quarantined):
            by_stream[run.stream] += self._spans_of(run)
        covered = merged(span for spans in by_stream.values() for span in spans)
        barred = merged(self._claimed + self._doubted())
        self._unclaimed = without(merged(self._unclaimed + covered), barred)
        start_ms = min(span[0] for span in draft.spans)
        reach = (
            start_ms - REACH_MS,
            min(start_ms + GROUP_S * 1000 + REACH_MS // 2, self._whole_until_ms()),
        )
        whole = clipped(self._unclaimed, reach)
        self._claimed = merged(self._claimed + whole)[-SPANS_KEPT:]
        self._unclaimed = without(self._unclaimed, whole)[-MAX_CLAIMS:]
        claims: list[Claim] = [(AREA_LANE, *span) for span in whole]
        if whole != covered or not is_alone or (self._lanes and len(self._streams) > 1):
            claims += self._in_lanes(by_stream)
        spans = draft.spans + [claim[1:] for claim in claims]
        marks = [entry for entry in draft.entries if isinstance(entry, Mark)]
        rulings = [entry for entry in draft.entries if isinstance(entry, Ruling)]
        extent = min(span[0] for span in spans), max(span[1] for span in spans)
        claims, contents = claims[:MAX_CLAIMS], Contents(runs, marks, rulings)
        return make_batch(self._half, *extent, claims, contents, 0, self.for_old_readers)

    def _doubted(self) -> list[Span]:
        """The last process may have lost frames of these times, which a later stream still brings.
        They go up to where the foremost stream was, and one that is not heard may be punctual."""
        firsts_s = [stream.first_s for stream in self._streams.values()]
        if self._count < 2 or not firsts_s or time.monotonic() > self._started_s + APART_S:
            return []
        due_s = self._first_arrival_s + AGREEMENT_S
        until_s = max(firsts_s + [due_s] * (len(firsts_s) < self._count))
        if any(abs(first_s - self._first_arrival_s) <= AGREEMENT_S for first_s in firsts_s):
            until_s = min(until_s, due_s)  # frames that are further ahead are then quarantined
        return [(_edge_ms(until_s - APART_S), _edge_ms(until_s))]

    def _in_lanes(self, by_stream: dict[str, list[Span]]) -> list[Claim]:
        """Only as many streams need a lane as it takes to cover the batch's times."""
        claims: list[Claim] = []
        for name in sorted(by_stream, key=lambda name: name not in self._lanes):
            spans = merged(by_stream[name])
            if name in self._lanes or without(spans, merged(claim[1:] for claim in claims)):
                self._lanes.add(name)
                lane = (zlib.crc32(name.encode()) or 1) + STANDBY_LANES * is_standby(self._half)
                claims += [(lane, *span) for span in spans]
        return claims

    def _whole_until_ms(self) -> int:
        """How far every stream that is waited for has been packed."""
        now_s, due_ms = time.monotonic(), self._due_until_ms
        live_ms = [s.end_ms for s in self._streams.values() if now_s - s.heard_at_s < SILENT_S]
        # A stream that is silent or punctual has yet to send the times that an early one has.
        are_all_early = sum(end > due_ms for end in live_ms) >= self._count
        limit_ms = ALL_TIME[1] if self._count < 2 or are_all_early else due_ms
        front_ms = min(max(live_ms, default=0), limit_ms)
        awaited_ms = [
            end
            for end in live_ms + self._returns_ms(now_s, limit_ms)
            if not end or front_ms - end <= 1000 * APART_S
        ]
        return min([limit_ms, *awaited_ms]) if len(self._streams) > 1 else limit_ms

    def _returns_ms(self, now_s: float, limit_ms: int) -> list[int]:
        """Where each late stream that is silent would go on, if it came back now."""
        front_ms = min(max((s.end_ms for s in self._streams.values()), default=0), limit_ms)
        returns_ms = [
            s.end_ms + max(0, self._due_until_ms - s.due_until_ms)
            for s in self._streams.values()
            if s.end_ms and SILENT_S <= now_s - s.heard_at_s < LATE_SILENCES * SILENT_S
        ]
        return [at_ms for at_ms in returns_ms if at_ms < front_ms - LATE_MS]

    def _spans_of(self, run: RawRun) -> list[Span]:
        stream, period_s = self._streams[run.stream], _period_s(run.configuration)
        times_s, spans = sorted(run.times_s), []
        breaks = [i for i in range(1, len(times_s)) if times_s[i] - times_s[i - 1] > 1.5 * period_s]
        for first, stop in zip([0, *breaks], [*breaks, len(times_s)], strict=True):
            # Without a configuration, more frames of the last whole second may be to come.
            last_s = times_s[stop - 1] + period_s * bool(run.configuration)
            start_ms, end_ms = _edge_ms(times_s[first]), _edge_ms(last_s)
            gap_ms = start_ms - stream.end_ms
            crowded = gap_ms > 0 and 0 <= start_ms - stream.gap_ms < GAP_SPACING_MS
            if abs(gap_ms) <= max(period_s * 500, stream.slack_ms) or (
                crowded and gap_ms < SHORT_GAP_MS
            ):
                start_ms = stream.end_ms
            elif gap_ms > 0 and stream.end_ms:
                stream.gap_ms = start_ms
            stream.end_ms, stream.slack_ms = end_ms, 0 if run.configuration else 1000
            spans.append((start_ms, end_ms))
        return spans


def _edge_ms(time_s: float) -> int:
    """Just before a frame's time, so that no rounding can put a frame on the wrong side."""
    return max(0, round(time_s * 1000) - 1)


@lru_cache(maxsize=1024)
def _period_s(configuration: bytes) -> float:
    rate = layout_of(configuration).configuration.rate if configuration else 1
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


def _group(entries: list[Entry]) -> list[_Draft]:
    """One draft, unless there is a great deal or it is spread over many minutes."""
    drafts: list[_Draft] = []
    for span, entry in sorted(
        zip(filed_spans(entries), entries, strict=True), key=lambda e: e[0][0]
    ):
        is_far = not drafts or span[1] - drafts[-1].spans[0][0] > GROUP_S * 1000
        if is_far or drafts[-1].content_bytes > CONTENT_BYTES:
            drafts.append(_Draft())
        drafts[-1].spans.append(span)
        drafts[-1].entries.append(entry)
        if not isinstance(entry, Mark):
            drafts[-1].content_bytes += len(entry.configuration) + len(entry.doubts)
            drafts[-1].content_bytes += len(entry.frames) if isinstance(entry, RawRun) else 0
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

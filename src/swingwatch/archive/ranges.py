"""Decides when an area may acknowledge a span: once all its streams' frames of it are stored."""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence

from swingwatch.archive.batch import Batch, BatchName, contents_of
from swingwatch.archive.restart import unfinished
from swingwatch.archive.spans import ALL_TIME, AREA_LANE, Claim, Span, clipped, merged, without
from swingwatch.phasor.clock import AGREEMENT_S
from swingwatch.phasor.raw import RawRun

SILENT_S = 7.0  # a stream is connected afresh after 5 s, and is packed up to 2 s later
LATEST_MS = 60_000  # a stream that is further behind enters no window, and is not waited for
SPANS_KEPT = 1024


class Ranges:
    """The frames themselves never wait. Only the acknowledgement of their time does.

    A frame that is on no store is either among those that `unpacked` gives, or in a batch that is
    expected, or lost. `take_due` leaves out the times of all three.
    """

    def __init__(
        self,
        spooled: Collection[BatchName],
        streams: int = 1,
        unpacked: Callable[[], list[RawRun]] = list,
        lost: Sequence[Span] = (),
        read: Callable[[list[BatchName]], list[Batch]] = lambda _: [],
    ) -> None:
        self._unpacked = unpacked
        # The spans for which a batch that is not stored yet has late frames, or may have.
        self._awaited = {name: [(name.start_ms, name.end_ms)] for name in spooled}
        # Those for which it has frames with no configuration, of which its claims say nothing.
        self._unread: dict[BatchName, list[Span]] = {}
        # Those of batches that were dropped, or that a restart may have cost.
        cut_off = (span for name in unfinished(spooled) for span in _cut_off(name, read))
        self._lost = merged([*lost, *cut_off]) if streams > 1 else []
        self._acknowledged: list[Span] = []
        self._owed: list[Span] = []  # stored, but not acknowledged yet
        self._heard_s: dict[str, float] = {}
        self._streams = streams
        # No stream that agrees with the area's clock can be further.
        self._due_until_ms = round((time.time() + AGREEMENT_S) * 1000)
        self._whole_until_ms = ALL_TIME[1]
        self._withheld: dict[str, list[Span]] = {}  # by stream
        self._withheld_until_ms: dict[str, int] = {}  # for those of which nothing is packed yet

    def expect(self, batch: Batch) -> None:
        if late := [(start, end) for lane, start, end in batch.claims if lane != AREA_LANE]:
            self._awaited[batch.name] = late
        else:
            self._awaited.pop(batch.name, None)

    def expect_unread(self, batch: Batch) -> None:
        if unread := [run for run in contents_of(batch).runs if run.is_unread]:
            self._unread[batch.name] = _times(unread)

    def has_acknowledged(self, run: RawRun) -> bool:
        """Whether it has done so for any of that run's time."""
        return bool(clipped(self._acknowledged, _extent(run)))

    def unsaved(self, saved: Collection[BatchName]) -> list[Span]:
        """What a process that finds only those batches must not acknowledge."""
        late = [spans for name, spans in self._awaited.items() if name not in saved]
        spans = [span for own in (*late, *self._unread.values()) for span in own]
        # A late stream that waits is in no batch, and its frames go on coming after this.
        front_ms = max((name.end_ms for name in saved), default=0)
        for start, end in _times(self._unpacked()):
            spans.append((start, max(end, min(end + LATEST_MS, front_ms))))
        return merged(spans + self._lost)

    def follow(self, runs: list[RawRun], ends_ms: dict[str, int], withheld: list[RawRun]) -> None:
        """Takes what has just been packed, how far each stream has been, and what must wait."""
        now_s, before, self._withheld = time.monotonic(), self._withheld, _by_stream(withheld)
        heard = [run.stream for run in runs if not run.quarantined]
        heard += [name for name, own in self._withheld.items() if own != before.get(name)]
        self._heard_s |= dict.fromkeys(heard, now_s)
        withheld_ms = {name: own[-1][1] for name, own in self._withheld.items()}
        self._withheld_until_ms |= withheld_ms
        ends_ms = self._withheld_until_ms | ends_ms | withheld_ms
        live_ms = [end for name, end in ends_ms.items() if now_s - self._heard_s[name] < SILENT_S]
        if arrivals_s := [run.arrival_s for run in runs + withheld]:
            self._due_until_ms = round((max(arrivals_s) + AGREEMENT_S) * 1000)
        # A stream that is silent or punctual has yet to send the times that an early one has.
        are_all_early = sum(end > self._due_until_ms for end in live_ms) >= self._streams
        limit_ms = ALL_TIME[1] if self._streams < 2 or are_all_early else self._due_until_ms
        front_ms = min(max(live_ms, default=0), limit_ms)
        awaited_ms = [end for end in live_ms if len(ends_ms) > 1 and front_ms - end <= LATEST_MS]
        self._whole_until_ms = min([limit_ms, *awaited_ms])

    def note_drops(self, is_waiting: Callable[[BatchName], bool]) -> None:
        for expected in (self._awaited, self._unread):
            for name in [name for name in expected if not is_waiting(name)]:
                self._lost = merged(self._lost + expected.pop(name))[-SPANS_KEPT:]

    def stored(self, batch: Batch) -> list[Claim]:
        """Gives what can now be acknowledged."""
        self._awaited.pop(batch.name, None)
        self._unread.pop(batch.name, None)
        own = [(start, end) for lane, start, end in batch.claims if lane == AREA_LANE]
        self._owed = merged(self._owed + own)[-SPANS_KEPT:]
        return [claim for claim in batch.claims if claim[0] != AREA_LANE] + self.take_due()

    def take_due(self) -> list[Claim]:
        self._owed = without(self._owed, self._lost)
        if not (due := clipped(self._owed, (0, self._whole_until_ms))):
            return []
        expected = *self._awaited.values(), *self._unread.values()
        awaited = [span for spans in expected for span in spans] + _times(self._unpacked())
        due = without(due, merged(s for s in awaited if s[0] < due[-1][1] and s[1] > due[0][0]))
        self._owed = without(self._owed, due)
        self._acknowledged = merged(self._acknowledged + due)[-SPANS_KEPT:]
        return [(AREA_LANE, *span) for span in due]


def _cut_off(name: BatchName, read: Callable[[list[BatchName]], list[Batch]]) -> list[Span]:
    """The part of a last batch's span in which its streams may have gone on. That is all of it,
    unless a stream is so far behind that no range waits for it."""
    whole = name.start_ms, name.end_ms
    if name.end_ms - name.start_ms <= LATEST_MS or not (found := read([name])):
        return [whole]
    times = _times(contents_of(found[0]).runs)
    return clipped(((start, end + LATEST_MS) for start, end in times), whole)


def _times(runs: list[RawRun]) -> list[Span]:
    return merged(span for spans in _by_stream(runs).values() for span in spans)


def _by_stream(runs: list[RawRun]) -> dict[str, list[Span]]:
    """The times that their frames are stamped with, unless those cannot be right."""
    extents: dict[str, Span] = {}
    spans: defaultdict[str, list[Span]] = defaultdict(list)
    for run in runs:
        if run.is_unread:
            spans[run.stream] += _seconds(run)
        elif not run.quarantined:
            own = _extent(run)
            other = extents.get(run.stream, own)
            extents[run.stream] = min(own[0], other[0]), max(own[1], other[1])
    for stream, extent in extents.items():
        spans[stream].append(extent)
    return {stream: merged(own) for stream, own in spans.items()}


def _extent(run: RawRun) -> Span:
    return round(min(run.times_s) * 1000) - 1, math.floor(max(run.times_s) * 1000) + 1


def _seconds(run: RawRun) -> list[Span]:
    """Without a configuration, only a frame's whole second can be read."""
    return [(1000 * second - 1, 1000 * second + 1000) for second in set(run.seconds())]

"""Decides when an area may acknowledge a span: once all its streams' frames of it are stored."""

import math
import time
from collections.abc import Callable, Collection

from swingwatch.archive.batch import Batch, BatchName
from swingwatch.archive.restart import unfinished
from swingwatch.archive.spans import ALL_TIME, AREA_LANE, Claim, Span, clipped, merged, without
from swingwatch.phasor.clock import AGREEMENT_S
from swingwatch.phasor.raw import RawRun

SILENT_S = 7.0  # a stream is connected afresh after 5 s, and is packed up to 2 s later
LATEST_MS = 60_000  # a stream that is further behind enters no window, and is not waited for
SPANS_KEPT = 1024


class Ranges:
    """The frames themselves never wait. Only the acknowledgement of their time does."""

    def __init__(self, spooled: Collection[BatchName], streams: int = 1) -> None:
        # The spans for which a batch that is not stored yet has late frames, or may have.
        self._awaited = {name: [(name.start_ms, name.end_ms)] for name in spooled}
        # Those of batches that were dropped, or that a restart may have cost.
        self._lost = unfinished(spooled) if streams > 1 else []
        self._owed: list[Span] = []  # stored, but not acknowledged yet
        self._heard_s: dict[str, float] = {}
        self._streams = streams
        # No stream that agrees with the area's clock can be further.
        self._due_until_ms = round((time.time() + AGREEMENT_S) * 1000)
        self._whole_until_ms = ALL_TIME[1]
        self._withheld: dict[str, Span] = {}  # by stream: frames that were read and not packed

    def expect(self, batch: Batch) -> None:
        if late := [(start, end) for lane, start, end in batch.claims if lane != AREA_LANE]:
            self._awaited[batch.name] = late
        else:
            self._awaited.pop(batch.name, None)

    def follow(self, runs: list[RawRun], ends_ms: dict[str, int], withheld: list[RawRun]) -> None:
        """Takes what has just been packed, how far each stream has been, and what must wait."""
        now_s, before, self._withheld = time.monotonic(), self._withheld, _extents(withheld)
        heard = [run.stream for run in runs if not run.quarantined]
        heard += [name for name, span in self._withheld.items() if span != before.get(name)]
        self._heard_s |= dict.fromkeys(heard, now_s)
        ends_ms = ends_ms | {name: end for name, (_, end) in self._withheld.items()}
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
        for name in [name for name in self._awaited if not is_waiting(name)]:
            self._lost = merged(self._lost + self._awaited.pop(name))[-SPANS_KEPT:]

    def stored(self, batch: Batch) -> list[Claim]:
        """Gives what can now be acknowledged."""
        self._awaited.pop(batch.name, None)
        own = [(start, end) for lane, start, end in batch.claims if lane == AREA_LANE]
        self._owed = merged(self._owed + own)[-SPANS_KEPT:]
        return [claim for claim in batch.claims if claim[0] != AREA_LANE] + self.take_due()

    def take_due(self) -> list[Claim]:
        self._owed = without(self._owed, self._lost)
        if not (due := clipped(self._owed, (0, self._whole_until_ms))):
            return []
        awaited = [span for spans in self._awaited.values() for span in spans]
        awaited += self._withheld.values()
        due = without(due, merged(s for s in awaited if s[0] < due[-1][1] and s[1] > due[0][0]))
        self._owed = without(self._owed, due)
        return [(AREA_LANE, *span) for span in due]


def _extents(runs: list[RawRun]) -> dict[str, Span]:
    extents: dict[str, Span] = {}
    for run in runs:
        own = round(min(run.times_s) * 1000) - 1, math.floor(max(run.times_s) * 1000) + 1
        other = extents.get(run.stream, own)
        extents[run.stream] = min(own[0], other[0]), max(own[1], other[1])
    return extents

"""Works out the area's own range: the times that every one of its streams has."""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from swingwatch.archive.spans import (
    ALL_TIME,
    AREA_LANE,
    STANDBY_LANES,
    Claim,
    Span,
    by_lane,
    clipped,
    common,
    merged,
    without,
)
from swingwatch.config.halves import is_standby
from swingwatch.phasor.clock import ABSURD_S, AGREEMENT_S
from swingwatch.phasor.raw import RawRun

SPANS_KEPT = 1024  # of each list. A stream that fails every second has fewer in 15 minutes
OLD_SPANS_KEPT = 16  # of one stream, from before the times that can still come


def lane_of(stream: str, half: int) -> int:
    return (zlib.crc32(stream.encode()) or 1) + STANDBY_LANES * is_standby(half)


def streams_by_lane(streams: Iterable[str], half: int) -> dict[int, str]:
    """Without any two that share a lane, as its ranges could be either's."""
    lanes = {stream: lane_of(stream, half) for stream in streams}
    counts = Counter(lanes.values())
    return {lane: stream for stream, lane in lanes.items() if counts[lane] == 1}


class Coverage:
    """A time is whole once every stream has frames of it. A stream that has none is passed only
    when they would be quarantined, and only if no earlier process can have had them.

    The streams of one source, such as two concentrators with the same PMUs, stand in for one
    another. The slower is waited for only while it brings frames.
    """

    def __init__(self, half: int, streams: Collection[str]) -> None:
        self._half = half
        self._named, self._by_lane = set(streams), streams_by_lane(streams, half)
        self._sources: Mapping[str, str] = {}  # of the streams that have a copy, or are one
        self._copied_until_ms = ALL_TIME[1]  # the slowest of those in the last shipment
        self._added: set[str] = set()  # to the settings while it runs, and not heard yet
        self._removed: set[str] = set()  # from the settings, and so not waited for
        self._has: dict[str, list[Span]] = {}  # by stream
        self._changed: list[Span] = []  # the times that may have become whole
        self._partial: list[Span] = []  # the times that some stream has, and are not whole yet
        self._whole: list[Span] = []
        # Of these times, only this process can have had frames, and no more can come.
        self._closed_from_ms: int | None = None
        self._closed_until_ms = 0

    def expect(self, streams: Collection[str], copies: Mapping[str, str] | None = None) -> None:
        """`copies` gives the stream that each is a copy of."""
        self._sources = {first: first for first in (copies or {}).values()} | dict(copies or {})
        named, known = set(streams), set(map(self._source_of, self._named))
        self._added |= {name for name in named if self._source_of(name) not in known}
        self._removed = (self._removed | self._named) - named
        self._named, self._by_lane = named, streams_by_lane(streams, self._half)
        self._has = {name: spans for name, spans in self._has.items() if name not in self._removed}
        self._changed = [ALL_TIME]

    def _source_of(self, stream: str) -> str:
        return self._sources.get(stream, stream)

    def listen(self, runs: list[RawRun]) -> None:
        """These came to this process, and are not quarantined. Neither its clock nor the stamps
        are trusted alone."""
        if not runs:
            return
        stamp_s, arrival_s = max(r.times_s[-1] for r in runs), max(r.arrival_s for r in runs)
        if self._closed_from_ms is None:
            is_vouched = any(abs(r.times_s[-1] - r.arrival_s) <= AGREEMENT_S for r in runs)
            from_s = arrival_s + AGREEMENT_S if is_vouched else max(stamp_s, arrival_s) + ABSURD_S
            self._closed_from_ms = math.ceil(1000 * from_s)
        self._closed_until_ms = math.floor(1000 * (min(stamp_s, arrival_s) - ABSURD_S))

    def add(self, spans_by_stream: dict[str, list[Span]], are_new: bool) -> None:
        """Unless they `are_new`, an earlier process read them, perhaps by other settings."""
        if are_new:
            copies = (own for name, own in spans_by_stream.items() if name in self._sources)
            self._copied_until_ms = min((max(own)[1] for own in copies if own), default=ALL_TIME[1])
        for name, spans in spans_by_stream.items():
            if spans and name in self._added:  # earlier ranges did not wait for it either
                self._added -= {
                    n for n in self._added if self._source_of(n) == self._source_of(name)
                }
                spans = [(ALL_TIME[0], min(spans)[0]), *spans]
            if name in self._named or (are_new and name not in self._removed):
                self._has[name] = merged(self._has.get(name, []) + spans)
                self._changed += spans
        self._partial = merged(self._partial + [s for own in spans_by_stream.values() for s in own])

    def learn(self, claims: Iterable[Claim]) -> None:
        """These are stored, perhaps by an earlier process."""
        lanes = by_lane(claims)
        self._whole = merged(self._whole + (whole := lanes[AREA_LANE]))[-SPANS_KEPT:]
        own = lanes.keys() & self._by_lane.keys()
        self.add({self._by_lane[lane]: without(lanes[lane], whole) for lane in own}, are_new=False)

    def take_whole(self) -> list[Span]:
        """The times that have become whole since the last call."""
        partial = without(self._partial, self._whole)
        changed, by_source = merged(self._changed), defaultdict[str, list[Span]](list)
        self._changed = clipped(changed, (self._copied_until_ms, ALL_TIME[1]))
        for name, spans in self._has.items():
            by_source[self._source_of(name)] += spans
            while len(spans) > OLD_SPANS_KEPT and spans[OLD_SPANS_KEPT][1] < self._closed_until_ms:
                del spans[0]
            del spans[:-SPANS_KEPT]
        are_all_heard = len(by_source) >= max(1, len(set(map(self._source_of, self._named))))
        whole = common(partial, without(changed, self._changed)) if are_all_heard else []
        for spans in by_source.values():
            whole = common(whole, merged(spans))
        if self._closed_from_ms is not None:
            whole = merged(whole + clipped(partial, (self._closed_from_ms, self._closed_until_ms)))
        self._whole = merged(self._whole + whole)[-SPANS_KEPT:]
        self._partial = without(partial, whole)[-SPANS_KEPT:]
        return whole

"""Works out the area's own range: the times that every one of its streams has."""

import math
import zlib
from collections import Counter
from collections.abc import Collection, Iterable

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
from swingwatch.halves import is_standby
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
    when they would be quarantined, and only if no earlier process can have had them."""

    def __init__(self, half: int, streams: Collection[str]) -> None:
        self._half = half
        self._named, self._by_lane = set(streams), streams_by_lane(streams, half)
        self._added: set[str] = set()  # to the settings while it runs, and not heard yet
        self._removed: set[str] = set()  # from the settings, and so not waited for
        self._has: dict[str, list[Span]] = {}  # by stream
        self._changed: list[Span] = []  # the times that may have become whole
        self._partial: list[Span] = []  # the times that some stream has, and are not whole yet
        self._whole: list[Span] = []
        # Of these times, only this process can have had frames, and no more can come.
        self._closed_from_ms: int | None = None
        self._closed_until_ms = 0

    def expect(self, streams: Collection[str]) -> None:
        named = set(streams)
        self._added |= named - self._named
        self._removed = (self._removed | self._named) - named
        self._named, self._by_lane = named, streams_by_lane(streams, self._half)
        self._has = {name: spans for name, spans in self._has.items() if name not in self._removed}
        self._changed = [ALL_TIME]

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

    def add(self, spans_by_stream: dict[str, list[Span]], are_recovered: bool = False) -> None:
        """An earlier process may have read streams that have since left the settings."""
        for name, spans in spans_by_stream.items():
            if spans and name in self._added:  # earlier ranges did not wait for it either
                self._added.remove(name)
                spans = [(ALL_TIME[0], min(spans)[0]), *spans]
            if name in self._named or not (are_recovered or name in self._removed):
                self._has[name] = merged(self._has.get(name, []) + spans)
                self._changed += spans
        self._partial = merged(self._partial + [s for own in spans_by_stream.values() for s in own])

    def learn(self, claims: Iterable[Claim]) -> None:
        """These are stored, perhaps by an earlier process."""
        lanes = by_lane(claims)
        self._whole = merged(self._whole + (whole := lanes[AREA_LANE]))[-SPANS_KEPT:]
        own = lanes.keys() & self._by_lane.keys()
        self.add({self._by_lane[lane]: without(lanes[lane], whole) for lane in own})

    def take_whole(self) -> list[Span]:
        """The times that have become whole since the last call."""
        partial = without(self._partial, self._whole)
        changed, self._changed = merged(self._changed), []
        whole = common(partial, changed) if len(self._has) >= max(1, len(self._named)) else []
        for spans in self._has.values():
            whole = common(whole, spans)
            while len(spans) > OLD_SPANS_KEPT and spans[OLD_SPANS_KEPT][1] < self._closed_until_ms:
                del spans[0]
            del spans[:-SPANS_KEPT]
        if self._closed_from_ms is not None:
            whole = merged(whole + clipped(partial, (self._closed_from_ms, self._closed_until_ms)))
        self._whole = merged(self._whole + whole)[-SPANS_KEPT:]
        self._partial = without(partial, whole)[-SPANS_KEPT:]
        return whole

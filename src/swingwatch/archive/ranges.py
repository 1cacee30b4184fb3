"""Decides what an area tells the stores that it has acknowledged, and when.

The area's own lane is told at once. A stream's lane costs every store a write, so it is told only
where the area's falls short, or where nothing else would show the loss of a batch.
"""

from collections import defaultdict, deque
from collections.abc import Iterable

from swingwatch.archive.batch import Batch, BatchName
from swingwatch.archive.spans import (
    AREA_LANE,
    Claim,
    Span,
    by_lane,
    common,
    merged,
    without,
)

MINUTE_MS = 60_000
SPANS_KEPT = 1024
RECENT_SPANS = 16
ROUNDS_OF_GRACE = 2  # shipments, in which the area's range nearly always catches up with a stream
LEAST_A_ROUND, ROUNDS_A_CYCLE = 8, 8  # streams take turns: this many, or enough for such a cycle
MOST_A_ROUND = 256  # claims, which keeps within what a store lets an area ask of it


class Ranges:
    def __init__(self, spooled: Iterable[BatchName], lost: list[Span], reach_ms: int) -> None:
        """A stream's range is told from up to `reach_ms` earlier, so that it joins the last."""
        self.lost = lost  # the spans of frames that were dropped
        self._reach_ms = reach_ms
        self._waiting: defaultdict[int, set[BatchName]] = defaultdict(set)  # by their minutes
        self._owed: list[Span] = []  # claimed for the area, but other batches of them wait
        self._shown: list[Span] = []  # the newest of the area's lane
        self._stored: dict[int, list[Span]] = {}  # the newest of each stream's lane
        self._rounds: deque[list[Claim]] = deque([[]])  # the streams' claims in their grace
        self._behind: dict[int, list[Span]] = {}  # and after it, in the order of their turns
        self._turns = 0  # the lanes that were behind at the most, since none was
        for name in spooled:
            self.expect(name)

    def expect(self, name: BatchName) -> None:
        for minute in _minutes(name.start_ms, name.end_ms):
            self._waiting[minute].add(name)

    def forget(self, name: BatchName) -> None:
        for minute in _minutes(name.start_ms, name.end_ms):
            self._waiting[minute].discard(name)
            if not self._waiting[minute]:
                del self._waiting[minute]

    def lose(self, spans: list[Span]) -> None:
        self.lost = merged(self.lost + spans)[-SPANS_KEPT:]

    def stored(self, batch: Batch, unpacked: list[Span]) -> list[Claim]:
        """Gives what must be told now. `unpacked` are the times of frames in no batch."""
        self.forget(batch.name)
        lanes = by_lane(batch.claims)
        whole = lanes.pop(AREA_LANE, [])
        owed = without(merged(self._owed + whole), self.lost)
        minutes = {minute for span in owed for minute in _minutes(*span)} & self._waiting.keys()
        waiting = [(n.start_ms, n.end_ms) for minute in minutes for n in self._waiting[minute]]
        due = without(owed, merged(waiting + unpacked))
        self._owed = without(owed, due)[-SPANS_KEPT:]
        self._shown = merged(self._shown + due)[-RECENT_SPANS:]
        for lane, spans in lanes.items():
            self._stored[lane] = merged(self._stored.get(lane, []) + spans)[-RECENT_SPANS:]
            self._rounds[-1] += [(lane, *span) for span in without(spans, due)]
        return self._witnesses(lanes, whole) + [(AREA_LANE, *span) for span in due]

    def _witnesses(self, lanes: dict[int, list[Span]], whole: list[Span]) -> list[Claim]:
        """A replay notices a lost batch only by a range that no other batch claims. So a few of
        its streams' are told, to cover the times that it does not claim for the area."""
        claims, seen = list[Claim](), whole
        for lane in sorted(lanes, key=lambda lane: (-lanes[lane][-1][1], lanes[lane][0][0], lane)):
            if without(lanes[lane], seen):
                claims += self._reaching_back(lane, lanes[lane])
                seen = merged(seen + lanes[lane])
        return claims

    def next_round(self, is_last: bool = False) -> list[Claim]:
        """Once for each shipment. Gives the streams' ranges that are to be told now."""
        self._rounds.append([])
        while len(self._rounds) > (1 if is_last else 1 + ROUNDS_OF_GRACE):
            self.put_back(self._rounds.popleft())
        self._turns = max(self._turns, len(self._behind)) if self._behind else 0
        turns = len(self._behind) if is_last else max(LEAST_A_ROUND, self._turns // ROUNDS_A_CYCLE)
        claims: list[Claim] = []
        for lane in list(self._behind)[:turns]:
            claims += self._reaching_back(lane, without(self._behind.pop(lane), self._shown))
        self.put_back(claims[MOST_A_ROUND:])
        return claims[:MOST_A_ROUND]

    def put_back(self, claims: list[Claim]) -> None:
        """They are still to be told."""
        for lane, spans in by_lane(claims).items():
            if short := without(spans, self._shown):
                self._behind[lane] = merged(self._behind.get(lane, []) + short)[-SPANS_KEPT:]

    def _reaching_back(self, lane: int, spans: list[Span]) -> list[Claim]:
        near = merged((start - self._reach_ms, end) for start, end in spans)
        had = merged(self._stored[lane] + spans)
        return [(lane, *span) for span in common(had, near) if common([span], spans)]


def _minutes(start_ms: int, end_ms: int) -> range:
    return range(start_ms // MINUTE_MS, (end_ms - 1) // MINUTE_MS + 1)

"""Decides when an area may acknowledge a span: once every batch with frames of it is stored."""

from collections import defaultdict
from collections.abc import Iterable

from swingwatch.archive.batch import Batch, BatchName
from swingwatch.archive.spans import AREA_LANE, Claim, Span, by_lane, merged, without

MINUTE_MS = 60_000
SPANS_KEPT = 1024


class Ranges:
    """A batch claims a span once no frame of it is still to come. Earlier ones may hold some."""

    def __init__(self, spooled: Iterable[BatchName], lost: list[Span]) -> None:
        self.lost = lost  # the spans of batches that were dropped
        self._waiting: defaultdict[int, set[BatchName]] = defaultdict(set)  # by their minutes
        self._owed: list[Span] = []  # claimed by a batch that is stored
        for name in spooled:
            self.expect(name)

    def expect(self, name: BatchName) -> None:
        for minute in _minutes(name.start_ms, name.end_ms):
            self._waiting[minute].add(name)

    def forget(self, name: BatchName, lost: Iterable[Span] = ()) -> None:
        self.lost = merged([*self.lost, *lost])[-SPANS_KEPT:] if lost else self.lost
        for minute in _minutes(name.start_ms, name.end_ms):
            self._waiting[minute].discard(name)
            if not self._waiting[minute]:
                del self._waiting[minute]

    def stored(self, batch: Batch, unpacked: list[Span]) -> list[Claim]:
        """Gives what can now be acknowledged. `unpacked` are the times of frames in no batch."""
        self.forget(batch.name)
        owed = without(merged(self._owed + by_lane(batch.claims)[AREA_LANE]), self.lost)
        minutes = {minute for span in owed for minute in _minutes(*span)} & self._waiting.keys()
        waiting = [(n.start_ms, n.end_ms) for minute in minutes for n in self._waiting[minute]]
        due = without(owed, merged(waiting + unpacked))
        self._owed = without(owed, due)[-SPANS_KEPT:]
        return [c for c in batch.claims if c[0] != AREA_LANE] + [(AREA_LANE, *s) for s in due]


def _minutes(start_ms: int, end_ms: int) -> range:
    return range(start_ms // MINUTE_MS, (end_ms - 1) // MINUTE_MS + 1)

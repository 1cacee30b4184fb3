"""The refusals that fill a gap. They are worked out a few at a time, while the ledger is away."""

from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import Subject
from swingwatch.protocol.roster import Roster
from swingwatch.record import Record

# In one append, which liars' notices must not make too slow or too large.
MOST_WITH_NOTICES, MOST_NOTICES = 16, 1500


class Missed:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._ready: dict[int, tuple[int, Record]] = {}  # by end, with the reports that it counts

    def prepare(self, ends: range) -> None:
        self._ready = {end: each for end, each in self._ready.items() if end in ends}
        for end in filter(ends.__contains__, self._roster.heard.ends()):
            self._refusal(end)

    def next_append(self, ends: range) -> list[Record]:
        """Those of the first few. None at all if this step has had its share of work."""
        records: list[Record] = []
        with_notices = notices = 0
        for end in ends:
            if (record := self._refusal(end)) is None:
                break
            records.append(record)
            with_notices += bool(record.notices)
            notices += len(record.notices)
            if with_notices == MOST_WITH_NOTICES or notices >= MOST_NOTICES:
                break
        self._ready = {end: each for end, each in self._ready.items() if end >= ends.start}
        return records

    def _refusal(self, end: int) -> Record | None:
        heard = self._roster.heard
        counted, record = self._ready.get(end, (-1, None))
        if counted != heard.count(end):
            if heard.needs_rest:
                return None
            record = refusal(Subject("window", end), "missed_deadline", self._roster)
            self._ready[end] = heard.count(end), record
        return record

"""The refusals that fill a gap. They are worked out a few at a time, while the ledger is away."""

import msgspec
from msgspec.structs import replace

from swingwatch.arrays import HEARD_FOR_S, STEP_S
from swingwatch.ledger.chain import MAX_APPEND_BYTES
from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import Subject
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Notice, Record

# In one append, which liars' notices must not make too slow or too large.
MOST_WITH_NOTICES, MOST_NOTICES = 16, 1500
MOST_BYTES = MAX_APPEND_BYTES // 4  # each refusal lists every area; revisions need room too
LONGEST_FILLED_S = 3600  # of a longer gap, one record refuses all that no area can add to


class Missed:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._ready: dict[int, tuple[int, Record]] = {}  # by end, with the reports that it counts

    def prepare(self, ends: range) -> None:
        self._ready = {end: each for end, each in self._ready.items() if end in ends}
        for end in filter(ends.__contains__, self._roster.heard.ends()):
            self._refusal(end)

    def run(self, first_end: int, now_s: float) -> Record | None:
        """One refusal for all but the last minutes of a long gap, so current records come soon."""
        if now_s - first_end <= LONGEST_FILLED_S:
            return None
        subject = Subject("window", latest_end(now_s - HEARD_FOR_S) - STEP_S)
        return replace(refusal(subject, "missed_deadline", self._roster), missed_from=first_end)

    def warnings(self, now_s: float) -> list[Notice]:
        """Those of the last window that all areas have closed, for when nothing can be recorded."""
        subject = Subject("window", latest_end(now_s) - STEP_S)
        notices = refusal(subject, "missed_deadline", self._roster).notices
        return [replace(each, claims=[]) for each in notices if each.kind != "oscillating"]

    def next_append(self, ends: range) -> list[Record]:
        """Those of the first few. None at all if this step has had its share of work."""
        records: list[Record] = []
        with_notices = notices = size = 0
        for end in ends:
            if (record := self._refusal(end)) is None:
                break
            records.append(record)
            with_notices += bool(record.notices)
            notices += len(record.notices)
            size += len(msgspec.json.encode(record))
            if with_notices == MOST_WITH_NOTICES or notices >= MOST_NOTICES or size >= MOST_BYTES:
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

"""The refusals that fill a gap in the ledger."""

import msgspec
from msgspec.structs import replace

from swingwatch.arrays import HEARD_FOR_S, STEP_S
from swingwatch.ledger.chain import MAX_APPEND_BYTES
from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import Subject
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Record

MOST_BYTES = MAX_APPEND_BYTES // 4  # each refusal lists every area; revisions need room too
LONGEST_FILLED_S = 3600  # of a longer gap, one record refuses all that no area can add to


class Missed:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster

    def run(self, first_end: int, now_s: float) -> Record | None:
        """One refusal for all but the last minutes of a long gap, so current records come soon."""
        if now_s - first_end <= LONGEST_FILLED_S:
            return None
        last = self._refusal(latest_end(now_s - HEARD_FOR_S) - STEP_S)
        return replace(last, missed_from=first_end)

    def newest(self, now_s: float) -> Record:
        """Of the last window that all areas have closed, for when nothing can be recorded."""
        return self._refusal(latest_end(now_s) - STEP_S)

    def next_append(self, ends: range) -> list[Record]:
        """Swings that this step has no time to list go into revisions, so liars prolong no gap."""
        records, size = [], 0
        for end in ends:
            records.append(self._refusal(end, with_notices=not self._roster.heard.needs_rest))
            if (size := size + len(msgspec.json.encode(records[-1]))) >= MOST_BYTES:
                break
        return records

    def _refusal(self, end: int, *, with_notices: bool = True) -> Record:
        subject = Subject("window", end)
        return refusal(subject, "missed_deadline", self._roster, with_notices=with_notices)

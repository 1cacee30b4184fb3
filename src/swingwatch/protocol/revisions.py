"""Which recent windows deserve another solve, and which new answers deserve a version."""

from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record

MAX_VERSIONS = 3
NOTABLE_HZ, NOTABLE_PCT = 0.005, 0.25


class Revisions:
    def __init__(self, roster: Roster, records: list[Record]) -> None:
        self._roster = roster
        self.standing: dict[int, Record] = {}
        self._tried: dict[int, set[int]] = {}
        for record in sorted(records, key=lambda record: record.version):
            self.published(record)

    def published(self, record: Record) -> None:
        if record.series == "window":
            self.standing[record.window.end] = record
            for end in [end for end in self.standing if record.window.end - end > REVISABLE_S]:
                del self.standing[end]
                self._tried.pop(end, None)

    def next_due(self, now_s: float) -> Record | None:
        """The newest record that more than f areas have something new to say about.

        Fewer cannot move a certified number out of tolerance, and so liars cannot order work.
        """
        linked = self._roster.linked
        have_data = {area for area in self._roster.live(now_s) if linked[area].has_data}
        for end, record in sorted(self.standing.items(), reverse=True):
            if record.version < MAX_VERSIONS and now_s - end < REVISABLE_S:
                late = self._roster.late_by_end.get(end, set())
                news = have_data.intersection(record.silent) - self._tried.get(end, set()) | late
                if len(news) > self._roster.hostile_budget:
                    self._tried.setdefault(end, set()).update(news)
                    self._roster.late_by_end.pop(end, None)
                    return record
        return None


def supersedes(new: Record, old: Record) -> bool:
    """The highest version stands, so one from clearly fewer areas must never be written."""
    if len(new.silent) > len(old.silent) + new.hostile_budget // 2:
        return False
    if len(new.modes) != len(old.modes):
        return True
    if new.reason != old.reason:
        return len(new.silent) < len(old.silent)
    return any(
        abs(ours.frequency_hz - theirs.frequency_hz) > NOTABLE_HZ
        or abs(ours.damping_pct - theirs.damping_pct) > NOTABLE_PCT
        or ours.kind != theirs.kind
        for ours, theirs in zip(new.modes, old.modes, strict=True)
    )

"""Which recent windows get another version, and what it holds.

Revisions only add: every notice of a version is in the next one, unchanged. There are two kinds,
and each has its own limit, so that neither can use up the other.

1. Late swings. At each of a window's `TURNS_S`, whatever any area has reported of it since is
   added. That needs no solve and no refit, so one area's word is enough.
2. Refits, `MAX_REFITS` at most. Every area fits again, so liars' news alone orders none.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from swingwatch.protocol.heard import TURNS_S
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record

MAX_REFITS = 2
NOTABLE_HZ, NOTABLE_PCT = 0.005, 0.25
WITHOUT_VOTES = ("quiet", "unmeasured_swing")  # reasons that a report with no vote would not change


class Revisions:
    def __init__(self, roster: Roster, records: list[Record]) -> None:
        self._roster = roster
        self.standing: dict[int, Record] = {}
        self._tried: dict[int, set[int]] = {}
        self._refits: Counter[int] = Counter()
        # The last turn that each window has had, and what was uncounted then.
        self._looked: dict[int, tuple[int, tuple[set[int], int]]] = {}
        self._unwritten: dict[int, Record] = {}
        for record in sorted(records, key=lambda record: record.version):
            self.published(record)

    def published(self, record: Record) -> None:
        if record.series == "window":
            self.standing[record.window.end] = record
            if self._unwritten.pop(record.window.end, record) is not record:
                del self._looked[record.window.end]  # a turn came while this one was being written
            for end in [end for end in self.standing if record.window.end - end > REVISABLE_S]:
                for kept in (
                    self.standing,
                    self._tried,
                    self._refits,
                    self._looked,
                    self._unwritten,
                ):
                    kept.pop(end, None)

    def with_late_swings(self, now_s: float) -> list[Record]:
        """They are offered again until they are published."""
        for end, old in self.standing.items():
            turn = bisect_right(TURNS_S, now_s - end)
            last_turn, counted = self._looked.get(end, (0, (set(), 0)))
            if turn > last_turn:
                uncounted = self._roster.heard.uncounted(old)
                self._looked[end] = turn, uncounted
                if uncounted != counted and (new := self._next_version(old, old)):
                    self._unwritten[end] = new
        return list(self._unwritten.values())

    def next_refit(self, now_s: float) -> Record | None:
        """The newest record that more than f honest areas have something new to say about.

        Fewer cannot move a certified number out of tolerance, and so liars cannot order work.
        Where a record lacked votes, any f + 1 areas will do.
        """
        linked = self._roster.linked
        have_data = {area for area in self._roster.live(now_s) if linked[area].has_data}
        for end, record in sorted(self.standing.items(), reverse=True):
            if self._refits[end] < MAX_REFITS and now_s - end < REVISABLE_S:
                late = self._roster.late_by_end.get(end, set())
                news = have_data.intersection(record.silent) - self._tried.get(end, set()) | late
                if len(news) > self._roster.hostile_budget * (1 if lacked_votes(record) else 2):
                    self._tried.setdefault(end, set()).update(news)
                    self._roster.late_by_end.pop(end, None)
                    self._refits[end] += 1
                    return record
        return None

    def after_refit(self, solved: Record, reports: Mapping[int, bytes]) -> Record | None:
        """The next version, if the refit is better than the standing one or shows a new swing."""
        if (old := self.standing.get(solved.window.end)) is None:
            return None
        return self._next_version(old, solved if _supersedes(solved, old) else old, reports)

    def _next_version(
        self, old: Record, estimate: Record, refits: Mapping[int, bytes] | None = None
    ) -> Record | None:
        new = replace(estimate, version=old.version + 1, notices=old.notices)
        added = self._roster.heard.notices(new, self._roster.lines, refits)
        new.notices = old.notices + added
        if new.reason == "quiet" and new.notices:
            new.reason = "unmeasured_swing"
        heard_late = self._roster.heard.without_votes(new) if new.reason in WITHOUT_VOTES else set()
        new.silent = [area for area in new.silent if area not in heard_late]
        new.contributing = sorted([*new.contributing, *heard_late])
        assert new.notices[: len(old.notices)] == old.notices, "P6: revisions only add"
        return new if added or estimate is not old or self._were_warning(heard_late) else None

    def _were_warning(self, areas: set[int]) -> bool:
        """Silence ends no alarm, so it is news that such an area has been heard and is calm."""
        notices = (notice for record in self.standing.values() for notice in record.notices)
        return any(n.kind != "oscillating" and not areas.isdisjoint(n.areas) for n in notices)


def lacked_votes(record: Record) -> bool:
    reasons = {record.reason, *(mode.reason for mode in record.withheld)}
    return not reasons.isdisjoint(("too_few_areas", "missed_deadline", "solver_failed"))


def _supersedes(new: Record, old: Record) -> bool:
    """The highest version stands, so an estimate from clearly fewer areas must never be written."""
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

"""Which recent windows get another version, and what it holds.

Revisions only add: every notice of a version is in the next one, unchanged. There are two kinds,
and each has its own limit, so that neither can use up the other.

1. Late swings. In each of a window's turns (`TURNS_S`), whatever any area has reported of it since
   is added. That needs no solve and no refit, so one area's word is enough.
2. Refits, `MAX_REFITS` at most. Every area fits again, so liars' news alone orders none.
"""

from bisect import bisect_right
from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from swingwatch.protocol.heard import TURNS_S
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record

MAX_REFITS = 2
MAX_LOOKS = 4  # at a time, or a new leader would fall silent while it looked at a minute's windows
NOTABLE_HZ, NOTABLE_PCT = 0.005, 0.25
WITHOUT_VOTES = ("quiet", "unmeasured_swing")  # reasons that a report with no vote would not change


@dataclass
class _Window:
    """Invariant: every report that was `counted` has its swings in `unwritten`, or in `standing`
    if there is none. `unwritten` is the version after `standing`, and has all of its notices."""

    standing: Record
    unwritten: Record | None = None
    counted: tuple[set[int], int] = field(default_factory=lambda: (set(), 0))
    turns_used: int = 0
    refits: int = 0
    tried: set[int] = field(default_factory=set)  # the areas whose news has led to a refit

    def published(self, record: Record) -> None:
        if self.unwritten and self.unwritten is not record:  # a refit took its version
            assert self.unwritten.version == record.version, "P1: versions come one at a time"
            self.counted, self.turns_used = (set(), 0), self.turns_used - 1
        self.standing, self.unwritten = record, None


class Revisions:
    def __init__(self, roster: Roster, records: list[Record]) -> None:
        self._roster = roster
        self._windows: dict[int, _Window] = {}  # by end
        for record in sorted(records, key=lambda record: record.version):
            self.published(record)

    def published(self, record: Record) -> None:
        if record.series == "window":
            self._windows.setdefault(record.window.end, _Window(record)).published(record)
            for end in [end for end in self._windows if record.window.end - end > REVISABLE_S]:
                del self._windows[end]

    def with_late_swings(self, now_s: float) -> list[Record]:
        """They are offered again until they are published."""
        looks = sum(window.unwritten is not None for window in self._windows.values())
        for end, window in self._windows.items():
            has_turn = window.turns_used < bisect_right(TURNS_S, now_s - end)
            if has_turn and not window.unwritten and looks < MAX_LOOKS:
                old = window.standing
                if (uncounted := self._roster.heard.uncounted(old)) != window.counted:
                    window.counted, window.turns_used = uncounted, window.turns_used + 1
                    window.unwritten = self._next_version(old, old)
                    looks += 1
        return [window.unwritten for window in self._windows.values() if window.unwritten]

    def next_refit(self, now_s: float) -> Record | None:
        """The newest record that more than f honest areas have something new to say about.

        Fewer cannot move a certified number out of tolerance, and so liars cannot order work.
        Where a record lacked votes, any f + 1 areas will do.
        """
        for end, window in sorted(self._windows.items(), reverse=True):
            if window.refits < MAX_REFITS and now_s - end < REVISABLE_S:
                record, late = window.standing, self._roster.late_by_end.get(end, set())
                too_few = self._roster.hostile_budget * (1 if lacked_votes(record) else 2)
                if len(record.silent) + len(late) <= too_few:
                    continue
                news = self._roster.with_data(record.silent, now_s) - window.tried | late
                if len(news) > too_few:
                    window.tried |= news
                    window.refits += 1
                    self._roster.late_by_end.pop(end, None)
                    return record
        return None

    def after_refit(self, solved: Record, reports: Mapping[int, bytes]) -> Record | None:
        """The next version, if the refit is better than the standing one or shows a new swing."""
        if (window := self._windows.get(solved.window.end)) is None:
            return None
        old = window.standing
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
        notices = (notice for each in self._windows.values() for notice in each.standing.notices)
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

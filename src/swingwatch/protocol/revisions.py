"""Which recent windows get another version, and what it holds.

Revisions only add: every notice of a version is in the next one, unchanged. There are two kinds,
and each has its own limit, so that neither can use up the other.

1. Late swings. In each of a window's turns (`TURNS_S`), whatever any area has reported of it since
   is added. That needs no solve and no refit, so one area's word is enough.
2. Refits, `MAX_REFITS` at most. Every area fits again, so liars' news alone orders none.

Turns that were saved up are spent as far apart as they came, or areas that return one by one would
use them all in seconds. Only reports that confirm a swing need not wait, once for each window.
Those of an old window need no turn either: they get a version that no refit can use any more.

A window's version is never above 1 + `MAX_REFITS` + its turns so far, whoever wrote the earlier
ones. So no failover renews a limit. The last version of all is kept for the last turn.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from swingwatch.arrays import HEARD_FOR_S
from swingwatch.ledger.chain import MAX_VERSIONS
from swingwatch.protocol.heard import TURNS_S
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record

MAX_REFITS = 2
MAX_UNWRITTEN = 4  # one append must hold them, however many notices liars add
FEW_NOTICES = 10  # a look at a window that has no more costs little
CONFIRMED_WITHIN_S = 0.5  # how often a window's new reports are asked whether they confirm a swing
NOTABLE_HZ, NOTABLE_PCT = 0.005, 0.25
WITHOUT_VOTES = ("quiet", "unmeasured_swing")  # reasons that a report with no vote would not change


@dataclass
class Refits:
    """Of one window. Only the leader that recorded it orders any."""

    ordered: int = 0
    tried: set[int] = field(default_factory=set)  # the areas whose news has led to one


@dataclass
class _Window:
    """Invariant: every report that was `counted` has its swings in `unwritten`, or in `standing`
    if there is none. `unwritten` is the version after `standing`, and has all of its notices."""

    standing: Record
    unwritten: Record | None = None
    counted: tuple[set[int], int] = field(default_factory=lambda: (set(), 0))
    turns_used: int = 0
    turn_at_s: float = -inf  # when the last was used
    idle_turns: int = 0  # they found nothing and cost little, so an old window gets them back
    has_hurried: bool = False
    may_confirm: bool = False
    asked: tuple[int, float] = (0, -inf)  # its count of reports and the time, when that was found
    settled_at: int = 0  # its count of reports, when those last had nothing that was not counted

    def has_room(self, now_s: float) -> bool:
        turns = self._turns(now_s)
        most = MAX_VERSIONS if turns == len(TURNS_S) else MAX_VERSIONS - 1
        return self.standing.version < min(1 + MAX_REFITS + turns, most)

    def has_turn(self, now_s: float) -> bool:
        turns, used = self._turns(now_s), self._used(now_s)
        if used >= turns or not self.has_room(now_s):
            return False
        is_new = turns > self._turns(self.turn_at_s) or turns == len(TURNS_S)
        return is_new or now_s - self.turn_at_s >= TURNS_S[used] - TURNS_S[max(used - 1, 0)]

    def can_hurry(self, now_s: float) -> bool:
        has_version = self._is_old(now_s) or self.turns_used < self._turns(now_s)
        return has_version and not self.has_hurried and self.has_room(now_s)

    def look(self, unwritten: Record | None, now_s: float) -> None:
        is_hurried = not self.has_turn(now_s)
        self.unwritten, self.may_confirm = unwritten, False
        self.has_hurried |= is_hurried
        if not (is_hurried and self._is_old(now_s)):
            self.turns_used, self.turn_at_s = self.turns_used + 1, now_s
        if not (unwritten or self._is_old(now_s)) and len(self.standing.notices) <= FEW_NOTICES:
            self.idle_turns += 1

    def _is_old(self, now_s: float) -> bool:
        return now_s - self.standing.window.end >= REVISABLE_S

    def _used(self, now_s: float) -> int:
        return self.turns_used - self.idle_turns * self._is_old(now_s)

    def _turns(self, now_s: float) -> int:
        return bisect_right(TURNS_S, now_s - self.standing.window.end)

    def published(self, record: Record) -> None:
        if self.unwritten and self.unwritten is not record:  # a refit took its version
            assert self.unwritten.version == record.version, "P1: versions come one at a time"
            self.counted, self.turns_used = (set(), 0), self.turns_used - 1
            self.turn_at_s = -inf
        self.standing, self.unwritten, self.settled_at = record, None, 0
        self.may_confirm = False


class Revisions:
    def __init__(
        self, roster: Roster, records: list[Record], refits: Mapping[int, Refits] | None = None
    ) -> None:
        """`refits` has the windows that this leader recorded, by their ends."""
        self._roster, self._refits = roster, {} if refits is None else refits
        self._windows: dict[int, _Window] = {}  # by end
        self._sought: set[int] = set()  # old windows that the ledger was asked for
        self._newest_end = 0
        self.read(records)

    def read(self, records: list[Record], sought: Iterable[int] = ()) -> None:
        """Takes windows from the ledger. Any `sought` that it left out are not asked for again."""
        self._sought = {end for end in (*self._sought, *sought) if self._is_kept(end)}
        for record in sorted(records, key=lambda record: -record.version):
            if record.series == "window" and (end := record.window.end) not in self._windows:
                # Unknown refits count as one, or failovers would give liars the last two turns.
                ordered = self._refits[end].ordered if end in self._refits else MAX_REFITS - 1
                window = self._windows[end] = _Window(record)
                window.turns_used = max(0, record.version - 1 - ordered)
                window.turn_at_s = (record.decided_at or 0) if window.turns_used else -inf
                self._newest_end = max(self._newest_end, end)

    def unread_end(self, first_end: int) -> int | None:
        """The newest old window from there on in which areas report a swing, and that it lacks."""
        ends = (e for e in self._roster.heard.ends() if first_end <= e and self._is_old(e))
        unread = (end for end in ends if end not in self._windows and end not in self._sought)
        return max(filter(self._is_kept, unread), default=None)

    def published(self, record: Record) -> None:
        if record.series == "window":
            self._windows.setdefault(record.window.end, _Window(record)).published(record)
            self._newest_end = max(self._newest_end, record.window.end)
            self._windows = {e: w for e, w in self._windows.items() if self._is_kept(e)}

    def _is_old(self, end: int) -> bool:
        return self._newest_end - end > REVISABLE_S

    def _is_kept(self, end: int) -> bool:
        return self._newest_end - end <= HEARD_FOR_S

    def with_late_swings(self, now_s: float) -> list[Record]:
        """They are offered again until they are published. Old windows hold up no recent one."""
        ends = sorted(self._windows, key=lambda end: (self._is_old(end), end))
        heard, windows = self._roster.heard, [self._windows[end] for end in ends]
        unwritten = sum(window.unwritten is not None for window in windows)
        for window in windows:
            if unwritten < MAX_UNWRITTEN and not heard.needs_rest and self._is_due(window, now_s):
                window.counted = heard.uncounted(window.standing)
                window.asked = heard.count(window.standing.window.end), -inf
                window.look(self._next_version(window.standing, window.standing), now_s)
                unwritten += window.unwritten is not None
        return [window.unwritten for window in windows if window.unwritten]

    def written(self, since: Mapping[int, int]) -> dict[int, list[tuple[int, bool]]]:
        """Each of these areas' reports, from the end that it has here, that the ledger has."""
        found: dict[int, list[tuple[int, bool]]] = {}
        for end, window in self._windows.items():
            if areas := {area for area, first_end in since.items() if first_end <= end}:
                counted = (set(), 0) if window.unwritten else window.counted
                for area, is_first in self._roster.heard.told_by(window.standing, counted, areas):
                    found.setdefault(area, []).append((end, is_first))
        return found

    def oldest_due_end(self, now_s: float) -> int | None:
        """Of the recent windows whose late reports have not been looked at, or not been written."""
        windows = sorted(each for each in self._windows.items() if not self._is_old(each[0]))
        return next((e for e, w in windows if w.unwritten or self._is_due(w, now_s)), None)

    def _is_due(self, window: _Window, now_s: float) -> bool:
        heard = self._roster.heard
        count = heard.count(window.standing.window.end)
        if window.unwritten or count == window.settled_at:
            return False
        if not (window.has_turn(now_s) or self._must_hurry(window, count, now_s)):
            return False
        areas, late_reports = heard.uncounted(window.standing)
        if areas <= window.counted[0] and late_reports <= window.counted[1]:
            window.settled_at = count
        return window.settled_at != count

    def _must_hurry(self, window: _Window, count: int, now_s: float) -> bool:
        heard, (asked_count, asked_at_s) = self._roster.heard, window.asked
        is_time = count != asked_count and now_s - asked_at_s >= CONFIRMED_WITHIN_S
        if not (is_time or window.may_confirm) or not window.can_hurry(now_s):
            return False
        if not (window.may_confirm or heard.needs_rest):
            window.may_confirm, window.asked = heard.may_confirm(window.standing), (count, now_s)
        return window.may_confirm

    def next_refit(self, now_s: float) -> Record | None:
        """The oldest record that more than f honest areas have something new to say about.

        Fewer cannot move a certified number out of tolerance, and so liars cannot order work.
        Where a record lacked votes, any f + 1 areas will do. Each needs the history of the last.
        """
        for end, window in sorted(self._windows.items()):
            refits = self._refits.get(end)
            if refits and refits.ordered < MAX_REFITS and now_s - end < REVISABLE_S:
                record, late = window.standing, self._roster.late_by_end.get(end, set())
                too_few = self._roster.hostile_budget * (1 if lacked_votes(record) else 2)
                if len(record.silent) + len(late) <= too_few:
                    continue
                news = self._roster.with_data(record.silent, end, now_s) - refits.tried | late
                if len(news) > too_few:
                    refits.tried |= news
                    refits.ordered += 1
                    self._roster.late_by_end.pop(end, None)
                    return record
        return None

    def after_refit(
        self, solved: Record, reports: Mapping[int, bytes], now_s: float
    ) -> Record | None:
        """The next version, if the refit is better than the standing one or shows a new swing."""
        if (window := self._windows.get(solved.window.end)) is None or not window.has_room(now_s):
            return None
        old = window.standing
        return self._next_version(old, solved if _supersedes(solved, old) else old, reports)

    def is_well_attended(self, solved: Record) -> bool:
        """Whether a refit knows as much as the standing version, even if it says nothing new."""
        window = self._windows.get(solved.window.end)
        return window is not None and not _has_fewer_areas(solved, window.standing)

    def _next_version(
        self, old: Record, estimate: Record, refits: Mapping[int, bytes] | None = None
    ) -> Record | None:
        new = replace(estimate, version=old.version + 1, notices=old.notices)
        new.earlier_swings = old.earlier_swings
        added = self._roster.heard.notices(new, self._roster.lines, refits)
        new.notices = old.notices + added
        if new.reason == "quiet" and new.notices:
            new.reason = "unmeasured_swing"
        heard_late = self._roster.heard.without_votes(new) if new.reason in WITHOUT_VOTES else []
        joined = {each.area for each in heard_late}
        new.silent = [area for area in new.silent if area not in joined]
        new.contributing = sorted([*new.contributing, *joined])
        unfitted = (each.area for each in heard_late if each.is_unfitted)
        new.unfitted_areas = sorted([*new.unfitted_areas, *unfitted])
        if unwatched := {each.area: each.unwatched for each in heard_late if each.unwatched}:
            new.unwatched_sensors = (new.unwatched_sensors or 0) + sum(unwatched.values())
            new.unwatched_areas = sorted([*new.unwatched_areas, *unwatched])
        assert new.notices[: len(old.notices)] == old.notices, "P6: revisions only add"
        return new if added or estimate is not old or self._were_warning(joined) else None

    def _were_warning(self, areas: set[int]) -> bool:
        """Silence ends no alarm, so it is news that such an area has been heard and is calm."""
        recent = (each for end, each in self._windows.items() if not self._is_old(end))
        notices = (notice for each in recent for notice in each.standing.notices)
        return any(n.kind != "oscillating" and not areas.isdisjoint(n.areas) for n in notices)


def lacked_votes(record: Record) -> bool:
    reasons = {record.reason, *(mode.reason for mode in record.withheld)}
    return not reasons.isdisjoint(("too_few_areas", "missed_deadline", "solver_failed"))


def _has_fewer_areas(new: Record, old: Record) -> bool:
    return len(new.silent) > len(old.silent) + new.hostile_budget // 2


def _supersedes(new: Record, old: Record) -> bool:
    """The highest version stands, so an estimate from clearly fewer areas must never be written."""
    if _has_fewer_areas(new, old):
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

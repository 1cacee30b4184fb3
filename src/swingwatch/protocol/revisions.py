"""Which windows get another version, and what it holds.

Revisions only add: every notice of a version is in the next one, unchanged.

1. Late swings are added at the window's next turn. That needs no solve, so one area's word will do.
2. A refit, or reports that confirm a swing, take a spare version out of turn. Both need more than
   f areas, so liars alone spend none.

Turns and spare versions are worked out from the standing version, so no failover renews any.
Every report of a swing is answered, as `owed.py` describes.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from swingwatch.arrays import DEADLINE_S, HEARD_FOR_S
from swingwatch.config.halves import area_of, is_standby, standbys_in
from swingwatch.ledger.chain import MAX_VERSIONS
from swingwatch.protocol.heard import Sender
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import REVISABLE_S
from swingwatch.record import Record

# A window's turns, after its end. Liars can use one up, but not the next. The third is for samples
# that are 10 s late, and the last two for areas that were cut off. The last leaves a minute in
# which the reports are still kept, for a failover or an election.
TURNS_S = (0.9, 2.9, 12.9, REVISABLE_S - 3.1, HEARD_FOR_S - 63.1)
# Resting standbys report just after the first turn. An unspent one is kept until all are heard, or
# the first of them would spend it, and the rest would need another version.
STANDBYS_HEARD_S = 1.6
LONGEST_WAIT_S = 45  # for a turn. A swing that would wait longer is listed in the next record too
MAX_REFITS = 2  # and as many spare versions
MAX_UNWRITTEN = 4  # one append must hold them, however many notices liars add
FEW_NOTICES = 10  # a look at a window that has no more costs little
CHECK_EVERY_S = 0.5  # a window whose reports wait
NOTABLE_HZ, NOTABLE_PCT = 0.005, 0.25
WITHOUT_VOTES = ("quiet", "unmeasured_swing")  # reasons that a report with no vote would not change


@dataclass
class Refits:
    """Of one window. Only the leader that recorded it orders any."""

    ordered: int = 0
    tried: set[int] = field(default_factory=set)  # the areas whose news has led to one


@dataclass
class _Late:
    """A window's late reports. A leader that forgets this loses nothing, as areas offer again."""

    waiting: set[Sender] = field(default_factory=set)
    written: set[Sender] = field(default_factory=set)  # the ledger has their swings
    confirms: bool = False  # True if the reports that are still waiting would confirm a swing.
    check_at_s: float = -inf
    in_vain_at_s: float = -inf  # When a costly check last added nothing to the record.
    was_checked: bool = False  # True once the reports that came before the first turn are taken.
    may_hurry: bool = True  # False once a check that was made early has added nothing.


class Revisions:
    def __init__(self, roster: Roster, refits: Mapping[int, Refits] | None = None) -> None:
        """`refits` has the windows that this leader recorded, by their ends."""
        self._roster, self._refits = roster, {} if refits is None else refits
        self._standing: dict[int, Record | None] = {}  # by end; None if it cannot be revised
        self._unwritten: dict[int, tuple[Record, set[Sender]]] = {}  # and whose reports it adds
        self._late: defaultdict[int, _Late] = defaultdict(_Late)
        self._waiting_ends: set[int] = set()
        self._newest_end = 0

    def unread_end(self, last_end: int) -> int | None:
        """The newest recorded window that it needs from the ledger."""
        unread = (self._asked_ends() | self._refits.keys()) - self._standing.keys()
        return max((end for end in unread if end <= last_end), default=None)

    def read(self, records: list[Record], sought: Iterable[int] = ()) -> None:
        """Any `sought` window that the ledger left out is sealed or lost."""
        found: dict[int, Record | None] = dict.fromkeys(sought)
        found |= {r.window.end: r for r in sorted(records, key=lambda record: record.version)}
        self._standing = found | self._standing

    def published(self, record: Record) -> None:
        end = record.window.end
        self._standing[end], late = record, self._late[end]
        unwritten, senders = self._unwritten.pop(end, (None, set()))
        if unwritten is record:  # or else a refit took its version
            late.written |= senders
        late.confirms, late.check_at_s = False, -inf
        if end > self._newest_end:
            self._newest_end = end
            for old in [e for e in self._standing.keys() | self._late if end - e > HEARD_FOR_S]:
                self._standing.pop(old, None)
                self._late.pop(old, None)
                self._waiting_ends.discard(old)

    def forget_the_ledger(self) -> None:
        """An append failed. It may have landed, or one of its windows may have been sealed."""
        self._standing, self._unwritten = {}, {}

    def with_late_swings(self, now_s: float) -> list[Record]:
        """They are offered again until they are published. Old windows hold up no recent one."""
        ends = (self._asked_ends() & self._standing.keys()) - self._unwritten.keys()
        for end in sorted(ends, key=lambda end: (self._is_old(end), end)):
            if len(self._unwritten) >= MAX_UNWRITTEN or self._roster.heard.needs_rest:
                break
            if now_s >= max(end + TURNS_S[0], (late := self._late[end]).check_at_s):
                self._check(end, late, now_s)
                if late.waiting:
                    self._waiting_ends.add(end)
                else:
                    self._waiting_ends.discard(end)
        return [record for record, _ in self._unwritten.values()]

    def _asked_ends(self) -> set[int]:
        return self._waiting_ends | self._roster.heard.unanswered.keys()

    def _is_old(self, end: int) -> bool:
        return self._newest_end - end > REVISABLE_S

    def _check(self, end: int, late: _Late, now_s: float) -> None:
        """Each report is in the ledger, goes into the next version, waits, or is turned away."""
        heard, record = self._roster.heard, self._standing[end]
        offered = heard.take_unanswered(end)
        before, late.waiting = late.waiting, late.waiting | offered
        was_checked, late.was_checked = late.was_checked, True
        if record is None:
            self._answer(end, late.waiting, is_written=False)
            return late.waiting.clear()
        written = late.waiting & late.written | _solved_with(record, late.waiting)
        if (unwritten := late.waiting - written) and (echoes := heard.echoes(record, unwritten)):
            solved = _solved_with(record, set(echoes.values()))
            late.written |= (echoed := {s for s, voice in echoes.items() if voice in solved})
            written |= echoed
        self._answer(end, written, is_written=True)
        late.waiting -= written
        if not late.waiting:
            return None
        turn_at_s = max(_turn_at_s(record), _turn_after_s(end, late.in_vain_at_s))
        if was_checked and all(is_standby(half) and not first for half, first in late.waiting):
            turn_at_s = max(turn_at_s, end + STANDBYS_HEARD_S)
        late.check_at_s, wait_s = min(now_s + CHECK_EVERY_S, turn_at_s), turn_at_s - now_s
        if wait_s > 0 and not late.waiting <= before:
            late.confirms = heard.may_confirm(record)
        spare = 1 + _was_refitted(record)  # one is kept for the first refit
        if wait_s <= 0 or (late.confirms and late.may_hurry and _has_room(record, spare, now_s)):
            self._look(record, late, now_s, is_in_turn=wait_s <= 0)
        elif late.confirms and wait_s > DEADLINE_S:
            self._answer(end, late.waiting, is_written=False)
        elif wait_s > LONGEST_WAIT_S:
            self._answer(end, late.waiting & offered, is_written=False)
        return None

    def _look(self, record: Record, late: _Late, now_s: float, *, is_in_turn: bool) -> None:
        if version := self._next_version(record, record):
            self._unwritten[record.window.end] = version, set(late.waiting)
            return
        late.written |= late.waiting
        late.confirms, late.may_hurry = False, late.may_hurry and is_in_turn
        if len(record.notices) > FEW_NOTICES:  # or liars would have it look again and again
            late.in_vain_at_s = now_s

    def _answer(self, end: int, senders: set[Sender], *, is_written: bool) -> None:
        for half, is_first in self._roster.heard.with_swings(end, senders):
            receipt = self._roster.receipts.for_half(half)
            (receipt.reports if is_written else receipt.turned_away).append((end, is_first))

    def next_refit(self, now_s: float) -> Record | None:
        """The oldest record that more than f honest areas have something new to say about.

        Fewer cannot move a certified number out of tolerance, and so liars cannot order work.
        Where a record lacked votes, any f + 1 areas will do. Each needs the history of the last.
        """
        for end, refits in sorted(self._refits.items()):
            record = self._standing.get(end)
            if record and refits.ordered < MAX_REFITS and now_s - end < REVISABLE_S:
                late = self._roster.late_by_end.get(end, set())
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
        old = self._standing.get(solved.window.end)
        if old is None or not _has_room(old, MAX_REFITS, now_s):
            return None
        return self._next_version(old, solved if _supersedes(solved, old) else old, reports)

    def is_well_attended(self, solved: Record) -> bool:
        """Whether a refit knows as much as the standing version, even if it says nothing new."""
        old = self._standing.get(solved.window.end)
        return old is not None and not _has_fewer_areas(solved, old)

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
        if new.solver and (by_standby := [each.area for each in heard_late if each.is_standby]):
            new.solver = replace(new.solver, standbys=sorted(standbys_in(new) + by_standby))
        unfitted = (each.area for each in heard_late if each.is_unfitted)
        new.unfitted_areas = sorted([*new.unfitted_areas, *unfitted])
        if unwatched := {each.area: each.unwatched for each in heard_late if each.unwatched}:
            new.unwatched_sensors = (new.unwatched_sensors or 0) + sum(unwatched.values())
            new.unwatched_areas = sorted([*new.unwatched_areas, *unwatched])
        assert new.notices[: len(old.notices)] == old.notices, "P6: revisions only add"
        return new if added or estimate is not old or self._were_warning(joined) else None

    def _were_warning(self, areas: set[int]) -> bool:
        """Silence ends no alarm, so it is news that such an area has been heard and is calm."""
        recent = (each for end, each in self._standing.items() if each and not self._is_old(end))
        notices = (notice for each in recent for notice in each.notices)
        return any(n.kind != "oscillating" and not areas.isdisjoint(n.areas) for n in notices)


def _turn_after_s(end: int, time_s: float) -> float:
    return next((end + age_s for age_s in TURNS_S if end + age_s > time_s), inf)


def _turn_at_s(standing: Record) -> float:
    """Turns that were saved up are spent as far apart as they came, or areas that return one by
    one would use them all in seconds. The last version is kept for the last turn."""
    end, used = standing.window.end, standing.version - 1
    last_s, written_s = end + TURNS_S[-1], standing.decided_at or end
    if used >= len(TURNS_S):
        return last_s if standing.version < MAX_VERSIONS else inf
    saved_s = max(end + TURNS_S[used], written_s + TURNS_S[used] - TURNS_S[max(used - 1, 0)])
    return min(saved_s, _turn_after_s(end, written_s), last_s)


def _has_room(standing: Record, spare: int, now_s: float) -> bool:
    turns = bisect_right(TURNS_S, now_s - standing.window.end)
    return standing.version < min(1 + turns + spare, MAX_VERSIONS - 1)


def _was_refitted(record: Record) -> bool:
    return record.solver is not None and (record.solver.fits_version or 1) > 1


def _solved_with(record: Record, senders: set[Sender]) -> set[Sender]:
    """A refit has reports of its own, which need not show what the first ones did."""
    silent, standbys = set(record.silent), set(standbys_in(record))
    areas = {area_of(half) for half, _ in senders} - silent
    firsts = senders & {(~area if area in standbys else area, True) for area in areas}
    return set() if _was_refitted(record) else firsts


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

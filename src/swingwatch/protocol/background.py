"""What a leader solves between windows, one at a time: the ambient series, and revisions."""

from itertools import count
from math import inf

from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.estimator.ambient_falls import Falls
from swingwatch.estimator.area.ambient.groups import VOTES_A_LIAR
from swingwatch.ledger.chain import Head
from swingwatch.protocol.attempt import Attempt
from swingwatch.protocol.messages import Ask, Reported, Subject
from swingwatch.protocol.ready import AppendRecords, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.protocol.revisions import Refits, Revisions, lacked_votes
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import BACKGROUND_PACE, BACKGROUND_UNTIL_S, REVISABLE_S
from swingwatch.record import Record

AMBIENT_EVERY_S = 8  # under 10, so that a slow solve still refreshes it within 10 s
GIVE_UP_S = 4.0
READ_S = 30  # of windows at once, so that no window waits long behind the read


class Background:
    def __init__(self, roster: Roster) -> None:
        self.attempt: Attempt | None = None
        self._roster, self._numbers = roster, count()
        self._memory_before: dict[int, bytes] = {}  # by the end of each window that it recorded
        self._refits: dict[int, Refits] = {}  # likewise
        self._revisions = Revisions(roster, self._refits)
        self._without_votes: set[int] = set()
        self._give_up_at_s = inf
        self._ambient_tried_end, self._falls = 0, Falls()
        self._prompt_end: int | None = None  # of the last window that left time before the next
        self._may_read = False  # an append comes first, in a new term and after a failed read
        self.is_late = False  # the attempt began late, and goes on beside the next window's

    @property
    def due_at_s(self) -> float:
        if self.attempt is None:
            return inf
        return max(self.attempt.due_at_s, self.attempt.reports.quorum.closes_at_s)

    def unread(self, head: Head) -> ReadRecent | None:
        """What revisions need from the ledger."""
        end = self._revisions.unread_end(head.last_window_end or 0) if self._may_read else None
        if end is None:
            return None
        return ReadRecent(max(end - READ_S, (head.lost_after or 0) + STEP_S), end)

    def choose(self, head: Head, now_s: float, held_s: float = 0.0) -> Ask | None:
        """What must be asked of the areas to begin the next, if there is one. Each record waits
        `held_s` for its samples, and the time for this work comes so much later."""
        if now_s > self._give_up_at_s:
            self.attempt = None
        end = head.last_window_end
        if end is None or not self._has_time(end, now_s - held_s) or self.attempt:
            return None
        number = (head.epoch, next(self._numbers))
        if end >= max(head.last_ambient_end or 0, self._ambient_tried_end) + AMBIENT_EVERY_S:
            self._ambient_tried_end = end
            subject = Subject("ambient", end, 1, number)
        elif (old := self._revisions.next_refit(now_s)) and self._can_refit(old):
            subject = Subject("window", old.window.end, old.version + 1, number)
        else:
            return None
        reports = self._roster.gather(BACKGROUND_PACE, now_s)
        self.attempt = Attempt(subject, head, self._roster, reports)
        if subject.series == "window":  # today's tracks would misjudge an old window's swings
            self.attempt.reputation = self._memory_before[subject.end]
        self._give_up_at_s, self.is_late = (
            now_s + GIVE_UP_S,
            now_s - held_s > end + BACKGROUND_UNTIL_S,
        )
        return Ask(head.epoch, subject, votes_a_liar=VOTES_A_LIAR)

    def _has_time(self, end: int, now_s: float) -> bool:
        """One late window leaves none. Where all are late, this work must still have its turn."""
        if self._prompt_end is None or now_s <= end + BACKGROUND_UNTIL_S:
            self._prompt_end = end
            return now_s <= end + BACKGROUND_UNTIL_S
        are_all_late = end - self._prompt_end > STEP_S and now_s < end + DEADLINE_S
        return are_all_late and not self._roster.is_overloaded(since_s=end - STEP_S)

    def _can_refit(self, old: Record) -> bool:
        """Without the swings' history, a ringdown over a tone would pass for a mode.

        And areas that can hardly keep up would pay for an old window with the next one.
        """
        end = old.window.end
        return end in self._memory_before and not self._roster.is_overloaded(since_s=end)

    def reported(self, half: int, said: Reported, now_s: float) -> bool:
        """True if the wait for the reports has changed."""
        if not self.attempt or said.subject != self.attempt.subject:
            return False
        return self.attempt.reports.add(half, said.report, now_s, said.span_s)

    def has_results(self, now_s: float) -> bool:
        return bool(self.late_swings(now_s) or (self.attempt and self.attempt.record))

    def take_results(self, now_s: float) -> list[Record]:
        """What is worth appending. Late swings need no attempt, so no solve can hold them up."""
        if late := self.late_swings(now_s):
            return late
        return self._take_solved(now_s)

    def take_beside(self, late_swings: list[Record], now_s: float) -> list[Record]:
        """A late attempt's result, for a window's append. A refit may clash with late swings."""
        attempt = self.attempt if self.is_late else None
        if attempt and attempt.record and not (late_swings and attempt.subject.series == "window"):
            return self._take_solved(now_s)
        return []

    def _take_solved(self, now_s: float) -> list[Record]:
        attempt, self.attempt = self.attempt, None
        record = attempt.record if attempt else None
        if attempt and record and record.series == "window":
            solved, reports = record, attempt.reports.by_area
            record = self._revisions.after_refit(solved, reports, now_s)
            if self._revisions.is_well_attended(solved):
                self._hand_on(attempt.subject.end, attempt.reputation)
        elif record:
            record.modes, record.withheld = self._falls.follow(record.modes, record.withheld)
        return [record] if record else []

    def _hand_on(self, end: int, memory: bytes) -> None:
        """A refit's history goes to the next window, and past those that have none to add."""
        self._without_votes.discard(end)
        while (end := end + STEP_S) in self._memory_before:
            self._memory_before[end] = memory
            if end not in self._without_votes:
                break

    def late_swings(self, now_s: float) -> list[Record]:
        return self._revisions.with_late_swings(now_s)

    def answered(self, request: LedgerRequest, answer: LedgerAnswer) -> None:
        if isinstance(request, ReadRecent):
            self._may_read = answer is not None
            if isinstance(answer, list):
                last = request.to_end
                self._revisions.read(answer, range(last - READ_S, last + 1, STEP_S))
        elif isinstance(request, AppendRecords):
            self._remember(request)
            self._may_read = True
            if answer is None:
                self._revisions.forget_the_ledger()
            for record in request.records if answer else []:
                if record.series == "window":
                    self._revisions.published(record)
                    self._roster.receipts.published(record)

    def _remember(self, request: AppendRecords) -> None:
        for record in request.records:
            if (record.series, record.version) == ("window", 1):
                self._memory_before[record.window.end] = request.head.state
                self._refits[record.window.end] = Refits()
                if lacked_votes(record):
                    self._without_votes.add(record.window.end)
        for end in sorted(self._memory_before)[: -REVISABLE_S // STEP_S]:
            del self._memory_before[end], self._refits[end]
            self._without_votes.discard(end)

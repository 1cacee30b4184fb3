"""What a leader solves between windows, one at a time: the ambient series, and revisions."""

from itertools import count
from math import inf

from swingwatch.ledger.chain import Head
from swingwatch.protocol.attempt import Attempt
from swingwatch.protocol.messages import Ask, Reported, Subject
from swingwatch.protocol.ready import AppendRecords, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.protocol.revisions import Revisions, supersedes
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import BACKGROUND_PACE, BACKGROUND_UNTIL_S, REVISABLE_S
from swingwatch.record import Record

AMBIENT_EVERY_S = 8  # under 10, so that a slow solve still refreshes it within 10 s
GIVE_UP_S = 4.0


class Background:
    def __init__(self, roster: Roster) -> None:
        self.attempt: Attempt | None = None
        self._roster, self._numbers = roster, count()
        self._revisions: Revisions | None = None  # None until read from the ledger
        self._replaces: Record | None = None
        self._give_up_at_s = inf
        self._ambient_tried_end = 0

    @property
    def due_at_s(self) -> float:
        if self.attempt is None:
            return inf
        return max(self.attempt.due_at_s, self.attempt.reports.quorum.closes_at_s)

    def choose(self, head: Head, now_s: float) -> Ask | ReadRecent | None:
        """What must be asked of the areas or the ledger to begin the next, if there is one."""
        if now_s > self._give_up_at_s:
            self.attempt = None
        end = head.last_window_end
        if self.attempt or end is None or now_s > end + BACKGROUND_UNTIL_S:
            return None
        number = (head.epoch, next(self._numbers))
        if end >= max(head.last_ambient_end or 0, self._ambient_tried_end) + AMBIENT_EVERY_S:
            self._ambient_tried_end, self._replaces = end, None
            subject = Subject("ambient", end, 1, number)
        elif self._revisions is None:
            return ReadRecent(end - REVISABLE_S, end)
        elif old := self._revisions.next_due(now_s):
            self._replaces = old
            subject = Subject("window", old.window.end, old.version + 1, number)
        else:
            if old := self._revisions.next_with_untold_swing(now_s):
                self._solve_again(old, head, now_s)
            return None
        reports = self._roster.gather(BACKGROUND_PACE, now_s)
        self.attempt = Attempt(subject, head, self._roster, reports)
        self._give_up_at_s = now_s + GIVE_UP_S
        return Ask(head.epoch, subject)

    def _solve_again(self, old: Record, head: Head, now_s: float) -> None:
        """From the reports as they are, so that one area cannot make every other fit again."""
        subject = Subject("window", old.window.end)
        reports = self._roster.reports_of(subject.end, now_s)
        self.attempt = Attempt(subject, head, self._roster, reports)
        self.attempt.version = old.version + 1
        self._replaces, self._give_up_at_s = old, now_s + GIVE_UP_S

    def reported(self, area: int, said: Reported, now_s: float) -> None:
        if self.attempt and said.subject == self.attempt.subject:
            self.attempt.reports.add(area, said.report, now_s)
            if said.report:
                self.attempt.reports.spans_s.setdefault(area, said.span_s)

    def result(self) -> Record | None:
        """A record that is worth appending. It is offered again until `attempt` is cleared."""
        record = self.attempt.record if self.attempt else None
        if record and self._replaces and not supersedes(record, self._replaces):
            self.attempt = record = None
        return record

    def answered(self, request: LedgerRequest, answer: LedgerAnswer) -> None:
        if isinstance(request, ReadRecent) and isinstance(answer, list):
            self._revisions = Revisions(self._roster, answer)
        elif isinstance(request, AppendRecords) and answer is None:
            self._revisions = None  # it may have landed, or may yet
        elif isinstance(request, AppendRecords) and self._revisions:
            for record in request.records:
                self._revisions.published(record)

"""One epoch of leading: every window gets its record, in order, and errands fill the gaps."""

from math import inf

from swingwatch.arrays import STEP_S
from swingwatch.ledger.chain import MAX_APPEND, Head
from swingwatch.protocol.desk import Desk
from swingwatch.protocol.errands import Errands
from swingwatch.protocol.job import Job
from swingwatch.protocol.messages import Subject
from swingwatch.protocol.ports import Append, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.protocol.revisions import Revisions
from swingwatch.protocol.rounds import Rounds
from swingwatch.protocol.timing import EARLY_S, LAST_APPEND_S, LAST_RESORT_S, latest_end
from swingwatch.record import Record

HEAD_LASTS_S = 0.5


def ready_at_s(desk: Desk, end: int, now_s: float) -> float:
    """When this coordinator may begin a window. It holds back if another hears more areas."""
    if now_s >= end + LAST_RESORT_S:
        return end + LAST_RESORT_S
    register = desk.register
    closes_at_s = register.window(end, now_s).roll.closes_at_s
    if closes_at_s <= now_s:
        best = max(desk.succession.reaches(now_s).values(), default=0)
        if best - len(register.live(now_s)) > register.hostile_budget // 2:
            closes_at_s = inf
    return min(closes_at_s, end + LAST_RESORT_S)


class Term:
    def __init__(self, desk: Desk, head: Head, now_s: float) -> None:
        self.epoch = head.epoch
        self.errands = Errands(desk, head.epoch)
        self.weights: dict[int, float] = {}
        self._desk, self._head = desk, head
        self._first_end = latest_end(now_s + EARLY_S)
        self._job: Job | None = None

    def rounds(self) -> list[Rounds]:
        jobs = (self._job, self.errands.current and self.errands.current.job)
        return [job.rounds for job in jobs if job and job.rounds]

    def answered(self, request: LedgerRequest, answer: LedgerAnswer) -> None:
        if isinstance(answer, Head):
            self._head = answer
        if isinstance(request, ReadRecent) and isinstance(answer, list):
            self.errands.revisions = Revisions(self._desk.register, answer)
        elif isinstance(request, Append) and answer is None:
            self.errands.revisions = None  # it may have landed, or may yet
        elif isinstance(request, Append) and self.errands.revisions:
            for record in request.records:
                self.errands.revisions.published(record)

    def work(self, now_s: float) -> float:
        """Returns when there is next something to do, if no message comes first."""
        last_end = self._head.last_window_end
        end = self._first_end if last_end is None else last_end + STEP_S
        if self._job and self._job.subject.end != end:
            self._job = None
        if now_s >= end + LAST_APPEND_S:
            ends = range(end, int(now_s - LAST_APPEND_S) + 1, STEP_S)[:MAX_APPEND]
            if self._may_append(now_s):
                refusals = [
                    self._desk.refusal(Subject("window", e), "missed_deadline") for e in ends
                ]
                self._append(refusals, self._head.state, now_s)
            return inf
        if now_s >= end - EARLY_S:
            return self._work_on_window(end, now_s)
        record = self.errands.work(self._head, now_s)
        if record and self._may_append(now_s):
            self.errands.current = None
            self._append([record], self._head.state, now_s)
        return min(self.errands.due_at_s, end - EARLY_S)

    def _work_on_window(self, end: int, now_s: float) -> float:
        desk = self._desk
        may_append = self._may_append(now_s)  # asked early, so that the read overlaps the solve
        if self._job is None:
            if (start_s := ready_at_s(desk, end, now_s)) > now_s:
                return start_s
            gathering = desk.register.window(end, now_s)
            self._job = Job(desk, self.epoch, Subject("window", end), gathering, self._head.state)
        job = self._job
        was_ready = job.record is not None
        job.work(now_s)
        if job.record is None:
            return job.due_at_s
        if not was_ready or now_s < end:
            return max(now_s, end)  # the verdict took time, so look at the clock again
        if may_append:
            self.weights = job.weights
            self._append([job.record], job.reputation, now_s)
        return inf

    def _may_append(self, now_s: float) -> bool:
        return self._desk.ledger.confirmed(now_s - HEAD_LASTS_S, now_s) is not None

    def _append(self, records: list[Record], reputation: bytes, now_s: float) -> None:
        for record in records:
            record.decided_at = round(now_s, 3)
        self._desk.ledger.request(Append(self._head, records, reputation))

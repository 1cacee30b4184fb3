"""What a leader does between windows: the ambient series, and revisions."""

from dataclasses import dataclass, field
from itertools import count
from math import inf
from statistics import median_low

from swingwatch.arrays import WINDOW_S
from swingwatch.ledger.chain import Head
from swingwatch.protocol.desk import Desk
from swingwatch.protocol.job import Job
from swingwatch.protocol.messages import Ask, Opened, Subject
from swingwatch.protocol.ports import ReadRecent
from swingwatch.protocol.register import REVISABLE_S, Gathering
from swingwatch.protocol.revisions import Revisions, supersedes
from swingwatch.protocol.timing import ERRAND_PACE, ERRANDS_UNTIL_S
from swingwatch.record import Record

AMBIENT_EVERY_S = 8  # under 10, so that a slow solve still refreshes it within 10 s
GIVE_UP_S = 4.0


@dataclass
class Errand:
    subject: Subject
    gathering: Gathering
    give_up_at_s: float
    replaces: Record | None
    spans_s: dict[int, int] = field(default_factory=dict)
    job: Job | None = None


class Errands:
    def __init__(self, desk: Desk, epoch: int) -> None:
        self.current: Errand | None = None
        self.revisions: Revisions | None = None  # None until read from the ledger
        self._desk, self._epoch, self._attempts = desk, epoch, count()
        self._ambient_tried_end = 0

    @property
    def due_at_s(self) -> float:
        if self.current is None:
            return inf
        job = self.current.job
        return job.due_at_s if job else self.current.gathering.roll.closes_at_s

    def opened(self, area: int, said: Opened, now_s: float) -> None:
        if (errand := self.current) and said.subject == errand.subject:
            errand.gathering.add(area, said.report, now_s)
            if said.report:
                errand.spans_s.setdefault(area, said.span_s)

    def work(self, head: Head, now_s: float) -> Record | None:
        """A record that is ready to append. It is offered again until `current` is cleared."""
        if self.current and now_s > self.current.give_up_at_s:
            self.current = None
        if (errand := self.current) is None:
            self._choose(head, now_s)
            return None
        if errand.job is None:
            if now_s < errand.gathering.roll.closes_at_s:
                return None
            span_s = max(WINDOW_S, median_low(errand.spans_s.values() or [0]))
            errand.job = Job(
                self._desk, self._epoch, errand.subject, errand.gathering, head.state, span_s
            )
        errand.job.work(now_s)
        record = errand.job.record
        if record and errand.replaces and not supersedes(record, errand.replaces):
            self.current = record = None
        return record

    def _choose(self, head: Head, now_s: float) -> None:
        end = head.last_window_end
        if end is None or now_s > end + ERRANDS_UNTIL_S:
            return
        attempt = (self._epoch, next(self._attempts))
        if end >= max(head.last_ambient_end or 0, self._ambient_tried_end) + AMBIENT_EVERY_S:
            self._ambient_tried_end = end
            self._ask(Subject("ambient", end, 1, attempt), None, now_s)
        elif self.revisions is None:
            if self._desk.ledger.confirmed(-inf, now_s):
                self._desk.ledger.request(ReadRecent(end - REVISABLE_S, end))
        elif old := self.revisions.next_due(now_s):
            self._ask(Subject("window", old.window.end, old.version + 1, attempt), old, now_s)

    def _ask(self, subject: Subject, replaces: Record | None, now_s: float) -> None:
        register = self._desk.register
        gathering = register.gather(ERRAND_PACE, now_s)
        self.current = Errand(subject, gathering, now_s + GIVE_UP_S, replaces)
        for area in register.linked:
            self._desk.outbox.to_area(area, Ask(self._epoch, subject))

"""One solve's ADMM rounds: who has been asked, who has replied, and when to stop waiting."""

from collections.abc import Iterable
from math import inf

from swingwatch.estimator.solve import Solve
from swingwatch.protocol.messages import Reply, Subject, Target
from swingwatch.protocol.quorum import Quorum
from swingwatch.protocol.roster import Reports, Roster
from swingwatch.protocol.timing import Pace

REPEAT_S = 0.5  # a link that broke and came back has lost its target
REPEAT_RELAYED_S = 0.1


class Rounds:
    def __init__(
        self,
        epoch: int,
        subject: Subject,
        solve: Solve,
        roster: Roster,
        reports: Reports,
        pace: Pace,
    ) -> None:
        self.subject, self.solve = subject, solve
        self._epoch, self._roster, self._reports, self._pace = epoch, roster, reports, pace
        self._quorum: Quorum | None = None
        self._unanswered: dict[int, bytes] = {}
        self._offered: set[int] = set()
        self._mute: set[int] = set()  # waited for in vain once, so not again until they reply
        self._repeat_at_s = inf

    @property
    def due_at_s(self) -> float:
        return min(self._quorum.closes_at_s, self._repeat_at_s) if self._quorum else inf

    def replied(self, replies: Iterable[tuple[int, Reply]], now_s: float) -> None:
        current = self.solve.round
        for area, reply in replies:
            if not self._quorum or reply.epoch != self._epoch or reply.subject != self.subject:
                continue
            if 0 <= reply.round <= current:
                self.solve.accept(area, reply.round, reply.reply)
                self._mute.discard(area)
            if reply.round == current and self._unanswered.pop(area, None) is not None:
                self._quorum.heard(area, now_s)

    def link_down(self, area: int, now_s: float) -> None:
        if self._quorum:
            self._quorum.excuse(area, now_s)

    def advance(self, now_s: float) -> bool:
        """Closes the round and opens the next, when it is time. True if the solve moved on."""
        if self._quorum:
            if now_s < self._quorum.closes_at_s:
                return False
            self._close_round(self._quorum)
        self._admit_late_reports()
        if not self.solve.done:
            self._unanswered = dict(self.solve.targets())
            expected = (self._unanswered.keys() & self._roster.linked.keys()) - self._mute
            slack = self._roster.hostile_budget
            self._quorum = Quorum(len(self._unanswered), expected, slack, self._pace)
        return True

    def targets(self, now_s: float, *, is_relayed: bool) -> list[tuple[int, Target]]:
        """For those that have not replied. They are due again if they still have not."""
        self._repeat_at_s = now_s + (REPEAT_RELAYED_S if is_relayed else REPEAT_S)
        number, plan = self.solve.round, self.solve.plan
        return [
            (area, Target(self._epoch, self.subject, number, plan, target))
            for area, target in self._unanswered.items()
        ]

    def _close_round(self, quorum: Quorum) -> None:
        if quorum.is_lacking:
            self._mute |= quorum.missing
        self._quorum = None
        self.solve.advance()

    def _admit_late_reports(self) -> None:
        reports = self._reports.by_area
        for area in sorted(reports.keys() - self._offered):
            if reports[area]:
                self.solve.admit(area, reports[area])
        self._offered = set(reports)

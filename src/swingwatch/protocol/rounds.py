"""One solve's ADMM rounds: who has been asked, who has replied, and when to stop waiting."""

from collections.abc import Iterable
from itertools import filterfalse, islice
from math import ceil, inf

from swingwatch.arrays import STEP_S
from swingwatch.config.halves import area_of
from swingwatch.estimator.solve import Solve
from swingwatch.protocol.messages import Reply, Subject, Target
from swingwatch.protocol.quorum import Quorum
from swingwatch.protocol.roster import Reports, Roster
from swingwatch.protocol.timing import STALL_S, WHOLE_SOLVE_S, Pace

MOST_IN_FIRST_ROUND = 250  # more areas take turns, and the others join in the second
REPEAT_S = 0.5  # a link that broke and came back has lost its target
FIRST_REPEAT_S = 0.1  # a relay may have failed
# Longer, while most have not replied: their machines are more likely busy than dead.
BUSY_S_AN_AREA, MOST_BUSY_S = 2e-4, 0.12
COUNT_LULL_S = 0.015  # about as long as a count takes
LULL_S = 0.05  # while replies keep coming, the rest are only queued behind them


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
        self._offered = 0  # reports, which are kept in the order that they came
        self._mute: set[int] = set()  # waited for in vain once, so not again until they reply
        self._probed: set[int] = set()
        self._replied_at_s, self._repeat_after_s = -inf, inf
        self._asked, self._opened_at_s = 0, inf  # of the open round
        self._work_at_s = inf  # when the solve may next work ahead

    @property
    def due_at_s(self) -> float:
        if not self._quorum:
            return inf
        has_news = len(self._reports.by_area) > self._offered
        work_at_s = min(self._work_at_s, self._count_at_s if has_news else inf)
        return min(self._closes_at_s(self._quorum), self._repeat_at_s, work_at_s)

    def stalls_at_s(self, *, is_new_leader: bool) -> float:
        """When a round that lacks most replies is given up, as after the loss of a centre.

        A leader to which no more than f have replied may be the one that is cut off. It waits, so
        that a follower takes over, unless it has just done so itself.
        """
        if not self._quorum or self._quorum.closes_at_s < inf:
            return inf
        is_heard = self._asked - len(self._unanswered) > self._roster.hostile_budget
        since_s = min(max(self._opened_at_s, self._replied_at_s), self._opened_at_s + WHOLE_SOLVE_S)
        return since_s + STALL_S if is_heard or is_new_leader else inf

    @property
    def _count_at_s(self) -> float:
        """Late reports are counted once the last has come, or none has for a while."""
        if self.subject.attempt:  # nobody waits for such a solve, so it counts only when it must
            return inf
        return self._reports.newest_at_s + COUNT_LULL_S if self._reports.awaited else -inf

    def _closes_at_s(self, quorum: Quorum) -> float:
        """A small grid's rounds take less time than a busy machine can keep an area waiting."""
        is_held = self._reports.awaited and self.solve.is_last_round
        return max(quorum.closes_at_s, self._reports.awaited_until_s if is_held else -inf)

    @property
    def _repeat_at_s(self) -> float:
        is_busy = self._quorum is not None and self._quorum.closes_at_s == inf
        busy_s = min(BUSY_S_AN_AREA * len(self._roster.ids), MOST_BUSY_S) * is_busy
        return max(self._repeat_after_s + busy_s, self._replied_at_s + LULL_S)

    def replied(self, replies: Iterable[tuple[int, Reply]], now_s: float) -> bool:
        """True if the wait has changed."""
        quorum, current, has_changed = self._quorum, self.solve.round, False
        for half, reply in replies:
            if not quorum or reply.epoch != self._epoch or reply.subject != self.subject:
                continue
            if (area := self._reports.area_by_half.get(half)) is None:
                continue
            if 0 <= reply.round <= current:
                self.solve.accept(area, reply.round, reply.reply)
                self._mute.discard(area)
                self._probed.add(area)
            if reply.round == current and self._unanswered.pop(area, None) is not None:
                has_changed |= quorum.heard(area, now_s)
                self._replied_at_s = now_s
        return has_changed

    def link_down(self, half: int, now_s: float) -> None:
        if self._quorum and half == self._reports.half_of(area := area_of(half)):
            self._quorum.excuse(area, now_s)

    def advance(self, now_s: float) -> bool:
        """Closes the round and opens the next, when it is time. True if the solve moved on."""
        if self._quorum:
            if now_s < self._closes_at_s(self._quorum):
                return False
            self._close_round(self._quorum)
        self._admit_late_reports()
        if not self.solve.done:
            targets = list(self.solve.targets().items())
            turns = 1 if self.solve.round else ceil(len(targets) / MOST_IN_FIRST_ROUND) or 1
            self._unanswered = dict(targets[self.subject.end // STEP_S % turns :: turns])
            linked, half_of = self._roster.halves, self._reports.half_of
            expected = {area for area in self._unanswered if half_of(area) in linked} - self._mute
            hostile = self._roster.hostile_budget
            self._quorum = Quorum(len(self._unanswered), expected, hostile, self._pace)
            self._asked, self._opened_at_s, self._work_at_s = len(self._unanswered), now_s, now_s
        return True

    def while_waiting(self, now_s: float) -> list[tuple[int, Target]]:
        """Once the targets have left, the solve works ahead. Later, they are sent again."""
        if now_s >= self._repeat_at_s:
            return self.targets(now_s, REPEAT_S)
        self._admit_late_reports()
        may_count = now_s >= self._count_at_s
        has_worked = self.solve.work_ahead(self._roster.lines, may_count=may_count)
        self._work_at_s = now_s if has_worked else inf if may_count else self._count_at_s
        return []

    def targets(self, now_s: float, repeat_s: float = FIRST_REPEAT_S) -> list[tuple[int, Target]]:
        """For those that have not replied. They are due again if they still have not."""
        self._repeat_after_s = now_s + repeat_s
        common = self._epoch, self.subject, self.solve.round, self.solve.plan
        probes, half_of = self.solve.probes, self._reports.half_of
        return [
            (half_of(area), Target(*common, target, b"" if area in self._probed else probes))
            for area, target in self._unanswered.items()
        ]

    def _close_round(self, quorum: Quorum) -> None:
        if quorum.is_lacking:
            self._mute |= quorum.missing
        self._quorum = None
        if self.solve.lacks_votes or self.solve.is_last_round:
            self._admit_late_reports()
        self.solve.advance()

    def _admit_late_reports(self) -> None:
        reports = self._reports.by_area
        latest = islice(reversed(reports), len(reports) - self._offered)
        for area in reversed(list(filterfalse(self.solve.reported.__contains__, latest))):
            if report := reports[area]:
                self.solve.admit(area, report)
        self._offered = len(reports)

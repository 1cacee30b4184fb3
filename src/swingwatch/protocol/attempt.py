"""One record in the making: reports, then rounds, then a verdict."""

import logging
from dataclasses import dataclass, field
from math import inf
from statistics import median_low

from swingwatch.arrays import WINDOW_S
from swingwatch.estimator.consensus.checkpoint import decode_events, sent_in
from swingwatch.estimator.solve import Solve
from swingwatch.ledger.chain import Head
from swingwatch.protocol.messages import Checkpoint, Subject, Target
from swingwatch.protocol.roster import Reports, Roster
from swingwatch.protocol.rounds import Rounds
from swingwatch.protocol.timing import LAST_CALL_S, LAST_REPORTS_S, Pace
from swingwatch.record import Record, Solver, Window

log = logging.getLogger(__name__)


@dataclass
class Step:
    """What to send."""

    repeats: list[tuple[int, Target]] = field(default_factory=list)  # these never go by a relay
    targets: list[tuple[int, Target]] = field(default_factory=list)
    checkpoints: list[Checkpoint] = field(default_factory=list)


class Attempt:
    def __init__(self, subject: Subject, head: Head, roster: Roster, reports: Reports) -> None:
        """`head` is the leader's own."""
        self.version = subject.version
        self.subject, self.reports, self.reputation = subject, reports, head.state
        self.rounds: Rounds | None = None
        self.record: Record | None = None
        self.weights: dict[int, float] = {}
        self._head, self._roster = head, roster
        self._inherited: list[bytes] = []
        self._resumed_from_round: int | None = None
        self._checkpoints_sent = 0
        self._span_s = WINDOW_S
        self._waits_until_s = -inf
        self._awaits_votes = self._is_taken_over = False
        has_deadline = subject.attempt is None and subject.end > (head.last_window_end or 0)
        self._last_call_s = subject.end + LAST_CALL_S if has_deadline else inf

    @property
    def due_at_s(self) -> float:
        if self.record:
            return inf
        if self.rounds:
            return min(self.rounds.due_at_s, self._gives_up_at_s(self.rounds))
        if self._awaits_votes:
            return self._last_call_s if self.reports.quorum.is_lacking else -inf
        return self.awaits_reports_until_s if self.reports.quorum.missing else -inf

    @property
    def awaits_reports_until_s(self) -> float:
        """Its own short wait for the last areas, after the quorum's."""
        is_held = self.reports.awaited and (self.rounds or self._waits_until_s > -inf)
        return self.reports.awaited_until_s if is_held else self._waits_until_s

    def _gives_up_at_s(self, rounds: Rounds) -> float:
        if self._last_call_s == inf:
            return inf
        return min(self._last_call_s, rounds.stalls_at_s(is_new_leader=self._is_taken_over))

    def resume(self, checkpoints: list[bytes], *, is_taken_over: bool) -> None:
        """`is_taken_over`: this is the leader's first window."""
        self._inherited, self._is_taken_over = checkpoints, is_taken_over

    def link_down(self, half: int, now_s: float) -> None:
        if self.rounds:
            self.rounds.link_down(half, now_s)

    def step(self, now_s: float, pace: Pace) -> Step:
        try:
            return self._step(now_s, pace)
        except Exception:
            # All three coordinators get the same reports, so a crash here would take them all.
            log.exception("the solve of %s failed", self.subject)
            self.record = refusal(self.subject, "solver_failed", self._roster, self._span_s)
            self.record.version = self.version
            return Step()

    def _step(self, now_s: float, pace: Pace) -> Step:
        if self.rounds is None:
            solve = self._begin()
            can_wait = now_s < self._last_call_s < inf and self.reports.quorum.is_lacking
            self._awaits_votes = can_wait and not solve.round and solve.lacks_votes
            if self._awaits_votes:
                return Step()
            is_first_try = self._waits_until_s == -inf
            if solve.done and not solve.round and self.reports.quorum.missing and is_first_try:
                # An area that sees a swing computes for longer, and no rounds give it the time.
                self._waits_until_s = now_s + LAST_REPORTS_S
                return Step()
            if self._last_call_s < inf:
                self._roster.await_the_punctual(self.reports, self.subject.end, now_s)
            self.rounds = Rounds(
                self._head.epoch, self.subject, solve, self._roster, self.reports, pace
            )
        rounds, solve = self.rounds, self.rounds.solve
        # Replies would queue behind the next window's work, and make that later still.
        is_overloaded = not solve.round and self._roster.is_overloaded(self.subject.end)
        if now_s >= self._gives_up_at_s(rounds) or is_overloaded:
            self._conclude(solve, out_of_time=True)
            return Step()
        if not rounds.advance(now_s):
            first = [] if self._checkpoints_sent else self._checkpoints(solve)
            return Step(checkpoints=first) if first else Step(rounds.while_waiting(now_s))
        if solve.done:
            step = Step()
            self._conclude(solve)
        else:
            step = Step(targets=rounds.targets(now_s))
        # The first checkpoint has all the reports, so the first targets do not wait for it.
        step.checkpoints = self._checkpoints(solve) if solve.round else []
        return step

    def _checkpoints(self, solve: Solve) -> list[Checkpoint]:
        """A solve with no deadline, or with no rounds, has none. It is simply done again."""
        if (self.subject.attempt, self.version) != (None, 1):
            return []
        deltas, self._inherited = [*self._inherited, solve.checkpoint()], []
        return [self._numbered(delta) for delta in deltas]

    def _begin(self) -> Solve:
        self._span_s = max(WINDOW_S, median_low(self.reports.spans_s.values() or [0]))
        roster = self._roster
        try:
            started, events = decode_events(self._inherited)
            if (started.roster, started.hostile_budget) != (roster.ids, roster.hostile_budget):
                raise ValueError("the last leader had other settings")
            if not self._are_the_same_halves(sent_in([started, *events])):
                raise ValueError("the last leader may have counted the other half of a pair")
            solve = Solve.resume(self._inherited)
        except ValueError:  # or there are none, or another release wrote them
            self._inherited = []
            reports = {area: body for area, body in self.reports.by_area.items() if body}
            series = self.subject.series
            return Solve(series, roster.ids, roster.hostile_budget, reports, self.reputation)
        self._resumed_from_round = solve.round
        return solve

    def _are_the_same_halves(self, inherited: dict[int, bytes]) -> bool:
        """The record names, and the targets go to, the halves whose reports stood here."""
        own, paired = self.reports.by_area, self._roster.paired
        return all(own.get(area) == inherited[area] for area in paired & inherited.keys())

    def _numbered(self, delta: bytes) -> Checkpoint:
        self._checkpoints_sent += 1
        return Checkpoint(self._head.epoch, self.subject.end, self._checkpoints_sent - 1, delta)

    def _conclude(self, solve: Solve, *, out_of_time: bool = False) -> None:
        are_behind = self._roster.is_overloaded(self.subject.end)
        verdict = solve.conclude(self._roster.lines, out_of_time=out_of_time, are_behind=are_behind)
        record = verdict.as_record(Window(self.subject.end - self._span_s, self.subject.end))
        record.version = self.version
        record.solver = Solver(
            coordinator=self._head.leader,
            epoch=self._head.epoch,
            rounds=verdict.rounds,
            rounds_sent=verdict.rounds_sent,
            resumed_from_round=self._resumed_from_round,
            fits_version=self.version,
            standbys=sorted(self.reports.standbys.difference(record.silent)) or None,
        )
        self.record, self.reputation, self.weights = record, verdict.reputation, verdict.weights


def refusal(
    subject: Subject, reason: str, roster: Roster, span_s: int = WINDOW_S, with_notices: bool = True
) -> Record:
    """It still has the window's notices, which need no solve."""
    record = Record(
        series=subject.series,
        window=Window(subject.end - span_s, subject.end),
        status="no_trustworthy_estimate",
        reason=reason,
        hostile_budget=roster.hostile_budget,
        silent=roster.ids,
    )
    if subject.series == "window" and with_notices:
        record.notices = roster.heard.notices(record, roster.lines)
    return record

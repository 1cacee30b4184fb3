"""One record in the making: reports, then rounds, then a verdict."""

import logging
from contextlib import suppress
from math import inf

from swingwatch.arrays import WINDOW_S
from swingwatch.estimator.solve import Solve
from swingwatch.protocol.desk import Desk
from swingwatch.protocol.messages import Checkpoint, Subject
from swingwatch.protocol.register import Gathering
from swingwatch.protocol.rounds import Rounds
from swingwatch.record import Record, Solver, Window

log = logging.getLogger(__name__)


class Job:
    def __init__(
        self,
        desk: Desk,
        epoch: int,
        subject: Subject,
        gathering: Gathering,
        reputation: bytes,
        span_s: int = WINDOW_S,
    ) -> None:
        self.subject, self.reputation = subject, reputation
        self.rounds: Rounds | None = None
        self.record: Record | None = None
        self.weights: dict[int, float] = {}
        self._desk, self._epoch, self._gathering, self._span_s = desk, epoch, gathering, span_s
        self._resumed_from_round: int | None = None
        self._checkpoints_sent = 0

    @property
    def due_at_s(self) -> float:
        return self.rounds.due_at_s if self.rounds and not self.record else inf

    def work(self, now_s: float) -> None:
        if self.record is not None:
            return
        try:
            self._work(now_s)
        except Exception:
            # All three coordinators get the same reports, so a crash here would take them all.
            log.exception("the solve of %s failed", self.subject)
            self.record = self._desk.refusal(self.subject, "solver_failed", self._span_s)

    def _work(self, now_s: float) -> None:
        if self.rounds is None:
            self.rounds = Rounds(
                self._desk, self._epoch, self.subject, self._solve(), self._gathering
            )
        if not self.rounds.step(now_s):
            return
        if self.subject.attempt is None:  # an errand has no deadline, so it is simply done again
            self._share(self.rounds.solve.checkpoint())
        if self.rounds.solve.done:
            self._conclude(self.rounds.solve)

    def _solve(self) -> Solve:
        desk, subject = self._desk, self.subject
        inherited = desk.succession.checkpoints.of(subject.end) if subject.attempt is None else []
        with suppress(ValueError):  # there are none, or another release wrote them
            solve = Solve.resume(inherited)
            self._resumed_from_round = solve.round
            for delta in inherited:
                self._share(delta)
            return solve
        reports = {area: body for area, body in sorted(self._gathering.reports.items()) if body}
        roster, hostile_budget = desk.register.roster, desk.register.hostile_budget
        return Solve(subject.series, roster, hostile_budget, reports, self.reputation)

    def _share(self, delta: bytes) -> None:
        checkpoint = Checkpoint(self._epoch, self.subject.end, self._checkpoints_sent, delta)
        self._checkpoints_sent += 1
        self._desk.succession.checkpoints.add(checkpoint)
        self._desk.outbox.to_peers(checkpoint)

    def _conclude(self, solve: Solve) -> None:
        verdict = solve.conclude()
        record = verdict.as_record(Window(self.subject.end - self._span_s, self.subject.end))
        record.version = self.subject.version
        record.solver = Solver(
            coordinator=self._desk.name,
            epoch=self._epoch,
            rounds=solve.round,
            resumed_from_round=self._resumed_from_round,
        )
        self.record, self.reputation, self.weights = record, verdict.reputation, verdict.weights

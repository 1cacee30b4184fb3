"""A coordinator's side of one window's solve. It has no sockets and no clock."""

from collections.abc import Mapping, Sequence
from typing import ClassVar, Self

import msgspec
import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.certify import findings
from swingwatch.estimator.certify.dissent import largest_plot
from swingwatch.estimator.certify.survey import survey
from swingwatch.estimator.certify.tones import carried_over, tones_heard, without_blurs
from swingwatch.estimator.certify.verdict import OwnEstimate, Verdict
from swingwatch.estimator.consensus import reputation as standing
from swingwatch.estimator.consensus.admm import Consensus, Method
from swingwatch.estimator.consensus.constraints import Constraints
from swingwatch.estimator.consensus.memory import Memory, decode_memory
from swingwatch.estimator.consensus.plan import TAG_BYTES, reply_tag
from swingwatch.estimator.consensus.resilience import NAMED_SCORE, outlying
from swingwatch.estimator.report import REPORT, LocalEstimates
from swingwatch.record import Exclusion, Series

CHECKPOINT_FORMAT = 2  # it changes with the rounds, since a replay must reach the same targets
LARGEST_REPLY = 1e6


class _Started(msgspec.Struct, tag=0, array_like=True):
    series: Series
    roster: list[int]
    hostile_budget: int
    reports: dict[int, bytes]
    reputation: bytes


class _Admitted(msgspec.Struct, tag=1, array_like=True):
    area: int
    report: bytes


class _Closed(msgspec.Struct, tag=2, array_like=True):
    replies: dict[int, dict[int, bytes]]  # by round, then by area


class _Checkpoint(msgspec.Struct, array_like=True):
    """A solve is a pure function of its events, so a standby gets the same state by replay."""

    format: int
    events: list[_Started | _Admitted | _Closed]


class Solve:
    method: ClassVar[Method] = Method()

    def __init__(
        self,
        series: Series,
        roster: Sequence[int],
        hostile_budget: int,
        reports: Mapping[int, bytes],
        reputation: bytes = b"",
    ) -> None:
        self._series, self._hostile = series, hostile_budget
        self._roster = sorted(set(roster))
        self._rows = {area: row for row, area in enumerate(self._roster)}
        self._reports = {a: _bounded(o) for a, o in reports.items() if a in self._rows}
        self._events: list[_Started | _Admitted | _Closed] = [
            _Started(series, self._roster, hostile_budget, dict(self._reports), reputation)
        ]
        self._memory = decode_memory(reputation)
        self._garbled = np.zeros(len(self._roster), dtype=bool)
        self._pending: dict[int, dict[int, bytes]] = {}
        self._count_estimates()
        self._constraints = Constraints(self._candidates, self._estimates, self.method)
        self._weigh_estimates()
        self._consensus = Consensus(len(self._roster), self._constraints.penalty, self.method)
        self._sent = [self._encode_targets()]
        self.plan = self._constraints.plan.encode()

    @classmethod
    def resume(cls, checkpoints: Sequence[bytes]) -> Self:
        """Raises ValueError unless these are one solve's checkpoints from its first on."""
        try:
            parts = [msgspec.msgpack.decode(part, type=_Checkpoint) for part in checkpoints]
        except msgspec.DecodeError as error:
            raise ValueError(f"unreadable checkpoint: {error}") from None
        if any(part.format != CHECKPOINT_FORMAT for part in parts):
            raise ValueError("a checkpoint has another version's format")
        events = [event for part in parts for event in part.events]
        if not events or not isinstance(events[0], _Started):
            raise ValueError("the first checkpoint is missing")
        solve = cls(*msgspec.structs.astuple(events[0]))
        for event in events[1:]:
            if isinstance(event, _Admitted):
                solve.admit(event.area, event.report)
            elif isinstance(event, _Closed):
                for round_, replies in event.replies.items():
                    for area, reply in replies.items():
                        solve.accept(area, round_, reply)
                solve.advance()
        solve._events.clear()
        return solve

    @property
    def round(self) -> int:
        """The open round, from 0. It is also the number of rounds closed."""
        return self._consensus.round

    @property
    def done(self) -> bool:
        return not self.plan or self._consensus.settled

    def targets(self) -> dict[int, bytes]:
        if self.done:
            return {}
        current = self.round
        return {area: self._target(area, current) for area in self._reports}

    def admit(self, area: int, report: bytes) -> None:
        """Counts a late report. The plan stays, and so does an area's first report."""
        if not self.done and area in self._rows and area not in self._reports:
            self._reports[area] = _bounded(report)
            self._events.append(_Admitted(area, self._reports[area]))

    def accept(self, area: int, round: int, reply: bytes) -> None:
        """Keeps an area's first reply to a target of this solve, and drops anything else."""
        if area not in self._reports or not 0 <= round < len(self._sent):
            return
        tag = reply_tag(self._reports[area], self.plan, self._target(area, round))
        if reply[:TAG_BYTES] == tag:
            kept = reply if len(reply) == TAG_BYTES + len(self.plan) else tag
            self._pending.setdefault(round, {}).setdefault(area, kept)

    def advance(self) -> None:
        """Closes the round with the replies that have come."""
        if self.done:
            return
        if len(self._reports) > self._counted:
            self._count_estimates()
            self._constraints.follow(self._candidates)
            self._weigh_estimates()
        for round_, replies in sorted(self._pending.items()):
            self._take(round_, replies)
        self._events.append(_Closed(self._pending))
        self._pending = {}
        trust = standing.trust(self._suspicion) * (self._estimates.valid & ~self._garbled)
        self._consensus.close(trust, self._constraints.votes, self._constraints.constrain)
        while self._consensus.foresee():
            self._consensus.close(trust, self._constraints.votes, self._constraints.constrain)
        if not self.done:
            self._sent.append(self._encode_targets())

    def checkpoint(self) -> bytes:
        """What has changed since the last call, or since `resume`."""
        events, self._events = self._events, []
        return msgspec.msgpack.encode(_Checkpoint(CHECKPOINT_FORMAT, events))

    def conclude(self) -> Verdict:
        """The verdict as of the last closed round. It is safe to call before `done`."""
        roster, hostile, estimates = self._roster, self._hostile, self._estimates
        backed = np.count_nonzero(self._consensus.weights) > hostile
        roots = self._constraints.publishable(self._consensus.vector) if backed else []
        modes = [findings.describe_mode(*root, roster, hostile, self._series) for root in roots]
        rest = [c for c in self._candidates if all(c is not root[0] for root in roots)]
        withheld = findings.list_withheld(rest, modes, hostile)
        reasons = self._exclusions()
        weights = self._consensus.weights if self.round else standing.trust(self._suspicion)
        heard = estimates.valid | estimates.malformed
        return Verdict(
            series=self._series,
            hostile_budget=hostile,
            reason=None if modes else findings.refusal_reason(estimates, self._candidates, hostile),
            modes=modes,
            withheld=withheld,
            notices=findings.list_notices(estimates, modes, withheld, roster, hostile),
            own_estimates=[
                OwnEstimate(peak.hz, peak.median_pct, len(peak.areas))
                for peak in sorted((c.peak for c in self._candidates), key=lambda p: p.tick)
            ],
            contributing=[area for area in self._areas(heard) if area not in reasons],
            excluded=[Exclusion(area, reasons[area]) for area in sorted(reasons)],
            silent=self._areas(~heard),
            weights=dict(
                zip(self._areas(heard), (weights * estimates.valid)[heard].tolist(), strict=True)
            ),
            reputation=self._next_memory().encode(),
            rounds=self.round,
        )

    def _next_memory(self) -> Memory:
        offenders = self._garbled | self._consensus.inconsistent
        suspicion = standing.after_offences(self._suspicion, offenders)
        return Memory(
            suspicion=standing.suspicion_by_area(suspicion, self._roster), tones=self._tones
        )

    def _count_estimates(self) -> None:
        self._counted = len(self._reports)
        self._estimates = LocalEstimates.read(self._roster, self._reports)
        candidates = survey(self._estimates, self._hostile, self._series)
        heard = tones_heard(self._estimates, candidates, self._roster, self._hostile)
        self._tones = carried_over(self._memory.tones, heard)
        self._sources = np.isin(self._roster, [a for tone in self._tones for a in tone.sources])
        self._candidates = without_blurs(candidates, self._tones, self._hostile)

    def _weigh_estimates(self) -> None:
        self._suspicion = standing.suspicion_by_row(self._memory.suspicion, self._roster)
        if self.method.resilient:
            modes = self._constraints.certified
            self._suspicion = standing.after_votes(self._suspicion, modes, spared=self._sources)

    def _encode_targets(self) -> bytes:
        points = self._consensus.targets(self.round)
        penalties = np.broadcast_to(self._consensus.penalty, points.shape)
        return np.hstack([points, penalties]).astype("<f8").tobytes()

    def _target(self, area: int, round_: int) -> bytes:
        size = 2 * len(self.plan)
        start = self._rows[area] * size
        return self._sent[round_][start : start + size]

    def _take(self, round_: int, replies: dict[int, bytes]) -> None:
        size = len(self.plan)
        unreadable = b"\xff" * size  # NaN
        rows = np.array([self._rows[area] for area in replies])
        joined = b"".join(reply[TAG_BYTES:] or unreadable for reply in replies.values())
        vectors: Floats = np.frombuffer(joined, "<f8").reshape(len(rows), -1)
        sound = (abs(vectors) <= LARGEST_REPLY).all(1)
        self._garbled[rows[~sound]] = True
        self._consensus.take(round_, rows[sound], vectors[sound])

    def _exclusions(self) -> dict[int, str]:
        """Where several reasons hold, the last stands."""
        plot, consensus = largest_plot(len(self._roster), self._hostile), self._consensus
        far_out = outlying(consensus.scores, plot, NAMED_SCORE)
        far_out |= outlying(consensus.excess_scores, plot)
        grounds = {
            "poor_reputation": self._estimates.valid & (standing.trust(self._suspicion) == 0),
            "outlying_pull": self._estimates.valid & far_out & ~self._sources,
            "inconsistent_updates": self._estimates.valid & self._consensus.inconsistent,
            "malformed_reply": self._estimates.valid & self._garbled,
            "malformed_opening": self._estimates.malformed,
        }
        return {area: reason for reason, flags in grounds.items() for area in self._areas(flags)}

    def _areas(self, flags: Flags) -> list[int]:
        return [self._roster[row] for row in np.flatnonzero(flags).tolist()]


def _bounded(report: bytes) -> bytes:
    """Keeps a flood out of the checkpoints. An empty report is just as malformed."""
    return report if len(report) == REPORT.itemsize else b""

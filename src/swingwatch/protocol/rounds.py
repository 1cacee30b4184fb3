"""Runs one solve's ADMM rounds over the network."""

from math import inf

from swingwatch.estimator.solve import Solve
from swingwatch.protocol.desk import Desk
from swingwatch.protocol.messages import Relay, Reply, Subject, Target
from swingwatch.protocol.register import Gathering
from swingwatch.protocol.roll_call import RollCall

REPEAT_S = 0.5  # a link that broke and came back has lost its target
REPEAT_RELAYED_S = 0.1


class Rounds:
    def __init__(
        self, desk: Desk, epoch: int, subject: Subject, solve: Solve, gathering: Gathering
    ) -> None:
        self.subject, self.solve = subject, solve
        self._epoch, self._gathering, self._register = epoch, gathering, desk.register
        self._outbox, self._pace, self._succession = desk.outbox, desk.round_pace, desk.succession
        self._roll: RollCall | None = None
        self._unanswered: dict[int, bytes] = {}
        self._replies: dict[tuple[int, int], bytes] = {}
        self._offered: set[int] = set()
        self._mute: set[int] = set()  # waited for in vain once, so not again until they reply
        self._repeat_at_s = inf

    @property
    def due_at_s(self) -> float:
        return min(self._roll.closes_at_s, self._repeat_at_s) if self._roll else inf

    def replied(self, area: int, reply: Reply, now_s: float) -> None:
        current = self.solve.round
        if (reply.epoch, reply.subject) != (self._epoch, self.subject) or not self._roll:
            return
        if 0 <= reply.round <= current:
            self._replies.setdefault((reply.round, area), reply.reply)
            self._mute.discard(area)
        if reply.round == current and self._unanswered.pop(area, None) is not None:
            self._roll.heard(area, now_s)

    def link_down(self, area: int, now_s: float) -> None:
        if self._roll:
            self._roll.excuse(area, now_s)

    def step(self, now_s: float) -> bool:
        """Closes the round and opens the next, when it is time. True if the solve moved on."""
        if self._roll and now_s < self._roll.closes_at_s:
            if now_s >= self._repeat_at_s:
                self._send_targets([], now_s)
            return False
        if self._roll:
            self._close_round(self._roll)
        self._admit_late_reports()
        if not self.solve.done:
            self._open_round(now_s)
        return True

    def _close_round(self, roll: RollCall) -> None:
        if roll.lacks_quorum:
            self._mute |= roll.missing
        for (number, area), reply in self._replies.items():
            self.solve.accept(area, number, reply)
        self._replies.clear()
        self._roll = None
        self.solve.advance()

    def _admit_late_reports(self) -> None:
        reports = self._gathering.reports
        for area in sorted(reports.keys() - self._offered):
            if reports[area]:
                self.solve.admit(area, reports[area])
        self._offered = set(reports)

    def _open_round(self, now_s: float) -> None:
        self._unanswered = dict(self.solve.targets())
        expected = (self._unanswered.keys() & self._register.linked.keys()) - self._mute
        slack = self._register.hostile_budget
        self._roll = RollCall(len(self._unanswered), expected, slack, self._pace)
        reaches, reach = self._succession.reaches(now_s), len(self._register.live(now_s))
        relays = [peer for peer in self._outbox.nearby_peers() if reaches.get(peer, 0) >= reach]
        self._send_targets(relays, now_s)

    def _send_targets(self, relays: list[str], now_s: float) -> None:
        """A round's time goes on one write and one read an area, so standbys take a share."""
        self._repeat_at_s = now_s + (REPEAT_RELAYED_S if relays else REPEAT_S)
        number, plan, shares = self.solve.round, self.solve.plan, len(relays) + 1
        targets = [
            (area, Target(self._epoch, self.subject, number, plan, target))
            for area, target in self._unanswered.items()
        ]
        for share, peer in enumerate(relays, 1):
            self._outbox.to_peer(peer, Relay(dict(targets[share::shares])))
        for area, message in targets[::shares]:
            self._outbox.to_area(area, message)

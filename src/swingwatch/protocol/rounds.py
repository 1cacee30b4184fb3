"""Runs one solve's ADMM rounds over the network."""

from math import inf

from swingwatch.modal.solve import Solve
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
        self._asked: set[int] = set()
        self._unanswered: dict[int, bytes] = {}
        self._replies: dict[tuple[int, int], tuple[bytes, float]] = {}  # by round and area
        self._offered: set[int] = set()
        self._mute: set[int] = set()  # waited for in vain once, so not again until they reply
        self._repeat_at_s = inf

    @property
    def due_at_s(self) -> float:
        return min(self._roll.closes_at_s, self._repeat_at_s) if self._roll else inf

    def replied(self, area: int, reply: Reply, now_s: float) -> None:
        ours = (reply.epoch, reply.subject) == (self._epoch, self.subject)
        if ours and 0 <= reply.round <= self.solve.round:
            self._replies[reply.round, area] = reply.reply, now_s

    def link_down(self, area: int, now_s: float) -> None:
        if self._roll:
            self._roll.excuse(area, now_s)

    def start_early(self, now_s: float) -> None:
        """Asks each area for its first reply as it opens. Only `step` goes on from there."""
        self._take_replies()
        if len(self._gathering.openings) > len(self._offered):
            self._admit_late_openings()
            self._ask_new_areas(now_s)

    def step(self, now_s: float) -> bool:
        """Closes the round and opens the next, when it is time. True if the solve moved on."""
        self._take_replies()
        if self._roll and now_s < self._roll.closes_at_s:
            if now_s >= self._repeat_at_s:
                self._repeat_at_s = inf
                self._send_targets(self._unanswered, [], now_s)
            return False
        if self._roll:
            self._close_round(self._roll)
        self._admit_late_openings()
        if not self.solve.done:
            self._ask_new_areas(now_s)
            self._call_roll(now_s)
        return True

    def _take_replies(self) -> None:
        replies, self._replies = self._replies, {}
        solve, current = self.solve, self.solve.round
        for (number, area), (reply, at_s) in replies.items():
            if solve.accept(area, number, reply):  # not if it answers a plan that was given up
                self._mute.discard(area)
                first = number == current and self._unanswered.pop(area, None) is not None
                if first and self._roll:
                    self._roll.heard(area, at_s)

    def _close_round(self, roll: RollCall) -> None:
        if roll.lacks_quorum:
            self._mute |= roll.missing
        self._roll, self._asked, self._unanswered = None, set(), {}
        self._repeat_at_s = inf
        self.solve.advance()

    def _admit_late_openings(self) -> None:
        openings = self._gathering.openings
        for area in sorted(openings.keys() - self._offered):
            if openings[area]:
                self.solve.admit(area, openings[area])
        self._offered = set(openings)

    def _ask_new_areas(self, now_s: float) -> None:
        targets = {a: target for a, target in self.solve.targets().items() if a not in self._asked}
        relays = [] if self._asked else self._relays(now_s)
        self._send_targets(targets, relays, now_s)
        self._asked.update(targets)
        self._unanswered |= targets

    def _call_roll(self, now_s: float) -> None:
        expected = (self._unanswered.keys() & self._register.linked.keys()) - self._mute
        self._roll = RollCall(len(self._asked), expected, self._register.hostile_budget, self._pace)
        for area in self._asked - self._unanswered.keys():
            self._roll.heard(area, now_s)

    def _relays(self, now_s: float) -> list[str]:
        reaches, reach = self._succession.reaches(now_s), len(self._register.live(now_s))
        return [peer for peer in self._outbox.nearby_peers() if reaches.get(peer, 0) >= reach]

    def _send_targets(self, targets: dict[int, bytes], relays: list[str], now_s: float) -> None:
        """A round's time goes on one write and one read an area, so standbys take a share."""
        repeat_s = REPEAT_RELAYED_S if relays else REPEAT_S
        self._repeat_at_s = min(self._repeat_at_s, now_s + repeat_s)
        number, plan, shares = self.solve.round, self.solve.plan, len(relays) + 1
        messages = [
            (area, Target(self._epoch, self.subject, number, plan, target))
            for area, target in targets.items()
        ]
        for share, peer in enumerate(relays, 1):
            self._outbox.to_peer(peer, Relay(dict(messages[share::shares])))
        self._outbox.to_areas(dict(messages[::shares]))

"""A coordinator's state machine. Give it events, then call `poll`, and again when it says."""

import logging
from math import inf

from swingwatch.arrays import STEP_S
from swingwatch.config import ClusterConfig
from swingwatch.ledger.chain import Head
from swingwatch.protocol.clock import ClusterClock
from swingwatch.protocol.desk import Desk
from swingwatch.protocol.ledger_view import LedgerView
from swingwatch.protocol.messages import (
    Beat,
    ClusterTime,
    FromArea,
    FromPeer,
    Opened,
    Relay,
    Relayed,
    Reply,
    WindowClosed,
)
from swingwatch.protocol.ports import Append, Claim, LedgerAnswer, Outbox
from swingwatch.protocol.register import Presence, Register
from swingwatch.protocol.status import AreaStatus, CoordinatorStatus
from swingwatch.protocol.succession import Succession
from swingwatch.protocol.term import Term, ready_at_s
from swingwatch.protocol.timing import BEAT_S, EARLY_S, ROUND_PACE, Pace, latest_end, report_pace

log = logging.getLogger(__name__)

TELL_TIME_EVERY_S = 30.0
WRONG_CLOCK_S = 0.25


class Coordinator:
    """`steady_s` is a monotonic clock, `wall_s` the machine's own, and `now_s` cluster time."""

    def __init__(
        self, name: str, config: ClusterConfig, outbox: Outbox, pace: Pace | None = None
    ) -> None:
        """`pace` replaces the usual waits for reports and replies, for comparisons."""
        usual = report_pace(config.estimator.sample_wait_s)
        self._register = Register(config.area_ids(), config.hostile_budget, pace or usual)
        self._succession, self._ledger = Succession(name), LedgerView(outbox)
        self._desk = Desk(
            name, self._register, self._succession, self._ledger, outbox, pace or ROUND_PACE
        )
        self._clock = ClusterClock()
        self._term: Term | None = None
        self._relaying_for: str | None = None
        self._to_relay: list[tuple[int, Reply]] = []
        self._beat_at_s = -inf
        self._told_time_at_s: dict[int, float] = {}

    def area_linked(self, area: int, steady_s: float) -> None:
        now_s = self._clock.now(steady_s)
        self._register.link_up(area, now_s)
        self._told_time_at_s.pop(area, None)
        if now_s is not None:
            self._tell_time(area, now_s)

    def area_unlinked(self, area: int, steady_s: float) -> None:
        now_s = self._clock.now(steady_s)
        self._register.link_down(area, now_s)
        if self._term and now_s is not None:
            for rounds in self._term.rounds():
                rounds.link_down(area, now_s)

    def from_area(self, area: int, message: FromArea, steady_s: float) -> None:
        now_s = self._clock.now(steady_s)
        if isinstance(message, WindowClosed):
            self._register.closed(area, message, steady_s, now_s)
        elif self._term is None or now_s is None:
            if isinstance(message, Reply):
                self._to_relay.append((area, message))
        elif isinstance(message, Opened):
            self._term.errands.opened(area, message, now_s)
        else:
            for rounds in self._term.rounds():
                rounds.replied(area, message, now_s)

    def from_peer(self, peer: str, message: FromPeer, steady_s: float) -> None:
        if isinstance(message, Beat):
            self._clock.peer_said(peer, message.wall_s, steady_s)
        if isinstance(message, Relay):
            self._relaying_for = peer
            for area, target in message.targets.items():
                self._desk.outbox.to_area(area, target)
        elif isinstance(message, Relayed):
            for area, reply in message.replies if self._term else ():
                self.from_area(area, reply, steady_s)
        elif (now_s := self._clock.now(steady_s)) is not None:
            self._succession.heard(peer, message, now_s)

    def peer_unlinked(self, peer: str, steady_s: float) -> None:
        if (now_s := self._clock.now(steady_s)) is not None:
            self._succession.link_down(peer, now_s)

    def from_ledger(self, answer: LedgerAnswer, steady_s: float) -> None:
        now_s = self._clock.now(steady_s)
        assert now_s is not None, "nothing is asked of the ledger before the time is known"
        request = self._ledger.answered(answer, now_s)
        if isinstance(answer, Head):
            self._succession.read(answer, now_s)
            if isinstance(request, Claim):
                log.info("leading in epoch %d", answer.epoch)
                self._term = Term(self._desk, answer, now_s)
            if isinstance(request, Claim | Append):
                self._beat_at_s = -inf  # standbys are waiting to hear this
        if self._term:
            self._term.answered(request, answer)

    def poll(self, steady_s: float, wall_s: float) -> float:
        """Does what is due, and returns the monotonic time at which to call again."""
        if self._term and self._term.epoch < self._succession.epoch:
            log.info("giving way to epoch %d", self._succession.epoch)
            self._term = None
        replies, self._to_relay = self._to_relay, []
        if replies and self._relaying_for:
            self._desk.outbox.to_peer(self._relaying_for, Relayed(replies))
        if steady_s >= self._beat_at_s:
            self._beat(steady_s, wall_s)
        if (now_s := self._clock.now(steady_s)) is None:
            return self._beat_at_s
        due_s = self._term.work(now_s) if self._term else self._stand_by(now_s)
        return min(self._beat_at_s, steady_s + max(0.0, due_s - now_s))

    def status(self, steady_s: float) -> CoordinatorStatus | None:
        if (now_s := self._clock.now(steady_s)) is None:
            return None
        name, register, leading = self._desk.name, self._register, self._term is not None
        status = CoordinatorStatus(
            name, leading, self._succession.epoch, now_s, len(register.live(now_s))
        )
        if self._term and 1.0 <= now_s % STEP_S < 1.6:  # the long form waits for a lull
            status.areas = [
                _area_status(area, register.linked.get(area), self._term, now_s, steady_s)
                for area in register.roster
            ]
        return status

    def _stand_by(self, now_s: float) -> float:
        last_end = self._succession.last_window_end
        end = latest_end(now_s + EARLY_S) if last_end is None else last_end + STEP_S
        due_s = end - EARLY_S
        if now_s >= due_s:
            due_s = self._succession.challenge_at_s(ready_at_s(self._desk, end, now_s))
        if now_s < due_s:
            self._ledger.confirmed(now_s - 1.5 * STEP_S, now_s)  # keeps its connections warm
            return due_s
        if head := self._ledger.confirmed(max(due_s, now_s - BEAT_S), now_s):
            self._ledger.request(Claim(head))
        return inf

    def _beat(self, steady_s: float, wall_s: float) -> None:
        self._beat_at_s = steady_s + BEAT_S
        self._clock.vote(steady_s, wall_s, self._register.clock_votes_s())
        now_s, reach = self._clock.now(steady_s), 0
        if now_s is not None:
            reach = len(self._register.live(now_s)) if self._ledger.reachable else 0
            if now_s % STEP_S > 1.0:  # between solves
                self._set_area_clocks(steady_s, now_s)
        epoch = self._term.epoch if self._term else 0
        self._desk.outbox.to_peers(Beat(wall_s, epoch, self._succession.last_window_end, reach))

    def _set_area_clocks(self, steady_s: float, now_s: float) -> None:
        for area, presence in self._register.linked.items():
            offset_s = presence.wall.offset_s
            right = offset_s is not None and abs(steady_s + offset_s - now_s) < WRONG_CLOCK_S
            every_s = TELL_TIME_EVERY_S if right else STEP_S
            if abs(now_s - self._told_time_at_s.get(area, 0)) > every_s:
                self._tell_time(area, now_s)

    def _tell_time(self, area: int, now_s: float) -> None:
        self._told_time_at_s[area] = now_s
        self._desk.outbox.to_area(area, ClusterTime(now_s))


def _area_status(
    area: int, presence: Presence | None, term: Term, now_s: float, steady_s: float
) -> AreaStatus:
    weight = term.weights.get(area, 0.0)
    if presence is None:
        return AreaStatus(area, weight=weight)
    offset_s, health = presence.wall.offset_s, presence.health
    return AreaStatus(
        area,
        connected=True,
        weight=weight,
        clock_offset_s=None if offset_s is None else round(steady_s + offset_s - now_s, 3),
        sensors=health.sensors,
        usable_sensors=health.usable_sensors,
        problems=health.problems,
    )

"""Cluster time. It counts only once something independent of the machines' clocks confirms it.

The machines may share a wrong clock, and samples that look late cannot rule that out. So a window
is recorded only once the samples have reached its end, whatever the cluster's time says.

Offsets are from the local monotonic clock, on which a confirmed time runs on.
"""

import logging
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf
from statistics import median_low

from swingwatch.arrays import LATE_S, STEP_S
from swingwatch.phasor.clock import EARLY_S, RUNNING_S
from swingwatch.protocol.messages import Beat

log = logging.getLogger(__name__)

AGREEMENT_S = 1.0
PEER_VOTE_LASTS_S = 5.0
MAX_LINK_DELAY_S = 0.3
STEP_LASTS_S = 5.0  # or it may be a glitch, or messages that waited in a queue
SAMPLES_WAIT_S = 10.0  # at a start, before a lone coordinator goes by its own clock
# Samples of this age still confirm a time, as refits can use streams that are so late.
OLDEST_PROOF_S = 30.0
LAST_FRAME_S = 0.1  # before its window's end, at the lowest rate
DEAD_STREAM_S = RUNNING_S + 2 * STEP_S  # its last stamp may pass for timely here for this long


class Ratchet:
    """The highest recent offset: a message that sat in a queue can only read too early."""

    __slots__ = "_recent_s", "offset_s"

    def __init__(self, memory: int) -> None:
        self._recent_s: deque[float] = deque(maxlen=memory)
        self.offset_s: float | None = None

    def add(self, offset_s: float) -> None:
        self._recent_s.append(offset_s)
        self.offset_s = max(self._recent_s)

    def reset(self, offset_s: float) -> None:
        self._recent_s.clear()
        self.add(offset_s)


@dataclass(frozen=True)
class AreaClocks:
    """What the areas say of the time. A median is None while liars could set it."""

    machines_s: float | None = None
    samples_s: float | None = None
    each_samples_s: Sequence[float] = ()  # of every area whose streams run, from the lowest
    stamps_s: Sequence[float] = ()  # their newest, as times
    stalled_s: Sequence[float] = ()  # those of `each_samples_s` that have just fallen back

    def in_step(self, offset_s: float, late_s: float = OLDEST_PROOF_S) -> Sequence[float]:
        """Those that a late stream explains."""
        first = bisect_left(each_s := self.each_samples_s, offset_s - late_s)
        return each_s[first : bisect_right(each_s, offset_s + EARLY_S)]


@dataclass(frozen=True)
class _Peer:
    """A beat gives the earliest that its sender's time can be, and a round trip the latest."""

    heard_s: float
    wall_s: float
    confirmed_s: float | None
    round_trip_s: float

    def nearest(self, expected_s: float) -> "_Peer":
        """With the wait, of those that are possible, by which it agrees best with that offset."""

        def vote_s(read_s: float) -> float:
            return min(max(read_s, expected_s), read_s + max(0.0, self.round_trip_s))

        confirmed_s = None if self.confirmed_s is None else vote_s(self.confirmed_s)
        return _Peer(self.heard_s, vote_s(self.wall_s), confirmed_s, 0.0)


class VotedClock:
    """The median of five votes: each coordinator's clock, the areas' clocks, the sample times.

    The machines may all share one wrong clock, so their vote only proposes a time.
    """

    def __init__(self, coordinators: int, hostile_budget: int, sample_wait_s: float) -> None:
        self.is_confirmed = False  # until then, nothing may be recorded
        self.is_unanimous = False  # most votes are for it, and no machine is against
        self.samples_ahead_s: float | None = None  # only while the samples dispute it
        self.may_be_behind = False  # this machine is ahead of it, and may have been suspended
        self.own_ahead_s = 0.0  # this machine's clock, less the cluster's time
        # The time that the samples of more than f areas have reached. It runs on without them, and
        # is never ahead of the cluster's time.
        self.reached_s = -inf
        self._most, self._hostile_budget = (coordinators + 2) // 2 + 1, hostile_budget
        self._timely_s = sample_wait_s + MAX_LINK_DELAY_S
        self._lead_s = 0.0  # of the samples over this time, before the machine's clock jumped
        self._time = Ratchet(memory=50)
        self._fewest_early = 0  # areas, since `_early_since_s`
        self._peers: dict[str, _Peer] = {}
        # By peer: how far its monotonic clock led this one in its last beat, as that arrived.
        self.leads_s: dict[str, float] = {}
        self.round_trips_s: dict[str, float] = {}  # the shortest to each peer
        self._step_since_s = self._jumped_at_s = self._early_since_s = inf
        self._alone_since_s = inf

    def now(self, steady_s: float) -> float | None:
        """None until most of the votes at hand have agreed. After that it runs on, even alone."""
        return None if self._time.offset_s is None else steady_s + self._time.offset_s

    @property
    def is_settled(self) -> bool:
        is_steady = self._step_since_s == self._jumped_at_s == self._early_since_s == inf
        return self.is_confirmed and self.samples_ahead_s is None and is_steady

    def peer_said(self, peer: str, beat: Beat, own_name: str, steady_s: float) -> None:
        """A beat that has waited reads too early, so it counts once a round trip bounds that."""
        round_trip_s = 0.0  # for a peer of release 0.8.0
        if beat.steady_s is not None:
            self.leads_s[peer] = beat.steady_s - steady_s
            round_trip_s = -self.leads_s[peer] - beat.leads_s.get(own_name, inf)
        if round_trip_s < -MAX_LINK_DELAY_S:  # it has not heard this machine since its boot
            return
        if round_trip_s > 0:
            self.round_trips_s[peer] = min(round_trip_s, self.round_trips_s.get(peer, inf))
        confirmed_s = None if beat.time_s is None else beat.time_s - steady_s
        self._peers[peer] = _Peer(steady_s, beat.wall_s - steady_s, confirmed_s, round_trip_s)

    def note_reached(self, offset_s: float) -> None:
        if self._time.offset_s is not None:
            self.reached_s = min(max(self.reached_s, offset_s), self._time.offset_s)

    def note_samples(self, areas: AreaClocks) -> None:
        """Liars cannot lead it beyond the samples of an honest area."""
        each_s, hostile = areas.each_samples_s, self._hostile_budget
        self.note_reached(each_s[-1 - hostile] if len(each_s) > hostile else -inf)

    def reaches_at_s(self, end: int) -> float:
        """When the samples will have reached a window's last frame, by the cluster's time."""
        return end - LAST_FRAME_S + (self._time.offset_s or 0.0) - self.reached_s

    def vote(self, steady_s: float, wall_s: float, areas: AreaClocks) -> bool:
        """True if the time has stepped."""
        before_s = self._time.offset_s
        expected_s = before_s if before_s is not None and self.is_confirmed else wall_s - steady_s
        heard = (p for p in self._peers.values() if steady_s - p.heard_s < PEER_VOTE_LASTS_S)
        peers = [peer.nearest(expected_s) for peer in heard]
        bounded_s = [wall_s - steady_s, *(peer.wall_s for peer in peers)]
        machines_s = bounded_s + ([] if areas.machines_s is None else [areas.machines_s])
        voted_s = _agreed_s(machines_s + ([] if areas.samples_s is None else [areas.samples_s]))
        # No round trip bounds the areas' votes, so they read early by their links' delay. They
        # hold back no time that the bounded votes agree with, and set no confirmed time back.
        if voted_s is not None and voted_s < expected_s:
            if backing_s := [each for each in bounded_s if abs(each - voted_s) <= AGREEMENT_S]:
                voted_s = max(voted_s, min(expected_s, *backing_s))
            elif self.is_confirmed:
                voted_s = None
        if voted_s is None and not (self.is_confirmed or peers):
            voted_s = self._alone_s(machines_s[0], steady_s, areas)
        peers_s = [peer.confirmed_s for peer in peers if peer.confirmed_s is not None]
        if peers_s and not self.is_confirmed:
            self._time.reset(max(peers_s))
            self.is_confirmed = True
        if voted_s is not None:
            self._follow(voted_s, steady_s, areas, peers_s)
        if (offset_s := self._time.offset_s) is None:
            return False
        has_stepped = before_s is not None and abs(offset_s - before_s) > AGREEMENT_S
        self.own_ahead_s = machines_s[0] - offset_s
        self._note_jump(machines_s[0], offset_s, steady_s, areas)
        self.note_samples(areas)
        self.compare(areas, steady_s)
        if not self.is_confirmed:
            agreeing = _agreeing(machines_s, offset_s)
            has_most = (
                agreeing + (len(areas.in_step(offset_s)) > self._hostile_budget) >= self._most
            )
            self.is_unanimous = has_most and agreeing == len(machines_s)
            self.is_confirmed = has_most and self.reached_s >= offset_s - OLDEST_PROOF_S
        return has_stepped

    def _alone_s(self, own_s: float, steady_s: float, areas: AreaClocks) -> float | None:
        """With too few votes to confirm a time, one is still needed for unrecorded alarms."""
        self._alone_since_s = min(self._alone_since_s, steady_s)
        is_backed = len(areas.in_step(own_s, LATE_S)) > self._hostile_budget
        return own_s if is_backed and steady_s - self._alone_since_s >= SAMPLES_WAIT_S else None

    def compare(self, areas: AreaClocks, steady_s: float) -> None:
        """Notes whether the samples dispute the time.

        Any f + 1 timely streams settle that, but only once they cannot be streams that died while
        this machine was paused.
        """
        offset_s, hostile = self._time.offset_s, self._hostile_budget
        assert offset_s is not None
        timely = len(areas.in_step(offset_s, LATE_S))
        running = timely - sum(-LATE_S <= each - offset_s <= EARLY_S for each in areas.stalled_s)
        early_s = areas.each_samples_s[bisect_right(areas.each_samples_s, offset_s + EARLY_S) :]
        self._note_early(len(early_s), steady_s)
        if 0 <= steady_s - self._early_since_s < DEAD_STREAM_S and len(early_s) > running:
            self.samples_ahead_s = median_low(early_s) - offset_s
        elif timely <= hostile < len(areas.each_samples_s) - timely:
            self.samples_ahead_s = median_low(areas.each_samples_s) - offset_s
        else:
            self.samples_ahead_s = None

    def _note_early(self, areas: int, steady_s: float) -> None:
        """Clocks that have long been early must not hide that over f others have joined them."""
        if areas <= self._hostile_budget:
            self._early_since_s, self._fewest_early = inf, 0
        elif areas - self._fewest_early > self._hostile_budget:
            self._early_since_s, self._fewest_early = steady_s, areas
        elif steady_s - self._early_since_s < STEP_S:  # the news of one jump is still coming in
            self._fewest_early = areas
        self._fewest_early = min(self._fewest_early, areas)

    def _follow(
        self, voted_s: float, steady_s: float, areas: AreaClocks, peers_s: list[float]
    ) -> None:
        offset_s = self._time.offset_s
        if offset_s is not None and abs(voted_s - offset_s) <= AGREEMENT_S:
            self._time.add(voted_s)
        elif offset_s is None or not self.is_confirmed:
            self._time.reset(voted_s)
        else:
            self._step_since_s = min(self._step_since_s, steady_s)
            has_lasted = steady_s - self._step_since_s >= STEP_LASTS_S
            if not (has_lasted and self._backs(voted_s, offset_s, areas, peers_s)):
                return
            log.warning("the time steps by %.1f s", voted_s - offset_s)
            self._time.reset(voted_s)
        self._step_since_s = inf

    def _note_jump(self, own_s: float, offset_s: float, steady_s: float, areas: AreaClocks) -> None:
        """The monotonic clock stands still in a suspend. Only new samples can rule that out, and
        not those that came early, as they do if they waited in a socket meanwhile."""
        if own_s - offset_s <= AGREEMENT_S:
            self._jumped_at_s, self.may_be_behind = inf, False
            in_step_s = areas.in_step(offset_s)
            if self._step_since_s == inf and len(in_step_s) > self._hostile_budget:
                self._lead_s = median_low(in_step_s) - offset_s
            return
        self._jumped_at_s = min(self._jumped_at_s, steady_s)
        most_s = offset_s + max(0.0, self._lead_s) + MAX_LINK_DELAY_S
        # The usual lead may be unknown. No late stream explains these, and none waited so long.
        if steady_s - self._jumped_at_s > DEAD_STREAM_S:
            most_s = max(most_s, min(offset_s + EARLY_S, own_s - OLDEST_PROOF_S))
        ran_on = sum(
            stamp_s > self._jumped_at_s + offset_s and each_s <= most_s
            for stamp_s, each_s in zip(areas.stamps_s, areas.each_samples_s, strict=True)
        )
        self.may_be_behind = ran_on <= self._hostile_budget

    def _backs(self, new_s: float, old_s: float, areas: AreaClocks, peers_s: list[float]) -> bool:
        """Whether the samples are for the step. A peer speaks for those that are not heard here."""
        if _agreeing(peers_s, new_s) > 1:  # else it would keep a time of its own for ever
            return True
        ayes = sum(self._is_for(each, new_s, old_s) for each in areas.in_step(new_s))
        noes = sum(not self._is_for(each, new_s, old_s) for each in areas.in_step(old_s))
        if max(ayes, noes) > self._hostile_budget:
            return ayes > noes
        return _agreeing(peers_s, new_s) > 0

    def _is_for(self, sample_s: float, new_s: float, old_s: float) -> bool:
        """A late stream is nearer to a time that is behind, so a step ahead has more grounds."""
        ahead_s, late_s = sample_s - old_s, new_s - sample_s
        if abs(late_s) < abs(ahead_s):
            return True
        has_jumped = ahead_s > max(MAX_LINK_DELAY_S, self._lead_s + (new_s - old_s) / 2)
        return new_s > old_s and (late_s <= self._timely_s or ahead_s > EARLY_S or has_jumped)


def _agreeing(votes_s: Sequence[float], offset_s: float) -> int:
    return sum(abs(vote_s - offset_s) <= AGREEMENT_S for vote_s in votes_s)


def _agreed_s(votes_s: Sequence[float]) -> float | None:
    agreeing = _agreeing(votes_s, middle_s := median_low(votes_s))
    return middle_s if agreeing >= 2 and 2 * agreeing > len(votes_s) else None

"""Cluster time: one wrong machine cannot move it. Offsets are from the local monotonic clock."""

from collections import deque
from collections.abc import Iterable
from statistics import median_low

AGREEMENT_S = 1.0
PEER_VOTE_LASTS_S = 5.0
MAX_LINK_DELAY_S = 0.3


class Ratchet:
    """The highest recent offset: a message that sat in a queue can only read too early."""

    def __init__(self, memory: int) -> None:
        self._recent_s: deque[float] = deque(maxlen=memory)
        self.offset_s: float | None = None

    def add(self, offset_s: float) -> None:
        self._recent_s.append(offset_s)
        self.offset_s = max(self._recent_s)


class VotedClock:
    """The median of five votes: each coordinator's clock, the areas' clocks, the sample times."""

    def __init__(self) -> None:
        self._agreed = Ratchet(memory=50)
        self._peers: dict[str, tuple[float, float]] = {}

    def now(self, steady_s: float) -> float | None:
        """None until most votes have agreed once. After that it runs on, even alone."""
        return None if self._agreed.offset_s is None else steady_s + self._agreed.offset_s

    def peer_said(self, peer: str, wall_s: float, steady_s: float) -> None:
        self._peers[peer] = (wall_s - steady_s, steady_s)

    def vote(self, steady_s: float, wall_s: float, area_votes_s: Iterable[float]) -> None:
        votes_s = [wall_s - steady_s, *area_votes_s]
        votes_s += [v for v, at_s in self._peers.values() if steady_s - at_s < PEER_VOTE_LASTS_S]
        middle_s = median_low(votes_s)
        agreeing = sum(abs(vote_s - middle_s) <= AGREEMENT_S for vote_s in votes_s)
        if agreeing >= 2 and 2 * agreeing > len(votes_s):
            self._agreed.add(middle_s)


class AreaClock:
    """The machine's own clock, held to what the coordinators say."""

    def __init__(self) -> None:
        self._told = Ratchet(memory=6)

    def told(self, time_s: float, steady_s: float) -> None:
        self._told.add(time_s - steady_s)

    def now(self, steady_s: float, wall_s: float) -> float:
        if self._told.offset_s is None:
            return wall_s
        earliest_s = steady_s + self._told.offset_s
        return wall_s if 0 <= wall_s - earliest_s <= MAX_LINK_DELAY_S else earliest_s

"""Cluster time on a node that is told it: the earliest and the latest that it can be.

A told time is too early by its transit, so it gives the earliest. The latest comes from a message
that went the other way. Both are kept as offsets from the monotonic clock, so a wrong wall clock
does no harm. journal/time-follower.md has the reasons.
"""

from math import inf
from typing import NamedTuple

from swingwatch.protocol.clock import MAX_LINK_DELAY_S, Ratchet

DRIFT = 1e-4  # of a monotonic clock, at most
DOUBT_S = 1.0  # between the earliest and the latest time
AREA_VOTE_S = 65.0  # each coordinator tells an area twice in this time


class Bounds(NamedTuple):
    least_s: float
    most_s: float

    def widened(self, by_s: float) -> "Bounds":
        return Bounds(self.least_s - by_s, self.most_s + by_s)

    def distance_s(self, offset_s: float) -> float:
        return max(0.0, self.least_s - offset_s, offset_s - self.most_s)

    def narrowed(self, told: "Bounds") -> "Bounds":
        """What was told wins where they differ. If they differ by much, the time has stepped."""
        if max(told.least_s - self.most_s, self.least_s - told.most_s) > MAX_LINK_DELAY_S:
            return told
        return Bounds(*(min(max(each, told.least_s), told.most_s) for each in self))


UNKNOWN = Bounds(-inf, inf)


class Follower:
    """Goes by the largest group of sources that agree. The wall clock only breaks a tie."""

    def __init__(self, vote_lasts_s: float) -> None:
        self.bounds = UNKNOWN
        self.sources: dict[str, tuple[float, Bounds]] = {}  # each with when it was last heard
        self.votes_from_s = -inf  # a source that has been silent since cannot outvote another
        self._vote_lasts_s = vote_lasts_s

    @property
    def doubt_s(self) -> float | None:
        """How far apart the bounds are, if there are two and that is too far."""
        width_s = self.bounds.most_s - self.bounds.least_s
        return width_s if DOUBT_S < width_s < inf else None

    def told(self, source: str, said: Bounds, steady_s: float, wall_s: float) -> None:
        if said.most_s < said.least_s - MAX_LINK_DELAY_S:  # a suspend came between the messages
            said = Bounds(said.least_s, inf)
        known = {n: b.widened(DRIFT * (steady_s - at_s)) for n, (at_s, b) in self.sources.items()}
        known[source] = known.get(source, UNKNOWN).narrowed(Bounds(said.least_s, max(said)))
        self.sources[source] = steady_s, known[source]
        since_s = max(self.votes_from_s, steady_s - self._vote_lasts_s)

        def around(least_s: float) -> tuple[int, int, float, Bounds]:
            group = [n for n, b in known.items() if b.distance_s(least_s) <= MAX_LINK_DELAY_S]
            least_s = max(known[name].least_s for name in group)
            bounds = Bounds(least_s, max(least_s, min(known[name].most_s for name in group)))
            votes = sum(name == source or self.sources[name][0] > since_s for name in group)
            return votes, len(group), -bounds.distance_s(wall_s - steady_s), bounds

        self.bounds = max(around(each.least_s) for each in known.values())[-1]


class AreaClock(Follower):
    """An area must neither close a window before its samples exist, nor take them for early. So it
    goes by the earliest time, which its streams' stamps may raise as far as the latest."""

    def __init__(self) -> None:
        super().__init__(AREA_VOTE_S)
        self.stamps = Ratchet(memory=10)

    @property
    def is_loose(self) -> bool:
        """Whether the stamps can tell it anything."""
        return self.bounds.least_s + MAX_LINK_DELAY_S < self.bounds.most_s < inf

    def now(self, steady_s: float, wall_s: float) -> float:
        if not self.sources:
            return wall_s
        least_s, most_s = self.bounds
        is_borne_out = wall_s - steady_s <= least_s + MAX_LINK_DELAY_S
        reached_s = wall_s - steady_s if is_borne_out else least_s
        if self.stamps.offset_s is not None and self.is_loose:
            reached_s = max(reached_s, self.stamps.offset_s)
        return steady_s + min(max(least_s, reached_s), most_s)

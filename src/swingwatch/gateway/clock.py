"""Cluster time for a gateway or its client: the latest that it can be, by which nothing old passes
for new."""

import math
import statistics
import time

from swingwatch.protocol.follower import DOUBT_S, Bounds, Follower

VOTE_LASTS_S = 4.0
JUMP_S = 1.0
VERDICT_WITHIN_S = 1.0  # of a jump of the clocks, the coordinators say whether they share it
QUEUED_S = 0.25  # what is read this soon after a jump may have been sent before it
GUESS_ERROR_S = 3.0  # a guess may have waited this long to be read
LEDGER = ""  # as a source


class ClusterClock(Follower):
    def __init__(self) -> None:
        super().__init__(VOTE_LASTS_S)
        self.samples_ahead_s: float | None = None  # while the samples dispute this time
        self.said_behind = False  # the coordinators think that they may have been suspended
        self.ledger_trip_s = 0.0  # of the first read: records can have waited so long on the way
        self._own_s, self._jumped_at_s = math.inf, -math.inf
        self._guesses_s: dict[str, float] = {}

    @property
    def is_known(self) -> bool:
        """New records must do for a gateway that has reached no coordinator."""
        by_records = self.sources.keys() == {LEDGER} and self.ledger_trip_s < DOUBT_S
        return by_records or self.bounds.most_s < math.inf

    def may_be_behind(self) -> bool:
        """The monotonic clock stands still in a suspend, which looks like a jump of the wall's."""
        steady_s, before_s = time.monotonic(), self._own_s
        self._own_s = time.time() - time.monotonic()
        if self._own_s - before_s > JUMP_S:
            self._jumped_at_s, self.votes_from_s = steady_s, steady_s + QUEUED_S
        if self.said_behind or steady_s - self._jumped_at_s < VERDICT_WITHIN_S:
            return True
        heard_s = (at_s for name, (at_s, _) in self.sources.items() if name != LEDGER)
        is_heard = max(heard_s, default=-math.inf) > self.votes_from_s
        return not is_heard and self._own_s - self.offset_s() > JUMP_S

    def report(self, source: str, time_s: float, most_offset_s: float) -> None:
        steady_s = time.monotonic()
        self.told(source, Bounds(time_s - steady_s, most_offset_s), steady_s, time.time())

    def at_least(self, time_s: float) -> None:
        """A record of any age proves that its moment has passed, unless the time steps back."""
        if len(self.sources) > 1:  # the others would tell of a step
            self.sources.pop(LEDGER, None)
        self.report(LEDGER, time_s, math.inf)

    def guess(self, node: str, time_s: float) -> None:
        """Another node's unconfirmed time. Most of these can outvote this machine's clock."""
        self._guesses_s[node] = time_s - time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() + self.offset_s()

    def offset_s(self) -> float:
        """Cluster time less the monotonic clock. It changes only when the time is corrected."""
        least_s, most_s = self.bounds
        if most_s < math.inf:
            return most_s
        if self.sources.keys() - {LEDGER}:  # until the next round trip
            return least_s
        own_s = time.time() - time.monotonic()
        guessed_s = statistics.median_low([own_s, *self._guesses_s.values()])
        return max(guessed_s if abs(guessed_s - own_s) > GUESS_ERROR_S else own_s, least_s)

"""A gateway's time as a client can know it, over a link that may hold heartbeats up."""

import math
import time

MOST_LAG_S = 0.5  # a heartbeat that is further behind is a reason to measure again


class StreamTime:
    """A heartbeat waits in the same queue as the records, so it can prove that it is later than
    was thought, but never that it is earlier. Only a round trip bounds the time on both sides."""

    def __init__(self) -> None:
        self._offset_s = -math.inf  # the gateway's time, less this machine's monotonic clock

    @property
    def is_known(self) -> bool:
        return math.isfinite(self._offset_s)

    def now_s(self) -> float:
        return time.monotonic() + self._offset_s

    def measured(self, time_s: float, asked_s: float) -> None:
        """The gateway said `time_s` between `asked_s`, on the monotonic clock, and now."""
        now_s = time.monotonic()
        least_s, most_s = time_s - now_s, time_s - asked_s
        own_s = time.time() - now_s
        if self.is_known:  # a slow round trip must not undo a quick one
            self._offset_s = min(max(self._offset_s, least_s), most_s)
        elif most_s - least_s <= MOST_LAG_S and least_s <= own_s <= most_s:
            self._offset_s = own_s
        else:  # the latest possible time lets nothing old pass as current
            self._offset_s = most_s

    def heard(self, time_s: float) -> bool:
        """Takes a later heartbeat. Returns whether it lags: the link or the time is then wrong."""
        self._offset_s = max(self._offset_s, time_s - time.monotonic())
        return self.now_s() - time_s > MOST_LAG_S

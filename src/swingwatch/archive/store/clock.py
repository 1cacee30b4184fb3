"""What time a store may take it to be, when clocks can be wrong, and all in the same way."""

import time
from collections import deque
from collections.abc import Callable, Iterable

HEARD_FOR_S = 30.0
SAMPLES_LAG_S = 30.0  # from a sample's timestamp until a store knows that it is acknowledged


def _uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)  # cannot be set, and counts through suspend


class StoreClock:
    def __init__(
        self,
        machine: str,
        retention_s: float,
        wall: Callable[[], float] = time.time,
        uptime: Callable[[], float] = _uptime_s,
    ) -> None:
        self.wall = wall
        self._machine, self._retention_s, self._uptime = machine, retention_s, uptime
        self._started_s = uptime()
        self._offsets: deque[tuple[float, float]] = deque()  # (seen at, wall - uptime), ascending
        self._highest_offset_s = wall() - self._started_s
        self._sampled_s: float | None = None
        self._held_back: set[tuple[float, float]] = set()  # the offsets that stand for stops
        self._resumed_s = self._started_s
        self._heard: dict[str, tuple[float, float, float]] = {}  # at, its wall, its trusted

    @property
    def has_samples(self) -> bool:
        return self._sampled_s is not None

    def resume(self, stops: Iterable[tuple[float, float]]) -> None:
        """Before the first `sampled`. For each stop that is not to count yet: the time at which
        the store would have started without it and the later ones, and for how long that holds."""
        self._look()
        for start_s, wait_s in sorted(stops, reverse=True):
            self._hold_back(start_s, wait_s)

    def start_afresh(self) -> None:
        """Forgets the stops, to `resume` with fewer. Jumps that it has seen still do not count."""
        self._offsets = deque(each for each in self._offsets if each not in self._held_back)
        self._held_back, self._sampled_s, self._resumed_s = set(), None, self._uptime()

    def ran_s(self) -> tuple[int, int]:
        """From when until when this store has run, by its clock as it is now."""
        wall_s = self.wall()
        return int(wall_s - (self._uptime() - self._started_s)), int(wall_s)

    def sampled(self, newest_s: float) -> None:
        """The samples have reached that time. A stop cannot be told from a jump of the clock, so
        the store takes it that it started when the first samples that it knows of ended."""
        if self._sampled_s is None:
            self._look()
            self._hold_back(newest_s, self._retention_s)
            self._highest_offset_s = max(self._highest_offset_s, newest_s - self._uptime())
        self._sampled_s = newest_s

    def trusted_s(self) -> float:
        """The wall clock, but a jump ahead counts only once it has lasted a whole retention, and
        the samples have made it too. With no samples, no time is trusted for one retention."""
        is_new = self._sampled_s is None and self._uptime() - self._started_s < self._retention_s
        return 0.0 if is_new else self._lowest_s()

    def hear(self, machine: str, wall_s: float, trusted_s: float) -> None:
        if machine != self._machine:
            self._heard[machine] = (self._uptime(), wall_s, trusted_s)

    def surely_past_s(self) -> float | None:
        """A time that the clocks of two machines have both reached."""
        times_s = sorted([self.trusted_s(), *(trusted_s for _, trusted_s in self._others())])
        return times_s[-2] if len(times_s) >= 2 else None

    def consensus_s(self) -> float:
        """The median wall clock, or its own if there are too few to outvote it."""
        times_s = sorted([self.wall(), *(wall_s for wall_s, _ in self._others())])
        return times_s[len(times_s) // 2] if len(times_s) >= 3 else self.wall()

    def possible_s(self) -> tuple[float, float]:
        """The earliest and the latest time that it could be. An area drops what is refused."""
        reached_s = min(self.wall(), self._sampled_s or 0.0)  # by both the clock and the samples
        times_s = [max(self._lowest_s(), reached_s), self._uptime() + self._highest_offset_s]
        times_s += [wall_s for wall_s, _ in self._others()]
        return min(times_s), max(times_s)

    def _hold_back(self, start_s: float, wait_s: float) -> None:
        offset_s = round(start_s - self._resumed_s)
        if offset_s < self._offsets[0][1]:
            self._offsets.appendleft((self._resumed_s + wait_s - self._retention_s, offset_s))
            self._held_back.add(self._offsets[0])

    def _lowest_s(self) -> float:
        return self._look() + self._offsets[0][1] - 1

    def _look(self) -> float:
        """Reads the wall clock, and returns the uptime."""
        now_s, offsets = self._uptime(), self._offsets
        offset_s = round(self.wall() - now_s)
        self._highest_offset_s = max(self._highest_offset_s, offset_s)
        while offsets and offsets[-1][1] >= offset_s:
            offsets.pop()
        offsets.append((now_s, offset_s))
        while offsets[0][0] < now_s - self._retention_s and self._confirms(now_s + offsets[1][1]):
            offsets.popleft()
        return now_s

    def _confirms(self, time_s: float) -> bool:
        return self._sampled_s is None or self._sampled_s >= time_s - SAMPLES_LAG_S

    def _others(self) -> list[tuple[float, float]]:
        now_s = self._uptime()
        return [
            (wall_s + now_s - at_s, trusted_s + now_s - at_s)
            for at_s, wall_s, trusted_s in self._heard.values()
            if now_s - at_s < HEARD_FOR_S
        ]

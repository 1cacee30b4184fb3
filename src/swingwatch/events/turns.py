"""Shares a budget of work among the areas that cause it (start-time fair queueing)."""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Generic, TypeVar

from msgspec import Struct

MOST_WAITING = 500  # jobs of one area

Job = TypeVar("Job")


class Turns(Struct, Generic[Job]):
    """The area that has used least goes next, so a liar's costly jobs mostly delay its own."""

    waiting: dict[int, list[Job]] = {}
    used: dict[int, float] = {}
    clock: float = 0.0  # what the last area to go had used, so that an idle one saves nothing up

    def add(self, area: int, job: Job) -> bool:
        """False if that area has no room for it."""
        jobs = self.waiting.setdefault(area, [])
        if has_room := len(jobs) < MOST_WAITING:
            jobs.append(job)
            self.used[area] = max(self.used.get(area, 0.0), self.clock)
        return has_room

    def spend(self, budget: float, do: Callable[[int, Job], float]) -> None:
        """`do` takes an area and its job, and returns the cost. It may add jobs for that area.
        The last job may overdraw the budget."""
        line = sorted((self.used[area], place, area) for place, area in enumerate(self.waiting))
        while line and budget > 0:
            self.clock, place, area = heappop(line)
            job = self.waiting[area].pop(0)
            if not self.waiting[area]:
                del self.waiting[area]
            cost = do(area, job)
            self.used[area] += cost
            budget -= cost
            if area in self.waiting:
                heappush(line, (self.used[area], place, area))

"""Simulated time, processes and links."""

import heapq
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from math import inf
from random import Random

Action = Callable[[], object]


@dataclass(frozen=True)
class Weather:
    mean_delay_s: float = 0.002
    loss: float = 0.0
    duplication: float = 0.0


class Network:
    def __init__(self, chance: Random, now_s: float) -> None:
        self.chance, self.now_s = chance, now_s
        self.weather = Weather()
        self.cuts: Counter[tuple[str, str]] = Counter()  # (from, to); faults may overlap
        self.lags_s: dict[tuple[str, str], float] = {}  # (from, to)
        self._constraints: list[tuple[float, int, Action]] = []
        self._order = count()

    def after(self, delay_s: float, action: Action) -> None:
        heapq.heappush(self._constraints, (self.now_s + delay_s, next(self._order), action))

    def run_until(self, until_s: float) -> None:
        while self._constraints and self._constraints[0][0] <= until_s:
            self.now_s, _, action = heapq.heappop(self._constraints)
            action()
        self.now_s = until_s

    def is_cut(self, source: str, destination: str) -> bool:
        return self.cuts.get((source, destination), 0) > 0

    def delay_s(self) -> float:
        return self.chance.expovariate(1 / self.weather.mean_delay_s)

    def carry(self, source: str, destination: "Process", action: Action) -> None:
        """Delays differ, so messages overtake each other, which TCP would never allow."""
        if self.is_cut(source, destination.name) or self.chance.random() < self.weather.loss:
            return
        for _ in range(1 + (self.chance.random() < self.weather.duplication)):
            lag_s = self.lags_s.get((source, destination.name), 0.0)
            destination.schedule(lag_s + self.delay_s(), action)


class Process:
    """Something with a `poll`, which can be paused, killed and started afresh."""

    def __init__(self, name: str, network: Network) -> None:
        self.name, self.network = name, network
        self.alive = False
        self.paused_until_s = -inf
        self.clock_error_s = 0.0
        self._life = 0
        self._booted_at_s = 0.0
        self._poll_at_s = inf

    @property
    def steady_s(self) -> float:
        return self.network.now_s - self._booted_at_s

    @property
    def wall_s(self) -> float:
        return self.network.now_s + self.clock_error_s

    def start(self) -> None:
        self.alive, self._life = True, self._life + 1
        self._booted_at_s, self._poll_at_s = self.network.now_s, inf
        self.paused_until_s = -inf
        self.schedule(0.0, lambda: None)

    def poll(self) -> float:
        raise NotImplementedError

    def schedule(self, delay_s: float, action: Action) -> None:
        life = self._life
        self.network.after(delay_s, lambda: self._act(life, action))

    def _act(self, life: int, action: Action) -> None:
        now_s = self.network.now_s
        if not self.alive or life != self._life:
            return
        if now_s < self.paused_until_s:
            self.schedule(self.paused_until_s - now_s + 1e-6, action)
            return
        if action() is False:  # the event can wait
            return
        wait_s = max(self.poll() - self.steady_s, 1e-4)
        if not now_s < self._poll_at_s <= now_s + wait_s + 1e-6:
            self._poll_at_s = now_s + wait_s
            self.schedule(wait_s, lambda: None)

"""A scenario's grid events, as power injections and as changes to the poles."""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Floats
from swingwatch.errors import UserError
from swingwatch.simulator.chance import generator
from swingwatch.simulator.grid import Grid, frequency_hz, pole_at
from swingwatch.simulator.scenario import (
    DampingChange,
    Forced,
    Injecting,
    LimitCycle,
    Scenario,
    ShortCircuit,
    Trip,
)

SHORT_CIRCUIT_S = 0.1
REDISPATCH_S = 120.0  # other plants take over a tripped one's load at this pace
TRIP_S = 12 * REDISPATCH_S
MAX_GROWTH = 1000.0
LIMIT_CYCLE_GROWTH = 30.0  # from its start to its full size


@dataclass(frozen=True)
class Injection:
    """Modal forces `force` times Σ weight exp(rate (t - start_s)), over [start_s, end_s)."""

    event: Injecting
    area: int
    start_s: float
    end_s: float
    force: Floats  # [undamped mode]
    rates: Complexes
    weights: Complexes

    @property
    def tones_hz(self) -> Floats:
        return frequency_hz(self.rates[self.rates.imag > 0])

    def terms(self, times_s: Floats) -> Complexes:
        """[term, time]"""
        since_s = times_s - self.start_s
        active = (since_s > -1e-6) & (times_s < self.end_s - 1e-6)
        waves: Complexes = np.exp(np.outer(self.rates, since_s * active)) * active
        return self.weights[:, None] * waves


@dataclass(frozen=True)
class Cycle(Injection):
    """The power that makes a mode's amplitude A follow Van der Pol's dA/dt = growth A (1 - A²).

    A controller that feeds the mode back gives just this power, so the mode truly has the poles of
    `seen_poles`. Written as a function of time, it keeps the grid linear.
    """

    mode: int
    pole: complex  # without the controller
    growth: float  # in 1/s

    @property
    def tones_hz(self) -> Floats:
        return np.empty(0)

    def terms(self, times_s: Floats) -> Complexes:
        size = np.sqrt(self._power(times_s))
        undamping = 1 - self.seen_poles(times_s).real / self.pole.real
        return np.asarray(super().terms(times_s) * size * undamping)

    def seen_poles(self, times_s: Floats) -> Complexes:
        return np.asarray(self.growth * (1 - self._power(times_s)) + 1j * self.pole.imag)

    def size_mhz(self, time_s: float) -> float:
        """Of the cycle alone, as rms over the areas."""
        assert isinstance(self.event, LimitCycle)
        return self.event.size_mhz * float(np.sqrt(self._power(np.array(time_s))))

    def _power(self, times_s: Floats) -> Floats:
        fading = np.exp(-2 * self.growth * (times_s - self.start_s).clip(0))
        return np.asarray(1 / (1 + (LIMIT_CYCLE_GROWTH**2 - 1) * fading))


def _lasts_s(event: Injecting) -> float:
    if isinstance(event, Forced | LimitCycle):
        return event.for_s
    return TRIP_S if isinstance(event, Trip) else SHORT_CIRCUIT_S


class Events:
    def __init__(self, scenario: Scenario, grid: Grid, seed: int) -> None:
        self._grid, self._seed = grid, seed
        self._injecting = [e for e in scenario.events if not isinstance(e, DampingChange)]
        self._changes = [e for e in scenario.events if isinstance(e, DampingChange)]
        self._injection = lru_cache(maxsize=256)(self._make_injection)
        for event in scenario.events:
            self._check(event)

    def injections(self, from_s: float, to_s: float) -> list[Injection]:
        """Those that act at some time in [from_s, to_s)."""
        return [
            self._injection(index, number, start_s)
            for index, event in enumerate(self._injecting)
            for number, start_s in event.starts(from_s - _lasts_s(event), to_s)
        ]

    def poles(self, times_s: Floats) -> Complexes:
        """[coupled state, time]"""
        poles = np.repeat(self._grid.poles[:, None], len(times_s), axis=1)
        for change in self._changes:
            mode = self._mode_of(change)
            for _, start_s in change.starts(times_s[0] - change.for_s, times_s[-1] + 1e-6):
                since_s = times_s - start_s
                reached = np.clip((since_s + 1e-6) / max(change.ramp_s, 1e-9), 0, 1)
                reached *= since_s < change.for_s
                poles[mode] += reached * (self._changed_pole(change) - poles[mode])
        return poles

    def seen_poles(self, times_s: Floats) -> Complexes:
        """As `poles`, with the controls that drive limit cycles counted as part of the grid."""
        poles = self.poles(times_s)
        for cycle in self.injections(times_s[0], times_s[-1] + 1e-6):
            if isinstance(cycle, Cycle):
                on = (times_s >= cycle.start_s) & (times_s < cycle.end_s)
                poles[cycle.mode, on] = cycle.seen_poles(times_s[on])
        return poles

    def calm_since_s(self, start_s: float, end_s: float) -> float:
        """When the last disturbance in [start_s, end_s) ended, or start_s if there is none.

        A tone that starts or stops is a disturbance, and so is a change of damping that takes
        less than a window.
        """
        spans = []
        for injection in self.injections(start_s, end_s):
            if isinstance(injection.event, ShortCircuit):
                spans.append((injection.start_s, injection.end_s))
            else:
                spans.append((injection.start_s, injection.start_s))
            if isinstance(injection.event, Forced | LimitCycle):
                spans.append((injection.end_s, injection.end_s))
        for change in self._changes:
            for _, at_s in change.starts(start_s - change.for_s, end_s):
                spans.append((at_s + change.for_s, at_s + change.for_s))
                if change.ramp_s < WINDOW_S:
                    spans.append((at_s, at_s + change.ramp_s))
        return min(end_s, max([start_s, *(last for first, last in spans if first < end_s)]))

    def _mode_of(self, change: DampingChange | LimitCycle) -> int:
        return self._grid.widest_mode if change.mode is None else change.mode

    def _changed_pole(self, change: DampingChange) -> complex:
        hz = frequency_hz(self._grid.poles)[self._mode_of(change)]
        return pole_at(hz, change.damping_pct)

    def _check(self, event: Injecting | DampingChange) -> None:
        grid = self._grid
        if not isinstance(event, ShortCircuit | Trip) and (event.mode or 0) >= grid.swings:
            raise UserError(f"the scenario names mode {event.mode}; the last is {grid.swings - 1}")
        if not isinstance(event, DampingChange):
            if (event.area or 0) >= grid.areas:
                raise UserError(f"the scenario names area {event.area} of only {grid.areas}")
            return
        growth = self._changed_pole(event).real * event.for_s
        decay = -grid.poles[self._mode_of(event)].real * ((event.every_s or math.inf) - event.for_s)
        if growth > min(math.log(MAX_GROWTH), decay):
            raise UserError(
                f"damping of {event.damping_pct}% at {event.at_s} s would grow beyond what a linear"
                " grid can stand for: shorten for_s, or lengthen every_s"
            )

    def _make_injection(self, index: int, number: int, start_s: float) -> Injection:
        grid, event = self._grid, self._injecting[index]
        rng = generator(self._seed, "event", index, number)
        area = int(rng.integers(grid.areas)) if event.area is None else event.area
        start_s = math.ceil(start_s * RATE_HZ - 1e-6) / RATE_HZ
        if isinstance(event, LimitCycle):
            return self._cycle(event, start_s)
        if isinstance(event, Forced):
            force = grid.undamped[area]
            rates, weights = self._tones(event)
            size_hz = np.sqrt(np.mean(np.abs(grid.response(force, rates[0])) ** 2))
        elif isinstance(event, Trip):
            force = -self._footprint(area, rng) @ grid.undamped
            rates, weights = np.array([-1 / REDISPATCH_S + 0j]), np.ones(1, complex)
            if event.swing_mhz is not None:
                force = self._with_fall(force, event.swing_mhz / 1000, event.size_mhz / 1000)
            size_hz = self._nadir_hz(force)
        else:
            force = self._footprint(area, rng) @ grid.undamped
            rates, weights = np.zeros(1, complex), np.ones(1, complex)
            size_hz = self._swing_hz(force, SHORT_CIRCUIT_S)
        force = force * event.size_mhz / 1000 / size_hz
        return Injection(event, area, start_s, start_s + _lasts_s(event), force, rates, weights)

    def _cycle(self, event: LimitCycle, start_s: float) -> Cycle:
        grid, mode = self._grid, self._mode_of(event)
        area = int(np.abs(grid.shapes[:, mode]).argmax()) if event.area is None else event.area
        force, pole = grid.undamped[area], complex(grid.poles[mode])
        rates, weights = np.array([1j, -1j]) * pole.imag, np.full(2, 0.5 + 0j)
        size_hz = np.sqrt(np.mean(np.abs(grid.response(force, rates[0])) ** 2))
        force = force * event.size_mhz / 1000 / size_hz
        growth = pole_at(pole.imag / (2 * np.pi), event.damping_pct).real
        span_s = start_s, start_s + event.for_s
        return Cycle(event, area, *span_s, force, rates, weights, mode, pole, growth)

    def _with_fall(self, step: Floats, swing_hz: float, fall_hz: float) -> Floats:
        """Sizes a step by its swing, and makes up the fall with a loss that all machines share."""
        step = step * swing_hz / self._swing_hz(step, 1 / self._grid.poles[: self._grid.modes])
        shared = -self._grid.inertia @ self._grid.undamped
        return np.asarray(step + shared * (fall_hz - self._nadir_hz(step)) / self._nadir_hz(shared))

    def _footprint(self, area: int, rng: np.random.Generator) -> Floats:
        """Power at each machine: the area's own, and a share for a quarter of its region."""
        grid = self._grid
        region = np.flatnonzero(grid.region == grid.region[area])
        power = np.zeros(grid.areas)
        near = rng.choice(region, len(region) // 4, replace=False)
        power[near] = rng.uniform(0.3, 1, len(near))
        power[area] = 1
        return power * grid.inertia

    def _tones(self, event: Forced) -> tuple[Complexes, Complexes]:
        hz = event.frequency_hz or self._grid.unused_hz
        if event.mode is not None:
            hz = frequency_hz(self._grid.poles)[event.mode]
        orders = np.arange(1, RATE_HZ / 2 / hz, 2) if event.waveform == "square" else np.ones(1)
        turns: Complexes = np.concatenate([2j * orders, -2j * orders])
        return np.pi * hz * turns, np.reciprocal(turns)

    def _swing_hz(self, force: Floats, lasts_s: float | Complexes) -> float:
        grid = self._grid
        states = grid.inputs[: grid.modes] @ force[: grid.coupled] * lasts_s
        amplitudes = np.abs(grid.shapes[:, : grid.modes] * states)
        return float(np.sqrt((amplitudes**2).sum(1).mean() / 2))

    def _nadir_hz(self, step: Floats) -> float:
        grid, times_s = self._grid, np.linspace(0, 30, 121)
        residues = grid.shapes.mean(0) * (grid.inputs @ step[: grid.coupled]) / grid.poles
        return float(np.abs((residues @ np.expm1(np.outer(grid.poles, times_s))).real).max())

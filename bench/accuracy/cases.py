"""What the benchmark throws at the estimator: stories of the grid, and attacks on the areas."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import get_args

import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import Floats
from swingwatch.simulator.chance import generator
from swingwatch.simulator.grid import build_grid, frequency_hz
from swingwatch.simulator.liars import ATTACKS as LYING_ATTACKS
from swingwatch.simulator.scenario import (
    DampingChange,
    FamilyName,
    Forced,
    Forgery,
    GridSettings,
    Liars,
    LimitCycle,
    LinkFault,
    Scenario,
    SensorFault,
    ShortCircuit,
    Trip,
)

HELD_OUT_FAMILY: FamilyName = "meshed"
FIRST_HELD_OUT_SEED = 1000
FAMILIES: tuple[FamilyName, ...] = get_args(FamilyName)
# Each with the size of its events. Heavily damped grids need harder ones to have anything
# answerable, and real ones are a fifth of the usual.
GRIDS: dict[str, tuple[GridSettings, float]] = {
    **{name: (GridSettings(family=name), 2 if name == "damped" else 1) for name in FAMILIES},
    "scattered": (GridSettings(family="crowded", damping_range_pct=(2, 20)), 1),
    "fast": (GridSettings(family="stiff", top_hz=1.9), 1),
    "faint": (GridSettings(damping_range_pct=(4, 15), ambient_mhz=0.3, noise_mhz=2), 0.2),
}
FIRST_END_S, LAST_END_S = 32, 70  # so each ringdown is followed for 40 s
NO_ATTACK, MIXED, OVER_BUDGET = "none", "mixed", "over_budget"
OVER_BUDGET_SHARE = 0.3


@dataclass(frozen=True)
class Draw:
    """The random sizes and times of one story."""

    rng: np.random.Generator
    onset_s: float
    scale: float
    modes_hz: Callable[[], Floats]  # the grid's inter-area modes

    def between(self, low: float, high: float) -> float:
        return float(self.rng.uniform(low, high))

    def short_circuit(self, after_s: float = 0.0, least_mhz: float = 35.0) -> ShortCircuit:
        size_mhz = least_mhz * self.scale * (120 / least_mhz) ** self.between(0, 1)
        return ShortCircuit(at_s=self.onset_s + after_s, size_mhz=size_mhz)

    def tone(self) -> Forced:
        return Forced(at_s=0, size_mhz=self.between(8, 30) * min(self.scale, 1))


def _changing(draw: Draw) -> Scenario:
    stepped = draw.between(0, 1) < 0.5
    change = DampingChange(
        at_s=draw.onset_s + (draw.between(2, 8) if stepped else -10),
        ramp_s=0 if stepped else 40,
        damping_pct=draw.between(1, 9),
    )
    return Scenario(events=[draw.short_circuit(), change])


def _left_at(draw: Draw, least_pct: float, most_pct: float, size_mhz: float) -> Scenario:
    """A fault rings the grid, and leaves one mode with another damping."""
    change = DampingChange(
        at_s=draw.onset_s, for_s=40, damping_pct=draw.between(least_pct, most_pct)
    )
    return Scenario(
        events=[ShortCircuit(at_s=draw.onset_s, size_mhz=size_mhz * min(draw.scale, 1)), change]
    )


def _tone_starts(draw: Draw) -> Scenario:
    mode = int(draw.rng.integers(3)) if draw.between(0, 1) < 0.5 else None
    return Scenario(events=[replace(draw.tone(), at_s=draw.onset_s, mode=mode)])


def _tone_stops(draw: Draw) -> Scenario:
    return _with_tone(draw, mode=int(draw.rng.integers(3)), for_s=draw.onset_s - draw.between(0, 8))


def _bad_sensors(draw: Draw) -> Scenario:
    kinds = get_args(SensorFault.__annotations__["kind"])
    faults = [SensorFault(kind=kind, share=0.3, from_s=draw.between(0, 45)) for kind in kinds]
    return Scenario(events=[draw.short_circuit()], sensor_faults=faults)


def _bad_links(draw: Draw) -> Scenario:
    down_s = draw.between(20, 45)
    faults = [
        LinkFault(kind="loss", share=0.3),
        LinkFault(kind="outage", share=0.05, from_s=down_s, until_s=down_s + draw.between(0.3, 15)),
        LinkFault(kind="late", share=0.1, strength=draw.between(0.1, 1.5)),
        LinkFault(kind="reorder", share=0.2),
        LinkFault(kind="clock_drift", share=0.05, strength=draw.between(-1000, 1000)),
        LinkFault(kind="clock_step", share=0.05, from_s=draw.between(20, 45)),
    ]
    return Scenario(events=[draw.short_circuit()], link_faults=faults)


def _with_tone(draw: Draw, **how: object) -> Scenario:
    return Scenario(events=[draw.short_circuit(), replace(draw.tone(), **how)])


def _small_trip(draw: Draw) -> Scenario:
    swing_mhz = draw.between(5, 25)
    fall_mhz = swing_mhz * draw.between(2, 6)
    return Scenario(events=[Trip(at_s=draw.onset_s, size_mhz=fall_mhz, swing_mhz=swing_mhz)])


def _limit_cycle(draw: Draw) -> Scenario:
    growth = LimitCycle(at_s=0, size_mhz=draw.tone().size_mhz, damping_pct=draw.between(-6, -2))
    return Scenario(events=[growth])


def _local_mode(draw: Draw) -> Scenario:
    """One plant's mode loses its damping as a fault rings the grid."""
    mode = int(draw.rng.integers(6, 12))
    change = DampingChange(
        at_s=draw.onset_s, for_s=60, damping_pct=draw.between(-0.5, 2), mode=mode
    )
    return Scenario(events=[draw.short_circuit(), change])


def _close_pair(draw: Draw) -> Scenario:
    """One of the closest two modes is poorly damped. Run it on the family `close`."""
    mode = int(np.diff(draw.modes_hz()).argmin() + draw.rng.integers(2))
    change = DampingChange(at_s=0, damping_pct=draw.between(0.7, 3), mode=mode)
    return Scenario(events=[draw.short_circuit(), change])


def _beside_tone(draw: Draw) -> Scenario:
    """A steady tone lies just far enough from a mode to leave it answerable."""
    apart_hz = draw.between(0.1, 0.16) * draw.rng.choice([-1, 1])
    return _with_tone(
        draw, frequency_hz=max(float(draw.rng.choice(draw.modes_hz()) + apart_hz), 0.1)
    )


STORIES: dict[str, Callable[[Draw], Scenario]] = {
    "ringdown": lambda d: Scenario(events=[d.short_circuit()]),
    "overlap": lambda d: Scenario(events=[d.short_circuit(), d.short_circuit(d.between(2, 16), 5)]),
    "trip": lambda d: Scenario(
        events=[Trip(at_s=d.onset_s, size_mhz=d.between(150, 600) * min(d.scale, 1))]
    ),
    "changing": _changing,
    "unstable": lambda d: _left_at(d, -1.5, -0.2, 30),
    "bad_sensors": _bad_sensors,
    "bad_links": _bad_links,
    "forced": _with_tone,
    "resonant": lambda d: _with_tone(d, mode=int(d.rng.integers(3))),
    "square": lambda d: _with_tone(d, waveform="square", frequency_hz=d.between(0.15, 0.9)),
    "above_band": lambda d: _with_tone(d, frequency_hz=d.between(1.2, 2.4)),
}
PLAIN_STORIES = tuple(STORIES)  # on the five families, these are the benchmark's core
STORIES |= {
    "near_zero": lambda d: _left_at(d, -0.2, 1, 30),
    "any_damping": lambda d: _left_at(d, -2, 20, d.between(20, 80)),
    "tone_starts": _tone_starts,
    "tone_stops": _tone_stops,
    "small_trip": _small_trip,
    "limit_cycle": _limit_cycle,
    "local_mode": _local_mode,
    "close_pair": _close_pair,
    "beside_tone": _beside_tone,
}
QUIET = "quiet"

FORGERIES = {
    "blatant": Forgery(kind="blatant"),
    "nan": Forgery(kind="nan"),
    "replay": Forgery(kind="replay", strength=20),
    "invented": Forgery(kind="invented"),
    "calm_2": Forgery(kind="calm", strength=2),
    "calm_10": Forgery(kind="calm", strength=10),
    "calm_faded": Forgery(kind="calm", from_s=FIRST_END_S, fade_s=15),
}
LIES = {
    **{name: Liars(attack=name) for name in LYING_ATTACKS},
    # These two are just strong enough to move plain ADMM by over half a point.
    "slow_poisoning_weak": Liars(attack="slow_poisoning", strength=0.03),
    "informed_poisoning_weak": Liars(attack="informed_poisoning", strength=2),
}
ATTACKS = (*FORGERIES, *LIES, MIXED, OVER_BUDGET)


@dataclass(frozen=True)
class Case:
    family: str  # one of GRIDS
    story: str
    areas: int
    seed: int
    attacks: tuple[str, ...] = ()
    last_end_s: int = LAST_END_S

    def __str__(self) -> str:
        return f"{self.family}/{self.story}/{self.areas}/{self.seed}"

    @property
    def is_core(self) -> bool:
        return self.family in FAMILIES and self.story in (*PLAIN_STORIES, QUIET)

    @property
    def onset_s(self) -> float:
        return generator(self.seed, "onset").uniform(FIRST_END_S - 4, FIRST_END_S - 2)

    def _modes_hz(self) -> Floats:
        grid = build_grid(GRIDS[self.family][0], self.areas, self.seed)
        return frequency_hz(grid.poles[: grid.modes])

    def scenario(self, attack: str = NO_ATTACK) -> Scenario:
        """Every attack within the budget falls on the same areas: a third of the time at random."""
        grid, scale = GRIDS[self.family]
        draw = Draw(generator(self.seed, self.story), self.onset_s, scale, self._modes_hz)
        scenario = Scenario() if self.story == QUIET else STORIES[self.story](draw)
        choose = "random" if generator(self.seed, "choice").random() < 1 / 3 else "leverage"
        names = [attack]
        if attack == MIXED:
            names = draw.rng.permutation([*FORGERIES, *LIES]).tolist()
        forgeries = [FORGERIES[name] for name in names if name in FORGERIES]
        if attack == OVER_BUDGET:
            forgeries = [replace(FORGERIES["calm_10"], share=OVER_BUDGET_SHARE)]
        return replace(
            scenario,
            grid=grid,
            forgeries=[replace(forgery, choose=choose) for forgery in forgeries],
            liars=[replace(LIES[name], choose=choose) for name in names if name in LIES],
        )

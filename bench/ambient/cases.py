"""Simulated grids for the ambient series, and what could be known of their modes."""

from dataclasses import dataclass, field
from typing import Any, get_args

import msgspec
import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.simulator.grid import Grid, frequency_hz
from swingwatch.simulator.scenario import FamilyName, Scenario
from swingwatch.simulator.world import World

SEEN_SHARE = 0.5  # an area sees a mode that makes this much of its spectrum at the mode's peak
# `mixed` has no law of damping, which tests the prior that a grid's modes are damped alike.
GRIDS: dict[str, dict[str, Any]] = {family: {"family": family} for family in get_args(FamilyName)}
GRIDS["mixed"] = {"family": "stiff", "damping_range_pct": (2, 20), "least_damping_pct": 0}


def _tone(size_mhz: float, **more: object) -> dict[str, Any]:
    return {"events": [{"kind": "forced", "at_s": 0, "size_mhz": size_mhz, **more}]}


TROUBLES: dict[str, dict[str, Any]] = {
    "none": {},
    "ringdowns": {
        "events": [
            {"kind": "short_circuit", "at_s": 100, "every_s": 330, "size_mhz": 60},
            {"kind": "short_circuit", "at_s": 250, "every_s": 400, "size_mhz": 4},
            {"kind": "trip", "at_s": 900},
        ]
    },
    "a fault every 36 s": {"events": [{"kind": "short_circuit", "at_s": 7, "every_s": 36}]},
    "a fault every 90 s": {"events": [{"kind": "short_circuit", "at_s": 7, "every_s": 90}]},
    "a mode at 1%": {"events": [{"kind": "damping", "at_s": 0, "damping_pct": 1.0}]},
    "a mode at 2% for the last 10 minutes": {
        "events": [{"kind": "damping", "at_s": 600, "damping_pct": 2.0}]
    },
    "gaps and bad sensors": {
        "link_faults": [
            {"kind": "loss", "share": 0.3, "strength": 0.05},
            *(
                {"kind": "outage", "share": 0.5, "from_s": at_s, "until_s": at_s + for_s}
                for at_s, for_s in ((150, 3), (400, 60), (700, 10), (1000, 1))
            ),
        ],
        "sensor_faults": [
            {"kind": kind, "share": 0.3, "from_s": 170 * turn}
            for turn, kind in enumerate(("spiking", "noisy", "frozen", "zeroed", "quantised"))
        ],
    },
    "steady tone": _tone(15),
    "square wave that starts late": _tone(15, at_s=800, waveform="square"),
    "resonant tone": _tone(15, mode=1),
    "resonant tone for 3 minutes": _tone(15, mode=1, at_s=500, for_s=180),
    "faint resonant tone": _tone(1, mode=1),
    "faint tone for 5 minutes": _tone(1.5, at_s=500, for_s=300),
    "faint resonant tone for 5 minutes": _tone(1.5, mode=1, at_s=500, for_s=300),
    "fainter resonant tone for 5 minutes": _tone(1, mode=1, at_s=500, for_s=300),
    "faint resonant tone for the last 5 minutes": _tone(1.5, mode=1, at_s=900),
    "faint resonant tone for 2 minutes in 6": _tone(1.5, mode=1, at_s=100, for_s=120, every_s=360),
    "faint tone that comes and goes beside a mode": {},  # each grid draws its own
}


@dataclass(frozen=True)
class Case:
    family: str
    trouble: str
    areas: int
    seed: int
    noisy: bool = field(default=True, repr=False)

    def world(self) -> World:
        """Every other grid is healthy, and the rest have modes down to about 2%."""
        grid = {"least_damping_pct": 6.0 * (self.seed % 2)} | GRIDS[self.family]
        grid["ambient_mhz"] = 1.0 if self.trouble != "none" or self.seed % 3 else 0.25
        grid |= {} if self.noisy else {"noise_mhz": 0.01}
        hostile = [{"attack": "any", "count": self.areas // 10}]
        table = {"grid": grid, "liars": hostile, **TROUBLES[self.trouble]}
        if "beside a mode" in self.trouble:
            table |= _tone_beside(World(msgspec.convert(table, Scenario), self.areas, self.seed))
        return World(msgspec.convert(table, Scenario), self.areas, self.seed, cache_mib=600)


def _tone_beside(world: World) -> dict[str, Any]:
    draw = np.random.default_rng(world.seed)
    mode_hz = frequency_hz(world.grid.poles[draw.integers(world.grid.modes)])
    hz = float(mode_hz + draw.choice([-1, 1]) * draw.uniform(0.01, 0.05))
    for_s = draw.uniform(40, 200)
    every_s, at_s = for_s * draw.uniform(1.5, 4), draw.uniform(0, 200)
    return _tone(draw.uniform(0.7, 2), frequency_hz=hz, at_s=at_s, for_s=for_s, every_s=every_s)


def seen_by(world: World) -> list[int]:
    """For each inter-area mode, the honest areas that see it."""
    grid, load = world.grid, world.dynamics.noise_density
    sensor_noise = (world.scenario.grid.noise_mhz / 1000) ** 2 / RATE_HZ / world.sensor_counts
    honest = ~np.isin(np.arange(grid.areas), list(world.hostile))
    counts = []
    for mode, pole in enumerate(grid.poles[: grid.modes]):
        own = load * grid.ambient_variance[:, mode] / -pole.real
        whole = load * _density(grid, 1j * pole.imag) + sensor_noise
        counts.append(int((honest & (own >= SEEN_SHARE * whole)).sum()))
    return counts


def limit_pct(pole: complex, span_s: float) -> float:
    """The least error for one who could watch the mode alone, with no noise: √(ζ / ωT)."""
    return float(100 * np.sqrt(-pole.real / span_s) / abs(pole))


def _density(grid: Grid, rate: complex) -> Floats:
    """Each area's spectral density for unit load noise."""
    responses = [grid.response(force, rate) for force in np.eye(grid.areas)]
    return np.asarray((np.abs(responses) ** 2).sum(0))

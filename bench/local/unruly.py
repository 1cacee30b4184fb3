"""Grids that break what the local fit assumes, to see whether it is then quietly wrong."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from swingwatch.simulator.grid import Grid

Twist = Callable[[Grid, np.random.Generator], Grid]
LEAST_PCT, MOST_PCT = 1.0, 20.0


def _out_of_phase(spread_rad: float) -> Twist:
    """Turns each mode's start, and each coupled speed's part in each mode, at random."""

    def twist(grid: Grid, rng: np.random.Generator) -> Grid:
        outputs = grid.outputs.copy()
        turns_rad = rng.normal(0, spread_rad, (grid.coupled, grid.modes))
        outputs[:, : grid.modes] *= np.exp(1j * turns_rad)
        return replace(grid, outputs=outputs)

    return twist


def _unlike_decays(grid: Grid, rng: np.random.Generator) -> Grid:
    poles = grid.poles.copy()
    ratios = LEAST_PCT * (MOST_PCT / LEAST_PCT) ** rng.random(grid.modes) / 100
    poles.real[: grid.modes] = -ratios * poles.imag[: grid.modes]
    return replace(grid, poles=poles)


TWISTS: dict[str, Twist] = {
    "As simulated": lambda grid, _: grid,
    "Phases off by 15 degrees": _out_of_phase(np.radians(15)),
    "Phases at random": _out_of_phase(np.pi),
    "Each mode damped at random, by 1% to 20%": _unlike_decays,
}

"""Decides which areas each of a scenario's faults and attacks affects."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.config import default_hostile_budget
from swingwatch.errors import UserError
from swingwatch.simulator.chance import generator
from swingwatch.simulator.grid import Grid, damping_pct
from swingwatch.simulator.scenario import Attack, Trouble

T = TypeVar("T", bound=Trouble)


@dataclass(frozen=True)
class Liar:
    """An area whose process lies over [from_s, until_s)."""

    area: int
    attack: str
    strength: float | None
    colluders: tuple[int, ...]  # every area in the same attack, itself included
    from_s: float
    until_s: float


def active(trouble: Trouble, times_s: Floats) -> Flags:
    return (times_s >= trouble.from_s) & (times_s < trouble.until_s)


def cast_faults(faults: Sequence[T], areas: int, seed: int, purpose: str) -> dict[int, list[T]]:
    """Each area's faults. A fault falls on random areas, by default a tenth of them."""
    cast: dict[int, list[T]] = {}
    for index, fault in enumerate(faults):
        drawn = generator(seed, purpose, index).permutation(areas).tolist()
        wanted = _wanted(fault, areas, otherwise=max(1, default_hostile_budget(areas)))
        for area in drawn[:wanted] if fault.areas is None else set(fault.areas):
            cast.setdefault(area, []).append(fault)
    return cast


def cast_attacks(
    attacks: Sequence[Attack], grid: Grid, sensor_counts: Ints, seed: int
) -> list[list[int]]:
    """The areas of each attack. Those that give no number share what is left of the budget."""
    wanted = [_wanted(attack, grid.areas, otherwise=0) for attack in attacks]
    unsized = [i for i, a in enumerate(attacks) if (a.areas, a.count, a.share) == (None,) * 3]
    for turn in range(default_hostile_budget(grid.areas) - sum(wanted) if unsized else 0):
        wanted[unsized[turn % len(unsized)]] += 1
    if sum(wanted) > grid.areas:
        raise UserError(f"the scenario asks for {sum(wanted)} hostile areas of only {grid.areas}")
    least_damped = damping_pct(grid.poles[: grid.modes]).argmin()
    orders = {
        "leverage": np.argsort(-np.abs(grid.shapes[:, least_damped])).tolist(),
        "largest": np.argsort(-sensor_counts, kind="stable").tolist(),
        "random": generator(seed, "attackers").permutation(grid.areas).tolist(),
    }
    taken = {area for attack in attacks for area in attack.areas or ()}
    cast = []
    for attack, number in zip(attacks, wanted, strict=True):
        free = [area for area in orders[attack.choose] if area not in taken]
        cast.append(sorted(set(free[:number] if attack.areas is None else attack.areas)))
        taken.update(cast[-1])
    return cast


def _wanted(trouble: Trouble, areas: int, otherwise: int) -> int:
    if trouble.areas is not None:
        if max(trouble.areas, default=0) >= areas:
            raise UserError(f"the scenario names area {max(trouble.areas)} of only {areas}")
        return len(set(trouble.areas))
    if trouble.share is not None:
        return round(trouble.share * areas)
    if (trouble.count or 0) > areas:
        raise UserError(f"the scenario asks for a count of {trouble.count} in {areas} areas")
    return otherwise if trouble.count is None else trouble.count

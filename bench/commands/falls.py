"""Compares how soon a fall in damping is told with how soon a fit that knows the truth tells it.

That fit is told the mode's state without noise, its old and new damping, the load noise's density
and the moment of the fall. It is no bound: journal/bugs/es1-old-damping-after-a-fall.md says why.
"""

import argparse
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple, Self

import msgspec
import numpy as np

import swingwatch
from bench.scoring import MISLEADING_ERRORS
from drill.scoring import RIGHT_PCT, SAME_MODE_HZ
from swingwatch.arrays import RATE_HZ
from swingwatch.record import Mode, Record
from swingwatch.simulator.chance import generator
from swingwatch.simulator.dynamics import first_sample, gather
from swingwatch.simulator.scenario import DampingChange, GridSettings, Scenario, ShortCircuit
from swingwatch.simulator.world import World

AREAS, FAULT_S, WATCHED_S = 12, 22, 16
ALARM_ERRORS = 1.88  # a healthy mode passes this in 3 windows of 100
SEPARATIONS = (0, 2, 4, 6, np.inf)
SOON_S = 4  # about two cycles, which a real fit needs to part a mode from its neighbours


class AfterFall(NamedTuple):
    """One window."""

    age_s: float
    separation: float  # of the old damping from the new, in the told fit's standard errors
    is_told: bool  # by that fit
    is_stale: bool  # the published damping misleads, on the safe-looking side
    is_unchanged: bool  # it is over a point too high, whatever its interval
    is_misdated: bool  # it is stale, and claims to describe a time after the fall


class Fall(NamedTuple):
    at_s: float
    hz: float
    to_pct: float

    @classmethod
    def of(cls, world: World, change: DampingChange) -> Self:
        hz = world.true_modes(0)[world.grid.widest_mode].frequency_hz
        return cls(change.at_s, hz, change.damping_pct)

    def stale(self, record: Record, errors: float = MISLEADING_ERRORS) -> list[Mode]:
        """Its readings that are too high by a point and by so many errors."""
        return [
            mode
            for mode in record.modes
            if record.window.end > self.at_s + 1
            and abs(mode.frequency_hz - self.hz) <= SAME_MODE_HZ
            and mode.damping_pct - self.to_pct > max(RIGHT_PCT, errors * mode.standard_error_pct)
        ]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--grids", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    with ProcessPoolExecutor(options.jobs) as pool:
        cases = pool.map(drawn_fall, range(options.seed, options.seed + options.grids))
        windows = [window for case in cases for window in case]
    columns = "Windows | The told fit misses | Stale | Over a point high | Stale within its date"
    print(f"| Seconds | Separation | {columns} |\n{'|---' * 7}|")
    for from_s, to_s in pairwise((0, SOON_S, 7, WATCHED_S + 1)):
        for least, most in pairwise(SEPARATIONS):
            counts: Counter[str] = Counter()
            for each in windows:
                if from_s <= each.age_s < to_s and least <= each.separation < most:
                    counts.update(all=1, missed=int(not each.is_told), stale=int(each.is_stale))
                    counts.update(high=int(each.is_unchanged), dated=int(each.is_misdated))
            keys = "all", "missed", "stale", "high", "dated"
            cells = " | ".join(str(counts[key]) for key in keys)
            print(f"| {from_s} to {to_s} | {least} to {most} | {cells} |")
    return 0


def drawn_fall(seed: int) -> list[AfterFall]:
    return fall(*drawn(seed), seed)


def drawn(seed: int) -> tuple[GridSettings, ShortCircuit, DampingChange]:
    draw = generator(seed, "fall").uniform
    grid = GridSettings(least_damping_pct=draw(5, 9), ambient_mhz=draw(0.25, 1), sensors_per_area=3)
    fault = ShortCircuit(at_s=FAULT_S, size_mhz=20 * 6 ** draw(0, 1))
    at_s, pct = FAULT_S + draw(3, 18), draw(-1, 3)
    return grid, fault, DampingChange(at_s=at_s, for_s=2 * WATCHED_S, damping_pct=pct)


def fall(
    grid: GridSettings, fault: ShortCircuit, change: DampingChange, seed: int
) -> list[AfterFall]:
    world = World(Scenario(grid=grid, events=[fault, change]), AREAS, seed)
    rows = [world.samples(area, 0, int(change.at_s) + WATCHED_S) for area in range(AREAS)]
    areas = np.repeat(range(AREAS), [len(own) for own in rows])
    with TemporaryDirectory() as folder:
        path = Path(folder) / "grid.npz"
        np.savez(path, freq_hz=np.vstack(rows), area_of_sensor=areas, rate=RATE_HZ)
        records = msgspec.convert(swingwatch.analyze(path, jobs=1).records, list[Record])
    index, first = world.grid.widest_mode, first_sample(change.at_s)
    old, new = world.events.poles(np.array([0, change.at_s + 1]))[index]
    density = world.dynamics.noise_density * world.grid.noise_gain[index]
    fallen = Fall.of(world, change)
    windows = []
    for record in records:
        if record.series == "window" and record.window.end > change.at_s + 1:
            state = gather(world.dynamics.states, first, first_sample(record.window.end))[index]
            unexplained = state[1:] * np.exp(-old / RATE_HZ) - state[:-1]
            energy = np.vdot(state[:-1], state[:-1]).real / RATE_HZ
            error_per_s = np.sqrt(density / 2 / energy)
            fall_per_s = np.vdot(state[:-1], unexplained).real / energy
            stale = fallen.stale(record)
            windows.append(
                AfterFall(
                    record.window.end - change.at_s,
                    (new - old).real / error_per_s,
                    fall_per_s > ALARM_ERRORS * error_per_s,
                    bool(stale),
                    bool(fallen.stale(record, errors=0)),
                    any((mode.describes_until or np.inf) > change.at_s for mode in stale),
                )
            )
    return windows

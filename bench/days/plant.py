"""A linear grid that gives the areas' traces directly, so that an hour of it costs a second.

The sensors and their cleaning are left out, and with them the nominal frequency. `bench ambient`
goes through those.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from scipy.signal import lfilter, upfirdn

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.trace import TAPS, TICK_HZ
from swingwatch.simulator.grid import damping_pct, frequency_hz
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World

STEP_HZ, WARM_S, HELD_S = 10, 120, 10  # a pole is held for so long
FILTER_S = 2.6  # the delay of the trace's filter
LOAD_MEMORY_S, LOAD_SHARE = 5.0, 0.003  # of an outside grid's loads


@dataclass(frozen=True)
class Plant:
    """States follow dx/dt = pole x + inputs u, the inter-area modes first."""

    poles: Complexes
    inputs: Complexes  # [state, load]
    outputs: Complexes  # [area, state]
    modes: int
    noise_hz: Floats  # [area], at STEP_HZ
    load_density: float
    places: Floats  # [area, load]: a force in that area
    direct: Floats | None = None  # of an outside grid, whose outputs are angles
    contrasts: Complexes | None = None  # like `outputs`: half of an area's sensors less the rest

    @property
    def widest(self) -> int:
        power = abs(self.outputs[:, : self.modes]) ** 2
        return int((power.sum(0) ** 2 / (power**2).sum(0)).argmax())

    def response_hz(self, force: Floats, rate: complex) -> Complexes:
        """[area]: the steady swing in frequency under that force times exp(rate t)."""
        residues = self.outputs * (self.inputs @ force) / 2
        swing = residues @ (1 / (rate - self.poles)) + residues.conj() @ (
            1 / (rate - self.poles.conj())
        )
        return np.asarray(swing if self.direct is None else swing * rate / (2 * np.pi))

    def loads(self, rng: np.random.Generator, steps: int) -> Floats:
        """[load, step]: the impulses of load noise."""
        white = rng.standard_normal((self.inputs.shape[1], steps), np.float32)
        if self.direct is None:
            return np.asarray(white * (self.load_density / STEP_HZ) ** 0.5)
        keep = np.exp(-1 / STEP_HZ / LOAD_MEMORY_S)
        return np.asarray(lfilter([LOAD_SHARE * (1 - keep**2) ** 0.5 / STEP_HZ], [1, -keep], white))

    def traces(self, impulses: Floats, courses: Complexes, noise: Floats) -> Floats:
        """[area, tick]. `courses` is [mode, HELD_S], and `noise` is [area, step], of unit size."""
        readings = np.zeros(noise.shape)
        for first in range(0, len(self.poles), 16):
            part = slice(first, first + 16)
            states = self.inputs[part].real @ impulses + 1j * (self.inputs[part].imag @ impulses)
            for row, pole in enumerate(self.poles[part], first):
                course = courses[row] if row < self.modes else np.array([pole])
                states[row - first] = self._rung(states[row - first], course)
            readings += self.outputs[:, part].real @ states.real
            readings -= self.outputs[:, part].imag @ states.imag
        if self.direct is not None:
            angles_rad = readings + self.direct @ impulses * STEP_HZ
            readings = np.diff(angles_rad, prepend=0) * STEP_HZ / (2 * np.pi)
        readings += self.noise_hz[:, None] * noise
        start = round((WARM_S + 2 * FILTER_S) * TICK_HZ)
        return np.asarray(upfirdn(TAPS[::-1], readings, down=3)[:, start:])

    def _rung(self, drive: Complexes, course: Complexes) -> Complexes:
        parts, last = [], 0j
        for pole, own in zip(course / STEP_HZ, np.split(drive, len(course)), strict=True):
            turn, held = np.exp(pole), own if self.direct is None else own * np.expm1(pole) / pole
            state = lfilter([1], [1, -turn], held, zi=[turn * last])[0]
            before = state - own if self.direct is None else np.r_[last, state[:-1]]
            parts.append((state + before) / 2)
            last = state[-1]
        return np.concatenate(parts)


def own_plant(settings: dict[str, Any], areas: int, seed: int) -> Plant:
    world = World(msgspec.convert({"grid": settings}, Scenario), areas, seed)
    grid, (blend, contrast) = world.grid, np.zeros((2, areas, areas))
    for area in range(areas):
        sensors = world._sensors(area)
        blend[area, sensors.machines] = sensors.blend.mean(0)
        apart = sensors.blend - sensors.blend.mean(0)
        contrast[area, sensors.machines] = (
            np.sign(np.linalg.svd(apart)[0][:, 0]) @ apart / len(apart)
        )
    local = np.flatnonzero(frequency_hz(grid.local_poles) < 3)
    coupled, forces = len(grid.poles), np.r_[: grid.coupled, grid.coupled + local]
    inputs = np.zeros((coupled + len(local), len(forces)), complex)
    inputs[:coupled, : grid.coupled] = grid.inputs
    inputs[coupled:, grid.coupled :] = np.eye(len(local))
    local_shapes = grid.undamped[:, grid.coupled + local] * grid.local_outputs[local]
    return Plant(
        poles=np.r_[grid.poles, grid.local_poles[local]],
        inputs=inputs,
        outputs=blend @ np.c_[grid.shapes, local_shapes],
        modes=grid.modes,
        noise_hz=1.09e-3 * world.scenario.grid.noise_mhz / np.sqrt(3 * world.sensor_counts),
        load_density=world.dynamics.noise_density,
        places=grid.undamped[:, forces],
        contrasts=contrast @ np.c_[grid.shapes, local_shapes],
    )


def outside_plant(path: Path) -> Plant:
    """The file has `poles`, `inputs`, `outputs` and `direct`, of a grid that was linearised.

    Inter-area here: 0.1 to 1 Hz, under 30%, and spread over a fifth of the stations or more.
    """
    saved = np.load(path)
    poles, power = saved["poles"], abs(saved["outputs"]) ** 2
    is_wide = power.sum(0) ** 2 / (power**2).sum(0) > len(power) / 5
    is_wide &= (frequency_hz(poles) > 0.1) & (frequency_hz(poles) < 1) & (damping_pct(poles) < 30)
    order = np.lexsort((poles.imag, ~is_wide))
    pulls = np.sqrt(power.sum(0)[is_wide] @ abs(saved["inputs"][is_wide]) ** 2)
    return Plant(
        poles=poles[order],
        inputs=saved["inputs"][order],
        outputs=saved["outputs"][:, order],
        modes=int(is_wide.sum()),
        noise_hz=np.full(len(power), 1.8e-4),
        load_density=0.0,
        places=np.eye(len(pulls))[pulls > pulls.max() / 10],
        direct=saved["direct"],
    )

"""The grid's motion under load noise and events, for any block of time, in any order.

A modal state is a fading sum of its past inputs. Each block's noise is drawn from the block's own
number, so a state needs only the blocks within its memory and never the whole history.
"""

import math
from collections.abc import Callable, Iterator
from functools import lru_cache

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats
from swingwatch.simulator.chance import generator
from swingwatch.simulator.events import Events
from swingwatch.simulator.grid import Grid
from swingwatch.simulator.wander import Wander

BLOCK_S = 4
BLOCK = BLOCK_S * RATE_HZ
MEMORY_TIME_CONSTANTS = 12.0  # an input is dropped once it has faded by exp(-MEMORY_TIME_CONSTANTS)
COUPLED_MEMORY_S = 800


def first_sample(at_s: float, rate: int = RATE_HZ) -> int:
    """The number of the first sample at or after a time."""
    return math.ceil(at_s * rate - 1e-4)


def block_times_s(block: int) -> Floats:
    return np.arange(block * BLOCK, (block + 1) * BLOCK) / RATE_HZ


def gather(of_block: Callable[[int], np.ndarray], first: int, last: int) -> np.ndarray:
    """Samples [first, last) of a signal that comes in blocks, with time on its last axis."""
    blocks = range(first // BLOCK, max(first, last - 1) // BLOCK + 1)
    whole = np.concatenate([of_block(block) for block in blocks], axis=-1)
    return whole[..., first % BLOCK : first % BLOCK + max(0, last - first)]


class Oscillators:
    """States with dx/dt = pole x + drive. `drive` gives each sample's impulse, [state, time].

    With a `grid`, a pole moves from the grid's own as a real one does: through a power that follows
    the mode's speed and angle. So neither of those jumps when the damping changes.
    """

    def __init__(
        self,
        poles: Callable[[Floats], Complexes] | Complexes,
        drive: Callable[[int], np.ndarray],
        memory_s: float,
        grid: Grid | None = None,
    ) -> None:
        self._poles, self._drive, self._grid = poles, drive, grid
        self._memory = math.ceil(memory_s / BLOCK_S)
        self._growth: Callable[[int], Complexes]
        if callable(poles):
            self._growth = lambda block: np.exp(poles(block_times_s(block)).cumsum(1) / RATE_HZ)
        else:
            steady = np.exp(np.outer(poles, block_times_s(0) + 1 / RATE_HZ))
            self._growth = lambda _: steady
        self._from_rest = lru_cache(maxsize=2)(self._make_from_rest)
        self._carry_over = lru_cache(maxsize=2 * self._memory + 64)(self._make_carry_over)

    def states(self, block: int) -> Complexes:
        """[state, time]"""
        start = np.zeros(1, np.complex128)
        for earlier in range(block - self._memory, block):
            of_real, of_imaginary, added = self._carry_over(earlier)
            start = of_real * start.real + of_imaginary * start.imag + added
        of_real, of_imaginary, added = self._from_rest(block)
        return np.asarray(
            of_real * start.real[:, None] + of_imaginary * start.imag[:, None] + added
        )

    def _make_from_rest(self, block: int) -> Complexes:
        """[part, state, time]: what becomes of a state of 1, of a state of j, and of the drive."""
        growth, drive = self._growth(block), self._drive(block)
        parts = np.array([growth, 1j * growth, growth * (drive / growth).cumsum(1)])
        if self._grid and callable(self._poles):
            poles = self._poles(block_times_s(block))
            for mode in np.flatnonzero((poles != self._grid.poles[:, None]).any(1)).tolist():
                parts[:, mode] = _fed_back(self._grid, mode, poles[mode], drive[mode])
        return parts

    def _make_carry_over(self, block: int) -> Complexes:
        return self._from_rest(block)[..., -1].copy()


def _fed_back(grid: Grid, mode: int, poles: Complexes, drive: Complexes) -> Complexes:
    """[part, time] of a mode that a real power, Re(gain x), moves from its own pole to `poles`."""
    own, turn = grid.poles[mode], np.exp(poles / RATE_HZ)
    gain = 2 * (poles - own).real - (abs(poles) ** 2 - abs(own) ** 2) / own
    response, step_s = own / (2j * own.imag), turn.imag / poles.imag
    twice_phase = np.sign(np.sum(grid.outputs[:, mode] ** 2))  # of the mode's shape
    kept = turn.real + step_s * (own + response * gain - poles.real)
    mirrored = step_s * response * np.conj(gain * twice_phase)
    parts = [np.array([1, 1j, 0])]
    for same, mirror, added in zip(kept, mirrored, np.outer(drive, [0, 0, 1]), strict=True):
        parts.append(same * parts[-1] + mirror * parts[-1].conj() + added)
    return np.array(parts[1:]).T


class Dynamics:
    def __init__(
        self,
        grid: Grid,
        events: Events,
        ambient_mhz: float,
        seed: int,
        cache_mib: int,
        wander_mhz: float = 0,
    ) -> None:
        self._grid, self._events, self._seed = grid, events, seed
        self._wander = Wander(wander_mhz, seed) if wander_mhz else None
        inter_area_variance = grid.ambient_variance[:, : grid.modes].sum(1).mean()
        self.noise_density = float((ambient_mhz / 1000) ** 2 / inter_area_variance)
        coupled = Oscillators(events.poles, self._coupled_drive, COUPLED_MEMORY_S, grid)
        slowest = np.min(-grid.local_poles.real, initial=MEMORY_TIME_CONSTANTS)
        local = Oscillators(grid.local_poles, self._local_drive, MEMORY_TIME_CONSTANTS / slowest)
        blocks = max(8, (cache_mib << 20) // (8 * BLOCK * (2 * grid.areas + 2 * len(grid.poles))))
        self.states = lru_cache(maxsize=blocks)(coupled.states)
        self._local_states = lru_cache(maxsize=2)(local.states)
        self.speeds_hz = lru_cache(maxsize=blocks)(self._make_speeds_hz)
        self.angles_rad = lru_cache(maxsize=blocks)(self._make_angles_rad)

    def twin(self, poles: Callable[[Floats], Complexes]) -> Callable[[int], Complexes]:
        """The inter-area states of a grid with other poles, under the very same inputs."""
        modes = self._grid.modes
        twin = Oscillators(poles, lambda b: self._coupled_drive(b)[:modes], COUPLED_MEMORY_S)
        return lru_cache(maxsize=512)(twin.states)

    def _make_speeds_hz(self, block: int) -> Floats:
        """[area, time]. Half of a sample's impulse stands for power that is yet to come."""
        speeds = self._at_machines(self.states(block), self._local_states(block))
        for force, impulses in self._injected(block):
            speeds -= np.outer(self._grid.undamped @ force, impulses / 2)
        return speeds + self._wander.hz(block_times_s(block)) if self._wander else speeds

    def _make_angles_rad(self, block: int) -> Floats:
        """[area, time]"""
        coupled = self.states(block) / self._grid.poles[:, None]
        local = self._local_states(block) / self._grid.local_poles[:, None]
        angles = 2 * np.pi * self._at_machines(coupled, local)
        return angles + self._wander.rad(block_times_s(block)) if self._wander else angles

    def _at_machines(self, coupled: Complexes, local: Complexes) -> Floats:
        grid = self._grid
        modal = [(grid.outputs @ coupled).real, (grid.local_outputs[:, None] * local).real]
        return grid.undamped @ np.concatenate(modal)

    def _coupled_drive(self, block: int) -> Complexes:
        return self._grid.inputs @ self._impulses(block, 0, self._grid.coupled)

    def _local_drive(self, block: int) -> Floats:
        return self._impulses(block, self._grid.coupled, self._grid.areas)

    def _impulses(self, block: int, first: int, last: int) -> Floats:
        """[undamped mode, time]. Load noise in proportion to √M is white in these coordinates."""
        noise = generator(self._seed, "load", first, block).standard_normal((last - first, BLOCK))
        impulses = noise * math.sqrt(self.noise_density / RATE_HZ)
        for force, injected in self._injected(block):
            impulses += np.outer(force[first:last], injected)
        return impulses

    def _injected(self, block: int) -> Iterator[tuple[Floats, Floats]]:
        for injection in self._events.injections(block * BLOCK_S, (block + 1) * BLOCK_S):
            yield injection.force, injection.terms(block_times_s(block)).sum(0).real / RATE_HZ

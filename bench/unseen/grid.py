"""A grid of one machine in each area, with governors, random loads and imperfect PMUs.

Regions are meshed tightly and tied weakly, which gives the modes their shapes. The state is each
machine's angle, speed, turbine power and load. Powers are per unit of a machine's rating.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy.linalg import eigh, expm
from scipy.signal import butter, lfilter, sosfiltfilt

from swingwatch.arrays import Floats

RATE = 30
SENSORS = 3  # in each area
MHZ = 1000 / (2 * np.pi)  # in one rad/s
SETTLE_S = 60  # of random loads before a recording starts

Complexes = NDArray[np.complex128]
# Each mode's damping ratio, from the time and the last second's speeds that the inputs caused.
Dampings = Callable[[int, Floats], Floats]


@dataclass(frozen=True)
class Modes:
    poles: Complexes
    shapes: Complexes  # [area, mode], of the speeds
    weights: Complexes  # [mode, state], which give each mode's coordinate

    @property
    def hz(self) -> Floats:
        return np.asarray(self.poles.imag / (2 * np.pi))

    @property
    def damping_pct(self) -> Floats:
        return np.asarray(-100 * self.poles.real / abs(self.poles))

    def nearest(self, hz: float) -> int:
        return int(np.argmin(abs(self.hz - hz)))


class Grid:
    def __init__(self, rng: Generator, areas: int, close_modes: bool = False) -> None:
        self.areas, self.slow = areas, int(rng.integers(2, 5))  # `slow` counts inter-area modes
        self.inertia = 2 * rng.uniform(3, 7, areas) / 377
        self.shapes = eigh(self._ties(rng), np.diag(self.inertia))[1][:, 1:]
        gaps = rng.uniform(0.12, 0.24, self.slow)
        gaps[0] = rng.uniform(0.17, 0.38)
        if close_modes:
            gaps[rng.integers(1, self.slow)] = rng.uniform(0.04, 0.08)
        local = areas - 1 - self.slow
        self.hz = np.r_[gaps.cumsum(), gaps.sum() + np.sort(rng.uniform(0.3, 1.3, local))]
        self.ratios = np.r_[rng.uniform(0.045, 0.13, self.slow), rng.uniform(0.09, 0.2, local)]
        self.friction = self.inertia * rng.uniform(0.02, 0.1, areas)
        self.droop = rng.uniform(0, 2, areas) * rng.uniform(8, 20) / 377
        self.turbine_s = rng.uniform(4, 10, areas)
        self.load_s = rng.uniform(0.5, 8, areas)
        self.load_noise = rng.lognormal(0, 0.5, areas)

    def _ties(self, rng: Generator) -> Floats:
        region = np.sort(np.arange(self.areas) % (self.slow + 1))
        apart = abs(region[:, None] - region)
        strength = np.select([apart == 0, apart == 1], [1.0, 0.04], 0.004)
        ties = np.triu(strength * rng.lognormal(0, 0.9, apart.shape), 1)
        return np.asarray(np.diag((ties + ties.T).sum(1)) - ties - ties.T)

    def matrix(self, ratios: Floats) -> Floats:
        omega, back = 2 * np.pi * self.hz, self.shapes.T * self.inertia
        stiffness = self.shapes * omega**2 @ back
        damping = self.shapes * (2 * ratios * omega) @ back + np.diag(self.friction / self.inertia)
        one, none = np.eye(self.areas), np.zeros((self.areas, self.areas))
        return np.block(
            [
                [none, one, none, none],
                [-stiffness, -damping, one / self.inertia, -one / self.inertia],
                [none, -one * self.droop / self.turbine_s, -one / self.turbine_s, none],
                [none, none, none, -one / self.load_s],
            ]
        )

    def modes(self, ratios: Floats) -> Modes:
        """The electromechanical modes, slowest first. The governors' own is left out."""
        poles, vectors = np.linalg.eig(self.matrix(ratios))
        chosen = np.argsort(poles.imag)[1 - self.areas :]
        return Modes(
            poles[chosen].astype(complex),
            vectors[self.areas : 2 * self.areas, chosen].astype(complex),
            np.linalg.pinv(vectors)[chosen].astype(complex),
        )

    def ratios_for(self, mode: int, damping_pct: float) -> Floats:
        """Those that give this mode that damping, with the friction and the governors."""
        ratios = self.ratios.copy()
        for _ in range(3):
            ratios[mode] += (damping_pct - self.modes(ratios).damping_pct[mode]) / 100
        return np.asarray(ratios)

    def run(self, power: Floats, loads: Floats, dampings: Dampings | None = None) -> Floats:
        """The states, as [sample, state, cause]. Cause 0 is `power`, and 1 is the random loads."""
        n, states = self.areas, np.zeros((len(power) + 1, 4 * self.areas, 2))
        inputs = np.zeros((len(power), 2 * n, 2))
        inputs[:, :n, 0], inputs[:, n:, 1] = power / self.inertia, loads
        ratios, step = self.ratios, self._step(self.ratios)
        for k in range(len(power)):
            if dampings and k % RATE == 0:
                now = dampings(k // RATE, states[max(k - RATE, 0) : k + 1, n : 2 * n, 0] * MHZ)
                if not np.array_equal(now, ratios):
                    ratios, step = now, self._step(now)
            states[k + 1] = step[:, : 4 * n] @ states[k] + step[:, 4 * n :] @ inputs[k]
        return states[1:]

    def _step(self, ratios: Floats) -> Floats:
        n = self.areas
        whole = np.zeros((6 * n, 6 * n))
        whole[: 4 * n, : 4 * n] = self.matrix(ratios)
        whole[n : 2 * n, 4 * n : 5 * n] = whole[3 * n : 4 * n, 5 * n :] = np.eye(n)
        return np.asarray(expm(whole / RATE)[: 4 * n])

    def speeds_mhz(self, states: Floats) -> Floats:
        return np.asarray(states[:, self.areas : 2 * self.areas] * MHZ)

    def random_loads(self, rng: Generator, seconds: int, ambient_mhz: float) -> Floats:
        """Scales `load_noise`, so that a typical area swings by that RMS."""
        trial = rng.normal(size=(3 * SETTLE_S * RATE, self.areas)) * self.load_noise
        swings = band(self.speeds_mhz(self.run(0 * trial, trial))[..., 1], 0.12, 2.5)
        self.load_noise *= ambient_mhz / np.median(swings.std(0))
        return np.asarray(rng.normal(size=(seconds * RATE, self.areas)) * self.load_noise)


def band(signals: Floats, from_hz: float, to_hz: float) -> Floats:
    sections = butter(3, (from_hz, to_hz), "bandpass", fs=RATE, output="sos")
    return np.asarray(sosfiltfilt(sections, signals, axis=0))


def measured_hz(rng: Generator, speeds_mhz: Floats, noise_mhz: float) -> Floats:
    """As [sensor, sample]. A bus sees its own machine, and a little of a neighbour."""
    samples, areas = speeds_mhz.shape
    own = np.repeat(np.arange(areas), SENSORS)
    other = np.clip(own + rng.choice([-1, 1], len(own)), 0, areas - 1)
    share = rng.uniform(0, 0.2, len(own))
    wander = lfilter([1], [1, -(1 - 1 / (90 * RATE))], rng.normal(size=samples))
    wander = lfilter([1], [10 * RATE, 1 - 10 * RATE], wander) * rng.uniform(0, 0.35)
    buses = speeds_mhz[:, own] * (1 - share) + speeds_mhz[:, other] * share + wander[:, None]
    noise = lfilter([1, -0.6], [1], rng.standard_t(6, buses.shape), axis=0)
    buses += noise / noise.std() * noise_mhz * rng.uniform(0.5, 1.5, len(own))
    buses = lfilter([0.25, 0.5, 0.25], [1], buses, axis=0)
    buses = np.where(rng.random(len(own)) < 0.1, buses.round(), buses)
    buses[rng.random(buses.shape) < 0.001] = np.nan
    return np.asarray(rng.choice([50, 60]) + buses.T / 1000)

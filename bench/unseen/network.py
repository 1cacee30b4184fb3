"""Machines with voltage regulators on an AC network, which is simulated without linearising it.

Each area has one machine and one bus. A PMU takes its frequency from its bus's angle, so a short
circuit makes it jump. The states are the angles, speeds, turbine powers, random loads and fluxes.
"""

from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from scipy.signal import firwin, lfilter

from bench.unseen.grid import MHZ, RATE, SENSORS, Complexes, Modes
from swingwatch.arrays import Floats

OMEGA = 377
STEPS = 2  # in a sample

Admittances = Callable[[float], Complexes]  # between the buses, at a time


class Network:
    def __init__(self, rng: Generator, areas: int) -> None:
        self.areas, self.slow = areas, int(rng.integers(2, 5))
        self.region = np.sort(np.arange(areas) % (self.slow + 1))
        rating = rng.lognormal(0, 0.3, areas)
        self.inertia = 2 * rng.uniform(3.5, 8, areas) * rating / OMEGA
        self.stator = rating / (1j * rng.uniform(0.22, 0.36, areas))
        self.friction = self.inertia * rng.uniform(0.15, 0.45) * rng.lognormal(0, 0.4, areas)
        self.damper = self.inertia * rng.uniform(1.2, 2.8) * rng.lognormal(0, 0.3, areas)
        self.droop = rating * rng.uniform(0, 25, areas) * (rng.random(areas) < 0.6) / OMEGA
        self.turbine_s, self.load_s = rng.uniform(5, 12, areas), rng.uniform(0.3, 5, areas)
        self.field_s, self.gain = rng.uniform(4, 9, areas), rng.uniform(3, 25, areas)
        self.load_noise = rating * rng.lognormal(0, 0.6, areas)
        self.lines = self._lines(rng)
        self.shunts = rating * rng.uniform(0.5, 0.8, areas) * (1 - 0.15j)
        self.start = np.zeros((5, areas))
        self.start[0] = rng.normal(0, 0.15, self.slow + 1)[self.region] + rng.normal(0, 0.04, areas)
        self.start[4] = 1.1
        self._mixing = self._to_buses(self.buses())
        self._dampers = abs(self._mixing) / abs(self._mixing).sum(0)
        power, volts = self._flows(self.start, self._mixing)
        self.power, self.volts = power, abs(volts)

    def _lines(self, rng: Generator) -> list[tuple[int, int, complex]]:
        """Each region is a ring with a chord, and two long lines join it to an earlier one."""
        members = [np.flatnonzero(self.region == each) for each in range(self.slow + 1)]
        ends = []
        for number, own in enumerate(members):
            ring = [*zip(own, np.roll(own, 1), strict=True), (own[0], own[2])]
            ends += [(a, b, rng.uniform(0.08, 0.35)) for a, b in ring]
            if number:
                other, length = (
                    members[rng.integers(max(0, number - 2), number)],
                    rng.uniform(1.5, 5),
                )
                ends += [(rng.choice(own), rng.choice(other), length) for _ in range(2)]
        return [(int(a), int(b), 1 / (x * (0.08 + 1j))) for a, b, x in ends]

    def buses(self, without: int | None = None) -> Complexes:
        matrix = np.diag(self.shunts).astype(complex)
        for a, b, y in (line for number, line in enumerate(self.lines) if number != without):
            matrix[[a, b], [a, b]] += y
            matrix[[a, b], [b, a]] -= y
        return matrix

    def _to_buses(self, buses: Complexes) -> Complexes:
        """The buses' voltages are the machines' times this."""
        stators = np.diag(self.stator)
        return np.asarray(np.linalg.solve(buses + stators, stators).T, complex)

    def _flows(self, x: Floats, mixing: Complexes) -> tuple[Floats, Complexes]:
        inner = x[..., 4, :] * np.exp(1j * x[..., 0, :])
        volts = inner @ mixing
        return (inner * ((inner - volts) * self.stator).conj()).real, volts

    def _slope(
        self, x: Floats, mixing: Complexes, power: Floats, loads: Floats, damping: float
    ) -> Floats:
        (given, volts), speed, slope = self._flows(x, mixing), x[..., 1, :], np.empty_like(x)
        drag = damping * (self.friction * speed + self.damper * (speed - speed @ self._dampers))
        slope[..., 0, :] = speed
        slope[..., 1, :] = (
            self.power + power + x[..., 2, :] - x[..., 3, :] - given - drag
        ) / self.inertia
        slope[..., 2, :] = -(self.droop * speed + x[..., 2, :]) / self.turbine_s
        slope[..., 3, :] = loads - x[..., 3, :] / self.load_s
        slope[..., 4, :] = (
            1.1 - x[..., 4, :] + self.gain * (self.volts - abs(volts))
        ) / self.field_s
        return slope

    def run(
        self, power: Floats, loads: Floats, buses: Admittances | None = None, damping: float = 1
    ) -> tuple[Floats, Floats]:
        """The states as [sample, state], and the buses' angles at each step."""
        x, h, states, angles = self.start, 1 / (RATE * STEPS), [], []
        mixing, last = self._mixing, None
        for step in range(len(power) * STEPS):
            if buses and (now := buses(step * h)) is not last:
                mixing, last = self._to_buses(now), now
            given = mixing, power[step // STEPS], loads[step // STEPS], damping
            k1 = self._slope(x, *given)
            k2 = self._slope(x + h / 2 * k1, *given)
            k3 = self._slope(x + h / 2 * k2, *given)
            x = x + h / 6 * (k1 + 2 * k2 + 2 * k3 + self._slope(x + h * k3, *given))
            states.append(x.ravel())
            angles.append(np.angle(self._flows(x, mixing)[1]))
        return np.array(states[STEPS - 1 :: STEPS]), np.unwrap(angles, axis=0)

    def speeds_mhz(self, states: Floats) -> Floats:
        return np.asarray(states[:, self.areas : 2 * self.areas] * MHZ)

    def modes(self, state: Floats, buses: Complexes) -> Modes:
        """The electromechanical modes about that state, slowest first."""
        x, nothing = state.reshape(5, -1), np.zeros(self.areas)
        nudges = 1e-6 * np.eye(state.size).reshape(-1, *x.shape)
        given = self._to_buses(buses), nothing, nothing, 1
        slopes = self._slope(x + nudges, *given) - self._slope(x - nudges, *given)
        poles, vectors = np.linalg.eig(slopes.reshape(state.size, -1).T / 2e-6)
        chosen = np.argsort(poles.imag)[1 - self.areas :]
        shapes = vectors[self.areas : 2 * self.areas, chosen]
        weights = np.linalg.pinv(vectors)[chosen]
        return Modes(poles[chosen].astype(complex), shapes.astype(complex), weights.astype(complex))


def measured_hz(rng: Generator, angles: Floats, noise_mhz: float) -> Floats:
    """As [sensor, sample]. Each PMU filters its bus's noisy angle in its own way."""
    rows = []
    for bus in np.repeat(np.arange(angles.shape[1]), SENSORS):
        taps = firwin(2 * rng.integers(2, 6) + 1, rng.uniform(4, 9), fs=RATE * STEPS)
        noise, own = rng.normal(size=len(angles)), angles[:, bus]
        noise, own = (lfilter(taps, 1, np.diff(each, prepend=each[0])) for each in (noise, own))
        own = own * RATE * STEPS * MHZ + noise / noise.std() * noise_mhz * rng.lognormal(0, 0.3)
        rows.append(np.roll(own, -(len(taps) // 2))[STEPS - 1 :: STEPS])
    return np.asarray(60 + np.round(rows, 1) / 1000)

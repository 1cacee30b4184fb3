"""Random linear grids of three kinds.

`bench` has the grids of `bench days`. `network` has swing equations with governors, whose modes are
crowded. `modal` has bare modes with no physics.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from numpy.random import Generator

from bench.days.plant import Plant, own_plant
from bench.days.script import FAMILIES, HEALTHY_PCT
from swingwatch.arrays import Floats
from swingwatch.estimator.model import poles_of
from swingwatch.simulator.grid import damping_pct, frequency_hz

GENERATORS = ("bench", "network", "modal")
FIRST_SEED = 10**6  # of the simulator's grids. The benchmarks' seeds lie below it
REUSED = 5  # hours for each of the simulator's grids, which take longer to draw than an hour does


def between(rng: Generator, low: float, high: float) -> float:
    """Even in the logarithm."""
    return float(several_between(rng, low, high, 1)[0])


def several_between(rng: Generator, low: float, high: float, count: int) -> Floats:
    return np.exp(rng.uniform(np.log(low), np.log(high), count))


def plants(generator: str, rng: Generator) -> Iterator[Plant]:
    """One for each hour."""
    while True:
        if generator == "bench":
            yield from [_simulated(rng)] * REUSED
        elif 0 < (plant := (_network if generator == "network" else _modal)(rng)).modes < 10:
            yield plant


def _simulated(rng: Generator) -> Plant:
    settings = {"family": FAMILIES[rng.integers(len(FAMILIES))], "damping_range_pct": HEALTHY_PCT}
    seed = int(rng.integers(FIRST_SEED, 10**9))
    return own_plant(settings, (20, 20, 30, 40)[seed % 4], seed)


def _network(rng: Generator) -> Plant:
    n = int(rng.integers(16, 46))
    hubs = rng.random((int(rng.integers(2, 9)), 2)) * [1, between(rng, 0.1, 1)]
    places = hubs[rng.integers(len(hubs), size=n)] + rng.normal(0, between(rng, 0.03, 0.3), (n, 2))
    far = np.linalg.norm(places[:, None] - places, axis=2) + 0.03
    ties = far ** -rng.uniform(1.5, 4) * np.exp(rng.normal(0, 0.6, (n, n)))
    ties = ties + ties.T - 2 * np.diag(ties.diagonal())
    lines, mass = np.diag(ties.sum(1)) - ties, np.exp(rng.normal(0, rng.uniform(0.2, 0.9), n))
    slowest = np.sort(np.linalg.eigvals(lines / mass[:, None]).real)[1]
    lines *= (2 * np.pi * between(rng, 0.15, 0.8)) ** 2 / slowest
    behind = mass * (2 * np.pi * between(rng, 1.1, 2.2) * np.exp(rng.normal(0, 0.15, n))) ** 2
    to_bus = np.linalg.inv(lines + np.diag(behind))  # a machine lies behind its reactance
    stiff = (np.diag(behind) - behind[:, None] * to_bus * behind) / mass[:, None]
    lag_s, droop = between(rng, 2, 12), between(rng, 0.2, 1.5) * rng.random(n) * 2
    brakes = np.diag(between(rng, 0.05, 0.6) * np.exp(rng.normal(0, 0.6, n)))
    brakes = brakes + stiff * between(rng, 0.005, 0.03)
    state = np.zeros((2 * n + 1, 2 * n + 1))  # angles, speeds and one governor
    state[:n, n:-1], state[n:-1, :n], state[n:-1, n:-1] = np.eye(n), -stiff, -brakes
    state[n:-1, -1], state[-1, n:-1], state[-1, -1] = droop, -mass / mass.sum() / lag_s, -1 / lag_s
    state[:n, :n] -= 1e-3 * np.eye(n)
    sizes = mass * np.exp(rng.normal(0, rng.uniform(0.2, 1.3), n))
    poles, right = np.linalg.eig(state)
    pushes = np.r_[np.zeros((n, n)), behind[:, None] * to_bus / mass[:, None], np.zeros((1, n))]
    inputs, at_bus = np.linalg.solve(right, pushes) * sizes, rng.random() < 0.7
    outputs = (to_bus * behind @ right[:n] if at_bus else right[:n]) * (1 + (poles.imag > 0))
    direct = to_bus * sizes * at_bus * rng.choice([1, 1, 0.3])
    power, hz = abs(outputs) ** 2, frequency_hz(poles)
    is_wide = (power.sum(0) ** 2 / (power**2).sum(0) > n / 6) & (poles.imag > 0)
    is_wide &= (hz > 0.1) & (hz < 1.1) & (damping_pct(poles) < 32)
    order = np.lexsort((poles.imag, ~is_wide))
    kept, modes = order[poles.imag[order] >= 0], int(is_wide.sum())
    plant = Plant(poles[kept], inputs[kept], outputs[:, kept], modes, np.ones(n), 0, np.eye(n))
    return replace(plant, direct=direct)


def _modal(rng: Generator) -> Plant:
    n, modes = int(rng.integers(16, 46)), int(rng.integers(1, 7))
    while True:
        even, slow = rng.uniform(0.14, 1.05, modes), several_between(rng, 0.12, 1, modes)
        hz = np.sort(np.where(rng.random(modes) < 0.5, even, slow))
        if (np.diff(np.log(hz)) > rng.choice([0.05, 0.12, 0.2])).all():
            break
    along = np.pi * np.linspace(0, 1, n)[:, None] * np.arange(1, modes + 1)
    sides = [
        np.cos(along + rng.uniform(0, 2 * np.pi, modes) * rng.integers(2)),
        rng.normal(size=(n, modes)),
        rng.choice([-1, 1], (n, modes)) * rng.uniform(0.3, 1, (n, modes)),
    ][rng.integers(3)] + rng.normal(0, rng.uniform(0, 0.3), (n, modes))
    shapes = sides * np.exp(1j * rng.normal(0, rng.uniform(0, 0.5), (n, modes)))
    shapes *= np.exp(rng.normal(0, 0.4, modes)) * hz ** rng.uniform(-0.7, 0.5)
    local = int(rng.choice([0, n // 3, n]))
    own = np.eye(n)[:, rng.permutation(n)[:local]] * between(rng, 0.3, 3)
    common = np.ones((n, 2)) * several_between(rng, 0.1, 5, 2) * (rng.random(2) < 0.7)
    poles = np.r_[
        poles_of(hz, np.full(modes, 10.0)),
        poles_of(rng.uniform(rng.uniform(0.7, 1.3), 2, local), rng.uniform(3, 15, local)),
        poles_of(several_between(rng, 0.02, 0.07, 1), rng.uniform(30, 70, 1)),
        -between(rng, 0.02, 1),
    ]
    inputs = np.eye(len(poles), dtype=complex)
    if rng.random() < 0.5:  # one load drives many modes
        inputs[:modes, :modes] += rng.normal(0, rng.uniform(0, 0.5), (modes, modes))
    if (kind := rng.random()) < 0.35:  # what is read is a speed, or else an angle, or in between
        inputs[:modes] *= (poles / poles.imag.clip(0.1) / 1j)[:modes, None]
    elif kind < 0.8:
        inputs[:modes] *= 1j if kind < 0.6 else np.exp(2j * np.pi * rng.random((modes, 1)))
    if rng.random() < 0.25:  # complex noise drives each mode
        inputs = np.c_[inputs, 1j * inputs[:, :modes]]
    places = np.c_[rng.normal(size=(n, modes)), np.zeros((n, inputs.shape[1] - modes))]
    return Plant(poles, inputs, np.c_[shapes, own, common], modes, np.ones(n), 0, places)

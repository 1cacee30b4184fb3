"""The Cramér-Rao bound on the damping that one area can measure from its own sensors.

It is generous: the area is told how many modes there are and the exact covariance of its noise,
and the local modes do not ring. Only the poles, the residues and the common motion are unknown.
"""

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats
from swingwatch.estimator.tuning.fit import SLOW_POLE, TOP_HZ
from swingwatch.simulator.dynamics import first_sample, gather
from swingwatch.simulator.metering import place_sensors
from swingwatch.simulator.world import World

CHANNELS = 4
PARTS = np.array([1, 1j])  # a complex unknown is two real ones


def area_bounds_pct(world: World, area: int, end_s: float, span_s: float) -> Floats:
    """One for each inter-area mode, over the last `span_s` before `end_s`."""
    grid, first = world.grid, first_sample(end_s - span_s)
    sensors = place_sensors(grid, area, world.sensor_count(area), world.seed)
    sensed = sensors.blend @ grid.undamped[sensors.machines]
    states = gather(world.dynamics.states, first, first + 1)[:, 0]
    poles = grid.poles[: grid.modes]
    residues = (sensed[:, : grid.coupled] @ grid.outputs * states / 2)[:, : grid.modes]
    parts = np.hstack([residues.real, residues.imag])
    blends = np.linalg.svd(parts, full_matrices=False)[0].T[:CHANNELS]
    s = np.asarray(2j * np.pi / span_s * np.arange(1, TOP_HZ * span_s), np.complex128)
    noise = span_s * _noise_density(world, blends @ sensed, s)
    whitening = np.linalg.inv(np.linalg.cholesky(noise))

    def term(residue: Complexes, pole: complex, power: int) -> Complexes:
        column = s[:, None]
        model = residue / (column - pole) ** power
        model += residue.conj() / (column - pole.conjugate()) ** power
        return np.asarray(whitening @ model[:, :, None]).ravel()

    modes = list(zip((blends @ residues).T, poles, strict=True))
    rows = [term(part * residue, pole, 2) for part in PARTS for residue, pole in modes]
    units = [part * unit for part in PARTS for unit in np.eye(len(blends))]
    rows += [term(unit, pole, 1) for unit in units for pole in poles]
    rows += [term(part * blends.sum(1), SLOW_POLE, n) for part in PARTS for n in (1, 2)]
    slopes = np.array(rows).view(np.float64)
    sizes = np.linalg.norm(slopes, axis=1)
    spreads = np.linalg.norm(np.linalg.pinv(slopes / sizes[:, None], 1e-12), axis=0) / sizes
    return np.asarray(100 * spreads[: grid.modes] / np.sqrt(2) / np.abs(poles))


def _noise_density(world: World, sensed: Floats, s: Complexes) -> Complexes:
    """[bin, channel, channel], from load noise on every mode and from the sensors."""
    grid, s = world.grid, s[:, None, None]
    shapes, local = sensed[:, : grid.coupled] @ grid.outputs, grid.local_poles
    coupled = shapes / (s - grid.poles) @ grid.inputs
    coupled += shapes.conj() / (s - grid.poles.conj()) @ grid.inputs.conj()
    own = sensed[:, grid.coupled :] * s / ((s - local) * (s - local.conj()))
    gains = np.concatenate([coupled / 2, own], axis=2)
    metering = (world.scenario.grid.noise_mhz / 1000) ** 2 / RATE_HZ * np.eye(len(sensed))
    return np.asarray(world.dynamics.noise_density * gains @ gains.conj().mT + metering)

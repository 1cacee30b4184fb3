"""Where the sensors are, and how they fail."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.ndimage import convolve1d
from scipy.optimize import brentq

from swingwatch.arrays import Complexes, Floats, Ints
from swingwatch.simulator.chance import generator
from swingwatch.simulator.grid import Grid
from swingwatch.simulator.scenario import SensorFault

NOMINAL_HZ = 60
VOLTS = 132_790.0  # 230 kV between phases
MW_PER_HZ_S = 2 * 4 * 2000 / NOMINAL_HZ  # inertia 1 is a plant of 2,000 MVA with H = 4 s
NOISE_MW_PER_MHZ = 0.2  # a sensor's noise in power goes with that in frequency
STANDING_RAD = 0.15
MAX_SENSORS = 600
LARGE_SHARE, LARGE_FACTOR = 0.02, 8
FLEET_LEAST = 0.08  # of the mean
SPIKE_SHARE = 0.01
INDUCED_V, INDUCED_NOISE_V = 30.0, 3.0  # on a dead line
RIPPLE_SHARE, RIPPLE_HZ = 0.014, 11.0  # of that voltage
DEAD_NOISE_HZ = 6.0  # of its frequency, for each radian of its angle's noise
SLOPE_TAPS = np.array([1, 0.5, -0.9, -0.6]) / 1.56
DEFAULT_MHZ = {"spiking": 500.0, "quantised": 10.0, "noisy": 20.0}


@dataclass(frozen=True)
class Sensors:
    """An area's sensors. Each is on a line from its machine, and sees a blend of both ends."""

    machines: Ints
    blend: Floats  # [sensor, machine]
    standing_rad: Floats  # [machine]: the power-flow angle


@dataclass(frozen=True)
class Lines:
    """An area's metered lines. They are lossless, and current is counted away from the area."""

    sensors: Ints  # [line] which one meters it
    far_areas: Ints
    across: Sensors  # blends that give the near end's angle less the far end's
    mw_per_rad: Floats
    distance: Floats  # of the sensor from the near end, as a share of the line

    def power_mva(self, across_rad: Floats) -> Complexes:
        """P + jQ [line, time]. Each end supplies half of the Mvar that the line takes up."""
        mw = self.mw_per_rad[:, None] * across_rad
        mvar = (0.5 - self.distance[:, None]) * mw * across_rad
        return np.asarray(mw + 1j * mvar, np.complex128)


class BlockPhasors(NamedTuple):
    volts: Floats  # [sensor, time]
    angle_rad: Floats
    power_mva: Complexes  # [terminal, time]


def sensor_counts(areas: int, mean: int, seed: int) -> Ints:
    """Uneven counts that add up to `mean` an area, with a few areas far larger than the rest."""
    rng = generator(seed, "sensor counts")
    weights = rng.lognormal(0, 0.6, areas)
    weights[rng.choice(areas, max(1, round(LARGE_SHARE * areas)), replace=False)] = LARGE_FACTOR
    counts = np.ones(areas, np.int64)
    while spare := areas * mean - counts.sum():
        weights[counts == MAX_SENSORS] = 0
        counts = np.minimum(counts + rng.multinomial(spare, weights / weights.sum()), MAX_SENSORS)
    return counts


def fleet_counts(areas: int, mean: int, seed: int) -> Ints:
    """They add up as those do, and fall steeply with an area's rank, as control centres' do."""
    least = max(1, round(FLEET_LEAST * mean))
    spare = areas * (mean - least)
    most = min(LARGE_FACTOR * mean - least, spare // 2)
    ranks = np.linspace(1, 0, areas)
    power = brentq(lambda power: most * (ranks**power).sum() - spare, 1e-3, 1e3) if spare else 1
    counts = np.diff(np.rint(np.cumsum(most * ranks**power)), prepend=0).astype(np.int64)
    return generator(seed, "sensor counts").permutation(least + counts)


def place_sensors(grid: Grid, area: int, count: int, seed: int, reach: float = 0.5) -> Sensors:
    """With a `reach` of 1, an area spans the plants at the far ends of its lines too."""
    rng = generator(seed, "sensor places", area)
    machines = np.concatenate([[area], grid.neighbours(area)])
    blend, distance = np.zeros((count, len(machines))), rng.uniform(0, reach, count)
    blend[:, 0] = 1 - distance
    blend[np.arange(count), rng.integers(1, len(machines), count)] = distance
    standing_rad = generator(seed, "power flow").uniform(-STANDING_RAD, STANDING_RAD, grid.areas)
    return Sensors(machines, blend, standing_rad[machines])


def meter_lines(grid: Grid, sensors: Sensors) -> Lines:
    """The first sensor on each line has its current too."""
    on_line = sensors.blend[:, 1:].argmax(axis=1)
    carriers = np.sort(np.unique(on_line, return_index=True)[1])
    lines, area = on_line[carriers], int(sensors.machines[0])
    ends = np.eye(len(sensors.machines))
    across = ends[0] - ends[lines + 1]
    return Lines(
        sensors=carriers,
        far_areas=sensors.machines[lines + 1],
        across=Sensors(sensors.machines, across, sensors.standing_rad),
        mw_per_rad=MW_PER_HZ_S * grid.line_stiffness[grid.lines_from(area)][lines] / (2 * np.pi),
        distance=1 - sensors.blend[carriers, 0],
    )


def induced_volts(fault: SensorFault, times_s: Floats, noise: Floats) -> Floats:
    """What a PMU reads on a line that is switched out. `noise` has a deviation of 1."""
    ripple = RIPPLE_SHARE * np.sin(2 * np.pi * RIPPLE_HZ * times_s)
    return np.asarray(
        abs((fault.strength or INDUCED_V) * (1 + ripple + _induced_noise(fault) * noise))
    )


def _induced_noise(fault: SensorFault) -> float:
    return min(INDUCED_NOISE_V / abs(fault.strength or INDUCED_V), 0.3)


def spoil(fault: SensorFault, hz: Floats, rng: np.random.Generator) -> Floats:
    """What faulty sensors report in place of `hz`. NaN stands for a sample flagged as invalid."""
    size_hz = abs(fault.strength or DEFAULT_MHZ.get(fault.kind, 13.0)) / 1000
    match fault.kind:
        case "frozen":
            return np.full_like(hz, NOMINAL_HZ + size_hz)
        case "zeroed":
            return np.zeros_like(hz)
        case "flagged":
            return np.full_like(hz, np.nan)
        case "quantised":
            return np.round(hz / size_hz) * size_hz
        case "noisy":
            return hz + size_hz * rng.standard_normal(hz.shape)
        case "dead_line":  # the slope of a noisy angle, which is far from white
            slope = convolve1d(rng.standard_normal(hz.shape), SLOPE_TAPS)
            return np.asarray(hz + DEAD_NOISE_HZ * _induced_noise(fault) * slope)
        case "spiking":
            spikes = rng.random(hz.shape) < SPIKE_SHARE
            return hz + size_hz * rng.standard_normal(hz.shape) * spikes

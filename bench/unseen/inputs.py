"""What disturbs the grid. Each is a power in time, of size one, for one area."""

import numpy as np
from numpy.random import Generator
from scipy.signal import lfilter, sawtooth, square

from bench.unseen.grid import RATE, Grid, band
from swingwatch.arrays import Floats


def times(seconds: int) -> Floats:
    return np.arange(seconds * RATE) / RATE


def pulse(t: Floats, start: float, seconds: float) -> Floats:
    return ((t >= start) & (t < start + seconds)).astype(float)


def ramp(t: Floats, start: float, seconds: float) -> Floats:
    return np.asarray(np.clip((t - start) / seconds, 0, 1))


def shedding(t: Floats, start: float) -> Floats:
    """A lost plant, and then two stages of shed load."""
    return 0.3 * (ramp(t, start + 3, 0.1) + ramp(t, start + 5.5, 0.1)) - ramp(t, start, 0.05)


def tone(rng: Generator, t: Floats, hz: float, form: str = "sine") -> Floats:
    phase = 2 * np.pi * hz * t + rng.uniform(0, 7)
    if form == "wandering":
        drift = lfilter([1], [1, -(1 - 1 / (40 * RATE))], rng.normal(size=len(t)))
        phase += 2 * np.pi * np.cumsum(0.015 * hz * drift / drift.std()) / RATE
    if form == "square":
        return np.asarray(square(phase, rng.uniform(0.3, 0.5)))
    return np.asarray(sawtooth(phase, 0.85) if form == "sawtooth" else np.sin(phase))


def sized(grid: Grid, shape: Floats, area: int, mhz: float, rank: int, hz: float = 0) -> Floats:
    """The power that swings the area of this rank, from the largest, by `mhz` near `hz`."""
    power = np.outer(shape, np.arange(grid.areas) == area)
    speeds = grid.speeds_mhz(grid.run(power, 0 * power))[..., 0]
    swings = band(speeds, 0.7 * hz, 1.4 * hz) if hz else band(speeds, 0.15, grid.hz[grid.slow])
    # The filter's ends overshoot, and so does a tone's start.
    peaks = np.quantile(abs(swings), 0.97, axis=0) if hz else abs(swings[: -5 * RATE]).max(0)
    return np.asarray(power * mhz / np.sort(peaks)[-1 - rank])

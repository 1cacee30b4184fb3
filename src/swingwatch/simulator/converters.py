"""What is added to the grid's motion in an area's frames: further frames, and converters' swings.

A converter's swing is local. It shows at a few sensors, and does not move the machines.
"""

from collections.abc import Sequence

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.simulator.metering import BlockPhasors
from swingwatch.simulator.scenario import Converter


def at_rate(values: np.ndarray, rate: int) -> np.ndarray:
    """[signal, time]. At 60 frames a second, a cubic gives the frame after each sample."""
    if rate == RATE_HZ:
        return values
    with np.errstate(invalid="ignore"):  # forged samples may be infinite
        own = np.pad(values, ((0, 0), (1, 2)), "reflect", reflect_type="odd")
        between = (9 * (own[:, 1:-2] + own[:, 2:-1]) - own[:, :-3] - own[:, 3:]) / 16
    return np.stack([values, between], axis=2).reshape(len(values), 2 * values.shape[1])


def add_swings(
    converters: Sequence[Converter],
    times_s: Floats,
    hz: Floats,
    phasors: BlockPhasors,
    line_sensors: np.ndarray,
) -> None:
    """Those of one area. Each further sensor sees a tenth less."""
    for own in converters:
        for _, start_s in own.starts(times_s[0] - own.for_s, times_s[-1] + 1e-6):
            since_s = times_s - start_s
            size = (since_s / own.ramp_s).clip(0, 1) * (since_s < own.for_s)
            shares = 0.9 ** np.arange(len(hz)) * (np.arange(len(hz)) < own.sensors)
            wave = np.outer(shares, size * np.exp(2j * np.pi * own.frequency_hz * since_s))
            hz += own.size_mhz / 1000 * wave.imag
            phasors.angle_rad[:] -= own.size_mhz / 1000 / own.frequency_hz * wave.real
            phasors.volts[:] *= 1 + own.voltage_pct / 100 * wave.imag
            phasors.power_mva[:] += (own.size_mw + 1j * own.size_mvar) * wave.imag[line_sensors]

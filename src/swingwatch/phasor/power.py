"""From voltage and current phasors to power that can be believed, for streams and files."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import RATE_HZ, Flags, Floats
from swingwatch.native import frames, samples
from swingwatch.phasor.frequency import held
from swingwatch.signals.resampling import resample

ROUNDING = 2e-6  # of a current that is worked out again from 32-bit power and voltage
SPIKE_STEPS = 6  # in mean steps between samples. A sine's largest is 1.6, and noise's about 4.5
SPIKE_SAMPLES = 3  # which a median of seven removes. What lasts longer is the grid's doing
COUNTED_STEPS = 3  # at most, as the steps into and out of spikes say little of the usual one
HELD_MOVES = 0.2  # of its rows. A value that is held for longer is too long for a spike
MOST_MW, MOST_V = 1e6, 1e7
EVERY_QUANTITY, POWER, VOLTAGE = slice(0, 4), slice(0, 2), slice(2, 4)


def power_of(volts: Floats, voltage_rad: Floats, amperes: Floats, current_rad: Floats) -> Floats:
    """[4, terminal, sample]: MW, Mvar, kV and the voltage's angle. Volts are phase to neutral."""
    readings, whole = np.empty((4, *volts.shape)), np.ascontiguousarray
    voltage = whole(volts, np.float64), whole(voltage_rad, np.float64)
    current = whole(amperes, np.float64), whole(current_rad, np.float64)
    frames.power(*voltage, *current, MOST_MW, MOST_V, readings)
    return readings


def believable_terminals(
    readings: NDArray[Any],
    rate: int,
    keeps_zeros: bool = False,
    metered: Flags | None = None,
    wanted: slice = EVERY_QUANTITY,
) -> Floats:
    """As `believable_power`, at RATE_HZ."""
    if not (own := believable_power(readings, rate, keeps_zeros, metered, wanted)).size:
        return np.empty((*own.shape[:2], own.shape[2] * RATE_HZ // rate))
    angles = own.shape[1] * (wanted.stop > POWER.stop)
    rows = resample(own.reshape(-1, own.shape[2]), rate, angles=angles)
    return rows.reshape(len(own), -1, rows.shape[1])


def believable_power(
    readings: NDArray[Any],
    rate: int,
    keeps_zeros: bool = False,
    metered: Flags | None = None,
    wanted: slice = EVERY_QUANTITY,
) -> NDArray[Any]:
    """What `power_of` gave over whole seconds: spikes mended, and NaN where held or lost.

    The `metered` terminals give their power itself, which a held voltage does not spoil."""
    readings = np.ascontiguousarray(readings, np.float32)  # as frames hold them
    if not (own := readings[wanted].copy()).size:
        return own
    power, voltage = own[: 2 - wanted.start], own[2 - wanted.start :]
    # Where either phasor stays as it was, the other turns on, and power would seem to swing.
    repeats = np.empty((readings.shape[1], readings.shape[2] - 1), np.bool_)
    zeros = frames.still_phasors(readings, ROUNDING, repeats)
    if keeps_zeros:
        repeats &= readings[0, :, 1:] != 0
    if np.count_nonzero(stale := held(repeats, repeats, rate)):
        same_power = repeats & (readings[0, :, 1:] == readings[0, :, :-1])
        voltage[..., 1:][:, stale] = np.nan
        if metered is not None:
            stale[metered] &= held(same_power, same_power, rate)[metered]
        power[..., 1:][:, stale] = np.nan
    if zeros and not keeps_zeros:  # senders fill a lost current with zeros
        own[:, (readings[0] == 0) & (np.nan_to_num(readings[1]) == 0)] = np.nan
    # A table may hold each value for a few rows, and a swing that starts would pass for spikes.
    is_held = None if metered is None else _are_held(power)
    stairs = None if is_held is None else power[is_held]
    mend_spikes(own[: 3 - wanted.start])  # all but the angle
    if stairs is not None:
        power[is_held] = stairs
    return own


def _are_held(values: NDArray[np.float32]) -> Flags:
    """[..., row]: whether it changes often, but never twice running."""
    moves = abs(np.diff(values)) > 0
    return np.asarray((moves.mean(-1) > HELD_MOVES) & ~(moves[..., 1:] & moves[..., :-1]).any(-1))


def unwrapped(angle_rad: Floats) -> Floats:
    """As `numpy.unwrap` along the rows, which a NaN would spoil from there on."""
    latest = np.maximum.accumulate(np.isfinite(angle_rad) * np.arange(angle_rad.shape[1]), axis=1)
    held = np.take_along_axis(angle_rad, latest, axis=1)
    turns = np.nan_to_num(np.rint(np.diff(held, axis=1, prepend=0) / (2 * np.pi)))
    return np.asarray(angle_rad - 2 * np.pi * turns.cumsum(axis=1))


def mend_spikes(values: NDArray[np.float32]) -> None:
    """Puts the median of its neighbours in the place of each spike.

    A fast swing that has just begun stands out too, but so do the steps all around it.
    """
    samples.level_power_spikes(values, SPIKE_STEPS, COUNTED_STEPS)

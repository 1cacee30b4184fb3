"""From voltage and current phasors to power that can be believed, for streams and files."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints
from swingwatch.phasor.frequency import held
from swingwatch.resampling import resample

ROUNDING = 2e-6  # of a current that is worked out again from 32-bit power and voltage
SPIKE_STEPS = 6  # in mean steps between samples. A sine's largest is 1.6, and noise's about 4.5
SPIKE_SAMPLES = 3  # what lasts longer is the grid's doing
_AROUND = np.arange(-SPIKE_SAMPLES, SPIKE_SAMPLES + 1)
_NEARBY = np.arange(-10, 10)


def power_of(volts: Floats, voltage_rad: Floats, amperes: Floats, current_rad: Floats) -> Floats:
    """[4, terminal, sample]: MW, Mvar, kV and the voltage's angle. Volts are phase to neutral."""
    with np.errstate(invalid="ignore", over="ignore"):
        mva, lag_rad = 3e-6 * volts * amperes, voltage_rad - current_rad
        readings = np.array(
            [mva * np.cos(lag_rad), mva * np.sin(lag_rad), volts / 1000, voltage_rad]
        )
        readings[:, ~((np.abs(readings[0]) < 1e6) & (volts > 0) & (volts < 1e7))] = np.nan
    return readings


def believable_terminals(
    readings: NDArray[Any], rate: int, keeps_zeros: bool = False, metered: Flags | None = None
) -> Floats:
    """What `power_of` gave over whole seconds, at RATE_HZ: spikes mended, and NaN where held.

    The `metered` terminals give their power itself, which a held voltage does not spoil."""
    if not readings.size:
        return np.empty((4, readings.shape[1], readings.shape[2] * RATE_HZ // rate))
    readings = readings.astype(np.float32, order="C")  # as frames hold them
    repeats = _repeats(readings)
    if keeps_zeros:
        repeats &= readings[0, :, 1:] != 0
    if (stale := held(repeats, repeats, rate)).any():
        same_power = repeats & (readings[0, :, 1:] == readings[0, :, :-1])
        readings[2:, :, 1:][:, stale] = np.nan
        if metered is not None:
            stale[metered] &= held(same_power, same_power, rate)[metered]
        readings[:2, :, 1:][:, stale] = np.nan
    if not (keeps_zeros or readings[0].all()):  # senders fill a lost current with zeros
        readings[:, (readings[0] == 0) & (np.nan_to_num(readings[1]) == 0)] = np.nan
    mend_spikes(readings[:3].reshape(-1, readings.shape[2]))
    readings = readings.astype(np.float64)
    if rate == RATE_HZ:
        return readings
    readings[3] = unwrapped(readings[3])
    readings = resample(readings.reshape(-1, readings.shape[2]), rate)
    readings = readings.reshape(4, -1, readings.shape[1])
    readings[3] = (readings[3] + np.pi) % (2 * np.pi) - np.pi
    return readings


def _repeats(readings: NDArray[Any]) -> Flags:
    """Where either phasor stays as it was. The other turns on, and power would seem to swing."""
    mw, mvar, voltage_kv, angle_rad = readings
    with np.errstate(all="ignore"):
        size = np.sqrt(mw * mw + mvar * mvar) / voltage_kv
        same_current = np.abs(size[:, 1:] - size[:, :-1]) <= ROUNDING * size[:, 1:]
        if (same_current[:, 1:] & same_current[:, :-1]).any():  # angles cost far more to compare
            turned_rad = np.abs(np.diff(angle_rad - np.arctan2(mvar, mw)))
            same_current &= np.minimum(turned_rad, np.abs(turned_rad - 2 * np.pi)) <= ROUNDING
    return np.asarray(same_current | (readings[2:, :, 1:] == readings[2:, :, :-1]).all(axis=0))


def unwrapped(angle_rad: Floats) -> Floats:
    """As `numpy.unwrap` along the rows, which a NaN would spoil from there on."""
    latest = np.maximum.accumulate(np.isfinite(angle_rad) * np.arange(angle_rad.shape[1]), axis=1)
    held = np.take_along_axis(angle_rad, latest, axis=1)
    turns = np.nan_to_num(np.rint(np.diff(held, axis=1, prepend=0) / (2 * np.pi)))
    return np.asarray(angle_rad - 2 * np.pi * turns.cumsum(axis=1))


def mend_spikes(values: NDArray[Any]) -> Flags:
    """Puts the median of its neighbours in each spike's place. Both arrays are [row, sample]."""
    steps = np.abs(values[:, 1:] - values[:, :-1])
    known: int | Ints = steps.shape[1]
    if (gaps := np.isnan(steps)).any():
        steps[gaps], known = 0, (known - gaps.sum(axis=1, keepdims=True)).clip(1)
    mean = steps.sum(axis=1, keepdims=True) / known
    spikes = np.zeros(values.shape, np.bool_)
    if len(rows := np.flatnonzero(steps.max(axis=1, initial=0) > SPIKE_STEPS * mean[:, 0])):
        # The steps into and out of spikes say little of the usual one, so they are capped.
        usual = (np.minimum(steps, 3 * mean).sum(axis=1, keepdims=True) / known)[rows]
        rough, limits = values[rows], SPIKE_STEPS * usual
        row, at = np.nonzero(_may_be_spikes(rough, limits))
        last = values.shape[1] - 1
        median = np.sort(rough[row[:, None], _mirrored(at[:, None] + _AROUND, last)])[
            :, SPIKE_SAMPLES
        ]
        # A fast swing that has just begun stands out too, but so do the steps all around it.
        nearby = steps[rows[row, None], _mirrored(at[:, None] + _NEARBY, last - 1)]
        least = np.maximum(limits[row, 0], SPIKE_STEPS / 2 * np.sort(nearby)[:, len(_NEARBY) // 2])
        found = np.abs(rough[row, at] - median) > least
        spikes[rows[row], at] = found
        values[spikes] = median[found]
    return spikes


def _mirrored(places: Ints, last: int) -> Ints:
    return np.asarray(abs(last - abs(last - abs(places))).clip(0, last))


def _may_be_spikes(values: NDArray[Any], limits: Floats) -> Flags:
    """A spike is far from most of its neighbours, and so from one of the three before it."""
    near = np.ones(values.shape, np.bool_)
    near[:, :SPIKE_SAMPLES] = False
    for lag in range(1, SPIKE_SAMPLES + 1):
        near[:, lag:] &= np.abs(values[:, lag:] - values[:, :-lag]) <= limits
    return np.asarray(~near & ~np.isnan(values))

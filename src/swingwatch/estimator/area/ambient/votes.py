"""An area's readings as its local estimates, and as its cost in the rounds."""

from dataclasses import dataclass, replace

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.readings import Reading
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MAX_LOCAL_MODES,
    MAX_SWINGS,
    OSCILLATING,
    POORLY_DAMPED,
    SPAN_H,
    SUSTAINED,
    SWING,
    Swings,
    poles_of,
)
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import POORLY_DAMPED_PCT


@dataclass(frozen=True)
class MeasuredPoles:
    """The likelihood about its maximum: each of the area's poles draws the plan's nearest one."""

    modes: Floats

    def quadratic(self, plan_poles: Complexes) -> tuple[Floats, Floats]:
        own = poles_of(self.modes[:, HZ], self.modes[:, DAMPING_PCT])
        apart = abs(own.imag - plan_poles.imag[:, None])
        nearest = apart.argmin(1)
        paired = apart.argmin(0)[nearest] == np.arange(len(plan_poles))
        paired &= apart.min(1) < 2 * np.pi * tuning.DRIFT_REACH_HZ
        precisions = np.tile(paired / (abs(own) * self.modes[:, ERROR_PCT] / 100)[nearest] ** 2, 2)
        shifts = own[nearest] - plan_poles
        return np.diag(precisions), precisions * np.r_[shifts.real, shifts.imag]


def with_doubts(readings: dict[int, Reading], tones: list[Tone]) -> dict[int, Reading]:
    """Those that may be votes, with a wider error where the model is rough. A tone hides some."""
    kept, tones = {}, [tone for tone in tones if tone.is_likely]
    for row, reading in readings.items():
        hz = reading.hz
        apart_hz = min((abs(tone.hz - hz) for tone in tones), default=np.inf)
        # One mode has one shape, so a second peak on top of it is forced, or noise.
        has_twin = sum(abs(other.hz - hz) < tuning.TONE_REACH_HZ for other in readings.values()) > 1
        is_doubtful = reading.is_mended or has_twin or apart_hz < tuning.DRIFT_REACH_HZ
        error_pct = reading.error_pct * (tuning.DOUBT_FACTOR if is_doubtful else 1)
        # A wide peak that reaches a tone may be the skirts of the mode beneath it.
        is_clear = apart_hz > max(tuning.TONE_REACH_HZ, hz * reading.pct / 100)
        is_useful = max(reading.pct, error_pct) < tuning.BLUNTEST_PCT
        if is_clear and is_useful and tuning.BAND_HZ[0] < hz < tuning.BAND_HZ[1]:
            kept[row] = replace(reading, error_pct=error_pct)
    sharpest = sorted(kept, key=lambda row: kept[row].error_pct)[:MAX_LOCAL_MODES]
    return {row: kept[row] for row in sorted(sharpest, key=lambda row: kept[row].hz)}


def as_votes(readings: list[Reading]) -> Floats:
    votes = np.zeros((len(readings), COLUMNS))
    for vote, reading in zip(votes, readings, strict=True):
        vote[[HZ, DAMPING_PCT, ERROR_PCT]] = reading.hz, reading.pct, reading.error_pct
        vote[[AMPLITUDE_MHZ, SPAN_H]] = reading.amplitude_mhz, min(reading.span_s / 3600, 1)
    return votes


def as_swings(readings: list[Reading], tones: list[Tone]) -> Swings:
    """What the area reports by itself, so that a mode which few see is not lost.

    A peak that only may be a tone goes as `oscillating`, which makes no notice in this series.
    """
    swings = [
        (tone.hz, tone.amplitude_mhz, tone.mode_pct, SUSTAINED if tone.is_sure else OSCILLATING)
        for tone in tones
    ]
    swings += [
        (reading.hz, reading.amplitude_mhz, reading.pct, POORLY_DAMPED)
        for reading in readings
        if reading.own_share > 0.5
        and reading.span_s > 2 * tuning.LEAST_SPAN_S
        and reading.error_pct < tuning.MAX_ERROR_SHARE * reading.pct
        and reading.pct + reading.error_pct < POORLY_DAMPED_PCT
    ]
    swings.sort(key=lambda swing: (swing[3] == OSCILLATING, -swing[1]))
    del swings[MAX_SWINGS:]
    table = np.zeros(len(swings), SWING)
    table[["hz", "mhz", "damping_pct", "kind"]] = swings
    table[["mw", "mvar", "growth_per_s", "voltage_pct", "image_hz"]] = np.nan
    return table

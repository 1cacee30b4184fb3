"""Calls each swing growing, sustained, poorly damped or just oscillating."""

import math
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.detection.detector import SAME_SWING_HZ, Sighting
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    GROWING,
    HZ,
    MAX_SWINGS,
    MODEL_HOLDS,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING,
    Swings,
)
from swingwatch.estimator.tuning.detection import (
    POORLY_DAMPED_PCT,
    STEADY_PCT,
    SURE_ERRORS,
    WARNING_MEMORY_S,
)


class _Judgement(NamedTuple):
    kind: int
    damping_pct: float  # NaN if it is not known


class _Warning(NamedTuple):
    end: int
    sighting: Sighting
    judgement: _Judgement


class Classifier:
    """A warning stands while a disturbance hides its swing's trend, unless the swing has halved."""

    def __init__(self) -> None:
        self._warnings: list[_Warning] = []

    def swings(self, end: int, sightings: list[Sighting], modes: Floats) -> Swings:
        """The gravest first, and of those the clearest."""
        rows, standing = [], []
        for sighting in sightings:
            judgement = _judge(sighting, modes)
            warning = (
                _Warning(end, sighting, judgement) if judgement else self._earlier(end, sighting)
            )
            kind, damping_pct = warning.judgement if warning else (OSCILLATING, math.nan)
            if warning and kind != OSCILLATING:
                standing.append(warning)
            growth_per_s = sighting.trend.growth_per_s
            sizes = sighting.mhz, sighting.mw, sighting.mvar, sighting.over_ambient
            rows.append((sighting.hz, sighting.width_hz, *sizes, growth_per_s, damping_pct, kind))
        if all(end >= warning.end for warning in self._warnings):  # and so is no revision
            self._warnings = standing
        swings = np.array(rows, SWING)
        return swings[np.lexsort((swings["over_ambient"], swings["kind"]))[::-1][:MAX_SWINGS]]

    def _earlier(self, end: int, sighting: Sighting) -> _Warning | None:
        for warning in self._warnings:
            before = warning.sighting
            same = abs(before.hz - sighting.hz) < SAME_SWING_HZ
            recent = 0 <= end - warning.end <= WARNING_MEMORY_S
            if same and recent and sighting.mhz > before.mhz / 2:
                return warning
        return None


def _judge(sighting: Sighting, modes: Floats) -> _Judgement | None:
    """None if neither the envelope nor the fit can tell."""
    trend, pct_a_rate = sighting.trend, -100 / (2 * math.pi * sighting.hz)
    pct, error_pct = trend.growth_per_s * pct_a_rate, -trend.error_per_s * pct_a_rate
    near = modes[(abs(modes[:, HZ] - sighting.hz) < SAME_SWING_HZ) & (modes[:, MODEL_HOLDS] > 0.5)]
    fitted = near[near[:, DAMPING_PCT].argmin()] if len(near) else None
    if (
        fitted is not None
        and fitted[DAMPING_PCT] - SURE_ERRORS * fitted[ERROR_PCT] > POORLY_DAMPED_PCT
    ):
        return _Judgement(
            OSCILLATING, math.nan
        )  # two healthy modes can beat into a rising envelope
    highest_pct = pct + SURE_ERRORS * error_pct
    if highest_pct < 0 and trend.growth_per_s * trend.span_s > 0.2:
        return _Judgement(GROWING, pct)
    if (
        highest_pct < POORLY_DAMPED_PCT
        and pct < STEADY_PCT
        and trend.growth_per_s * trend.span_s > -0.3
    ):
        return _Judgement(SUSTAINED, pct)
    if fitted is not None:
        pct, error_pct = fitted[DAMPING_PCT], fitted[ERROR_PCT]
        if pct < POORLY_DAMPED_PCT + 0.3 and pct + SURE_ERRORS * error_pct < POORLY_DAMPED_PCT + 1:
            return _Judgement(POORLY_DAMPED, pct)
    elif highest_pct < POORLY_DAMPED_PCT:
        return _Judgement(POORLY_DAMPED, pct)
    if pct > POORLY_DAMPED_PCT and pct - SURE_ERRORS * error_pct > STEADY_PCT:
        return _Judgement(OSCILLATING, math.nan)
    return None

"""Calls each swing growing, sustained, poorly damped or just oscillating."""

import math
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.detection.detector import SeenSwing
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    GROWING,
    HZ,
    MAX_SWINGS,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING,
    Swings,
    model_holds,
)
from swingwatch.estimator.tuning.detection import (
    MARGINAL_PCT,
    POORLY_DAMPED_PCT,
    SAME_SWING_HZ,
    STEADY_CHANGE,
    STEADY_PCT,
    SURE_ERRORS,
    WARNING_MEMORY_S,
)


class _Judgement(NamedTuple):
    kind: int
    damping_pct: float  # NaN if it is not known


_HEALTHY = _Judgement(OSCILLATING, math.nan)


class _Damping(NamedTuple):
    pct: float
    error_pct: float

    @property
    def least_pct(self) -> float:
        return self.pct - SURE_ERRORS * self.error_pct

    @property
    def most_pct(self) -> float:
        return self.pct + SURE_ERRORS * self.error_pct


class _Warning(NamedTuple):
    end: int
    swing: SeenSwing
    judgement: _Judgement


class Classifier:
    """A warning stands while a disturbance hides its swing's trend, unless the swing has halved."""

    def __init__(self) -> None:
        self._warnings: list[_Warning] = []

    def swings(self, end: int, seen_swings: list[SeenSwing], modes: Floats) -> Swings:
        """The gravest first, and of those the clearest."""
        rows, standing = [], []
        for swing in seen_swings:
            judgement = _judge(swing, modes)
            warning = _Warning(end, swing, judgement) if judgement else self._earlier(end, swing)
            kind, damping_pct = warning.judgement if warning else _HEALTHY
            if warning and kind != OSCILLATING:
                standing.append(warning)
            growth_per_s = swing.trend.growth_per_s
            sizes = swing.mhz, swing.mw, swing.mvar, swing.over_ambient
            rows.append((swing.hz, swing.width_hz, *sizes, growth_per_s, damping_pct, kind))
        if all(end >= warning.end for warning in self._warnings):  # and so is no revision
            self._warnings = standing
        swings = np.array(rows, SWING)
        return swings[np.lexsort((swings["over_ambient"], swings["kind"]))[::-1][:MAX_SWINGS]]

    def _earlier(self, end: int, swing: SeenSwing) -> _Warning | None:
        for warning in self._warnings:
            before = warning.swing
            same = abs(before.hz - swing.hz) < SAME_SWING_HZ
            recent = 0 <= end - warning.end <= WARNING_MEMORY_S
            if same and recent and swing.mhz > before.mhz / 2:
                return warning
        return None


def _judge(swing: SeenSwing, modes: Floats) -> _Judgement | None:
    """None if neither the envelope nor the area's fit can tell."""
    near = modes[(abs(modes[:, HZ] - swing.hz) < SAME_SWING_HZ) & model_holds(modes)]
    fitted = min((_Damping(*row) for row in near[:, [DAMPING_PCT, ERROR_PCT]]), default=None)
    if fitted and fitted.least_pct > POORLY_DAMPED_PCT:
        return _HEALTHY  # two healthy modes can beat into a rising envelope
    trend, pct_a_rate = swing.trend, 100 / (2 * math.pi * swing.hz)
    seen = _Damping(-trend.growth_per_s * pct_a_rate, trend.error_per_s * pct_a_rate)
    change = trend.growth_per_s * trend.span_s
    if seen.most_pct < 0 and change > STEADY_CHANGE:
        return _Judgement(GROWING, seen.pct)
    if seen.most_pct < POORLY_DAMPED_PCT and seen.pct < STEADY_PCT and change > -STEADY_CHANGE:
        return _Judgement(SUSTAINED, seen.pct)
    # A fit across a second disturbance can read as growth, so that needs the envelope's word.
    if fitted and -STEADY_PCT < fitted.pct < POORLY_DAMPED_PCT and fitted.most_pct < MARGINAL_PCT:
        return _Judgement(POORLY_DAMPED, fitted.pct)
    if not fitted and seen.most_pct < POORLY_DAMPED_PCT:
        return _Judgement(POORLY_DAMPED, seen.pct)
    return _HEALTHY if seen.pct > POORLY_DAMPED_PCT and seen.least_pct > STEADY_PCT else None

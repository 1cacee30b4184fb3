"""Calls each swing growing, sustained, poorly damped or just oscillating."""

import math
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import STEP_S, Floats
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
from swingwatch.estimator.tuning.detection import LEAST_TREND_S
from swingwatch.estimator.tuning.warnings import (
    LEAST_EVIDENCE_S,
    LOCAL_MODE_HZ,
    MARGINAL_PCT,
    STEADY_CHANGE,
    STEADY_PCT,
    SURE_ERRORS,
    WARNING_MEMORY_S,
)
from swingwatch.swing import POORLY_DAMPED_PCT, same_swing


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
    end: int  # of the last window that showed it
    swing: SeenSwing
    judgement: _Judgement
    evidence_s: float


class Classifier:
    """Load noise can sustain a healthy mode for a while, and among many areas it often does.

    So a warning is given once it has evidence enough for the number of `areas`: at once if it is
    loud, and later if it is faint. It then stands while a disturbance hides its swing's trend.
    """

    def __init__(self, areas: int) -> None:
        self._least_evidence_s = LEAST_EVIDENCE_S * math.sqrt(areas)
        self._warnings: list[_Warning] = []

    def swings(self, end: int, seen_swings: list[SeenSwing], modes: Floats) -> Swings:
        """The gravest first, and of those the clearest."""
        rows, standing = [], []
        for swing in seen_swings:
            warning = self._warning(end, swing, _judge(swing, modes))
            kind, damping_pct = _HEALTHY
            if warning:
                standing.append(warning)
                if self._is_sure(warning) and not _has_halved(warning, swing):
                    kind, damping_pct = warning.judgement
            growth_per_s = swing.trend.growth_per_s
            sizes = swing.mhz, swing.mw, swing.mvar, swing.over_ambient
            rows.append((swing.hz, swing.width_hz, *sizes, growth_per_s, damping_pct, kind))
        if all(end >= warning.end for warning in self._warnings):  # and so is no revision
            self._warnings = standing
        swings = np.array(rows, SWING)
        return swings[np.lexsort((swings["over_ambient"], swings["kind"]))[::-1][:MAX_SWINGS]]

    def _warning(self, end: int, swing: SeenSwing, judgement: _Judgement | None) -> _Warning | None:
        earlier = self._earlier(end, swing)
        if judgement is None:
            return earlier
        if judgement.kind == OSCILLATING:
            return None
        power = swing.over_ambient**2
        own_s = power * max(swing.trend.span_s, LEAST_TREND_S)
        gathered_s = earlier.evidence_s + power * STEP_S if earlier else 0
        return _Warning(end, swing, judgement, max(own_s, gathered_s))

    def _earlier(self, end: int, swing: SeenSwing) -> _Warning | None:
        """One that was given is kept through a dip, which a beat with a ringdown can make."""
        for warning in self._warnings:
            is_recent = 0 <= end - warning.end <= WARNING_MEMORY_S
            is_kept = self._is_sure(warning) or not _has_halved(warning, swing)
            if same_swing(warning.swing.hz, swing.hz) and is_recent and is_kept:
                return warning
        return None

    def _is_sure(self, warning: _Warning) -> bool:
        """Each area has local modes of its own to err on. The slower modes are shared, and few."""
        share = min(warning.swing.hz / LOCAL_MODE_HZ, 1) ** 4
        return warning.evidence_s >= share * self._least_evidence_s


def _has_halved(warning: _Warning, swing: SeenSwing) -> bool:
    return swing.mhz <= warning.swing.mhz / 2


def _fitted(hz: float, modes: Floats) -> _Damping | None:
    """The least damped mode of the area's own fit at that frequency, if its model holds."""
    near = modes[[same_swing(hz, own_hz) for own_hz in modes[:, HZ].tolist()]]
    sound = near[model_holds(near)][:, [DAMPING_PCT, ERROR_PCT]]
    fitted = min((_Damping(*row) for row in sound), default=None)
    # A healthy mode says nothing of a poorly damped one beside it, whose own model failed.
    if fitted and near[:, DAMPING_PCT].min() < min(fitted.pct, POORLY_DAMPED_PCT):
        return None
    return fitted


def _judge(swing: SeenSwing, modes: Floats) -> _Judgement | None:
    """None if neither the envelope nor the area's fit can tell."""
    fitted = _fitted(swing.hz, modes)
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

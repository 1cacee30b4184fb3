"""Calls each swing growing, sustained, poorly damped or just oscillating."""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import ndtri

from swingwatch.estimator.area.detection.envelope import SeenSwing
from swingwatch.estimator.area.detection.habits import Habits
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    GROWING,
    HZ,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING,
    LocalFit,
    Swings,
    model_holds,
)
from swingwatch.estimator.tuning.detection import (
    HARMONIC_HZ,
    ONSET_CYCLES,
    SLIP_HZ,
    WANDER_CYCLES,
    WANDER_PRODUCT,
    WANDERS_UP_TO_HZ,
)
from swingwatch.estimator.tuning.warnings import (
    CLEAN_PCT,
    EARNED_S,
    FALSE_WARNING_CHANCE,
    FIRST_DOUBT,
    HABIT_CYCLES,
    HABIT_RMS,
    MOST_DOUBT,
    STEADY_CHANGE,
    STEADY_PCT,
    SURE_ERRORS,
    WARNING_MEMORY_S,
)
from swingwatch.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT, same_swing


class _Judgement(NamedTuple):
    kind: int
    damping_pct: float  # NaN if it is not known


_HEALTHY = _Judgement(OSCILLATING, math.nan)


class _Damping(NamedTuple):
    pct: float
    error_pct: float

    def is_under(self, level_pct: float, errors: float = SURE_ERRORS) -> bool:
        return self.pct + errors * self.error_pct < level_pct

    def is_over(self, level_pct: float) -> bool:
        return self.pct - SURE_ERRORS * self.error_pct > level_pct


class _Warning(NamedTuple):
    end: int  # of the last window that showed it
    swing: SeenSwing
    judgement: _Judgement
    earned_s: float  # for which it stands unseen, if it may be a chance swell


class Classifier:
    """Load noise can sustain a healthy mode for a while, and among many areas it often does.

    So a swing is a warning only if it is so far from well damped, in its own standard errors, that
    none of so many `areas` should see that by chance. The warning then stands while a disturbance
    hides the swing's trend, unless the swing halves.

    All areas share the chance swells of a loud mode, so their votes cannot weed those out. There,
    a warning needs more cycles to begin, and stands only as long as its own windows have earned.
    """

    def __init__(self, areas: int) -> None:
        self._warning_errors = -float(ndtri(FALSE_WARNING_CHANCE / areas))
        self._warnings: list[_Warning] = []
        self._habits = Habits()

    def swings(self, end: int, seen_swings: list[SeenSwing], fit: LocalFit) -> Swings:
        """The gravest first, and of those the clearest."""
        rows, standing = [], []
        is_rung = fit.after_onset or fit.state == "disturbance_in_progress"
        for swing in (each for each in seen_swings if not each.is_hidden):
            judgement = self._judge(swing, fit)
            earlier = self._earlier(end, swing)
            may_be_mode = swing.kind is None and swing.hz >= WANDERS_UP_TO_HZ
            may_be_chance = may_be_mode and not is_rung and self._habits.may_explain(swing)
            if may_be_chance and earlier and not judgement and end - earlier.end > earlier.earned_s:
                earlier = None
            if judgement and not earlier and _is_too_young(swing, judgement, fit, may_be_chance):
                judgement = None
            if any(_is_harmonic(swing, other) for other in seen_swings):
                judgement = _HEALTHY
            levels_off = swing.trend.is_settling and swing.kind is None
            if judgement and judgement.kind == GROWING and levels_off:
                judgement = judgement._replace(kind=SUSTAINED)
            earned_s = _earned_s(end, swing, earlier)
            warning = _Warning(end, swing, judgement, earned_s) if judgement else earlier
            if warning and warning.judgement.kind != OSCILLATING:
                standing.append(warning)
                rows.append(_row(swing, warning.judgement))
            else:
                rows.append(_row(swing, _HEALTHY))
        if all(end >= warning.end for warning in self._warnings):  # and so is no revision
            self._warnings = standing
        self._habits.learn(end, np.array(rows, SWING), is_rung)
        rows += [_row(each, _HEALTHY) for each in seen_swings if each.is_hidden]
        swings = np.array(rows, SWING)
        return swings[np.lexsort((swings["over_ambient"], swings["kind"]))[::-1]]

    def _earlier(self, end: int, swing: SeenSwing) -> _Warning | None:
        for warning in self._warnings:
            is_recent = 0 <= end - warning.end <= WARNING_MEMORY_S
            has_halved = swing.mhz < warning.swing.mhz / 2
            if is_recent and not has_halved and same_swing(warning.swing.hz, swing.hz):
                return warning
        return None

    def _judge(self, swing: SeenSwing, fit: LocalFit) -> _Judgement | None:
        """None if neither the envelope nor the area's fit can tell."""
        if swing.kind is not None:
            return _Judgement(swing.kind, math.nan)
        fitted = _fitted(swing.hz, fit)
        if fitted and fitted.is_over(POORLY_DAMPED_PCT):
            return _HEALTHY  # two healthy modes can beat into a rising envelope
        trend, pct_a_rate = swing.trend, 100 / (2 * math.pi * swing.hz)
        seen = _Damping(-trend.growth_per_s * pct_a_rate, trend.error_per_s * pct_a_rate)
        change = trend.growth_per_s * trend.span_s
        # A phasor that wanders loses its likeness to itself, just as a damped one does.
        wander_pct = trend.error_per_s**2 * trend.span_s * pct_a_rate
        grows = seen.is_under(0) and change > STEADY_CHANGE
        # The fit allows for load noise, so a trend that it bears out is not doubted for that.
        # Growth still is after an onset, which misleads the fit too, or while the mode is new.
        is_suspect = grows and (fit.after_onset or not self._habits.knows(swing))
        fit_agrees = fitted and self._is_poor(fitted) and not is_suspect
        doubted_pct = seen.error_pct if fit_agrees else self._doubted(swing, seen.error_pct, fit)
        if self._is_poor(_Damping(seen.pct + wander_pct, doubted_pct)):
            if grows:
                return _Judgement(GROWING, seen.pct)
            decays = seen.is_over(0) and (seen.pct > STEADY_PCT or change < -STEADY_CHANGE)
            return _Judgement(POORLY_DAMPED if decays else SUSTAINED, seen.pct)
        # A fit across a second disturbance can read as growth, so that needs the envelope's word.
        if fitted and self._is_poor(fitted) and fitted.pct > -STEADY_PCT:
            return _Judgement(POORLY_DAMPED, fitted.pct)
        return _HEALTHY if seen.pct > POORLY_DAMPED_PCT and seen.is_over(STEADY_PCT) else None

    def _doubted(self, swing: SeenSwing, error_pct: float, fit: LocalFit) -> float:
        """A few cycles can be smooth by chance. The load noise that gives a well-damped mode its
        usual size tilts their trend all the same."""
        turned_rad = math.tau * max(swing.trend.span_s * swing.hz, 1)
        by_chance_pct = 100 * math.sqrt(WELL_DAMPED_PCT / 100 / turned_rad)
        by_chance_pct *= HABIT_RMS * self._habits.usual_share(swing)
        least_pct = error_pct * (1 if fit.after_onset or self._habits.knows(swing) else FIRST_DOUBT)
        return min(max(least_pct, by_chance_pct), MOST_DOUBT * error_pct)

    def _is_poor(self, damping: _Damping) -> bool:
        is_sure = damping.is_under(WELL_DAMPED_PCT, self._warning_errors)
        return is_sure and damping.pct < POORLY_DAMPED_PCT


def _row(swing: SeenSwing, judgement: _Judgement) -> tuple[float, ...]:
    sizes = swing.mhz, swing.mw, swing.mvar, swing.over_ambient
    trend = swing.trend.growth_per_s, judgement.damping_pct, judgement.kind
    return swing.hz, swing.width_hz, *sizes, *trend, swing.voltage_pct, swing.image_hz


def _earned_s(end: int, swing: SeenSwing, earlier: _Warning | None) -> float:
    if 100 * swing.trend.error_per_s < CLEAN_PCT * math.tau * swing.hz:
        return WARNING_MEMORY_S
    return earlier.earned_s + EARNED_S * (end > earlier.end) if earlier else 0


def _is_too_young(
    swing: SeenSwing, judgement: _Judgement, fit: LocalFit, may_be_chance: bool
) -> bool:
    """To begin a warning. Over a few cycles, a grid's wander can hold or rise like a swing, and a
    disturbance's own onset looks like growth."""
    cycles = swing.trend.span_s * swing.hz
    if swing.hz < WANDERS_UP_TO_HZ:
        return cycles < WANDER_CYCLES and cycles * swing.over_ambient < WANDER_PRODUCT
    if may_be_chance:
        return 0 < cycles < HABIT_CYCLES  # with no trend at all, it rests on the fit
    is_rung = fit.after_onset and swing.kind is None
    return is_rung and judgement.kind == GROWING and cycles < ONSET_CYCLES


def _is_harmonic(swing: SeenSwing, of: SeenSwing) -> bool:
    """A large swing bends the grid's equations. What that adds is no second danger."""
    number = round(swing.hz / of.hz)
    is_at = number in (2, 3) and abs(swing.hz - number * of.hz) < min(swing.width_hz, HARMONIC_HZ)
    is_large = (
        2 * swing.mhz > of.mhz or 2 * swing.mw > of.mw or 2 * swing.voltage_pct > of.voltage_pct
    )
    # A harmonic's phase keeps step with the larger swing's.
    slip_per_s = math.tau * abs(swing.trend.hz - number * of.trend.hz)
    error_per_s = swing.trend.error_per_s + number * of.trend.error_per_s
    slips = slip_per_s > max(2 * SURE_ERRORS * error_per_s, math.tau * SLIP_HZ)
    return is_at and swing.over_ambient < of.over_ambient and not (is_large or slips)


def _fitted(hz: float, fit: LocalFit) -> _Damping | None:
    """The least damped mode of the area's own fit at that frequency, if its model holds."""
    if fit.state == "disturbance_in_progress":  # so few seconds blend the modes
        return None
    near = [
        (_Damping(mode[DAMPING_PCT], mode[ERROR_PCT]), holds)
        for mode, holds in zip(fit.modes.tolist(), model_holds(fit.modes).tolist(), strict=True)
        if same_swing(hz, mode[HZ])
    ]
    fitted = min((own for own, holds in near if holds), default=None)
    # A healthy mode says nothing of a poorly damped one beside it, whose own model failed.
    return None if fitted and min(near)[0].pct < min(fitted.pct, POORLY_DAMPED_PCT) else fitted

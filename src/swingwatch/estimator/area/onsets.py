"""Finds where the last disturbance began, from a jump in the swing or in the fast clutter.

A disturbance reaches nearby areas as a sharp kink, and far ones as a smooth swell. A swell that
comes on top of a tone is no jump in size, but it spoils a forecast.
"""

from operator import sub

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.algebra import lower_median, middle
from swingwatch.estimator.area.channels import STEP_HZ, clear_of, filtered, low_pass
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import steps as native

SLOPE_TAPS = low_pass(13, 0.7, 3)
CORNER_TAPS = np.array([1.0, -2, 1])
PAUSE = STEP_HZ  # jumps this close together are one disturbance
# Steps from the start of each filter's frame to free motion.
SWING_GUARD, BEND_GUARD, CORNER_GUARD, SURPRISE_GUARD = 3, 1, 3, 1
NOTHING_HZ = 1e-6

# Forecasts, as the steps that they use and the steps that they look ahead.
FAR_FORECAST, NEAR_FORECAST = (tuning.LAGS, STEP_HZ), (tuning.LAGS, 1)
OUTLYING_TAPS = np.ones(9) / 9 / 2**2  # twice the usual error quarters a row's weight
SURPRISE_TAPS = np.ones(6) / 6
TIMED_WITHIN = PAUSE + 2


def last_onset(steps: Floats, holes: Flags) -> int | None:
    """The step at which the last disturbance struck, if one is seen. `steps` is [sensor, step]."""
    slopes = middle(steps[:, 1:] - steps[:, :-1])
    swing = np.abs(filtered(slopes[1:], SLOPE_TAPS))
    bends = slopes[1:] - slopes[:-1]
    rough = max(
        _last_jump(swing, holes, SWING_GUARD),
        _last_jump(np.abs(bends), holes, BEND_GUARD),
        # A large swing has bends of its own, but no corners.
        _last_jump(np.abs(filtered(bends, CORNER_TAPS)), holes, CORNER_GUARD),
    ) or _last_surprise(slopes, holes)
    if not rough:
        return None
    seen = _timed(rough, slopes, holes)
    return seen - _travel(seen, slopes)


def _last_surprise(slopes: Floats, holes: Flags) -> int:
    squares = _forecast_errors(slopes, holes, *FAR_FORECAST) ** 2
    sizes = np.maximum(np.sqrt(filtered(squares, SURPRISE_TAPS)), tuning.SURPRISE)
    return _last_jump(sizes, holes, sum(FAR_FORECAST) + SURPRISE_GUARD)


def _timed(rough: int, slopes: Floats, holes: Flags) -> int:
    """A filter blurs an onset's time. The first step that spoils a forecast does not."""
    length = sum(NEAR_FORECAST)
    first = max(rough - TIMED_WITHIN - length, 0)
    errors = _forecast_errors(slopes, holes, *NEAR_FORECAST)
    errors = errors[first : max(rough + TIMED_WITHIN - length, 0)]
    if errors.max(initial=0) < tuning.SURE_SURPRISE:
        return rough
    return first + int((errors > tuning.SURPRISE).argmax()) + length


def _travel(seen: int, slopes: Floats) -> int:
    """The steps that a disturbance took to arrive. The further it comes, the smoother it is.

    A span that began before a sharp one would fit across it. Before a smooth one nothing moves, and
    that is evidence too: there the modes cancel.
    """
    arriving = slopes[max(seen - PAUSE // 2, 0) : seen + 2 * PAUSE].tolist()
    steepest = max(map(abs, map(sub, arriving[1:], arriving)))
    rise: float = max(map(abs, arriving)) / (steepest + NOTHING_HZ)
    return min(max(round(tuning.TRAVEL * rise), 1), PAUSE)


def _forecast_errors(slopes: Floats, holes: Flags, lags: int, ahead: int) -> Floats:
    """In units of their median. One forecast suits the motion before an onset and after."""
    length = lags + ahead
    known, ones = clear_of(holes, length + 1), np.ones(length)
    errors, changes = np.zeros(len(known)), filtered(slopes[lags:], ones[:ahead])
    if not np.count_nonzero(known):
        return errors
    weights = known / (filtered(slopes * slopes, ones) + NOTHING_HZ**2)
    for is_second in False, True:
        if is_second:  # it leaves the onset out
            weights = known / (1 + np.correlate(errors * errors, OUTLYING_TAPS, "same")) ** 2
        if not native.forecast(slopes[:-ahead], changes, weights, errors):
            raise np.linalg.LinAlgError("the steps overflow")
        errors = np.abs(errors)
        errors *= known / (lower_median(errors[known]) + NOTHING_HZ)
    return errors


def _last_jump(sizes: Floats, holes: Flags, guard: int) -> int:
    [known] = clear_of(holes, len(holes) - len(sizes) + 1).nonzero()
    sizes = sizes.take(known)
    if len(sizes) < tuning.MEMORY:
        return 0
    native.running_max(past := sizes.copy(), tuning.MEMORY)
    # A short memory may hold only the flat part of a swing.
    past[: tuning.MEMORY // 2] *= 4
    first = PAUSE // 2
    limits = tuning.JUMP * past[first:-PAUSE] + NOTHING_HZ
    jumps = (sizes[first + PAUSE :] > limits).nonzero()[0].tolist()
    while len(jumps) > 1 and jumps[-1] - jumps[-2] <= PAUSE:
        jumps.pop()
    return known.item(first + PAUSE + jumps[-1]) + guard if jumps else 0

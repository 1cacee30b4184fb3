"""Finds where the last disturbance began, from a jump in the swing or in the fast clutter.

A disturbance reaches nearby areas as a sharp kink, and far ones as a smooth swell. A swell that
comes on top of a tone is no jump in size, but it spoils a forecast.
"""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.algebra import lower_median, middle
from swingwatch.estimator.area.channels import STEP_HZ, frames, low_pass
from swingwatch.estimator.area.kernels import inverse_root
from swingwatch.estimator.tuning import fit as tuning

SLOPE_TAPS = np.convolve(low_pass(13, 0.7, 3), [1, -1])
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
    swing = np.abs(np.convolve(slopes.cumsum(), SLOPE_TAPS, "valid"))
    bends = np.diff(slopes)
    rough = max(
        _last_jump(swing, holes, SWING_GUARD),
        _last_jump(np.abs(bends), holes, BEND_GUARD),
        # A large swing has bends of its own, but no corners.
        _last_jump(np.abs(np.diff(bends, 2)), holes, CORNER_GUARD),
    ) or _last_surprise(slopes, holes)
    if not rough:
        return None
    seen = _timed(rough, slopes, holes)
    return seen - _travel(seen, slopes)


def _last_surprise(slopes: Floats, holes: Flags) -> int:
    squares = _forecast_errors(slopes, holes, *FAR_FORECAST) ** 2
    sizes = np.sqrt(np.convolve(squares, SURPRISE_TAPS, "valid")).clip(tuning.SURPRISE)
    return _last_jump(sizes, holes, sum(FAR_FORECAST) + SURPRISE_GUARD)


def _timed(rough: int, slopes: Floats, holes: Flags) -> int:
    """A filter blurs an onset's time. The first step that spoils a forecast does not."""
    length = sum(NEAR_FORECAST)
    first = max(rough - TIMED_WITHIN - length, 0)
    errors = _forecast_errors(slopes, holes, *NEAR_FORECAST)
    errors = errors[first : max(rough + TIMED_WITHIN - length, 0)]
    if errors.max(initial=0) < tuning.SURE_SURPRISE:
        return rough
    return first + int(np.argmax(errors > tuning.SURPRISE)) + length


def _travel(seen: int, slopes: Floats) -> int:
    """The steps that a disturbance took to arrive. The further it comes, the smoother it is.

    A span that began before a sharp one would fit across it. Before a smooth one nothing moves, and
    that is evidence too: there the modes cancel.
    """
    arriving = slopes[max(seen - PAUSE // 2, 0) : seen + 2 * PAUSE]
    rise = np.abs(arriving).max() / (np.abs(np.diff(arriving)).max() + NOTHING_HZ)
    return int(np.clip(round(tuning.TRAVEL * rise), 1, PAUSE))


def _forecast_errors(slopes: Floats, holes: Flags, lags: int, ahead: int) -> Floats:
    """In units of their median. One forecast suits the motion before an onset and after."""
    rows = frames(slopes[None], lags + ahead)[0]
    past, change = np.ascontiguousarray(rows[:, :lags]), rows[:, lags:].sum(1)
    known = np.convolve(holes, np.ones(lags + ahead + 1), "valid") == 0
    if not known.any():
        return np.zeros(len(rows))
    weights = known / (np.vecdot(rows, rows) + NOTHING_HZ**2)
    for _ in range(2):  # the second fit leaves the onset out
        weighted = past.T * weights
        root = inverse_root(weighted @ past, 1e-30)
        errors: Floats = np.abs(change - past @ (root @ (weighted @ change) @ root)) * known
        errors /= lower_median(errors[known]) + NOTHING_HZ
        weights = known / (1 + np.convolve(errors**2, OUTLYING_TAPS, "same")) ** 2
    return errors


def _last_jump(sizes: Floats, holes: Flags, guard: int) -> int:
    known = np.arange(len(sizes))
    if holes.any():
        known = known[np.convolve(holes, np.ones(len(holes) - len(sizes) + 1), "valid") == 0]
        sizes = sizes[known]
    if len(sizes) < tuning.MEMORY:
        return 0
    past = frames(np.concatenate([np.zeros(tuning.MEMORY - 1), sizes])[None], len(sizes))[0].max(0)
    # A short memory may hold only the flat part of a swing.
    past[: tuning.MEMORY // 2] *= 4
    first = PAUSE // 2
    jumps = np.flatnonzero(sizes[first + PAUSE :] > tuning.JUMP * past[first:-PAUSE] + NOTHING_HZ)
    if not len(jumps):
        return 0
    apart = np.flatnonzero(np.diff(jumps) > PAUSE)
    begins = first + PAUSE + int(jumps[apart[-1] + 1] if len(apart) else jumps[0])
    return int(known[begins]) + guard

"""The swings that were not dying away at the last disturbance, and that its ringdown now hides.

The coordinator misses those that were too faint for any fit, or began while it heard nobody.
"""

import math
from functools import cache

import numpy as np
from scipy.linalg import lapack

from swingwatch.arrays import WINDOW_S, Floats
from swingwatch.estimator.area.algebra import axes_of
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.area.detection.detector import HISTORY_S
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    HZ,
    MARKED_S,
    SUSTAINED,
    LocalFit,
    Swings,
)
from swingwatch.estimator.tuning import fit as tuning


class Prelude:
    """One area's. Give it each window in order."""

    def __init__(self) -> None:
        self._end, self._ends, self._was_disturbed = -WINDOW_S, range(0), False
        self._is_blind = True  # to what sounded before the last disturbance
        self._lasting_hz: tuple[float, ...] = ()  # in the last window
        self._latest_hz: tuple[float, ...] = ()  # at the last disturbance
        self._hidden_hz: tuple[float, ...] = ()  # by the ringdown in which that one came

    def tones_hz(self, end: int, found: LocalFit, swings: Swings) -> tuple[float, ...]:
        if not 0 <= self._end - end < HISTORY_S:  # or else it is a revision
            is_disturbed = found.state == "disturbance_in_progress"
            if end - self._end > WINDOW_S:  # it has not watched the seconds before this window
                self._is_blind = True
            elif is_disturbed and not self._was_disturbed:
                self._is_blind = False
            if is_disturbed and not self._was_disturbed:
                self._hidden_hz = self._latest_hz if end in self._ends else ()
                self._latest_hz, self._ends = self._lasting_hz, range(end, end + MARKED_S)
            told = zip(swings["hz"].tolist(), swings["kind"].tolist(), strict=True)
            self._lasting_hz = tuple([hz for hz, kind in told if kind >= SUSTAINED])
            self._end, self._was_disturbed = end, is_disturbed
        unwatched_hz = found.tones_hz if self._is_blind else ()
        return unwatched_hz + (self._latest_hz + self._hidden_hz) * (end in self._ends)


@cache
def _smooth_axes(steps: int) -> tuple[Floats, Floats]:
    """The times before the onset, and the axes of a parabola in them."""
    times_s = np.arange(-steps, 0) / STEP_HZ
    return times_s, axes_of(np.vander(times_s, 3))


def steady_before(steps_hz: Floats, votes: Floats) -> tuple[float, ...]:
    """The frequencies of the votes that a steady swing in these last steps before the onset would
    bend. It serves a recording that opens just before a fault."""
    (_, smooth), named = _smooth_axes(len(steps_hz)), []
    rough = steps_hz - smooth @ (steps_hz @ smooth)
    energy = float(rough @ rough)
    for vote in votes.tolist():
        hz, pct, mhz = vote[HZ], vote[DAMPING_PCT], vote[AMPLITUDE_MHZ]
        least_mhz = max(tuning.LEAST_TONE_MHZ, tuning.TONE_BIAS_PCT * mhz / max(pct, 1e-9))
        if 1000 * (2 * energy / len(rough)) ** 0.5 < least_mhz or len(rough) * hz < STEP_HZ:
            continue
        left, tone_mhz = _fitted(2j * np.pi * hz, rough)
        if left < tuning.LEFT_BY_A_TONE * energy and tone_mhz > least_mhz:
            left_by_the_mode, _ = _fitted(2 * np.pi * hz * (1j - pct / 100), rough)
            named += [hz] * (left < left_by_the_mode)
    return tuple(named)


def _fitted(pole: complex, rough_hz: Floats) -> tuple[float, float]:
    """The squares that a free swing leaves of steps that have no trend, and its size in mHz."""
    times_s, smooth = _smooth_axes(len(rough_hz))
    waves = np.exp(pole * times_s[:, None]).view(np.float64)
    waves -= smooth @ (smooth.T @ waves)
    sizes = lapack.dposv(waves.T @ waves, rough_hz @ waves)[1]
    left = rough_hz - waves @ sizes
    return float(left @ left), 1000 * math.hypot(*sizes.tolist())

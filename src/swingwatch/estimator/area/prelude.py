"""The swings that were not dying away at the last disturbance, and that its ringdown now hides.

The coordinator misses those that were too faint for any fit, or began while it heard nobody.
"""

from functools import cache

import numpy as np

from swingwatch.arrays import WINDOW_S, Floats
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
            self._lasting_hz = tuple(swings["hz"][swings["kind"] >= SUSTAINED].tolist())
            self._end, self._was_disturbed = end, is_disturbed
        unwatched_hz = found.tones_hz if self._is_blind else ()
        return unwatched_hz + (self._latest_hz + self._hidden_hz) * (end in self._ends)


@cache
def _smooth_axes(steps: int) -> tuple[Floats, Floats]:
    """The times before the onset, and the axes of a parabola in them."""
    times_s = np.arange(-steps, 0) / STEP_HZ
    return times_s, np.linalg.qr(np.vander(times_s, 3))[0]


def steady_before(steps_hz: Floats, votes: Floats) -> tuple[float, ...]:
    """The frequencies of the votes that a steady swing in these last steps before the onset would
    bend. It serves a recording that opens just before a fault."""
    (times_s, smooth), named = _smooth_axes(len(steps_hz)), []
    rough = steps_hz - smooth @ (steps_hz @ smooth)
    energy = float(rough @ rough)
    for vote in votes.tolist():
        hz, pct, mhz = vote[HZ], vote[DAMPING_PCT], vote[AMPLITUDE_MHZ]
        least_mhz = max(tuning.LEAST_TONE_MHZ, tuning.TONE_BIAS_PCT * mhz / max(pct, 1e-9))
        if 1000 * (2 * energy / len(rough)) ** 0.5 < least_mhz or len(rough) * hz < STEP_HZ:
            continue
        fits = []
        for rate in 0, -2 * np.pi * hz * pct / 100:  # a tone, and the mode that still rings
            waves = np.exp((rate + 2j * np.pi * hz) * times_s[:, None]).view(np.float64)
            sizes, left, *_ = np.linalg.lstsq(np.hstack([waves, smooth]), steps_hz)
            fits.append((left.sum(), 1000 * np.hypot(*sizes[:2])))
        (left, tone_mhz), (left_by_the_mode, _) = fits
        is_clear = left < min(tuning.LEFT_BY_A_TONE * energy, left_by_the_mode)
        named += [hz] * bool(is_clear and tone_mhz > least_mhz)
    return tuple(named)

"""All that an area says about one window: questions 1 to 3, asked in turn."""

from collections.abc import Callable
from dataclasses import replace
from functools import cache

import numpy as np

from swingwatch.arrays import RATE_HZ, STEP_S, WINDOW_S, Floats, Terminals, hann
from swingwatch.estimator.area.algebra import middle
from swingwatch.estimator.area.conditioning import PLAUSIBLE_HZ, Conditioned, condition
from swingwatch.estimator.area.detection.detector import Detector
from swingwatch.estimator.area.detection.kinds import Classifier
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.area.local import fit_conditioned
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning.detection import (
    DEFAULT_AMBIENT_MHZ,
    LEAST_KNOWN,
    MEAN_S,
    SWING_OVER_AMBIENT,
)

MEAN_TAPER = hann(MEAN_S * RATE_HZ)
MEAN_TAPER /= MEAN_TAPER.sum()
MEAN_SENSORS = 16
CALM_FIT_S = 10  # all areas fit the same calm windows, so that their votes can certify a mode


class Monitor:
    """It remembers the ambient level and slow swings, so give it each window in order."""

    def __init__(self, stored_levels: bytes = b"") -> None:
        self.detector = Detector(stored_levels)
        self._classifier = Classifier()
        self._voted_end = 0

    def observe(
        self,
        end: int,
        samples: Floats,
        terminals: Terminals | None,
        fit: Callable[[Conditioned], LocalFit] = fit_conditioned,
    ) -> LocalFit | None:
        """Samples and terminals are for the window with its lead. None: too little data.

        `fit` is called once at most, and seldom while the grid is calm.
        """
        if (conditioned := condition(samples)) is None:
            return None
        fitted = cache(lambda: fit(conditioned))
        seen_swings, stirred = self.detector.look(
            end, conditioned, terminals, lambda: fitted().state == "disturbance_in_progress"
        )
        found = LocalFit("quiet")
        moves = stirred or seen_swings or _has_moved(conditioned)
        # A fit can find a fainter mode than detection does.
        is_due = end % CALM_FIT_S == 0 or end <= self._voted_end + STEP_S
        if moves or (is_due and len(fitted().modes)):
            found = fitted()
        if len(found.modes):
            self._voted_end = max(self._voted_end, end)
        swings = self._classifier.swings(end, seen_swings, found.modes)
        flows = energy_flows(terminals, swings["hz"].tolist())
        return replace(
            found, swings=swings, stirred=stirred, means_hz=_means_hz(samples), flows=flows
        )


def _has_moved(conditioned: Conditioned) -> bool:
    """By as much as a swing would, in the window's later half. A trip's fall is no swing."""
    later = conditioned.deviations_hz[:, -WINDOW_S // 2 * RATE_HZ :].mean(0)
    moved_mhz = 1000 * np.ptp(later.reshape(-1, RATE_HZ).mean(1))
    return bool(moved_mhz > 2 * SWING_OVER_AMBIENT * DEFAULT_AMBIENT_MHZ)


def _means_hz(samples: Floats) -> tuple[float, float]:
    """Over the last two stretches of MEAN_S."""
    length = len(MEAN_TAPER)
    recent = samples[:MEAN_SENSORS]
    return _mean_hz(recent[:, -2 * length : -length]), _mean_hz(recent[:, -length:])


def _mean_hz(samples: Floats) -> float:
    """NaN where gaps or frozen sensors would make the area seem to leave the others."""
    known = (samples > PLAUSIBLE_HZ[0]) & (samples < PLAUSIBLE_HZ[1])
    shares, moves = known @ MEAN_TAPER, (np.diff(samples) != 0).any(1)
    sound = (shares > LEAST_KNOWN) & moves
    if not sound.any():
        return np.nan
    means_hz = np.where(known, samples, 0)[sound] @ MEAN_TAPER / shares[sound]
    return float(middle(means_hz[:, None])[0])

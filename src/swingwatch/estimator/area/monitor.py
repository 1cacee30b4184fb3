"""All that an area says about one window: questions 1 to 3, asked in turn."""

from collections.abc import Callable
from dataclasses import replace
from functools import cache

import numpy as np

from swingwatch.arrays import RATE_HZ, STEP_S, Floats, Terminals, hann
from swingwatch.estimator.area.algebra import lower_median
from swingwatch.estimator.area.conditioning import MIN_KNOWN, WINDOW, Conditioned, choose
from swingwatch.estimator.area.detection.detector import Detector
from swingwatch.estimator.area.detection.kinds import Classifier
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.area.local import fit_conditioned
from swingwatch.estimator.area.mending import Mended, mend
from swingwatch.estimator.model import SUSTAINED, LocalFit
from swingwatch.estimator.tuning.detection import (
    DEFAULT_AMBIENT_MHZ,
    FULL_COVERAGE,
    MEAN_S,
    SWING_OVER_AMBIENT,
)

MEAN_TAPER = hann(MEAN_S * RATE_HZ)
MEAN_TAPER /= MEAN_TAPER.sum()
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
        if not samples.size:
            return None
        mended = mend(samples)

        @cache
        def fitted() -> LocalFit:
            conditioned = choose(mended)
            return fit(conditioned) if conditioned else LocalFit("too_uncertain")

        seen_swings, stirred, unwatched = self.detector.look(
            end, mended, terminals, lambda: fitted().state == "disturbance_in_progress"
        )
        if not seen_swings and mended.known[:, -WINDOW:].sum(1).max() < MIN_KNOWN:
            return None
        found = LocalFit("quiet")
        moves = stirred or seen_swings or _has_moved(mended)
        # A fit can find a fainter mode than detection does.
        is_due = end % CALM_FIT_S == 0 or end <= self._voted_end + STEP_S
        if moves or (is_due and len(fitted().modes)):
            found = fitted()
        if len(found.modes):
            self._voted_end = max(self._voted_end, end)
        swings = self._classifier.swings(end, seen_swings, found.modes)
        # Only a swing that something drives has a source.
        driven = (swings["kind"] >= SUSTAINED) | ~(swings["growth_per_s"] < 0)
        flows = energy_flows(terminals, swings["hz"][driven].tolist()) if len(swings) else []
        return replace(
            found,
            swings=swings,
            stirred=stirred,
            means_hz=_means_hz(mended),
            flows=flows,
            unwatched=unwatched,
        )


def _has_moved(mended: Mended) -> bool:
    """By as much as a swing would, in the window's later half. A trip's fall is no swing."""
    later_hz = mended.deviations_hz[:, -WINDOW // 2 :]
    live = max(int(mended.known[:, -WINDOW // 2].sum()), 1)  # the others' lines are level
    seconds_hz = later_hz.sum(0).reshape(-1, RATE_HZ).mean(1)
    moved_mhz = 1000 * float(np.ptp(seconds_hz)) / live
    return bool(moved_mhz > 2 * SWING_OVER_AMBIENT * DEFAULT_AMBIENT_MHZ)


def _means_hz(mended: Mended) -> tuple[float, float]:
    """Over the last two stretches of MEAN_S.

    NaN where gaps or frozen sensors would make the area seem to leave the others.
    """
    means_hz = []
    for stretch in np.s_[-2 * len(MEAN_TAPER) : -len(MEAN_TAPER)], np.s_[-len(MEAN_TAPER) :]:
        sound = mended.known[:, stretch] @ MEAN_TAPER > FULL_COVERAGE
        sound &= mended.bends_hz[:, stretch].any(1)
        own_hz = mended.deviations_hz[:, stretch] @ MEAN_TAPER + mended.last_hz
        means_hz.append(lower_median(own_hz[sound]) if sound.any() else np.nan)
    return means_hz[0], means_hz[1]

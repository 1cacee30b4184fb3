"""What a model says of each resonance, and how one of them is read again from other samples."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.area.ambient.search import MODE_SPREADS, MODES
from swingwatch.estimator.area.ambient.spectrum import BINS_HZ, Spectrum
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.whittle import (
    LEVEL,
    LOG_DRIVE,
    LOG_HZ,
    LOG_RATIO,
    Model,
)
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT


@dataclass(frozen=True)
class Reading:
    hz: float
    pct: float
    error_pct: float
    amplitude_mhz: float  # in the area itself: that of a sine with the same mean power
    own_share: float  # of the area's own spectrum at the peak
    span_s: float
    is_mended: bool = False  # read after a drift was taken out, which is never exact

    @property
    def is_healthy(self) -> bool:
        """Well damped, and known well enough to be published."""
        is_there = self.error_pct < tuning.MAX_ERROR_SHARE * self.pct
        is_there &= self.span_s >= tuning.LEAST_SPAN_S
        return is_there and self.pct - self.error_pct > WELL_DAMPED_PCT


def frequencies_hz(model: Model) -> Floats:
    """[row], and NaN in the rows that are no modes."""
    hz = np.exp(model.rows[:, LOG_HZ])
    hz[: MODES.start] = np.nan
    return hz


def rows_near(model: Model, hz: float, reach_hz: float) -> Ints:
    """The nearest first."""
    apart_hz = abs(frequencies_hz(model) - hz)
    return apart_hz.argsort()[: np.count_nonzero(apart_hz <= reach_hz)]


def read(model: Model, row: int, stretch: Stretch) -> Reading:
    hz, blurred, drive = np.exp(model.rows[row, : LOG_DRIVE + 1]).tolist()
    ratio = min(max(blurred - stretch.blur_per_s / (2 * np.pi * hz), blurred / 2), 1)
    own = float(abs(model.shapes[row - 1, 0]) ** 2)
    density = drive * own * np.interp(hz, BINS_HZ, model.colour)
    # If a peak does not stand clear of the rest, its width depends on how the rest was modelled.
    share = min(np.interp(hz, BINS_HZ, model.peaks[row - 1] * model.precision(row)), 1)
    error_share = float(model.errors.rows[row, LOG_RATIO] / share**2)
    return Reading(
        hz=hz * (1 - ratio**2) ** 0.5,
        pct=100 * ratio,
        error_pct=100 * blurred * error_share * stretch.unevenness,
        amplitude_mhz=float(np.sqrt(2 * np.pi * density * hz / blurred)),
        own_share=float(np.interp(hz, BINS_HZ, model.peaks[row - 1] / model.powers[0])) * own,
        # A span with too little calm in it must not pass for one that is long enough.
        span_s=stretch.span_s if stretch.known_s >= tuning.LEAST_SPAN_S else stretch.known_s,
    )


def refitted(model: Model, rows: Ints, hz: float, spectrum: Spectrum) -> Model:
    """With these rows as one resonance, in the last row, whose damping starts afresh.

    All else starts from what the model knows. Loads drive a mode as hard whatever its damping, and
    with that known a short span tells more.
    """
    drives = np.exp(model.rows[rows, LOG_DRIVE])
    merged = model.rows[rows[drives.argmax()]].copy()
    merged[: LOG_DRIVE + 1] = np.log([hz, min(tuning.TRIAL_RATIOS), drives.sum()])
    means = model.values.without(rows).extended(merged, 0)
    spreads = model.errors.without(rows).extended(MODE_SPREADS, tuning.CORRELATION_SPREAD)
    spreads.rows[0, LEVEL] = spreads.rows[-1, LOG_DRIVE] = tuning.DRIVE_SPREAD
    spreads.rows[-1, LOG_RATIO] *= 3
    spreads.rows[-1, LOG_HZ] = tuning.NEAR_REACH_HZ / hz  # or one that has gone would wander off
    return Model(spectrum, means, means, spreads).refined(12, 0.3)

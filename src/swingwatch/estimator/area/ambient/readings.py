"""What a model says of each resonance."""

from dataclasses import dataclass

import numpy as np

from swingwatch.estimator.area.ambient.spectrum import BINS_HZ
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.whittle import LOG_DRIVE, LOG_RATIO, Model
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
    share: float = 1  # of the spectrum at the peak, in the blend of the traces that shows it best
    is_mended: bool = False  # read after a drift was taken out, which is never exact

    @property
    def is_healthy(self) -> bool:
        """Well damped, and known well enough to be published."""
        is_there = self.error_pct < tuning.MAX_ERROR_SHARE * self.pct
        is_there &= self.span_s >= tuning.LEAST_SPAN_S
        return is_there and self.pct - self.error_pct > WELL_DAMPED_PCT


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
        error_pct=100 * blurred * error_share,
        amplitude_mhz=float(np.sqrt(2 * np.pi * density * hz / blurred)),
        own_share=float(np.interp(hz, BINS_HZ, model.peaks[row - 1] / model.powers[0])) * own,
        share=float(share),
        # A span with too little calm in it must not pass for one that is long enough.
        span_s=stretch.span_s if stretch.known_s >= tuning.LEAST_SPAN_S else stretch.known_s,
    )

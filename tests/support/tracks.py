"""Windows of made-up votes on one swing."""

import numpy as np
from support.estimates import fit_of

from swingwatch.estimator.model import LocalFit

AREAS, HOSTILE, HZ = 50, 5, 0.7
STANDING, TRAVELLING = 0.0, 1.5  # radians of lag from the first area to the last
QUIET = dict.fromkeys(range(AREAS), LocalFit("quiet"))
FAULT = [dict.fromkeys(range(AREAS), LocalFit("disturbance_in_progress"))] * 4
OTHER_MODE = (0.3, 6.0, 0.2, 10.0)


def swing(pct, mhz=10.0, error=0.1, lag_rad=TRAVELLING, beside=()):
    rng = np.random.default_rng(0)
    return {
        area: fit_of(
            [(HZ, pct + rng.normal(0, 0.02), error, mhz, -lag_rad * area / AREAS), *beside]
        )
        for area in range(AREAS)
    }


def rung(pct, mhz=10.0, error=0.1, lag_rad=STANDING):
    return swing(pct, mhz, error, lag_rad, beside=[OTHER_MODE])

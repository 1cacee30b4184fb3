"""Tells a forced tone from a natural mode whose damping is near zero.

A tone is fed at one place and damped everywhere, so energy flows and the areas' phases differ.
A mode that sustains itself needs no such flow, and tends to be a standing wave. The two kinds own
separate ranges of damping, so the phases can withhold a mode but never change its kind.
"""

from swingwatch.estimator.certify.shape import quadrature
from swingwatch.estimator.certify.witness import Certificate, Peak

FORCED_PCT = (-0.15, 0.35)
PINNED_PCT = 0.27  # no mode sits this surely at zero by chance, so its phases do not matter
TONE_LIKE_PCT = 1.0
STANDING_QUADRATURE = 0.06
QUADRATURE_BY_ERROR = 0.4  # noise scatters the phasors too: this much for each point of error
# Standard errors between a natural mode and a tone. A tone-like one needs what its phases call for.
ERRORS, STANDING_ERRORS, TRAVELLING_ERRORS = 2.0, 0.5, 3.5
# Load noise that happens to swell reads as a rough, growing, standing wave.
ROUGH_PCT, ROUGH_ERRORS = 0.5, 3.0


def is_forced(peak: Peak, certificate: Certificate, error_pct: float, hostile: int) -> bool | None:
    """None unless the answer is the same for every value that the honest median could have."""
    low, high = certificate.pct
    decays = low > FORCED_PCT[1] + ERRORS * error_pct  # a tone blurred with a mode seems to decay
    if low > TONE_LIKE_PCT:
        return False if decays else None
    if error_pct > ROUGH_PCT and high < FORCED_PCT[0]:
        return False if high < -ROUGH_ERRORS * error_pct else None
    if high < -max(TONE_LIKE_PCT, ERRORS * error_pct):
        return False
    spread = quadrature(peak, hostile)
    if low >= FORCED_PCT[0] and high <= FORCED_PCT[1]:
        pinned = max(-low, high) + error_pct <= PINNED_PCT
        travels = spread > max(STANDING_QUADRATURE, QUADRATURE_BY_ERROR * error_pct)
        return True if pinned or travels else None
    errors = min(max(spread / STANDING_QUADRATURE, STANDING_ERRORS), TRAVELLING_ERRORS)
    clear_of_zero = max(low, -high) > errors * error_pct
    return False if clear_of_zero and (decays or high < FORCED_PCT[0]) else None

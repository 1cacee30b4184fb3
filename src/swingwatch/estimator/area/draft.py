"""A fit in two stages, so that little of it is left for the moment when the window closes.

The draft is the whole search and check, on all but the last samples. The polish takes those in
with a step or two. If they surprise the draft, the whole window is fitted afresh. All this depends
on the samples alone, and not on when the draft was made. journal/early-fit.md has the trials.
"""

from copy import copy
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, Ints
from swingwatch.estimator.area.channels import BLOCK
from swingwatch.estimator.area.noise import Noise
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.area.span import Signals, SpanFit
from swingwatch.estimator.area.spectrum import Spectrum
from swingwatch.estimator.model import MODEL_HOLDS
from swingwatch.estimator.tuning import fit as tuning

LAST_SAMPLES = 8 * BLOCK  # time for a thousand areas on one machine to make their drafts


class Checked(NamedTuple):
    fitted: SpanFit
    estimates: Floats  # one row a pole


class Draft(NamedTuple):
    checked: Checked
    sensors: Ints
    onset: int | None
    start: int  # of the span after it. The fit's may be later, past a hidden disturbance

    def polished(self, signals: Signals, span: slice, onset: int | None) -> Checked | None:
        """None unless the whole window shows the same disturbance, sensors, holes and modes."""
        early, places = self.checked.fitted, self.sensors[:, None] == signals.sensors
        is_same = (onset is None) == (self.onset is None) and places.any(1).all()
        if not is_same or abs(span.start - self.start) > tuning.AFTER_ONSET:
            return None
        span, blends = slice(early.span.start, span.stop), early.blends @ places
        ringdown = _carried_on(early.ringdown, signals.spectrum(span, blends))
        if ringdown is None:
            return None
        middle_s = early.middle_s + LAST_SAMPLES / RATE_HZ
        fitted = replace(early, span=span, ringdown=ringdown, blends=blends, middle_s=middle_s)
        estimates = fitted.estimates()[0]
        estimates[:, MODEL_HOLDS] = self.checked.estimates[:, MODEL_HOLDS]
        return Checked(fitted, estimates)


def _carried_on(early: Ringdown, spectrum: Spectrum) -> Ringdown | None:
    """The same modes, priors and noise over a longer span. The draft stays as it is."""
    if spectrum.holes_s != early.spectrum.holes_s:
        return None
    ringdown, scale = copy(early), spectrum.span_s / early.spectrum.span_s
    ringdown.modes = early.modes[np.arange(len(early.modes.poles))]
    ringdown.modes.noise_powers *= scale
    ringdown.spectrum, ringdown.noise = spectrum, Noise(spectrum)
    ringdown.noise.floor_powers = early.noise.floor_powers * scale
    ringdown.noise.assume(ringdown.modes)
    for _ in range(tuning.POLISHING_STEPS):
        ringdown.step()
        if ringdown.settled:
            return ringdown if ringdown.variance < tuning.NOISIER * early.variance else None
    return None

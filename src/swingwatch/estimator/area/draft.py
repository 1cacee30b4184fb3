"""A fit in two stages, so that less of it is left for the moment when the window closes.

The draft is the search for the modes, on all but the last samples. The polish carries it on over
the whole span, which is then checked like any other fit. Both depend on the samples alone, and not
on when the draft was made. journal/early-fit.md has the trials.
"""

from copy import copy
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import RATE_HZ, Ints
from swingwatch.estimator.area.channels import BLOCK
from swingwatch.estimator.area.noise import Noise
from swingwatch.estimator.area.refine import resume
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.area.span import Signals, SpanFit
from swingwatch.estimator.area.spectrum import SpanSpectrum
from swingwatch.estimator.tuning import fit as tuning

LAST_SAMPLES = 8 * BLOCK  # time for hundreds of areas on one machine to make their drafts


class Draft(NamedTuple):
    fitted: SpanFit
    before: SpanFit | None  # the fit of what came before the onset
    sensors: Ints
    onset: int | None

    def polished(self, signals: Signals, span: slice, onset: int | None) -> SpanFit | None:
        """None unless the whole window shows the same disturbance, sensors, holes and noise."""
        early, places = self.fitted, self.sensors[:, None] == signals.sensors
        is_same = (onset is None) == (self.onset is None) and places.any(1).all()
        if not is_same or abs(span.start - early.span.start) > tuning.AFTER_ONSET:
            return None
        span, blends = slice(early.span.start, span.stop), early.blends @ places
        spectrum = signals.spectrum(span, blends)
        if spectrum.holes_s != early.ringdown.spectrum.holes_s:
            return None
        ringdown = _lengthened(early.ringdown, spectrum)
        if ringdown.variance > tuning.NOISIER * early.ringdown.variance:
            return None
        resume(ringdown)
        middle_s = early.middle_s + LAST_SAMPLES / RATE_HZ
        return replace(early, span=span, ringdown=ringdown, blends=blends, middle_s=middle_s)


def _lengthened(early: Ringdown, spectrum: SpanSpectrum) -> Ringdown:
    """One step on a longer span, with the same modes, priors and noise. `early` stays as it is."""
    ringdown, scale = copy(early), spectrum.span_s / early.spectrum.span_s
    ringdown.modes = early.modes[np.arange(len(early.modes.poles))]
    ringdown.modes.noise_powers *= scale
    ringdown.spectrum, ringdown.noise = spectrum, Noise(spectrum)
    ringdown.noise.floor_powers = early.noise.floor_powers * scale
    ringdown.noise.assume(ringdown.modes)
    ringdown.step()
    return ringdown

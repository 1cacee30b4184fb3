"""Fits one stretch of a window that is taken to be free of disturbance."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Flags, Floats
from swingwatch.estimator.area.channels import STEP_HZ, reduce_to_channels
from swingwatch.estimator.area.entries import alarming, entries_of, roughly_measured, within_band
from swingwatch.estimator.area.onsets import NOTHING_HZ
from swingwatch.estimator.area.pencil import pencil_poles
from swingwatch.estimator.area.ringdown import Ringdown, refine
from swingwatch.estimator.area.spectrum import sharpest_peak_hz, spectrum_of
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    BAND_HZ,
    HZ,
    MAX_NOTICES,
    NOTICE_TOP_HZ,
    no_entries,
)

FITTED_TOP_HZ = 1.4  # above the band, so that what lies just beyond it is modelled
SLOW_POLE = -0.15 + 0.25j  # the whole grid's common motion, under its governors
SLOWEST_GUESS, FASTEST_GUESS, QUICKEST_GUESS = 0.6, 2 * np.pi * (FITTED_TOP_HZ + 0.15), 2.0
AROUND_PEAK_HZ = 0.5
EDGE_HZ = 0.05
# A third channel doubles a fit's cost. It pays only where a fresh blow has left modes rough.
USUAL_CHANNELS, FRESH_BLOW_S = 2, 3.0
RINGING = 1 / 13  # a mode with a smaller misfit stands out from the ambient


@dataclass(frozen=True)
class SpanFit:
    ringdown: Ringdown
    entries: Floats  # those inside the band
    notices: Floats


class Span:
    def __init__(self, steps: Floats, weights: Floats, holes: Flags, within: slice) -> None:
        """`steps` is [sensor, step], and ends where the window does."""
        self.first = int(within.start)
        self._holes = holes[within]
        self._channels = reduce_to_channels(steps[:, within], weights)
        self._transform: Complexes = np.fft.rfft(self._channels.signals)
        self._moves = bool(np.ptp(self._channels.signals[0]) > NOTHING_HZ)
        half_sample_s = 0.5 / RATE_HZ
        self._to_middle_s = (len(holes) - self.first) / STEP_HZ - WINDOW_S / 2 + half_sample_s

    def fit_band(self, blow: int | None = None) -> SpanFit | None:
        """None if nothing in the band stands out. `blow` is the step that set it ringing."""
        if not self._moves:
            return None
        guesses = pencil_poles(self._channels.signals, self._holes)
        likely = (guesses.imag > SLOWEST_GUESS) & (guesses.imag < FASTEST_GUESS)
        guesses = guesses[likely & (np.abs(guesses.real) < QUICKEST_GUESS)]
        if not len(guesses):
            return None
        ago_s = None if blow is None else (self.first - blow) / STEP_HZ
        guesses = np.concatenate([[SLOW_POLE], guesses])
        ringdown, entries = self._refine(USUAL_CHANNELS, guesses, ago_s)
        fresh = ago_s is not None and ago_s < FRESH_BLOW_S
        if fresh and len(self._transform) > USUAL_CHANNELS and roughly_measured(entries):
            ringdown, entries = self._refine(len(self._transform), guesses, ago_s)
        in_band = within_band(entries)
        if not (ringdown.misfits[in_band] < RINGING).any():
            return None
        fitted = (entries[:, HZ] > BAND_HZ[0]) & (entries[:, HZ] < FITTED_TOP_HZ - 2 * EDGE_HZ)
        return SpanFit(ringdown, entries[in_band], entries[fitted & alarming(entries)])

    def _refine(
        self, channels: int, guesses: Complexes, ago_s: float | None
    ) -> tuple[Ringdown, Floats]:
        spectrum = spectrum_of(self._transform[:channels], self._holes, 0, FITTED_TOP_HZ)
        ringdown = refine(spectrum, guesses, ago_s)
        return ringdown, self._entries(ringdown)

    def notices(self, fitted: SpanFit | None) -> Floats:
        """The loudest poorly damped oscillations, in the band or above it."""
        notices = self._notice_above_band()
        if fitted is not None:
            known = np.abs(notices[:, HZ, None] - fitted.notices[:, HZ]) < EDGE_HZ
            notices = np.concatenate([fitted.notices, notices[~known.any(1)]])
        return notices[(-notices[:, AMPLITUDE_MHZ]).argsort()[:MAX_NOTICES]]

    def _notice_above_band(self) -> Floats:
        low_hz, top_hz = BAND_HZ[1] - EDGE_HZ, NOTICE_TOP_HZ + EDGE_HZ
        peak_hz = sharpest_peak_hz(self._transform[0], len(self._holes), low_hz, top_hz)
        if peak_hz is None or not self._moves:
            return no_entries()
        around_hz = peak_hz - AROUND_PEAK_HZ, peak_hz + AROUND_PEAK_HZ
        spectrum = spectrum_of(self._transform[:1], self._holes, *around_hz)
        entries = self._entries(refine(spectrum, np.array([-0.02 + 2j * np.pi * peak_hz])))
        in_range = (entries[:, HZ] > low_hz) & (entries[:, HZ] < top_hz)
        entries[:, HZ] = np.minimum(entries[:, HZ], NOTICE_TOP_HZ)
        return entries[alarming(entries) & in_range]

    def _entries(self, ringdown: Ringdown) -> Floats:
        typical = self._channels.typical[: ringdown.starts.shape[1]]
        return entries_of(ringdown, typical, len(self._holes) / STEP_HZ, self._to_middle_s)

"""Measures the resonances of a calm trace, without the bursts that would pass for them."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.bursts import Bursts, find_bursts
from swingwatch.estimator.area.ambient.calm import LOWEST_TONE_HZ, NOTCH_HZ, Calm, Tone, transform
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain
from swingwatch.estimator.area.ambient.whittle import (
    BINS_HZ,
    EDGES_HZ,
    LOG_RATIO,
    SKEW,
    Model,
    fit_spectrum,
)
from swingwatch.estimator.model import AMPLITUDE_MHZ, COLUMNS, DAMPING_PCT, ERROR_PCT, HZ

TONE_SHADOW_HZ = 0.035
WIDEST_SUSPECT_HZ = 0.025  # half-width: a burst that matters leaves a narrower peak
# In log likelihood. From noise alone the search gains about 9, and 16 once in a hundred times.
FIRST_BURST_GAIN, NEXT_BURST_GAIN = 16.0, 7.0
DOUBT_GAIN = 8.0  # each this much more makes the reading without bursts e times surer


@dataclass(frozen=True)
class _Verdict:
    bursts: Bursts
    model: Model
    margin: float  # the gain beyond what the bursts had to reach
    suspect_pct: float  # what the peak read with them


def measure(calm: Calm) -> tuple[Floats, list[Tone]]:
    """Ballot entries, and the tones that are steady or have sounded in the latest minutes."""
    spectrum, counts = transform(calm.signal)[1], np.diff(EDGES_HZ) * calm.known_s
    for tone in calm.tones:
        counts[abs(BINS_HZ - tone.hz) < NOTCH_HZ[1]] = 0
    model, trend = fit_spectrum(_density(spectrum, calm), counts)
    verdicts: list[_Verdict] = []
    for hz, ratio in _suspects(model):
        tones = [*calm.tones, *(verdict.bursts.tone for verdict in verdicts)]
        if any(abs(hz - tone.hz) < TONE_SHADOW_HZ for tone in tones):
            continue
        if verdict := _try_bursts(spectrum, calm, model, trend, hz, ratio):
            verdicts.append(verdict)
            spectrum, model = verdict.bursts.spectrum_without, verdict.model
    if verdicts:  # afresh, as a burst may have been given a resonance of its own
        model, trend = fit_spectrum(_density(spectrum, calm), counts)
    entries = _entries(model, trend, calm)
    for verdict in verdicts:
        _allow_for_doubt(entries, verdict)
    return entries, [*calm.tones, *(v.bursts.tone for v in verdicts if v.bursts.is_current)]


def _suspects(model: Model) -> list[list[float]]:
    """Frequency and damping ratio of the narrow peaks, the sharpest first."""
    peaks = np.exp(model.resonances[model.resonances[:, LOG_RATIO].argsort(), : LOG_RATIO + 1])
    hz, ratio = peaks.T
    narrow = (hz > LOWEST_TONE_HZ) & (hz < EDGES_HZ[-1]) & (hz * ratio < WIDEST_SUSPECT_HZ)
    return list(peaks[narrow].tolist())


def _try_bursts(
    spectrum: Complexes, calm: Calm, model: Model, trend: Floats, hz: float, ratio: float
) -> _Verdict | None:
    """The model is fitted again without them, since it had bent to explain them."""
    verdicts, refitted = [], model
    for bursts in find_bursts(spectrum, calm.weights, hz):
        refitted = refitted.refitted(_density(bursts.spectrum_without, calm) / trend)
        needed = FIRST_BURST_GAIN + (bursts.count - 1) * NEXT_BURST_GAIN
        if (margin := model.cost - refitted.cost - needed) > 0:
            verdicts.append(_Verdict(bursts, refitted, margin, 100 * ratio))
    return max(verdicts, key=lambda verdict: verdict.margin, default=None)


def _allow_for_doubt(entries: Floats, verdict: _Verdict) -> None:
    """A burst that barely passed may have been a sharp mode's own swing, so the error says so."""
    near = abs(entries[:, HZ] - verdict.bursts.tone.hz) < TONE_SHADOW_HZ
    moved_pct = entries[near, DAMPING_PCT] - verdict.suspect_pct
    doubt_pct = moved_pct * np.exp(-verdict.margin / DOUBT_GAIN)
    entries[near, ERROR_PCT] = np.hypot(entries[near, ERROR_PCT], doubt_pct)


def _density(spectrum: Complexes, calm: Calm) -> Floats:
    """[bin] of frequency, in mHz²/Hz."""
    hz = np.linspace(0, TICK_HZ / 2, len(spectrum))
    below = np.interp(EDGES_HZ, hz + hz[1] / 2, (abs(spectrum) ** 2).cumsum() * hz[1])
    scale = 2 / (calm.known_s * TICK_HZ**2)
    return np.asarray(scale * np.diff(below) / np.diff(EDGES_HZ) / gain(BINS_HZ) ** 2 + 1e-30)


def _entries(model: Model, trend: Floats, calm: Calm) -> Floats:
    hz, blurred, height = np.exp(model.resonances[:, :SKEW].T)
    ratio = blurred - calm.blur_per_s / (2 * np.pi * hz)
    entries = np.zeros((len(hz), COLUMNS))
    entries[:, HZ], entries[:, DAMPING_PCT] = hz * np.sqrt(1 - ratio**2), 100 * ratio
    entries[:, ERROR_PCT] = 100 * blurred * model.deviations[:, LOG_RATIO]
    height *= np.interp(hz, BINS_HZ, trend * model.colour)
    entries[:, AMPLITUDE_MHZ] = np.sqrt(2 * np.pi * height * blurred * hz)
    return entries

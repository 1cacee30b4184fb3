"""Does the model hold? Each resonance is checked over time, and read again where it does not."""

from dataclasses import dataclass, replace

import numpy as np

from swingwatch.arrays import Ints
from swingwatch.estimator.area.ambient.bursts import find_bursts
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.drift import held_still, may_drift
from swingwatch.estimator.area.ambient.envelope import Envelope
from swingwatch.estimator.area.ambient.readings import (
    Reading,
    frequencies_hz,
    read,
    refitted,
    rows_near,
)
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import ticks
from swingwatch.estimator.area.ambient.whittle import LOG_DRIVE, LOG_RATIO, Model
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT

LEVELS_PCT = (POORLY_DAMPED_PCT, WELL_DAMPED_PCT)


@dataclass(frozen=True)
class Findings:
    readings: dict[int, Reading]  # by the model's rows
    tones: list[Tone]  # peaks that are steadier than modes, if only a little

    def replacing(self, rows: Ints, found: Reading | None) -> "Findings":
        rest = {row: reading for row, reading in self.readings.items() if row not in rows}
        return Findings(rest | ({int(rows[0]): found} if found else {}), self.tones)

    def with_tone(self, tone: Tone) -> "Findings":
        return Findings(self.readings, [*self.tones, tone]) if tone.is_suspect else self


def check_span(stretch: Stretch, model: Model) -> Findings:
    """Reads every resonance, the tallest first."""
    hz, unknowns = frequencies_hz(model), model.rows
    order = (2 * unknowns[:, LOG_RATIO] - unknowns[:, LOG_DRIVE]).argsort().tolist()
    plain = {
        row: read(model, row, stretch)
        for row in order
        if tuning.BAND_HZ[0] < hz[row] < tuning.BAND_HZ[1]
    }
    findings = Findings(plain, [])
    seen: set[int] = set()
    for row, reading in plain.items():
        is_wide = reading.hz * reading.pct / 100 > tuning.DRIFT_REACH_HZ
        if is_wide or row in seen or findings.readings.get(row) is not reading:
            continue
        rows = rows_near(model, hz[row], tuning.TONE_REACH_HZ)
        seen.update(rows.tolist())
        envelope = Envelope(stretch, model, rows)
        findings = findings.with_tone(tone := _as_tone(envelope, reading))
        if tone.is_likely:
            findings = findings.replacing(rows, None)
        elif may_drift(envelope) and (followed := _followed(stretch, model, envelope)):
            findings = findings.replacing(*followed)
    return findings


def tone_since(stretch: Stretch, model: Model, row: int, hz: float, since_s: float) -> Tone | None:
    """A mode seems to have lost its damping so long ago. How like a tone is what swings there?"""
    latest = stretch.part(slice(-ticks(tuning.SURELY_SINCE * since_s), None))
    if latest.known_s < tuning.SHORTEST_RUN_S:
        return None
    since = refitted(model, np.array([row]), hz, latest.spectrum())
    last = len(since.rows) - 1
    tone = _as_tone(Envelope(latest, since, np.array([last])), read(since, last, latest))
    return replace(tone, steadiness=np.inf) if tone.is_likely else tone  # as it also began


def without_bursts(stretch: Stretch, model: Model, row: int) -> tuple[Reading, Tone] | None:
    """A peak that reads low, read again without any bursts of a tone that explain it better.

    The model is fitted again without them, since it had bent to explain them.
    """
    rows = rows_near(model, frequencies_hz(model)[row], tuning.TONE_REACH_HZ)
    plain = read(model, row, stretch)
    envelope, best_margin, found = Envelope(stretch, model, rows), 0.0, None
    for count, bursts in find_bursts(envelope):
        transforms = stretch.transforms.copy()
        transforms[:, envelope.bins] -= bursts
        rest = refitted(model, rows, envelope.hz[0], stretch.spectrum(transforms))
        margin = model.misfit - rest.misfit - tuning.BURST_GAIN * (count + 1)
        if margin > best_margin:
            best_margin, reading = margin, read(rest, len(rest.rows) - 1, stretch)
            # Bursts are never taken out exactly, so a peak that stays sharp may be their remains.
            # And a mode's own swelling can pass for bursts, so they never clear it of being poor.
            is_cleared = any(plain.pct < level <= reading.pct for level in LEVELS_PCT)
            steadiness = tuning.STEADY_DEVIATIONS[1] * (margin > tuning.BURST_GAIN or is_cleared)
            found = reading, Tone(plain.hz, plain.amplitude_mhz, steadiness, plain.pct * is_cleared)
    return found


def _as_tone(envelope: Envelope, reading: Reading) -> Tone:
    return Tone(reading.hz, reading.amplitude_mhz, envelope.steadiness())


def _followed(stretch: Stretch, model: Model, envelope: Envelope) -> tuple[Ints, Reading] | None:
    """The rows that one drifting mode explains better, and its reading."""
    transforms, hz, freedom = held_still(envelope, stretch.transforms)
    if not len(rows := rows_near(model, hz, tuning.NEAR_REACH_HZ)):
        return None
    still = refitted(model, rows, hz, stretch.spectrum(transforms))
    if not model.misfit - still.misfit > tuning.DRIFT_GAIN * freedom:
        return None
    return rows, replace(read(still, len(still.rows) - 1, stretch), is_mended=True)

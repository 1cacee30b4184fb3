"""Does the model hold? Each resonance is checked over time, and read again where it does not."""

from dataclasses import dataclass, replace

import numpy as np

from swingwatch.arrays import Ints
from swingwatch.estimator.area.ambient.bursts import find_bursts
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.changes import Change, find_changes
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
from swingwatch.estimator.area.ambient.whittle import LOG_DRIVE, LOG_RATIO, Model
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT

MAX_SUSPECTS = 2  # peaks that are searched for bursts, which is costly


@dataclass(frozen=True)
class Findings:
    readings: dict[int, Reading]  # by the model's rows
    tones: list[Tone]  # peaks that are steadier than modes, if only a little

    def replacing(self, rows: Ints, found: Reading | None) -> "Findings":
        rest = {row: reading for row, reading in self.readings.items() if row not in rows}
        return Findings(rest | ({int(rows[0]): found} if found else {}), self.tones)

    def with_tone(self, tone: Tone) -> "Findings":
        is_suspect = tone.steadiness > tuning.STEADY_DEVIATIONS[0]
        return Findings(self.readings, [*self.tones, tone]) if is_suspect else self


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
    suspects = [row for row in plain if plain[row].pct < WELL_DAMPED_PCT][:MAX_SUSPECTS]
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
        elif row in suspects and (mended := _without_bursts(stretch, model, envelope, rows)):
            found, margin = mended
            findings = findings.replacing(rows, found)
            # Bursts are never taken out exactly, so a peak that stays sharp may be their remains.
            # And a mode's own swelling can pass for bursts, so they never clear it of being poor.
            is_cleared = _is_cleared(reading, found)
            if margin > tuning.BURST_GAIN or is_cleared:  # beyond what chance swelling gives
                suspected, mode_pct = tuning.STEADY_DEVIATIONS[1], reading.pct * is_cleared
                findings = findings.with_tone(
                    replace(tone, steadiness=suspected, mode_pct=mode_pct)
                )
    return findings


def follow_changes(stretch: Stretch, model: Model, findings: Findings) -> Findings:
    """A mode that has changed is read from the samples since. `stretch` may be the newer."""
    for change in find_changes(stretch, model):
        rows, latest = _changed_rows(model, change), stretch.latest(change.since_s)
        before = [findings.readings.get(row) for row in rows.tolist()]
        if not any(before) or latest.known_s < tuning.SHORTEST_RUN_S:
            continue
        since = refitted(model, rows, change.hz, latest.spectrum())
        row = len(since.rows) - 1
        reading = read(since, row, latest)
        tone = _as_tone(Envelope(latest, since, np.array([row])), reading)
        if tone.is_likely:  # and it also began, which makes it sure
            findings = findings.replacing(rows, None).with_tone(replace(tone, steadiness=np.inf))
        elif not any(_outranks(old, reading) for old in findings.readings.values()):
            findings = findings.replacing(rows, reading).with_tone(tone)
    return findings


def _is_cleared(plain: Reading, mended: Reading) -> bool:
    """Whether mending lifted it past 3%, or past 5% from surely under that."""
    is_alert = plain.pct + 2 * plain.error_pct < WELL_DAMPED_PCT <= mended.pct
    return is_alert or plain.pct < POORLY_DAMPED_PCT <= mended.pct


def _as_tone(envelope: Envelope, reading: Reading) -> Tone:
    return Tone(reading.hz, reading.amplitude_mhz, envelope.steadiness())


def _outranks(whole: Reading, recent: Reading) -> bool:
    """A drift or a burst is a change too. Only a fresh fall overrules what was read without it.

    A change so old that the reading since is the same may be chance, and is of no account.
    """
    is_old = recent.span_s > tuning.MOST_SHARE * whole.span_s
    is_same = is_old and abs(recent.pct - whole.pct) < whole.error_pct
    is_fresh_fall = recent.pct < whole.pct and recent.span_s < 2 * tuning.LEAST_SPAN_S
    is_near = abs(whole.hz - recent.hz) < tuning.DRIFT_REACH_HZ
    return is_near and (is_same or (whole.is_mended and not is_fresh_fall))


def _followed(stretch: Stretch, model: Model, envelope: Envelope) -> tuple[Ints, Reading] | None:
    """The rows that one drifting mode explains better, and its reading."""
    transforms, hz, freedom = held_still(envelope, stretch.transforms)
    if not len(rows := rows_near(model, hz, tuning.NEAR_REACH_HZ)):
        return None
    still = refitted(model, rows, hz, stretch.spectrum(transforms))
    if not model.misfit - still.misfit > tuning.DRIFT_GAIN * freedom:
        return None
    return rows, replace(read(still, len(still.rows) - 1, stretch), is_mended=True)


def _without_bursts(
    stretch: Stretch, model: Model, envelope: Envelope, rows: Ints
) -> tuple[Reading, float] | None:
    """The reading, and the log likelihood that it gains beyond the bursts' price.

    The model is fitted again without them, since it had bent to explain them.
    """
    best_margin, found = 0.0, None
    for count, bursts in find_bursts(envelope):
        transforms = stretch.transforms.copy()
        transforms[:, envelope.bins] -= bursts
        rest = refitted(model, rows, envelope.hz[0], stretch.spectrum(transforms))
        margin = model.misfit - rest.misfit - tuning.BURST_GAIN * (count + 1)
        if margin > best_margin:
            best_margin, reading = margin, read(rest, len(rest.rows) - 1, stretch)
            found = replace(reading, is_mended=True), margin
    return found


def _changed_rows(model: Model, change: Change) -> Ints:
    """Those at its frequency, or else the one in whose width it lies."""
    if len(rows := rows_near(model, change.hz, tuning.NEAR_REACH_HZ - tuning.TONE_REACH_HZ)):
        return rows
    hz = frequencies_hz(model)
    apart = np.nan_to_num(abs(1 - change.hz / hz) / np.exp(model.rows[:, LOG_RATIO]), nan=2)
    return np.flatnonzero((apart == apart.min()) & (apart < 1))

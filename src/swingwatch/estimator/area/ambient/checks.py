"""Does the model hold? Each resonance is checked over time, and read again where it does not.

A peak whose size never varies is a tone. One whose frequency wanders would read as a wider, safer
mode, so it is followed.
"""

from dataclasses import replace

import numpy as np

from swingwatch.arrays import Complexes, Ints
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.envelope import BAND_REACH_HZ, STEP_S, Envelope, window
from swingwatch.estimator.area.ambient.readings import Reading, read
from swingwatch.estimator.area.ambient.search import MODE_SPREADS, MODES
from swingwatch.estimator.area.ambient.spectrum import Spectrum
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.whittle import LEVEL, LOG_DRIVE, LOG_HZ, LOG_RATIO, Model
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.swing import WELL_DAMPED_PCT

SMOOTHING = np.hanning(round(tuning.DRIFT_S / STEP_S) | 1)
SMOOTHING /= SMOOTHING.sum()


def check_span(
    stretch: Stretch, model: Model, with_bursts: Stretch
) -> tuple[dict[int, Reading], list[Tone]]:
    """The readings by their rows, and peaks that are steadier than modes, if only a little."""
    order = (2 * model.rows[:, LOG_RATIO] - model.rows[:, LOG_DRIVE]).argsort()  # the tallest first
    readings = {row: read(model, row, stretch) for row in order[order >= MODES.start].tolist()}
    tones, seen, whole_tones_hz = [], set[int](), list[float]()
    for row, reading in list(readings.items()):
        is_wide = reading.hz * reading.pct / 100 > tuning.DRIFT_REACH_HZ
        if is_wide or row in seen or not tuning.BAND_HZ[0] < reading.hz < tuning.BAND_HZ[1]:
            continue
        rows = _rows_near(model, np.exp(model.rows[row, LOG_HZ]), tuning.TONE_REACH_HZ)
        seen.update(rows.tolist())
        envelope = Envelope(stretch, model, rows)
        # A tone that strays far is fitted as several peaks, which are steady only together. That
        # says nothing of a peak beside a tone that is steady by itself.
        is_alone = all(abs(hz - reading.hz) > BAND_REACH_HZ for hz in whole_tones_hz)
        own, band = envelope.steadiness(), envelope.band_steadiness() * is_alone
        if max(own, band) > tuning.STEADY_DEVIATIONS[0]:
            # A mode that has lost its largest swells is steadier too.
            uncut = Envelope(with_bursts, model, rows)
            own, band = uncut.steadiness(), uncut.band_steadiness() * is_alone
        tones.append(tone := Tone(reading.hz, reading.amplitude_mhz, max(own, band)))
        if tone.is_likely:
            whole_tones_hz += [tone.hz] * (own > tuning.MOST_SHARE * band)
            readings = {other: each for other, each in readings.items() if other not in rows}
        elif followed := _followed(stretch, model, envelope):
            rows, found = followed
            seen.update(rows.tolist())
            readings = {other: each for other, each in readings.items() if other not in rows}
            readings[int(rows[0])] = found
    return readings, [tone for tone in tones if tone.is_suspect]


def _rows_near(model: Model, hz: float, reach_hz: float) -> Ints:
    """The nearest first."""
    apart_hz = abs(np.exp(model.rows[MODES, LOG_HZ]) - hz)
    return np.asarray(MODES.start + apart_hz.argsort()[: np.count_nonzero(apart_hz <= reach_hz)])


def _followed(stretch: Stretch, model: Model, envelope: Envelope) -> tuple[Ints, Reading] | None:
    """The rows that one drifting mode explains better, and its reading."""
    around = _rows_near(model, envelope.hz[0], tuning.DRIFT_REACH_HZ)
    if not (_is_split(model, around) or _may_drift(envelope)):
        return None
    transforms, hz, freedom = _held_still(envelope, stretch.transforms)
    if not len(rows := _rows_near(model, hz, tuning.NEAR_REACH_HZ)):
        return None
    still = _refitted(model, rows, hz, stretch.spectrum(transforms))
    needed = tuning.MERGE_GAIN if _is_split(model, rows) else tuning.DRIFT_GAIN
    if not model.misfit - still.misfit > needed * freedom:
        return None
    return rows, replace(read(still, len(still.rows) - 1, stretch), is_mended=True)


def _is_split(model: Model, rows: Ints) -> bool:
    """Sharp peaks at the places where a mode has been take up most signs of its drift."""
    return bool(np.sum(100 * np.exp(model.rows[rows, LOG_RATIO]) < WELL_DAMPED_PCT) > 1)


def _may_drift(envelope: Envelope) -> bool:
    """Whether power sways from one side of the peak to the other by more than chance allows."""
    kept_band = window(envelope.offsets_hz, tuning.DRIFT_REACH_HZ) * envelope.modelled
    whitening = np.sqrt(kept_band / envelope.expected)
    swing, known = envelope.filtered(whitening), envelope.known == 1
    sway = (swing.conj() * envelope.filtered(whitening * envelope.offsets_hz)).real
    sway = np.convolve(sway - sway[known].mean() * known, SMOOTHING, "same")[known]
    kept = SMOOTHING @ SMOOTHING
    expected = np.mean((kept_band * envelope.offsets_hz) ** 2) / kept_band.mean() ** 2 * kept
    ratio = np.mean(sway**2) / np.mean(abs(swing[known]) ** 2) ** 2 / expected
    looks = kept * min(len(sway), tuning.DRIFT_SPAN_S / STEP_S)
    return bool(np.log(ratio) * np.sqrt(looks / 2) > tuning.DRIFT_DEVIATIONS)


def _held_still(envelope: Envelope, transforms: Complexes) -> tuple[Complexes, float, float]:
    """The transforms with the band about the peak shifted, at each moment, against its drift.

    Also the mean frequency, at which the peak now stays, and the drift's degrees of freedom.
    """
    swing, steps = np.fft.ifft(envelope.transform), len(envelope.known)
    phase_rad = np.zeros(len(swing))
    for reach_hz in (tuning.DRIFT_REACH_HZ, tuning.NEAR_REACH_HZ, tuning.NEAR_REACH_HZ):
        still = np.fft.fft(swing * np.exp(-1j * phase_rad))
        narrow = np.fft.ifft(still * np.sqrt(window(envelope.offsets_hz, reach_hz)))
        turns = narrow * np.roll(narrow, 1).conj()
        phase_rad += np.angle(np.convolve(turns, SMOOTHING, "same")).cumsum()
    mean_rad = np.average(np.diff(phase_rad[: steps + 1]), weights=envelope.known)
    phase_rad -= mean_rad * np.arange(len(swing))
    shifted = transforms.copy()
    band = np.fft.ifft(transforms[:, envelope.bins])
    shifted[:, envelope.bins] = np.fft.fft(band * np.exp(-1j * phase_rad))
    hz = envelope.hz[0] + mean_rad / (2 * np.pi * STEP_S)
    return shifted, float(hz), float(envelope.known.sum() * (SMOOTHING @ SMOOTHING))


def _refitted(model: Model, rows: Ints, hz: float, spectrum: Spectrum) -> Model:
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

"""From an area's trace to its ballot for the ambient series."""

from dataclasses import dataclass, replace

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.calm import Tone, find_calm
from swingwatch.estimator.area.ambient.resonances import TONE_SHADOW_HZ, measure
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    BAND_HZ,
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MAX_LOCAL_MODES,
    MAX_NOTICES,
    MODEL_HOLDS,
    PHASE_RAD,
    LocalFit,
    poles_of,
)

LEAST_CALM_S = 100.0
MAX_DAMPING_PCT, MAX_ERROR_PCT, MAX_RELATIVE_ERROR = 30.0, 5.0, 0.6
WORTH_A_DOUBT_PCT = 1.0  # a peak this sharp votes however rough it is, so that it is listed
SAME_MODE_HZ = 0.06
PHASE_WINDOW = np.hanning(round(30 * TICK_HZ) + 2)[1:-1]


@dataclass(frozen=True)
class MeasuredPoles:
    """The likelihood about its maximum: each of the area's poles draws the plan's nearest one."""

    modes: Floats

    def quadratic(self, plan_poles: Complexes) -> tuple[Floats, Floats]:
        own = poles_of(self.modes[:, HZ], self.modes[:, DAMPING_PCT])
        apart = abs(own.imag - plan_poles.imag[:, None])
        nearest = apart.argmin(1)
        paired = apart.argmin(0)[nearest] == np.arange(len(plan_poles))
        paired &= apart.min(1) < 2 * np.pi * SAME_MODE_HZ
        precisions = np.tile(paired / (abs(own) * self.modes[:, ERROR_PCT] / 100)[nearest] ** 2, 2)
        shifts = own[nearest] - plan_poles
        return np.diag(precisions), precisions * np.r_[shifts.real, shifts.imag]


def fit_trace(trace: Floats) -> LocalFit:
    """Phases are left at 0: see `with_phases`."""
    calm = find_calm(trace)
    notices = _notices(calm.tones)
    if calm.known_s < LEAST_CALM_S or not calm.is_current:
        drowned = np.count_nonzero(np.isfinite(trace)) > 2 * LEAST_CALM_S * TICK_HZ
        return LocalFit("disturbance_in_progress" if drowned else "too_uncertain", notices=notices)
    try:
        with np.errstate(all="ignore"):  # a step that overflows is not taken
            entries, tones = measure(calm)
    except np.linalg.LinAlgError:
        return LocalFit("too_uncertain", notices=notices)
    votes, notices = _votes(entries, tones), _notices(tones)
    return LocalFit("too_uncertain", votes, notices, MeasuredPoles(votes) if len(votes) else None)


def with_phases(fit: LocalFit, trace: Floats) -> LocalFit:
    """Noise gives a mode no phase of its own, so all areas read theirs from the same half minute.

    `trace` must end at the same instant in every area.
    """
    ticks = np.arange(len(PHASE_WINDOW)) - (len(PHASE_WINDOW) - 1) / 2
    signal = np.nan_to_num(trace[-len(PHASE_WINDOW) :]) * PHASE_WINDOW
    ballot = fit.modes.copy()
    turns = np.outer(ballot[:, HZ], ticks / TICK_HZ)
    ballot[:, PHASE_RAD] = np.angle(np.exp(-2j * np.pi * turns) @ signal)
    return replace(fit, modes=ballot)


def _votes(entries: Floats, tones: list[Tone]) -> Floats:
    hz, pct, error_pct = entries[:, HZ], entries[:, DAMPING_PCT], entries[:, ERROR_PCT]
    useful = (hz >= BAND_HZ[0]) & (hz <= BAND_HZ[1]) & (pct < MAX_DAMPING_PCT)
    useful &= error_pct < np.minimum(
        MAX_ERROR_PCT, np.maximum(MAX_RELATIVE_ERROR * pct, WORTH_A_DOUBT_PCT)
    )
    for tone in tones:  # a wide peak that reaches a tone may be the skirts of the mode beneath it
        useful &= abs(hz - tone.hz) > np.maximum(TONE_SHADOW_HZ, hz * pct / 100)
    votes = entries[useful]
    votes = votes[votes[:, ERROR_PCT].argsort()[:MAX_LOCAL_MODES]]
    return votes[votes[:, HZ].argsort()]


def _notices(tones: list[Tone]) -> Floats:
    loudest = sorted(tones, key=lambda tone: -tone.amplitude_mhz)[:MAX_NOTICES]
    notices = np.zeros((len(loudest), COLUMNS))
    for notice, tone in zip(notices, loudest, strict=True):
        notice[[HZ, AMPLITUDE_MHZ, MODEL_HOLDS]] = tone.hz, tone.amplitude_mhz, 1
    return notices

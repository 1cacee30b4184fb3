"""Turns a fitted ringdown into ballot entries, with errors that can be believed."""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.channels import step_gain
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    BAND_HZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    hz_and_pct,
)

MISFIT_SHARE = 0.35
WEAKNESS = 0.7
LEAST_ERROR_PCT = 0.08  # no grid is exactly linear, or has only the modes that can be resolved
BROAD_AND_FAINT = 1e-4
STEADY_PCT = 0.25
MAX_DAMPING_PCT = 30.0
MAX_ERROR_PCT, MAX_ERROR_PER_S = 4.5, 0.25
TONE_SHADOW_HZ = 0.03
ROUGH_PCT, LOUD_SHARE = 1.0, 0.2
ECHO_WITHIN_HZ, ECHO_SHARE = 0.05, 0.3
ALARMING_PCT, ALARMING_ERROR_PER_S = 2.0, 0.012
SUSTAINED_DECAY_PER_S, SUSTAINED_ERROR_PER_S = 0.04, 0.03


def entries_of(ringdown: Ringdown, typical: Floats, span_s: float, middle_s: float) -> Floats:
    """One row a pole. `middle_s` is the time from the span's start to the window's middle."""
    poles, starts = ringdown.poles, ringdown.starts @ typical
    hz, pct = hz_and_pct(poles)
    # A weak mode's error is worse than its curvature says: noise that happens to sustain the
    # mode lowers its damping and its apparent error together.
    errors = np.hypot(ringdown.errors, MISFIT_SHARE * ringdown.misfits)
    errors *= np.hypot(1, WEAKNESS * span_s * ringdown.misfits)
    # A broad, faint peak may well be two modes, however clean the samples are.
    swings = (hz > BAND_HZ[0]) & (pct < MAX_DAMPING_PCT)
    faintness = ringdown.energies[swings].max(initial=0) / ringdown.energies
    floor_pct = np.hypot(LEAST_ERROR_PCT, BROAD_AND_FAINT * pct**2 * faintness)
    error_pct = np.hypot(100 * errors / np.abs(poles), floor_pct)
    amplitude_mhz = 2000 * np.abs(starts) / step_gain(hz)
    phases = np.angle(starts * np.exp(1j * poles.imag * middle_s))
    return np.array([hz, pct, error_pct, amplitude_mhz, phases, np.ones_like(hz)]).T


def within_band(entries: Floats) -> Flags:
    return (entries[:, HZ] > BAND_HZ[0]) & (entries[:, HZ] < BAND_HZ[1])


def roughly_measured(entries: Floats) -> bool:
    """Whether any of the louder modes is."""
    amplitudes_mhz, errors_pct = entries[within_band(entries)].T[[AMPLITUDE_MHZ, ERROR_PCT]]
    loud = amplitudes_mhz > LOUD_SHARE * amplitudes_mhz.max(initial=0)
    return bool((loud & (errors_pct > ROUGH_PCT)).any())


def worth_a_vote(entries: Floats) -> Flags:
    """Roughly measured modes vote too: the areas' median averages their scatter away."""
    useful = np.abs(entries[:, DAMPING_PCT]) < MAX_DAMPING_PCT
    useful &= (entries[:, ERROR_PCT] < MAX_ERROR_PCT) & (_error_per_s(entries) < MAX_ERROR_PER_S)
    # A tone and the mode that it drives would split the vote at their common frequency.
    tones = useful & _steady(entries)
    shadowed = (np.abs(entries[:, HZ, None] - entries[tones, HZ]) < TONE_SHADOW_HZ).any(1)
    return np.asarray(useful & (tones | ~shadowed) & ~_echoes(entries))


def _echoes(entries: Floats) -> Flags:
    """A faint, rough pole beside a loud one has most likely been fitted to that one's noise."""
    beside = np.abs(entries[:, HZ, None] - entries[:, HZ]) < ECHO_WITHIN_HZ
    loudest_mhz = (beside * entries[:, AMPLITUDE_MHZ]).max(1, initial=0)
    faint = entries[:, AMPLITUDE_MHZ] < ECHO_SHARE * loudest_mhz
    return np.asarray(faint & (entries[:, ERROR_PCT] > ROUGH_PCT))


def _steady(entries: Floats) -> Flags:
    pct, error_pct = entries[:, DAMPING_PCT], entries[:, ERROR_PCT]
    return np.asarray((pct**2 < np.log(4) * (error_pct**2 + STEADY_PCT**2)) & (error_pct < 1))


def alarming(entries: Floats) -> Flags:
    """One area's word is enough for a notice, so it must be sure."""
    poorly_damped = entries[:, DAMPING_PCT] + 3 * entries[:, ERROR_PCT] < ALARMING_PCT
    plausible = entries[:, DAMPING_PCT] > -MAX_DAMPING_PCT
    return poorly_damped & plausible & (_error_per_s(entries) < ALARMING_ERROR_PER_S)


def sustained(entries: Floats) -> Flags:
    """The loudest entry, if it does not decay. A tone on a mode builds up for a long time."""
    decay_per_s = entries[:, DAMPING_PCT] * entries[:, HZ] * (2 * np.pi / 100)
    error_per_s = _error_per_s(entries)
    precise = (error_per_s < SUSTAINED_ERROR_PER_S) & (entries[:, DAMPING_PCT] > -MAX_DAMPING_PCT)
    loudest = entries[:, AMPLITUDE_MHZ] == entries[:, AMPLITUDE_MHZ].max(initial=0)
    return np.asarray(loudest & precise & (decay_per_s + error_per_s < SUSTAINED_DECAY_PER_S))


def _error_per_s(entries: Floats) -> Floats:
    measured_pct = np.sqrt(np.maximum(entries[:, ERROR_PCT] ** 2 - LEAST_ERROR_PCT**2, 0))
    return np.asarray(measured_pct * entries[:, HZ] * (2 * np.pi / 100))

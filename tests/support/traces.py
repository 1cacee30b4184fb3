"""Synthetic load noise on three modes, as traces of the ambient series."""

from dataclasses import replace

import numpy as np
from scipy.signal import lfilter

from swingwatch.estimator import outlooks as told
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ, poles_of

MODES_HZ, MODES_PCT = np.array([0.3, 0.55, 0.8]), np.array([7.0, 5.0, 3.0])
TICKS = 4000
TIMES_S = np.arange(TICKS) / TICK_HZ


def swings(rng, rate_hz=TICK_HZ, count=TICKS, shared=0.0, drive=None, hz=MODES_HZ, pct=MODES_PCT):
    """[mode, time] in mHz, 1 rms. `shared` is the share of load noise that drives all alike."""
    loads = rng.standard_normal((4, count))
    loads = np.sqrt(1 - shared) * loads[1:] + np.sqrt(shared) * loads[0]
    rows = []
    for pole, load in zip(poles_of(hz, pct), loads, strict=True):
        z = np.exp(pole / rate_hz)
        filter_ = [1, 0, -1], np.poly([z, z.conj()]).real
        quiet = lfilter(*filter_, load)
        rows.append((quiet if drive is None else lfilter(*filter_, load + drive)) / quiet.std())
    return np.array(rows)


def trace_of(mhz, rng):
    return np.diff(mhz + 0.1 * rng.standard_normal(len(mhz)), prepend=mhz[0])


def simple_trace(seed, **options):
    rng = np.random.default_rng(seed)
    return trace_of(swings(rng, **options).sum(0), rng)


def tone(hz, mhz, from_s=0.0, until_s=np.inf):
    is_on = (from_s <= TIMES_S) & (until_s > TIMES_S)
    return np.diff(mhz * np.sin(2 * np.pi * hz * TIMES_S) * is_on, prepend=0)


def vote_near(fit, hz):
    votes = fit.modes[abs(fit.modes[:, HZ] - hz) < 0.02]
    return votes[0] if len(votes) else None


def assert_finds(fit, modes=(0, 1, 2)):
    for mode in modes:
        vote = vote_near(fit, MODES_HZ[mode])
        assert (
            abs(vote[DAMPING_PCT] - MODES_PCT[mode]) < 3 * vote[ERROR_PCT] < 1.2 * MODES_PCT[mode]
        )


def fit_trace(own, *partners):
    return fit_traces(own, *partners).local


def fit_groups(traces):
    read = groups(range(len(traces))).values()
    return [fit_trace(*(traces[area] for area in group)) for group in read]


def changing_swing(rng, hz, pct):
    """A mode whose frequency and damping may be curves. It is 1 mHz rms at 0.55 Hz and 5%."""
    steps = np.exp(poles_of(hz + 0 * TIMES_S, pct + 0 * TIMES_S) / TICK_HZ)
    loads = 0.32 * (rng.standard_normal(TICKS) + 1j * rng.standard_normal(TICKS))
    states = np.zeros(TICKS, complex)
    for tick in range(1, TICKS):
        states[tick] = steps[tick] * states[tick - 1] + loads[tick]
    return states.real


def pair_with(rng, middle_mhz):
    """Two areas' traces, with this swing in place of the mode at 0.55 Hz."""
    modal = swings(rng)
    modal[1] = middle_mhz
    return [trace_of(modal.T @ shape, rng) for shape in ([1, 1, 1], [-1, 0.6, 0.3])]


def sensors(mhz):
    hz = 60 + (mhz + 0.5 * np.random.default_rng(0).standard_normal((6, len(mhz)))) / 1000
    return hz, lambda start_s, end_s: hz[:, round(30 * start_s) : round(30 * end_s)].copy()


def as_ambient(fit):
    """Made-up votes, with the answers that the network usually gives for a steady mode."""
    pct, errors_pct = fit.modes[:, DAMPING_PCT], fit.modes[:, ERROR_PCT]
    outlooks = np.zeros(len(pct), told.OUTLOOK)
    answers, spreads = outlooks["answers"].T, np.log(errors_pct / pct) + told.SPREAD_SHIFT
    answers[[told.LEVEL, told.WARY_LEVEL, told.WAS_LEVEL]] = np.log(pct / 10)
    answers[[told.SPREAD, told.WARY_SPREAD, told.OFFSET_SPREAD]] = spreads, spreads + 0.3, spreads
    answers[[told.POOR_ODDS, told.UNDER_3_ODDS]] = (6 * np.log([4.6 / pct, 2.9 / pct])).clip(-7, 7)
    answers[[told.MODE_ODDS, told.WIDE_ODDS]], answers[told.TONE_ODDS] = 4.5, -4.3
    return replace(fit, state="too_uncertain", outlooks=told.encode_outlooks(outlooks))

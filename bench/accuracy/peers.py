"""Central estimators that see every area's samples at once.

They get help that swingwatch does not: the true start of the undisturbed span, and the true
number of inter-area modes.
"""

import io
import warnings
from collections.abc import Callable, Sequence
from contextlib import redirect_stdout

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.signal import fftconvolve, firwin

from swingwatch.arrays import RATE_HZ, Complexes, Floats
from swingwatch.errors import UserError
from swingwatch.record import Mode, Record, Window
from swingwatch.simulator.grid import BAND_HZ, damping_pct, frequency_hz

STRIDE = 6
STEP_S = STRIDE / RATE_HZ
LOW_PASS = firwin(45, 1.1, window=("kaiser", 5), fs=RATE_HZ)
PRONY_ORDER = 26
DELAYS, EXTRA_RANK = 4, 6
MAX_DAMPING_PCT = 30.0
LEAST_SHARE = 0.05  # of the strongest mode's rms, for a pole to be reported
SANE_HZ = 5.0

Peer = Callable[[Floats, int], Complexes]


def pooled_prony(signals: Floats, modes: int) -> Complexes:
    """One linear predictor for all the signals, by least squares."""
    rows = sliding_window_view(signals, PRONY_ORDER + 1, axis=1).reshape(-1, PRONY_ORDER + 1)
    coefficients = np.linalg.lstsq(rows[:, -2::-1], -rows[:, -1])[0]
    roots = np.roots(np.r_[1, coefficients]).astype(np.complex128)
    return np.asarray(np.log(roots[roots != 0]) / STEP_S, np.complex128)


def optimised_dmd(signals: Floats, modes: int) -> Complexes:
    """PyDMD's BOPDMD on delay-embedded signals."""
    try:
        from pydmd import BOPDMD
    except ImportError:
        raise UserError("the peers need PyDMD: run `./run setup peers`") from None
    snapshots = np.concatenate(
        list(sliding_window_view(signals, DELAYS, axis=1).transpose(2, 0, 1))
    )
    dmd = BOPDMD(svd_rank=2 * modes + EXTRA_RANK, eig_constraints={"conjugate_pairs"})
    with warnings.catch_warnings(action="ignore"), redirect_stdout(io.StringIO()):
        dmd.fit(snapshots, np.arange(snapshots.shape[1]) * STEP_S)
    return np.asarray(dmd.eigs, np.complex128)


CENTRAL_PEERS: dict[str, Peer] = {"pooled Prony": pooled_prony, "BOPDMD": optimised_dmd}


def central_record(
    peer: Peer, samples: Sequence[Floats], window: Window, free_s: float, modes: int
) -> Record:
    signals = _condition([area[:, -int(free_s * RATE_HZ) :] for area in samples])
    try:
        poles = _strong(peer(signals, modes), signals)
    except np.linalg.LinAlgError:
        poles = np.empty(0, np.complex128)
    found = [
        Mode(
            frequency_hz=hz,
            damping_pct=pct,
            damping_interval_pct=(pct, pct),
            standard_error_pct=0,
            amplitude_mhz=0,
            kind="natural",
            witnesses=len(signals),
        )
        for hz, pct in zip(frequency_hz(poles).tolist(), damping_pct(poles).tolist(), strict=True)
    ]
    return Record(series="window", window=window, status="estimate", hostile_budget=0, modes=found)


def _condition(samples: Sequence[Floats]) -> Floats:
    """Each area's median sensor, bridged, low-passed and thinned, less the areas' common motion."""
    signals = []
    for area in samples:
        with warnings.catch_warnings(action="ignore"):
            sane = np.abs(area - np.nanmedian(area)) < SANE_HZ
            middle = np.nanmedian(np.where(sane, area, np.nan), axis=0)
            close = np.abs(area - middle) < 5 * np.nanstd(middle)
            mean = np.nanmean(np.where(close, area, np.nan), axis=0)
        known = np.flatnonzero(np.isfinite(mean))
        if len(known) > 0.9 * len(mean):
            signals.append(np.interp(np.arange(len(mean)), known, mean[known]))
    smooth: Floats = fftconvolve(signals, LOW_PASS[None], "valid", axes=1)[:, ::STRIDE]
    smooth -= smooth.mean(0)
    smooth -= smooth.mean(1, keepdims=True)
    return smooth


def _strong(poles: Complexes, signals: Floats) -> Complexes:
    poles = poles[np.isfinite(poles) & (np.abs(poles.real) < 5)]
    basis = np.exp(np.outer(np.arange(signals.shape[1]) * STEP_S, poles))
    basis /= np.linalg.norm(basis, axis=0)
    size = np.linalg.norm(np.linalg.lstsq(basis, signals.T)[0], axis=1)
    hz = frequency_hz(poles)
    wanted = (hz > BAND_HZ[0]) & (hz < BAND_HZ[1]) & (damping_pct(poles) < MAX_DAMPING_PCT)
    strong: Complexes = poles[wanted & (size >= LEAST_SHARE * size[wanted].max(initial=0))]
    return strong

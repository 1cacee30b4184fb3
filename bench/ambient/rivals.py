"""Subspace identification on the same traces: in each area, and in one place that has them all."""

import numpy as np
import pandas as pd
from nfoursid.nfoursid import NFourSID
from numpy.lib.stride_tricks import sliding_window_view

from bench.ambient.cases import limit_pct
from bench.ambient.trial import Recorded
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.algebra import principal_axes
from swingwatch.estimator.area.ambient.estimate import MAX_DAMPING_PCT, MeasuredPoles
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    BAND_HZ,
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    LocalFit,
    hz_and_pct,
    poles_of,
)
from swingwatch.record import Mode

AREA_LAGS, AREA_ORDER = 30, 16
CENTRAL_CHANNELS, CENTRAL_LAGS, CENTRAL_ORDER = 6, 12, 20
ASSUMED_LIMITS = 2.0  # these methods give no error, so they are lent this multiple of the limit


def n4sid_in_area(trace: Floats) -> LocalFit:
    return _as_fit(_n4sid(trace[None], AREA_LAGS, AREA_ORDER), len(trace))


def covariances_in_area(trace: Floats) -> LocalFit:
    """Covariance-driven, with canonical weights."""
    rows = sliding_window_view(np.nan_to_num(trace), 2 * AREA_LAGS)
    gram = rows.T @ rows
    root = np.linalg.cholesky(gram[:AREA_LAGS, :AREA_LAGS])
    whitening = np.linalg.inv(root)
    axes = np.linalg.svd(whitening @ gram[AREA_LAGS:, :AREA_LAGS] @ whitening.T)[0]
    seen = root @ axes[:, :AREA_ORDER]
    shorter = whitening[:-1, :-1]
    return _as_fit(np.linalg.lstsq(shorter @ seen[:-1], shorter @ seen[1:])[0], len(trace))


def n4sid_central(traces: Floats) -> list[Mode]:
    """It must trust every area."""
    known = np.nan_to_num(traces)
    channels = principal_axes(known.cumsum(1), CENTRAL_CHANNELS) @ known
    ballot = _as_fit(_n4sid(channels, CENTRAL_LAGS, CENTRAL_ORDER), known.shape[1]).modes
    return [
        Mode(
            frequency_hz=hz,
            damping_pct=pct,
            damping_interval_pct=(pct - 1.96 * error_pct, pct + 1.96 * error_pct),
            standard_error_pct=error_pct,
            amplitude_mhz=0,
            kind="natural",
            witnesses=0,
        )
        for hz, pct, error_pct in ballot[:, [HZ, DAMPING_PCT, ERROR_PCT]].tolist()
    ]


def picked(modes: list[Mode], recorded: Recorded) -> list[Mode]:
    """The nearest to each inter-area mode. N4SID itself cannot tell them from its other poles."""
    found = poles_of(*np.array([(mode.frequency_hz, mode.damping_pct) for mode in modes]).T)
    return [modes[abs(found - pole).argmin()] for pole in recorded.poles[: len(recorded.seen)]]


def _n4sid(channels: Floats, lags: int, order: int) -> Floats:
    table = pd.DataFrame(np.nan_to_num(channels).T).rename(columns=str)
    identifier = NFourSID(table, output_columns=list(table.columns), num_block_rows=lags)
    identifier.subspace_identification()
    return np.asarray(identifier.system_identification(rank=order)[0].a)


def _as_fit(transition: Floats, ticks: int) -> LocalFit:
    poles: Complexes = TICK_HZ * np.log(np.linalg.eigvals(transition).astype(complex))
    hz, pct = hz_and_pct(poles)
    kept = np.flatnonzero(
        (hz > BAND_HZ[0]) & (hz < BAND_HZ[1]) & (pct > 0) & (pct < MAX_DAMPING_PCT)
    )
    kept = kept[hz[kept].argsort()]
    ballot = np.zeros((len(kept), COLUMNS))
    ballot[:, HZ], ballot[:, DAMPING_PCT], ballot[:, AMPLITUDE_MHZ] = hz[kept], pct[kept], 1
    ballot[:, ERROR_PCT] = [ASSUMED_LIMITS * limit_pct(p, ticks / TICK_HZ) for p in poles[kept]]
    return LocalFit("too_uncertain", ballot, problem=MeasuredPoles(ballot) if len(kept) else None)

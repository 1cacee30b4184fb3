"""First guesses of the poles, by the matrix pencil of the channels."""

import numpy as np
from scipy.linalg import lapack

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.channels import STEP_HZ, frames, low_pass

RISE_TAPS = np.convolve(low_pass(13, 1.05, 4), [-1, 0, 1])
STRIDE = 3
LAG_SHARE = 0.68
MAX_LAGS = 40
MAX_ORDER = 22
# In ambient data the strongest component is not far above this many others.
AMBIENT_RANK, OVER_AMBIENT = 13, 15.0
BALANCE = 0.25  # 0 leaves the second channel as weak as it is, and 0.5 makes it an equal


def pencil_poles(channels: Floats, holes: Flags) -> Complexes:
    """More poles than there are modes, as one that is missed here stays missed. None if quiet."""
    rises = frames(channels, len(RISE_TAPS), STRIDE) @ RISE_TAPS
    rises *= ((rises * rises).sum(1, keepdims=True) + 1e-30) ** -BALANCE
    rows = _hankel_rows(rises, holes)
    lags = rows.shape[1]
    energies, axes, _ = lapack.dsyevd(rows.T @ rows)
    order = min(int((energies > 1e-10 * energies[-1]).sum()), MAX_ORDER, lags - lags // 5 - 1)
    if order < 2 or energies[-1] < OVER_AMBIENT * energies[-min(AMBIENT_RANK, lags)]:
        return np.zeros(0, np.complex128)
    signal = axes[:, -order:]
    last, shift = signal[-1], signal[:-1].T @ signal[1:]
    shift += last[:, None] * (last @ shift) / (1 - last @ last + 1e-12)
    real, imaginary, *_ = lapack.dgeev(shift, compute_vl=0, compute_vr=0)
    return np.asarray(np.log((real + 1j * imaginary)[imaginary > 0]) * STEP_HZ / STRIDE)


def _hankel_rows(rises: Floats, holes: Flags) -> Floats:
    if not holes.any():
        lags = min(int(rises.shape[1] * LAG_SHARE), MAX_LAGS)
        return frames(rises, lags).reshape(-1, lags)
    spoilt = np.convolve(holes, np.ones(len(RISE_TAPS)), "valid")[::STRIDE] > 0
    longest = np.diff(np.flatnonzero(np.r_[True, spoilt, True])).max() - 1
    lags = max(1, min(int(longest * 0.75), int((~spoilt).sum() * LAG_SHARE)))
    whole = np.convolve(spoilt, np.ones(lags), "valid") == 0
    return frames(rises, lags)[:, whole].reshape(-1, lags)

"""First guesses of the poles, by the matrix pencil of the channels."""

import cmath

import numpy as np
from scipy.linalg import lapack

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.algebra import energies_and_axes
from swingwatch.estimator.area.channels import STEP_HZ, clear_of, filtered, frames, low_pass
from swingwatch.estimator.model import BAND_HZ
from swingwatch.estimator.tuning import fit as tuning

STRIDE = 2
RISE_TAPS = np.convolve(low_pass(9, 1.9, 3), [-1, 1])


def pencil_poles(channels: Floats, holes: Flags, struck: bool, top_hz: float) -> Complexes:
    """More poles than there are modes, as one that is missed here mostly stays missed.

    There are none if the channels look like load noise, unless they are known to have been struck.
    """
    rises = filtered(channels, RISE_TAPS, STRIDE)
    # Halfway between leaving the later channels as weak as they are, and making them equals.
    rises *= (np.vecdot(rises, rises)[:, None] + 1e-30) ** -0.25
    rows = _hankel_rows(rises, holes)
    lags: int = rows.shape[1]
    energies, axes = energies_and_axes(rows.T @ rows)
    rank = np.count_nonzero(energies > 1e-10 * energies[-1])
    order = min(int(rank), tuning.PENCIL_ORDER, lags * 4 // 5 - 1)
    ambient = tuning.OVER_AMBIENT * energies[-min(tuning.PENCIL_LAGS // 3, lags)]
    if order < 2 or (energies[-1] < ambient and not struck):
        return np.zeros(0, np.complex128)
    signal = axes[-order:].T
    last, shift = signal[-1], signal[:-1].T @ signal[1:]
    shift += last[:, None] * (last @ shift) / (1 - last @ last + 1e-12)
    real, imaginary, *_ = lapack.dgeev(shift, compute_vl=0, compute_vr=0)
    roots = map(complex, real.tolist(), imaginary.tolist())
    poles = [cmath.log(root) * (STEP_HZ / STRIDE) for root in roots if root.imag > 0]
    in_band = [pole for pole in poles if BAND_HZ[0] < pole.imag / cmath.tau < top_hz]
    return np.array([p for p in in_band if abs(p.real) < tuning.FASTEST_DECAY_PER_S], complex)


def _hankel_rows(rises: Floats, holes: Flags) -> Floats:
    spoilt = ~clear_of(holes, len(RISE_TAPS))[::STRIDE]
    longest = max(map(len, spoilt.tobytes().split(b"\1")))
    lags = max(1, min(longest * 2 // 3, tuning.PENCIL_LAGS))
    return frames(rises, lags).compress(clear_of(spoilt, lags), 1).reshape(-1, lags)

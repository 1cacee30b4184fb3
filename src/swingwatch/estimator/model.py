"""What an area holds after fitting one window on its own."""

from dataclasses import dataclass, field
from typing import Literal, Protocol

import numpy as np

from swingwatch.arrays import Complexes, Floats

ESTIMATOR = 2  # it rises with each release that fits the same samples to other figures
BAND_HZ = (0.1, 1.1)
NOTICE_TOP_HZ = 2.5
MAX_LOCAL_MODES = 8
MAX_NOTICES = 2

# The columns of an area's local estimates. MODEL_HOLDS is 0 for a mode that failed the check.
HZ, DAMPING_PCT, ERROR_PCT, AMPLITUDE_MHZ, PHASE_RAD, MODEL_HOLDS = range(6)
COLUMNS = 6

State = Literal["ringdown", "quiet", "disturbance_in_progress", "too_uncertain"]


class PredictionProblem(Protocol):
    """An area's linear-prediction least squares, which never leaves the area."""

    def quadratic(self, plan_poles: Complexes) -> tuple[Floats, Floats]:
        """(H, g) of the cost t'Ht - 2g't, in inverse-variance units; see `roots` for t."""


def no_entries() -> Floats:
    return np.empty((0, COLUMNS))


@dataclass(frozen=True)
class LocalFit:
    """Amplitudes are peak values at the start of the fitted span; phases are at mid-window."""

    state: State
    modes: Floats = field(default_factory=no_entries)  # sorted by frequency, inside BAND_HZ
    notices: Floats = field(default_factory=no_entries)  # poorly damped, up to NOTICE_TOP_HZ
    problem: PredictionProblem | None = None


def roots(plan_poles: Complexes, coefficients: Floats) -> Complexes:
    """The roots of A_plan(s) * (1 - sum of t_k / (s - p_k) and its conjugate), one a plan pole.

    `coefficients` is [Re t, Im t]. To first order, root k is p_k + t_k.
    """
    count = len(plan_poles)
    shifts = coefficients[:count] + 1j * coefficients[count:]
    found = np.linalg.eigvals(
        np.diag(np.r_[plan_poles, plan_poles.conj()]) + np.r_[shifts, shifts.conj()][:, None]
    )
    upper = found[np.argsort(found.imag)[count:]]
    return np.asarray(upper[np.argsort(np.argsort(plan_poles.imag))], complex)


def hz_and_pct(poles: Complexes) -> tuple[Floats, Floats]:
    """Damped frequency and damping ratio of poles in rad/s."""
    return poles.imag / (2 * np.pi), -100 * poles.real / np.abs(poles)


def poles_of(hz: Floats, damping_pct: Floats) -> Complexes:
    ratio = damping_pct / 100
    return np.asarray(2 * np.pi * hz * (1j - ratio / np.sqrt(1 - ratio**2)), complex)

"""Parts two steady swings that are too close for a spectrum, and so beat in one signal."""

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Singles
from swingwatch.native.swings import best_pair, wave_sums

LENGTH = WINDOW_S * RATE_HZ
STEP_HZ, REACH_HZ, LEAST_APART_HZ = 0.004, 0.16, 0.035
MOST_LEFT = 0.05  # two swings leave at most this share of what one leaves
_OFFSETS_HZ = np.arange(-REACH_HZ, REACH_HZ, STEP_HZ)
_SHAPES = np.sinc(WINDOW_S * (_OFFSETS_HZ[:, None] - _OFFSETS_HZ))  # what each reads of another


def beating_pair_hz(changes: Singles, hz: float) -> tuple[float, float] | None:
    """The two swings that make up the last window near that frequency, the nearer one first.

    One swing that grows or fades is best fitted by two that are hardly apart.
    """
    sums = np.empty(len(_OFFSETS_HZ), np.complex128)
    wave_sums(changes[-LENGTH:], (hz - REACH_HZ) / RATE_HZ, STEP_HZ / RATE_HZ, sums)
    one, other = divmod(best_pair(sums, _SHAPES[0], 2), len(sums))
    near, far = sorted([_OFFSETS_HZ.item(one), _OFFSETS_HZ.item(other)], key=abs)
    if abs(far - near) < LEAST_APART_HZ:
        return None
    like, first, second = _SHAPES.item(one, other), sums.item(one), sums.item(other)
    pair = (first - like * second) * _SHAPES[one] + (second - like * first) * _SHAPES[other]
    loudest = abs(sums).argmax()
    left_by_one = _energy(sums - sums[loudest] * _SHAPES[loudest])
    are_two = _energy(sums - pair / (1 - like**2)) < MOST_LEFT * left_by_one
    return (hz + near, hz + far) if are_two else None


def _energy(sums: Complexes) -> float:
    return float(np.vdot(sums, sums).real)

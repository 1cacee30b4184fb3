"""Parts two steady swings that are too close for a spectrum, and so beat in one signal."""

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Singles

LENGTH = WINDOW_S * RATE_HZ
STEP_HZ, REACH_HZ, LEAST_APART_HZ = 0.004, 0.16, 0.035
MOST_LEFT = 0.05  # two swings leave at most this share of what one leaves
_OFFSETS_HZ = np.arange(-REACH_HZ, REACH_HZ, STEP_HZ)
_TIME_S = (np.arange(LENGTH) - (LENGTH - 1) / 2) / RATE_HZ
_WAVES = np.exp(-2j * np.pi * np.outer(_OFFSETS_HZ, _TIME_S))
_LOW, _HIGH = np.triu_indices(len(_OFFSETS_HZ), 2)
_LIKENESS = np.sinc((_HIGH - _LOW) * STEP_HZ * WINDOW_S)


def beating_pair_hz(changes: Singles, hz: float) -> tuple[float, float] | None:
    """The two swings that make up the last window near that frequency, the nearer one first.

    One swing that grows or fades is best fitted by two that are hardly apart.
    """
    sums: Complexes = np.dot(_WAVES, changes[-LENGTH:] * np.exp(-2j * np.pi * hz * _TIME_S))
    powers = abs(sums) ** 2
    shared = 2 * _LIKENESS * (sums[_LOW] * sums[_HIGH].conj()).real
    pairs = (powers[_LOW] + powers[_HIGH] - shared) / (1 - _LIKENESS**2)
    pair = [int(each[pairs.argmax()]) for each in (_LOW, _HIGH)]
    near, far = sorted(_OFFSETS_HZ[pair].tolist(), key=abs)
    if abs(far - near) < LEAST_APART_HZ:
        return None
    are_two = _left(sums, pair) < MOST_LEFT * _left(sums, [int(powers.argmax())])
    return (hz + near, hz + far) if are_two else None


def _left(sums: Complexes, places: list[int]) -> float:
    """The energy in this band that steady swings at those offsets do not explain."""
    shapes = np.sinc(WINDOW_S * (_OFFSETS_HZ[:, None] - _OFFSETS_HZ[places]))
    return float(np.linalg.norm(sums - shapes @ np.linalg.solve(shapes[places], sums[places])) ** 2)

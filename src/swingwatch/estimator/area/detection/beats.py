"""Parts two steady swings that are too close for a spectrum, and so beat in one signal."""

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Singles

LENGTH = WINDOW_S * RATE_HZ
STEP_HZ, REACH_HZ, LEAST_APART_HZ = 0.004, 0.16, 0.035
MOST_LEFT = 0.05  # two swings leave at most this share of what one leaves
_OFFSETS_HZ = np.arange(-REACH_HZ, REACH_HZ, STEP_HZ)
_TIME_S = (np.arange(LENGTH) - (LENGTH - 1) / 2) / RATE_HZ
# A wave is one over whole seconds times one within a second, so it takes two small tables.
_SECONDS_S, _WITHIN_S = _TIME_S[::RATE_HZ], _TIME_S[:RATE_HZ] - _TIME_S[0]
_RADIANS = -2j * np.pi * np.r_[_SECONDS_S, _WITHIN_S]
_WAVES = np.exp(np.outer(_RADIANS, _OFFSETS_HZ))
_SHAPES = np.sinc(WINDOW_S * (_OFFSETS_HZ[:, None] - _OFFSETS_HZ))  # what each reads of another
_LIKENESS = 2 * np.triu(_SHAPES, 2)
_WEIGHTS = np.triu(1 / (1 - _LIKENESS**2 / 4), 2)


def beating_pair_hz(changes: Singles, hz: float) -> tuple[float, float] | None:
    """The two swings that make up the last window near that frequency, the nearer one first.

    One swing that grows or fades is best fitted by two that are hardly apart.
    """
    waves = _WAVES * np.exp(hz * _RADIANS)[:, None]
    by_second = changes[-LENGTH:].reshape(WINDOW_S, -1) @ waves[WINDOW_S:].view(float)
    sums: Complexes = (by_second.view(complex) * waves[:WINDOW_S]).sum(0)
    powers = abs(sums) ** 2
    parts = sums.view(float).reshape(-1, 2)
    pairs = (powers[:, None] + powers - _LIKENESS * (parts @ parts.T.copy())) * _WEIGHTS
    pair = list(divmod(int(pairs.argmax()), len(sums)))
    near, far = sorted(_OFFSETS_HZ[pair].tolist(), key=abs)
    if abs(far - near) < LEAST_APART_HZ:
        return None
    are_two = _left(sums, pair) < MOST_LEFT * _left(sums, [int(powers.argmax())])
    return (hz + near, hz + far) if are_two else None


def _left(sums: Complexes, places: list[int]) -> float:
    """The energy in this band that steady swings at those offsets do not explain."""
    shapes = _SHAPES[:, places]
    return float(np.linalg.norm(sums - shapes @ np.linalg.solve(shapes[places], sums[places])) ** 2)

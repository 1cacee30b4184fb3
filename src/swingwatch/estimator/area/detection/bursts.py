"""Fast swings of a few cycles, which are wide and low in a spectrum of seconds.

A signal's loudest moment is such a burst if it dwarfs the others, and is nearly all one sine. A
step, a spike, a fault or a spell of noise is not.
"""

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.ndimage import uniform_filter1d

from swingwatch.arrays import Floats, Ints, Singles
from swingwatch.estimator.area.detection.bank import gain
from swingwatch.estimator.area.detection.sums import medians
from swingwatch.estimator.model import FASTEST_SWING_HZ
from swingwatch.pace import steps_of
from swingwatch.swing import FAST_ABOVE_HZ

LENGTHS = 7, 9, 12, 17, 24, 34, 48, 68, 96, 136  # of a look, in samples
LONGEST_S, LEAST_CYCLES = 1.0, 2.2
OVER_USUAL = 6.0  # its variance, over that of the signal's median moment
# A sine leaves at most this share of that variance, and so little that noise does it this seldom.
MOST_LEFT, CHANCE = 0.15, 2e-5
BLOCKS, UNEVEN = 16, 4.0  # a row is searched if a block has so many times the median's variance


class Burst(NamedTuple):
    row: int
    hz: float
    size: float
    ambient: float  # what so short a look reads at other times


def find_bursts(changes: Singles, rate: int, least: Floats) -> list[Burst]:
    """At most one in each row, placed by the longest look that it nearly fills. A row that cannot
    hold one of its `least` size is passed over."""
    if not len(rows := _likely_rows(changes, least * gain(min(FAST_ABOVE_HZ / rate, 0.5)))):
        return []
    uneven = changes[rows].astype(np.float64)
    found: dict[int, Burst] = {}
    for length in (each for each in LENGTHS if each <= LONGEST_S * rate):
        for at, hz, size, ambient in _of_length(uneven, rate, length):
            largest = max(size, found[at].size) if at in found else size
            found[at] = Burst(int(rows[at]), hz, largest, ambient)
    return list(found.values())


def _likely_rows(changes: Singles, least_changes: Floats) -> Ints:
    """This only spares work, above all in a fault, which makes every row uneven at once."""
    blocks = changes[:, changes.shape[1] % BLOCKS :]
    blocks = blocks.reshape(len(changes), BLOCKS, changes.shape[1] // BLOCKS)
    sums = np.einsum("rbs->rb", blocks)
    spreads = np.einsum("rbs,rbs->rb", blocks, blocks) - sums**2 / max(blocks.shape[2], 1)
    least = np.maximum(UNEVEN * medians(spreads), least_changes**2 * (blocks.shape[2] / 4))
    if not len(rows := (spreads.max(1) > least).nonzero()[0]):
        return np.asarray(rows)
    own = changes[rows] - changes[rows].mean(1, keepdims=True)
    level = abs(own).max(1, keepdims=True) / 4
    # A dip goes down and up only once, and a flicker no further than a step or two.
    last, (up, down) = own.shape[1] - 1, (own > level, own < -level)
    is_wave = up.any(1) & (up.argmax(1) < last - down[:, ::-1].argmax(1))
    is_wave &= down.any(1) & (down.argmax(1) < last - up[:, ::-1].argmax(1))
    values = changes[rows[is_wave]].cumsum(1, dtype=np.float64)
    return np.asarray(rows[is_wave][np.ptp(values, axis=1) > 2.1 * steps_of(values)])


def _of_length(changes: Floats, rate: int, length: int) -> Iterator[Burst]:
    whole = slice(length // 2, changes.shape[1] - (length - 1) // 2)
    means, squares = uniform_filter1d(np.array([changes, changes**2]), length)[..., whole]
    variances = squares - means**2
    loudest = np.take_along_axis(changes, variances.argmax(1)[:, None] + np.arange(length), 1)
    turns, sines = _sines(length)
    explained = ((loudest @ sines) ** 2).sum(0) / length
    best, hz, usual = explained.max(1), rate * turns[explained.argmax(1)], np.median(variances, 1)
    left = min(MOST_LEFT, CHANCE ** (2 / (length - 3)))
    is_burst = (best > (1 - left) * variances.max(1)) & (best > OVER_USUAL * usual)
    is_burst &= (hz > max(FAST_ABOVE_HZ, LEAST_CYCLES * rate / length)) & (hz < FASTEST_SWING_HZ)
    for row in np.flatnonzero(is_burst).tolist():
        sizes = np.sqrt([2 * best[row], 4 * abs(usual[row]) / length]) / gain(hz[row] / rate)
        yield Burst(row, float(hz[row]), *sizes.tolist())


@lru_cache(maxsize=len(LENGTHS))
def _sines(length: int) -> tuple[Floats, Floats]:
    """Turns in a sample, and [2, sample, turns]: an orthonormal pair for each, with no mean."""
    turns = np.arange(4, 4 * length) / (8 * length)
    phases = 2 * np.pi * np.outer(turns, np.arange(length))
    terms = np.stack([np.ones_like(phases), np.cos(phases), np.sin(phases)], axis=-1)
    return turns, np.ascontiguousarray(np.linalg.qr(terms)[0][..., 1:].T)

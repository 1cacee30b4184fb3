"""Fast swings of a few cycles, which are wide and low in a spectrum of seconds.

A signal's loudest moment is such a burst if it dwarfs the others, and is nearly all one sine. A
step, a spike, a fault or a spell of noise is not.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Floats, Ints, Singles
from swingwatch.estimator.area.detection.bank import gain
from swingwatch.estimator.area.detection.sums import variances
from swingwatch.estimator.model import FASTEST_SWING_HZ
from swingwatch.signals.pace import steps_of
from swingwatch.signals.swing import FAST_ABOVE_HZ

LENGTHS = np.array([7, 9, 12, 17, 24, 34, 48, 68, 96, 136])  # of a look, in samples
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
    if changes.shape[1] < BLOCKS:
        return []
    slowest_gain = 2 * math.sin(math.pi * min(FAST_ABOVE_HZ / rate, 0.5))
    if not len(rows := _likely_rows(changes, least, slowest_gain)):
        return []
    uneven, lengths = changes[rows], LENGTHS[LONGEST_S * rate >= LENGTHS]
    found: dict[int, Burst] = {}
    figures = variances(uneven, lengths, OVER_USUAL)
    for n in (figures[..., 2].min(1) < np.inf).nonzero()[0].tolist():
        for at, hz, size, ambient in _of_length(uneven, rate, int(lengths[n]), figures[n]):
            largest = max(size, found[at].size) if at in found else size
            found[at] = Burst(int(rows[at]), hz, largest, ambient)
    return list(found.values())


def _likely_rows(changes: Singles, least: Floats, least_gain: float) -> Ints:
    """This only spares work, above all in a fault, which makes every row uneven at once."""
    figures = variances(changes, np.array([changes.shape[1] // BLOCKS]), UNEVEN, BLOCKS)
    found = [
        row
        for row, (loudest, _, usual) in enumerate(figures[0].tolist())
        if loudest > UNEVEN * usual and loudest > (least.item(row) * least_gain) ** 2 / 4
    ]
    if not len(rows := np.array(found, np.int64)):
        return rows
    own = changes[rows]
    own -= own.sum(1, keepdims=True) / own.shape[1]
    level = abs(own).max(1, keepdims=True) / 4
    # A dip goes down and up only once, and a flicker no further than a step or two.
    last, (up, down) = own.shape[1] - 1, (own > level, own < -level)
    is_wave = up.any(1) & (up.argmax(1) < last - down[:, ::-1].argmax(1))
    is_wave &= down.any(1) & (down.argmax(1) < last - up[:, ::-1].argmax(1))
    if not len(rows := rows[is_wave]):
        return np.asarray(rows)
    values = changes[rows].cumsum(1, dtype=np.float64)
    return np.asarray(rows[values.max(1) - values.min(1) > 2.1 * steps_of(values)])


def _of_length(changes: Singles, rate: int, length: int, figures: Singles) -> Iterator[Burst]:
    """`figures` are those of `variances`."""
    if not len(rows := (figures[:, 0] > OVER_USUAL * figures[:, 2]).nonzero()[0]):
        return
    (most, firsts, usual), (turns, sines) = figures[rows].T, _sines(length)
    loudest = changes[rows[:, None], firsts.astype(int)[:, None] + np.arange(length)]
    explained = ((loudest @ sines) ** 2).sum(0) / length
    best, left = explained.max(1), min(MOST_LEFT, CHANCE ** (2 / (length - 3)))
    for at in (best > np.maximum((1 - left) * most, OVER_USUAL * usual)).nonzero()[0].tolist():
        hz = rate * float(turns[explained[at].argmax()])
        if max(FAST_ABOVE_HZ, LEAST_CYCLES * rate / length) < hz < FASTEST_SWING_HZ:
            sizes = np.sqrt([2 * best[at], 4 * abs(usual[at]) / length]) / gain(hz / rate)
            yield Burst(int(rows[at]), hz, *sizes.tolist())


@lru_cache(maxsize=len(LENGTHS))
def _sines(length: int) -> tuple[Floats, Floats]:
    """Turns in a sample, and [2, sample, turns]: an orthonormal pair for each, with no mean."""
    turns = np.arange(4, 4 * length) / (8 * length)
    phases = 2 * np.pi * np.outer(turns, np.arange(length))
    terms = np.stack([np.ones_like(phases), np.cos(phases), np.sin(phases)], axis=-1)
    return turns, np.ascontiguousarray(np.linalg.qr(terms)[0][..., 1:].T)

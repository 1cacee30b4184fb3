"""What stands in for a dead voltage, as an open line or a blown fuse leaves it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Flags, Floats

DEAD_SHARE = 0.04  # of the station's highest voltage
NOISE_V = 1000  # no input that is cut off reads as much
INDUCED_V = 5000  # an open line may, from its neighbours. A generator has more


class Choice(NamedTuple):
    rows: Sequence[int]  # of the voltages that will do, the best first
    may_be_low: bool  # whether the best is the line's own, and live from NOISE_V


def first_live(volts: Floats, choices: Sequence[Choice]) -> np.typing.NDArray[np.intp]:
    """[choice, sample]: the row of `volts` to read, which is the best if all are dead.

    Each sample decides alone, so that every reader of it chooses the same.
    """
    depth = max(len(choice.rows) for choice in choices)
    ranks = np.array([[*rows, *[rows[0]] * (depth - len(rows))] for rows, _ in choices]).T
    volts = np.where(volts < 1e7, volts, 0)  # missing, or no measurement
    highest = volts[ranks[0]]
    for rows in ranks[1:]:
        np.maximum(highest, volts[rows], out=highest)
    chosen = np.repeat(ranks[0][:, None], volts.shape[1], axis=1)
    least = np.minimum(
        DEAD_SHARE * highest, [[NOISE_V if low else INDUCED_V] for _, low in choices]
    )
    is_dead = (volts[ranks[0]] < least) & (highest > NOISE_V)
    for rows in ranks[1:] if is_dead.any() else ():
        is_live = volts[rows] >= np.minimum(DEAD_SHARE * highest, INDUCED_V)
        np.copyto(chosen, rows[:, None], where=is_dead & is_live)
        is_dead &= ~is_live
    return chosen


def out_of_turn(chosen: np.typing.NDArray[np.integer], present: Flags) -> Flags:
    """[line, sample]: where voltages take turns, the samples of all but the commonest.

    Their steps would pass for a swing. One change for good does not.
    """
    found = np.zeros(chosen.shape, np.bool_)
    for line in np.flatnonzero((chosen != chosen[:, :1]).any(axis=1)):
        if np.count_nonzero(np.diff(rows := chosen[line, present[line]])) > 1:
            found[line] = chosen[line] != np.bincount(rows).argmax()
    return found

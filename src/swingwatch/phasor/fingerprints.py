"""Knows one PMU by its noise, whatever a concentrator has done to its labels and its rate.

Two PMUs on one bus agree in all else. Angles are compared in the steps of C37.118's integer format,
which a copy in floating point also gives once it is rounded. journal/trust.md has the trials.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats, Ints

STEP_RAD = 1e-4
LEAST_ALIKE = 10  # different angles, before two stations are taken for one
LEAST_BENDS = 6  # of a fingerprint's 18
GLANCES = 8  # pairs of instants, by which most stations are told apart
MOSTLY = 3  # seconds that are alike for each that is not, leaving one aside
MOST_TRIED = 4  # stations that a new one is compared with
# All areas take their fingerprints of the same seconds, at a rate that the usual ones all include.
EVERY_S, SPAN_S, RATE = 20, 4, 5
FINGERPRINT = np.dtype([("hash", "<u8"), ("idcode", "<u2")])
MAX_FINGERPRINTS = 1024  # of one area
_WEIGHTS = np.cumprod(np.full(SPAN_S * RATE, 0x9E3779B97F4A7C15, np.uint64))


def in_steps(angle_rad: NDArray[Any]) -> Floats:
    return np.asarray(np.rint(np.divide(angle_rad, STEP_RAD, dtype=np.float64)))


def glances(steps: Floats) -> Floats:
    """[station, glance], from [station, second]. Copies have the same, where neither has NaN."""
    firsts = np.arange(0, steps.shape[1] - 1, max(steps.shape[1] // GLANCES, 1))
    one, other = steps[:, firsts], steps[:, firsts + 1]
    return np.where(one == other, np.nan, one * (1 << 20) + other)


def with_a_match(steps: Floats, glanced: Floats) -> Ints:
    """The stations that have some glance in common with another, and most of their seconds too.

    Neighbours on the grid often share a glance by chance.
    """
    order = np.argsort(glanced.T, kind="stable")
    ranked, found = np.take_along_axis(glanced.T, order, 1), np.zeros(len(steps), np.bool_)
    for apart in range(1, MOST_TRIED + 1):
        if not np.count_nonzero(is_repeat := ranked[:, apart:] == ranked[:, :-apart]):
            break
        ones, others = order[:, apart:][is_repeat], order[:, :-apart][is_repeat]
        differences = abs(steps[ones] - steps[others])
        is_alike = MOSTLY * ((differences > 0).sum(1) - 1) <= (differences == 0).sum(1)
        found[ones[is_alike]] = found[others[is_alike]] = True
    return found.nonzero()[0]


def span_before(time_s: float) -> tuple[int, int]:
    end_s = int(time_s // EVERY_S * EVERY_S)
    return end_s - SPAN_S, end_s


def fingerprints(values: NDArray[Any], rate: int, idcodes: list[int]) -> bytes:
    """Of each station that is usable throughout, and whose angle bends unevenly. One that stands or
    turns steadily could be guessed by a liar, and many faulty PMUs could have the same.

    `values` are [Hz or rad or kV, station, sample], over `span_before`.
    """
    if rate % RATE:
        return b""
    hz, angle_rad, _ = values[..., :: rate // RATE]
    steps = in_steps(angle_rad)
    is_telling = (abs(steps + hz) < 1 << 20).all(1)  # which NaN is not
    bends = abs(np.diff(steps, 2))  # rounding gives a line those of 1, and a wrap two large ones
    is_telling &= np.count_nonzero((bends > 1) & (bends < 1 / STEP_RAD), axis=1) >= LEAST_BENDS
    found = np.empty(np.count_nonzero(is_telling), FINGERPRINT)
    found["hash"] = steps[is_telling].astype(np.int64).view(np.uint64) @ _WEIGHTS
    found["idcode"] = np.array(idcodes)[is_telling]
    return found.tobytes()

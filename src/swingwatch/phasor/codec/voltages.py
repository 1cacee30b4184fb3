"""When a line's voltage may be used: while it is live, and while its identity does not matter."""

import warnings
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import INDUCED_KV, Floats, Ints
from swingwatch.phasor.liveness import NEIGHBOUR_SHARE, RATED_SHARE, to_neutral_kv

# Below both of these, a voltage may be what is left on an open line, or behind a blown fuse.
DEAD_SHARE, INDUCED_V = NEIGHBOUR_SHARE, 1000 * INDUCED_KV
AGREEMENT = 0.02  # two transformers on one bus differ by less, and the power is then within 2%
CLEAR_SHARE = 0.95  # of a span, in which they must agree. A fault parts them only briefly
SWING_LAGS = 1, 8  # samples. Changes over these show fast and slow swings, and little of a drift


class Choice(NamedTuple):
    """Rows in the arrays of phasors."""

    rows: Sequence[int]  # of the voltages that may be the line's
    station: Sequence[int]  # of all its station's
    rated_kv: str = ""  # of the first, between phases


class LineVoltages:
    """Each sample decides alone, so that every reader of it finds the same."""

    def __init__(self, choices: Sequence[Choice]) -> None:
        self._own = np.array([choice.rows[0] for choice in choices], np.int64)
        self.unclear = np.flatnonzero([len(choice.rows) > 1 for choice in choices])
        self._others = _padded([choices[at].rows[1:] for at in self.unclear.tolist()])
        # Each unclear line with each voltage that it may have.
        pairs = [(at, row) for at in self.unclear.tolist() for row in choices[at].rows]
        self.possible_lines, self._possible_rows = np.array(pairs, np.int64).reshape(-1, 2).T
        self._stations = _padded([[choice.rows[0], *choice.station] for choice in choices])
        rated_v = np.array([1000 * to_neutral_kv(own.rated_kv) for own in choices])[:, None]
        self.is_rated = np.isfinite(rated_v)
        self.least_v = np.where(self.is_rated, RATED_SHARE * rated_v, INDUCED_V)

    def read(self, volts: Floats, angle_rad: Floats) -> tuple[Floats, Floats]:
        """[line, sample] from [row, sample]. The size is NaN where the line cannot be read."""
        own_v, own_rad = volts.take(self._own, 0), angle_rad.take(self._own, 0)
        if not (np.count_nonzero(is_dead := own_v < self.least_v) or len(self._others)):
            return own_v, own_rad
        with np.errstate(all="ignore"):
            if len(low := np.flatnonzero(is_dead.any(axis=1))):
                highest_v = np.fmax.reduce(np.where(volts < 1e7, volts, 0)[self._stations[:, low]])
                is_dead[low] &= self.is_rated[low] | (own_v[low] <= DEAD_SHARE * highest_v)
                own_v[is_dead] = np.nan
            for rows in self._others:
                apart_rad = angle_rad[rows] - own_rad[self.unclear]
                apart_rad -= 2 * np.pi * np.rint(apart_rad / (2 * np.pi))
                apart = (volts[rows] / own_v[self.unclear] - 1) ** 2 + apart_rad**2
                own_v[self.unclear] = np.where(apart <= AGREEMENT**2, own_v[self.unclear], np.nan)
        return own_v, own_rad

    def possible(self, volts: Floats, angle_rad: Floats) -> tuple[Floats, Floats]:
        """A row for each of `possible_lines`. All of a line's are NaN while any is dead, as a blown
        fuse may hide its own."""
        if not len(self.unclear):
            return volts[:0], angle_rad[:0]
        own_v = volts[np.vstack([self._own[self.unclear], self._others])]
        lowest_v = own_v.min(0)
        is_live = (lowest_v >= INDUCED_V) | (lowest_v > DEAD_SHARE * own_v.max(0))
        is_live = is_live[np.searchsorted(self.unclear, self.possible_lines)]
        return np.where(is_live, volts[self._possible_rows], np.nan), angle_rad[self._possible_rows]


class MainVoltages:
    """While a station's first voltage is only what an open line has, its next live one serves."""

    def __init__(self, choices: Sequence[Choice]) -> None:
        self._own = np.array([choice.rows[0] for choice in choices], np.int64)
        self._stations = _padded([choice.station for choice in choices])
        self._live = LineVoltages(choices)
        self._shares = np.where(self._live.is_rated, RATED_SHARE, DEAD_SHARE)

    def mend(self, volts: Floats, angle_rad: Floats) -> None:
        """In place. One of exactly 0 stays, as it says that the frequency is not measured."""
        own_v = volts[self._own]
        if not (is_low := own_v < self._live.least_v).any():
            return
        is_dead = np.isnan(self._live.read(volts, angle_rad)[0]) & (own_v > 0) & is_low
        for rows in self._stations:
            serves = is_dead & (self._shares * volts[rows] >= own_v)
            for values in volts, angle_rad:
                values[self._own] = np.where(serves, values[rows], values[self._own])
            is_dead &= ~serves


def with_least_power(power: NDArray[Any], lines: Ints, possible: NDArray[Any]) -> None:
    """A line whose voltage is unclear has no known power, but its swing has a least size.

    `possible` is [MW or Mvar or kV, row, sample], for each of the `lines` with one of its voltages.
    The least swing stands for the line's over the whole span, as a change would pass for a step.
    It has no voltage by which to name a source.
    """
    given = np.isfinite(power[0, lines]).sum(axis=1)
    for line in np.unique(lines[given < CLEAR_SHARE * np.isfinite(possible[0]).sum(axis=1)]):
        power[:2, line], power[2:, line] = _least_swing(possible[:, lines == line]), np.nan


def _least_swing(possible: NDArray[Any]) -> NDArray[Any]:
    """MW and Mvar with the voltage that leaves them steadiest, since another bus would add its own
    swings. They are scaled to the lowest level, so that another choice gives a like size."""
    with np.errstate(all="ignore"), warnings.catch_warnings(action="ignore"):  # a row may be NaN
        levels_kv = np.nanmedian(possible[2], axis=1, keepdims=True)
        power = possible[:2] * (np.nanmin(levels_kv) / levels_kv)
        changes = np.concatenate([power[..., n:] - power[..., :-n] for n in SWING_LAGS], axis=2)
        swings = np.nan_to_num(np.nanmean(np.hypot(*changes), axis=1), nan=np.inf)
    return np.asarray(power[:, swings.argmin()])


def with_spares(power: NDArray[Any], spared: Sequence[int]) -> NDArray[Any]:
    """[4, line, sample]. The last rows repeat the `spared` lines, with their second voltages.

    The one that gives more samples serves the whole span, as a change would pass for a step.
    """
    count = power.shape[1] - len(spared)
    if len(spared):
        given = np.isfinite(power[0]).sum(axis=1)
        for row, line in enumerate(spared, count):
            if given[row] > given[line]:
                power[:, line] = power[:, row]
    return power[:, :count]


def _padded(lists: Sequence[Sequence[int]]) -> Ints:
    """[depth, list], where a short list repeats its first."""
    depth = max(map(len, lists), default=0)
    rows = [[*own, *[own[0]] * (depth - len(own))] for own in lists]
    return np.array(rows, np.int64).reshape(len(lists), depth).T

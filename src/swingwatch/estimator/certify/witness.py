"""The witness rule: where a root may be published, whichever areas lie.

docs/proofs.md has the proof. Nothing here depends on the solver or on who is excluded.
Frequencies are whole ticks, so that no tie is decided by rounding.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints, median_of
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ
from swingwatch.estimator.tuning.certify import (
    GUARD_HZ,
    OWN_HZ,
    OWN_PCT,
    RANGE_PCT,
    REACH_BY_DAMPING,
    REACH_BY_ERROR,
    REACH_HZ,
)

TOLERANCE_HZ, TOLERANCE_PCT = 0.02, 1.0  # the bounds of P4
TICK_HZ = 2e-4
REACH_TICKS, LONGEST_REACH_TICKS = (round(hz / TICK_HZ) for hz in REACH_HZ)
GUARD_TICKS, TOLERANCE_TICKS = round(GUARD_HZ / TICK_HZ), round(TOLERANCE_HZ / TICK_HZ)

_APART = 10**6  # more than any tick
_MARGIN = LONGEST_REACH_TICKS + GUARD_TICKS + 1  # tallies extend this far beyond the highest vote


@dataclass(frozen=True)
class Box:
    """The frequencies and damping ratios at which a root is certified."""

    hz: tuple[float, float]
    pct: tuple[float, float]

    def holds(self, hz: float, pct: float) -> bool:
        return self.hz[0] <= hz <= self.hz[1] and self.pct[0] <= pct <= self.pct[1]


@dataclass(frozen=True)
class Peak:
    """A frequency that is the median of the votes cast at it: a candidate mode."""

    tick: int
    areas: Ints  # positions in the roster
    votes: Floats  # their local estimates, [voter, column]
    median_pct: float

    @property
    def hz(self) -> float:
        return self.tick * TICK_HZ


@dataclass(frozen=True)
class Certificate:
    """What is known of the honest areas' peak."""

    ticks: tuple[int, int]  # it lies between these
    pct: tuple[float, float]  # and so does its median damping
    box: Box


def _reach_ticks(estimates: Floats) -> Ints:
    """A blunt peak, or an uncertain one, may lie further from the mode that it stands for."""
    pct, errors = estimates[..., DAMPING_PCT], estimates[..., ERROR_PCT]
    blur_pct = np.maximum(REACH_BY_DAMPING * pct, REACH_BY_ERROR * errors)
    ticks = blur_pct / 100 * estimates[..., HZ] / TICK_HZ
    return ticks.clip(REACH_TICKS, LONGEST_REACH_TICKS).astype(np.int64)


class Poll:
    """Every area's vote at every frequency."""

    def __init__(self, estimates: Floats) -> None:
        areas, slots = np.nonzero(estimates[..., HZ])
        ticks = np.rint(estimates[areas, slots, HZ] / TICK_HZ).astype(np.int64)
        order = (areas * _APART + ticks).argsort(kind="stable")
        self._areas, self._estimates = areas, estimates[areas, slots[order]]  # [estimate, column]
        ticks = ticks[order]
        # Each estimate is its area's vote from `first` up to, but not including, `beyond`.
        reach = _reach_ticks(self._estimates)
        self._first, self._beyond = ticks - reach, ticks + reach + 1
        handover, is_next = (ticks[:-1] + ticks[1:] + 1) // 2, areas[:-1] == areas[1:]
        np.maximum(self._first[1:], handover, out=self._first[1:], where=is_next)
        np.minimum(self._beyond[:-1], handover, out=self._beyond[:-1], where=is_next)
        size = int(ticks.max(initial=0)) + _MARGIN + 1
        begun, passed, ended = (
            np.bincount(np.maximum(edges, 0), minlength=size).cumsum()
            for edges in (self._first, ticks, self._beyond)
        )
        self._turnout, self._changes = begun - ended, begun + ended
        self._balance = (begun - passed) - (passed - ended)  # votes above, less the others

    def peaks(self, more_than: int) -> list[Peak]:
        """Where the balance turns and `more_than` areas are outnumbered; best attended first."""
        turns = np.flatnonzero((self._balance[:-1] > 0) & (self._balance[1:] <= 0)) + 1
        turns = turns[self._turnout[turns] > more_than]
        kept: list[int] = []
        for tick in turns[np.argsort(-self._turnout[turns], kind="stable")].tolist():
            if all(abs(tick - other) > GUARD_TICKS for other in kept):
                kept.append(tick)
        return [self._peak(tick) for tick in kept]

    def certify(self, peak: Peak, hostile: int, silent: int) -> Certificate | None:
        """None if `hostile` lies and `silent` unknown votes could hide where the truth is."""
        trap = self._trap(peak.tick, hostile + silent)
        if trap is None:
            return None
        votes = self._dampings(np.arange(trap[0], trap[1] + 1))
        if votes.turnout.min() <= max(2 * hostile, hostile + silent):
            return None
        median_range = votes.spread((votes.turnout + hostile + silent) // 2)
        range_ends = votes.spread((votes.turnout + silent - 1) // 2)
        box = Box(_allowed_hz(peak, trap), _allowed_pct(peak, median_range, range_ends))
        if box.hz[0] > box.hz[1] or box.pct[0] > box.pct[1]:
            return None
        return Certificate(trap, median_range, box)

    def median_bounds(self, peak: Peak, hostile: int, silent: int) -> tuple[float, float]:
        """Holds the median of every peak that the honest areas alone would list near this one.

        Unlike a certificate, it does not show that they would list any.
        """
        ticks = np.arange(max(peak.tick - TOLERANCE_TICKS, 1), peak.tick + TOLERANCE_TICKS + 1)
        doubt = hostile + silent
        may_turn = (self._balance[ticks - 1] > -doubt) & (self._balance[ticks] <= doubt)
        votes = self._dampings(ticks[may_turn & (self._turnout[ticks] > hostile)])
        return votes.spread(np.minimum((votes.turnout + doubt) // 2, votes.turnout - 1))

    def _dampings(self, ticks: Ints) -> "_Dampings":
        """`ticks` rise. Of those with the same voters, one stands for all."""
        ticks = ticks[np.diff(self._changes[ticks], prepend=-1) > 0]
        touched = (self._first <= ticks[-1]) & (self._beyond > ticks[0])
        cast = (self._first[touched] <= ticks[:, None]) & (self._beyond[touched] > ticks[:, None])
        return _Dampings(self._estimates[:, DAMPING_PCT][touched], cast)

    def _peak(self, tick: int) -> Peak:
        cast = ((self._first <= tick) & (self._beyond > tick)).nonzero()[0]
        votes = self._estimates.take(cast, axis=0)
        return Peak(tick, self._areas[cast], votes, median_of(votes[:, DAMPING_PCT]))

    def _trap(self, tick: int, doubt: int) -> tuple[int, int] | None:
        """The nearest ticks outside which, for a guard's width, the honest balance points in."""
        start = max(tick - REACH_TICKS, 0)
        below = _first_run(self._balance[start:tick][::-1] > doubt, GUARD_TICKS + 1)
        above = _first_run(self._balance[tick : tick + REACH_TICKS] < -doubt, GUARD_TICKS + 1)
        return None if below is None or above is None else (tick - below, tick + above)


def _first_run(flags: Flags, length: int) -> int | None:
    start = flags.tobytes().find(b"\x01" * length)
    return None if start < 0 else start


class _Dampings:
    """The votes on damping at some ticks. `cast` is [tick, estimate]."""

    def __init__(self, pct: Floats, cast: Flags) -> None:
        self.turnout = np.count_nonzero(cast, axis=1)
        order = np.argsort(pct)
        self._pct, self._cast = pct[order], cast[:, order]

    def spread(self, ranks: Ints) -> tuple[float, float]:
        """Over the ticks, the least vote of this rank from the top and the most from the bottom."""
        return float(self._at(self.turnout - 1 - ranks).min()), float(self._at(ranks).max())

    def _at(self, ranks: Ints) -> Floats:
        """A vote's place among all the estimates exceeds its rank by at most those not cast."""
        first, last = ranks.min(), (ranks + len(self._pct) - self.turnout).max()
        before = np.count_nonzero(self._cast[:, :first], axis=1)
        counted = self._cast[:, first : last + 1].cumsum(1, dtype=np.int32)
        return np.asarray(self._pct[first + (counted <= (ranks - before)[:, None]).sum(1)])


def _allowed_hz(peak: Peak, trap: tuple[int, int]) -> tuple[float, float]:
    lowest_root, highest_root = trap[0] * TICK_HZ - OWN_HZ, trap[1] * TICK_HZ + OWN_HZ
    return (
        max(peak.hz - OWN_HZ, highest_root - TOLERANCE_HZ),
        min(peak.hz + OWN_HZ, lowest_root + TOLERANCE_HZ),
    )


def _allowed_pct(
    peak: Peak, median_range: tuple[float, float], range_ends: tuple[float, float]
) -> tuple[float, float]:
    """`range_ends`: how low the top of the honest run's own range can be, and its foot how high."""
    low, high = median_range
    lowest_root = max(low - OWN_PCT, range_ends[0] - RANGE_PCT)
    highest_root = min(high + OWN_PCT, range_ends[1] + RANGE_PCT)
    return (
        max(peak.median_pct - OWN_PCT, high - RANGE_PCT, highest_root - TOLERANCE_PCT),
        min(peak.median_pct + OWN_PCT, low + RANGE_PCT, lowest_root + TOLERANCE_PCT),
    )

"""The witness rule: where a root may be published, whichever areas lie.

docs/proofs.md has the proof. Nothing here depends on the solver or on who is excluded.
Frequencies are whole ticks, so that no tie is decided by rounding.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints, median_of
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    PHASE_RAD,
    fall_doubts,
)
from swingwatch.estimator.tuning.certify import (
    GUARD_HZ,
    OWN_HZ,
    OWN_PCT,
    RANGE_PCT,
    REACH_BY_DAMPING,
    REACH_BY_ERROR,
    REACH_HZ,
)
from swingwatch.native.votes import ranked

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


@dataclass(frozen=True, eq=False)  # so that what is worked out from one can be cached by it
class Peak:
    """A frequency that is the median of the votes cast at it: a candidate mode."""

    tick: int
    areas: Ints  # positions in the roster
    votes: Floats  # their local estimates, [voter, column]
    median_pct: float

    @cached_property
    def hz(self) -> float:
        return self.tick * TICK_HZ

    @cached_property
    def ranked(self) -> Floats:
        """[column, rank], from the lowest, up to AMPLITUDE_MHZ. One sort serves every rule."""
        return np.sort(self.votes.T[: AMPLITUDE_MHZ + 1])

    @cached_property
    def doubts(self) -> Floats:
        """Each voter's doubt of a fall."""
        return fall_doubts(self.votes)

    @cached_property
    def phasors(self) -> Floats:
        """[real or imaginary, voter], in mHz."""
        phases = self.votes[:, PHASE_RAD]
        return np.asarray(self.votes[:, AMPLITUDE_MHZ] * np.array([np.cos(phases), np.sin(phases)]))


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
        columns = estimates.T.reshape(estimates.shape[-1], -1)  # as `LocalEstimates` stores them
        areas, slots = np.divmod(np.flatnonzero(estimates[..., HZ] != 0), estimates.shape[1])
        places = slots * len(estimates) + areas
        ticks = np.rint(columns[HZ][places] / TICK_HZ).astype(np.int64)
        order = (areas * _APART + ticks).argsort(kind="stable")
        self._areas, self._estimates = areas, columns.take(places[order], 1)  # [column, estimate]
        ticks = ticks[order]
        # Each estimate is its area's vote from `first` up to, but not including, `beyond`.
        reach = _reach_ticks(self._estimates.T)
        self._first, self._beyond = ticks - reach, ticks + reach + 1
        handover, is_next = (ticks[:-1] + ticks[1:] + 1) // 2, areas[:-1] == areas[1:]
        np.maximum(self._first[1:], handover * is_next, out=self._first[1:])
        np.minimum(self._beyond[:-1], np.where(is_next, handover, _APART), out=self._beyond[:-1])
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
        ticks = self._distinct(np.arange(trap[0], trap[1] + 1))
        if (turnout := self._turnout[ticks]).min() <= max(2 * hostile, hostile + silent):
            return None
        ranks = (turnout + hostile + silent) // 2, (turnout + silent - 1) // 2
        median_range, range_ends = self._spreads(ticks, *ranks)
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
        ticks = self._distinct(ticks[may_turn & (self._turnout[ticks] > hostile)])
        turnout = self._turnout[ticks]
        return self._spreads(ticks, np.minimum((turnout + doubt) // 2, turnout - 1))[0]

    def _distinct(self, ticks: Ints) -> Ints:
        """`ticks` rise. Of those with the same voters, one stands for all."""
        changes = self._changes[ticks]
        return np.concatenate([ticks[:1], ticks[1:][changes[1:] > changes[:-1]]])

    def _spreads(self, ticks: Ints, *ranks: Ints) -> list[tuple[float, float]]:
        """Over the ticks, the least vote of each rank from the top and the most from the bottom."""
        touched = ((self._first <= ticks[-1]) & (self._beyond > ticks[0])).nonzero()[0]
        pct = self._estimates[DAMPING_PCT]
        rising = touched[pct[touched].argsort()]
        wanted = np.array([self._turnout[ticks] - 1 - ranks, ranks])
        places = np.empty_like(wanted)
        ranked(self._first[rising], self._beyond[rising], ticks, wanted, places)
        lows, highs = pct[rising[places]]
        return list(zip(lows.min(1).tolist(), highs.max(1).tolist(), strict=True))

    def _peak(self, tick: int) -> Peak:
        cast = ((self._first <= tick) & (self._beyond > tick)).nonzero()[0]
        votes = self._estimates.take(cast, 1)
        return Peak(tick, self._areas[cast], votes.T, median_of(votes[DAMPING_PCT]))

    def _trap(self, tick: int, doubt: int) -> tuple[int, int] | None:
        """The nearest ticks outside which, for a guard's width, the honest balance points in."""
        start = max(tick - REACH_TICKS, 0)
        below = _first_run(self._balance[start:tick][::-1] > doubt, GUARD_TICKS + 1)
        above = _first_run(self._balance[tick : tick + REACH_TICKS] < -doubt, GUARD_TICKS + 1)
        return None if below is None or above is None else (tick - below, tick + above)


def _first_run(flags: Flags, length: int) -> int | None:
    start = flags.tobytes().find(b"\x01" * length)
    return None if start < 0 else start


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
